"""Schedules that strike a room's two gateways, often twice in a row, and sometimes with the wire between them."""

from dataclasses import replace
from random import Random
from typing import Literal

from micmesh.lab.emulation.faults import DiskFate
from micmesh.lab.fuzz import schedule
from micmesh.lab.fuzz.schedule import Moment, Schedule, ScheduledFault
from micmesh.lab.scenario import Fault

_PAIRED_S = 2.0  # by then one gateway leads, and the other is its twin
_DISKS: tuple[DiskFate, ...] = ("kept", "empty", "old")
_MOMENTS: tuple[Moment, ...] = ("now", "now", "replication", "append", "plan")
_STALLING: tuple[tuple[Literal["gateway", "standby"], ...], ...] = (("gateway",), ("standby",), ("gateway", "standby"))


def draw(seed: int) -> Schedule:
    """A second fault comes in the takeover, while the room has no twin, or just as it has one again."""
    random, brief = Random(f"twins {seed}"), schedule.draw(seed)
    faults, at_s = [], _PAIRED_S + random.uniform(0, 2)
    for _ in range(random.randint(1, 4)):
        faults.append(ScheduledFault(at_s, _draw_fault(random, at_s, brief.nodes), random.choice(_MOMENTS)))
        at_s += random.choice((0.1, 0.4, 2, 5)) * random.random()
    for other in random.sample(brief.faults, min(len(brief.faults), random.randint(0, 2))):
        faults.append(replace(other, at_s=random.choice(faults).at_s + random.uniform(-0.5, 0.5)))
    return replace(brief, faults=tuple(faults), standby_gateway=True, splits_cut_the_wire=random.random() < 0.5)


def draw_with_stalls(seed: int) -> Schedule:
    """Returns such a schedule in which the leader, its twin or both also keep stalling, around one of the faults."""
    random, plain = Random(f"stalls {seed}"), draw(seed)
    stalls = []
    for target in random.choice(_STALLING):
        at_s = max(random.choice(plain.faults).at_s - random.uniform(0, 3), _PAIRED_S)
        mean_s, until_s = random.choice((0.025, 0.06, 0.15)), at_s + random.uniform(1, 6)
        while at_s < until_s:
            for_s = 0.005 + random.expovariate(1 / mean_s)
            stalls.append(ScheduledFault(at_s, Fault(at_s, "pause", target, for_s=for_s)))
            at_s += for_s + random.expovariate(1 / (2 * mean_s))
    return replace(plain, faults=(*plain.faults, *stalls))


def _draw_fault(random: Random, at_s: float, nodes: int) -> Fault:
    for_s, one_way = random.choice((0.1, 0.4, 2, 5)) * random.uniform(0.3, 1), random.random() < 0.3
    disk = random.choice(_DISKS)
    weighted = [
        (Fault(at_s, "kill", "gateway", for_s=for_s, disk=disk), 3),
        (Fault(at_s, "pause", "gateway", for_s=for_s), 3),
        (Fault(at_s, "restart", "gateway"), 1),
        (Fault(at_s, "partition", "gateway", for_s=for_s, one_way=one_way), 2),
        (Fault(at_s, "partition", "any", count=random.randint(1, nodes - 1), for_s=for_s, with_gateway=True), 3),
        (Fault(at_s, "kill", "standby", for_s=for_s, disk=disk), 1),
        (Fault(at_s, "pause", "standby", for_s=for_s), 1),
        (Fault(at_s, "partition", "standby", for_s=for_s, one_way=one_way), 1),
    ]
    return random.choices([fault for fault, _ in weighted], [weight for _, weight in weighted])[0]
