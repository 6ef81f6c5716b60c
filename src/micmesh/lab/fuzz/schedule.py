"""A room and its faults, drawn from a seed. These are brief and dense; `lasting` draws the long ones."""

import math
from dataclasses import dataclass
from random import Random
from typing import Any, Literal, TypeAlias

from msgspec.structs import replace

from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.lab.scenario import Fault, Wifi
from micmesh.node.settings import Heads

# A fault waits for its moment: a node adopts a plan, a keeper writes, or the gateway replicates, appends or recovers.
Moment: TypeAlias = Literal["now", "plan", "sync", "replication", "append", "recovery"]
# Beyond a scenario's faults: a second gateway starts, perhaps while the first is frozen; a disk or a node misbehaves.
LabFault: TypeAlias = Literal[
    "rival", "rival while frozen", "flipped bits", "full disk", "slow disk", "archive rot", "lost writes", "liar"
]

FIRST_FAULT_S = 0.5
_MOMENTS: tuple[Moment, ...] = ("now", "now", "plan", "plan", "sync", "replication", "append")
_DISKS = ("kept", "empty", "old")


@dataclass(frozen=True)
class ScheduledFault:
    at_s: float
    what: Fault | LabFault
    moment: Moment = "now"
    on_the_actor: bool = False  # strikes the station whose act the moment is, in mid-step, instead of its target
    for_s: float = 2.0  # of a `LabFault`


@dataclass(frozen=True)
class Schedule:
    seed: int
    faults: tuple[ScheduledFault, ...] = ()
    nodes: int = 7
    loss: float = 0.02
    cast: tuple[ScriptedTalker, ...] = (ScriptedTalker(-math.inf, math.inf, math.inf),) * 2
    # `standby_gateway` is off, as in a scenario, whose comment says what it gains and when (journal/live-path.md).
    standby_gateway: bool = False
    heads: Heads = "auto"
    wifi: Wifi | None = None
    slow_nodes: float = 0.0
    nodes_without_microphone: int = 0
    splits_cut_the_wire: bool = False  # between the gateways, when they part the two on the radio


def draw(seed: int) -> Schedule:
    """Faults come in clusters, since it takes several at once to break anything."""
    random = Random(seed)
    faults = []
    for _ in range(random.randint(1, 3)):
        at_s = FIRST_FAULT_S + random.uniform(0, 5)
        for _ in range(random.randint(1, 4)):
            faults.append(_draw_fault(random, at_s))
            at_s += random.choice((0, 0.05, 0.3, 1.5)) * random.random()
    cast = [ScriptedTalker(-math.inf, math.inf, random.uniform(2, 8))]
    for _ in range(random.randint(1, 2)):
        arrives_s = random.uniform(-3, 4)
        cast.append(ScriptedTalker(arrives_s, arrives_s + random.uniform(3, 15), random.uniform(2, 8)))
    nodes, loss = random.randint(5, 9), random.choice((0.02, 0.02, 0.08))
    if random.random() < 0.3:
        faults += _failover_under_loss(random, FIRST_FAULT_S + random.uniform(0, 5))
    if random.random() < 0.15:
        faults += _rival_during_stall(random, FIRST_FAULT_S + random.uniform(0, 5))
    return Schedule(seed, tuple(faults), nodes, loss, tuple(cast))


def _failover_under_loss(random: Random, at_s: float) -> list[ScheduledFault]:
    """The gateway dies when few keepers have heard its last versions, and those few are then hard to reach."""
    faults = [
        Fault(at_s=at_s, do="radio", loss=random.uniform(0.2, 0.5), for_s=0.6),
        Fault(at_s=at_s + 0.5, do="kill", target="gateway", for_s=random.uniform(0.05, 0.5)),
    ]
    for do in ("kill", random.choice(("pause", "partition")), "partition"):
        hit = Fault(
            at_s=at_s + random.uniform(0.3, 0.8), do=do, target="keepers", for_s=2 * random.random() ** 2 + 0.05
        )
        faults.append(replace(hit, disk="empty", one_way=random.random() < 0.5))
    return [ScheduledFault(fault.at_s, fault) for fault in faults]


def _rival_during_stall(random: Random, at_s: float) -> list[ScheduledFault]:
    """A rival takes its term just before the archive stalls, so that only the keepers can stop the first gateway."""
    stall = Fault(at_s=at_s, do="pause", target="archive", count=2, for_s=0.1)
    rival: LabFault = "rival while frozen" if random.random() < 0.5 else "rival"
    return [ScheduledFault(at_s, rival, for_s=random.uniform(0.1, 2)), ScheduledFault(at_s, stall, "recovery")]


def _draw_fault(random: Random, at_s: float) -> ScheduledFault:
    for_s = random.choice((0.2, 1.0, 2.0, 5.0)) * random.uniform(0.3, 1)
    who = random.choice(("any", "head", "group", "coordinator", "coordinator", "keepers", "keepers", "half"))
    count, disk, one_way = random.choice((1, 1, 2)), random.choice(_DISKS), random.random() < 0.4

    def fault(do: Any, target: Any = "any", **details: Any) -> Fault:
        return Fault(at_s=at_s, do=do, target=target, for_s=for_s, **details)

    weighted: list[tuple[Fault | LabFault, float]] = [
        (fault("kill", who, count=count, disk=disk), 4),
        (fault("kill", count=99, disk=disk), 0.3),
        (fault("pause", who, count=count), 2),
        (fault("partition", who, count=count, one_way=one_way), 4),
        (fault("kill", "gateway", disk="empty"), 3),
        (fault("pause", "gateway"), 1),
        (fault("partition", "gateway", one_way=one_way), 1.5),
        (fault("kill", "archive", count=random.choice((1, 1, 2, 3)), disk=disk), 1.2),
        (fault("pause", "archive", count=count), 0.5),
        (fault("radio", loss=random.uniform(0.1, 0.6), burst_ms=random.choice((0, 20, 200))), 1),
        (fault("radio", kbps=random.uniform(300, 1000), jitter_ms=random.choice((2, 30))), 0.7),
        ("rival", 1),
        ("rival while frozen", 1),
        ("flipped bits", 0.5),
        ("full disk", 0.5),
        ("slow disk", 0.5),
    ]
    (what,) = random.choices([what for what, _ in weighted], [weight for _, weight in weighted])
    moment: Moment = "recovery" if random.random() < 0.08 else random.choice(_MOMENTS)
    return ScheduledFault(at_s, what, moment, random.random() < 0.3, for_s)
