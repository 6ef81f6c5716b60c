"""Schedules whose faults last: for good, or for minutes to hours. Each also has a few brief faults, to meet them."""

import math
from collections.abc import Callable
from dataclasses import replace
from random import Random
from typing import Any

from micmesh.lab.fuzz import schedule
from micmesh.lab.fuzz.schedule import FIRST_FAULT_S, LabFault, Schedule, ScheduledFault
from micmesh.lab.scenario import Fault

_DISKS = ("kept", "kept", "empty", "old")
_LONGEST_OUTAGE_S = 1200.0  # of the gateway or the whole archive: the nodes' disks hold only so much
_LONGEST_ABSENCE_S = 7200.0  # of a node, or of one archive server


def draw(seed: int) -> Schedule:
    random, brief = Random(f"lasting {seed}"), schedule.draw(seed)
    stories = random.sample(sorted(_STORIES), random.choice((1, 2, 2, 3)))
    faults, at_s = [], FIRST_FAULT_S
    for story in stories:
        at_s += random.choice((0.5, 3, 25)) * random.random()
        faults += _STORIES[story](random, at_s)
    edges_s = [edge for it in faults for edge in (it.at_s, it.at_s + _length_s(it)) if math.isfinite(edge)]
    for fault in random.sample(brief.faults, min(len(brief.faults), random.randint(0, 3))):
        faults.append(replace(fault, at_s=max(random.choice(edges_s) + random.uniform(-1, 2), FIRST_FAULT_S)))
    has_standby = "the leader dies for good" in stories or random.random() < 0.2
    cast = tuple(replace(talker, moves_every_s=3 * talker.moves_every_s) for talker in brief.cast)
    if random.random() < 0.15:
        at_s = max(random.choice(edges_s) + random.uniform(-1, 2), FIRST_FAULT_S)
        faults.append(ScheduledFault(at_s, "lost writes", for_s=random.uniform(0.05, 2)))
    return Schedule(seed, tuple(faults), max(brief.nodes, 6), brief.loss, cast, has_standby)


def _length_s(fault: ScheduledFault) -> float:
    return (fault.what.for_s or math.inf) if isinstance(fault.what, Fault) else fault.for_s


def _fault(at_s: float, do: Any, target: Any, for_s: float | None, **details: Any) -> ScheduledFault:
    return ScheduledFault(at_s, Fault(at_s=at_s, do=do, target=target, for_s=for_s, **details))


def _outage_s(random: Random, longest_s: float) -> float:
    """A Pareto distribution: one in six is over a minute, and one in 360 over an hour."""
    return min(10 * random.paretovariate(1), longest_s)


def _nodes_die(random: Random, at_s: float) -> list[ScheduledFault]:
    do, who = random.choice(("kill", "kill", "pause", "partition")), random.choice(("any", "head", "keepers"))
    return [_fault(at_s, do, random.choice((who, "coordinator")), None, count=random.choice((1, 2)))]


def _nodes_away(random: Random, at_s: float) -> list[ScheduledFault]:
    do, who = random.choice(("kill", "pause", "partition")), random.choice(("half", "keepers", "coordinator", "group"))
    for_s = _outage_s(random, _LONGEST_ABSENCE_S)
    return [_fault(at_s, do, who, for_s, disk=random.choice(_DISKS), one_way=random.random() < 0.3)]


def _gateway_away(random: Random, at_s: float) -> list[ScheduledFault]:
    do, for_s = random.choice(("kill", "kill", "pause", "partition")), _outage_s(random, _LONGEST_OUTAGE_S)
    return [_fault(at_s, do, "gateway", for_s, disk=random.choice(_DISKS), one_way=random.random() < 0.3)]


def _leader_dies(random: Random, at_s: float) -> list[ScheduledFault]:
    return [_fault(at_s, random.choice(("kill", "kill", "pause", "partition")), "gateway", None)]


def _blackout(random: Random, at_s: float) -> list[ScheduledFault]:
    """Every node loses power, perhaps with the gateway, and perhaps with the archive too."""
    targets = ("any", "gateway", "archive")[: random.choice((1, 2, 2, 3))]
    for_s = random.choice((random.uniform(0.5, 5), _outage_s(random, _LONGEST_OUTAGE_S)))
    return [_fault(at_s, "kill", target, for_s + random.uniform(0, 3), count=99) for target in targets]


def _server_away(random: Random, at_s: float) -> list[ScheduledFault]:
    for_s = random.choice((None, _outage_s(random, _LONGEST_ABSENCE_S)))
    return [_fault(at_s, random.choice(("kill", "pause")), "archive", for_s, disk=random.choice(_DISKS))]


def _archive_away(random: Random, at_s: float) -> list[ScheduledFault]:
    for_s = _outage_s(random, _LONGEST_OUTAGE_S)
    away = _fault(at_s, random.choice(("kill", "pause")), "archive", for_s, count=random.choice((2, 3)))
    restart = _fault(at_s + for_s * random.random(), "kill", "gateway", 1, disk=random.choice(_DISKS))
    return [away, restart][: random.randint(1, 2)]


def _rollback(random: Random, at_s: float) -> list[ScheduledFault]:
    at_s += random.uniform(0, 25)
    rolled_back = _fault(at_s, "kill", "archive", random.uniform(0.5, 3), count=3, disk=random.choice(("old", "empty")))
    restart = _fault(at_s + random.uniform(-8, 1) * random.randint(0, 1), "kill", "gateway", 1)
    return [rolled_back, restart][: random.randint(1, 2)]


def _stale_quorum(random: Random, at_s: float) -> list[ScheduledFault]:
    """One server lags, a second loses its last writes, and the third is slow to return. All else may reboot too."""
    later_s = at_s + (lag_s := random.uniform(3, 25))
    return [
        _fault(at_s, "kill", "archive", lag_s + 2),
        _fault(later_s, "kill", "archive", 2, disk=random.choice(("old", "empty"))),
        _fault(later_s + 0.2, "kill", "archive", random.uniform(5, 30)),
        _fault(later_s, "kill", "gateway", 1, disk=random.choice(_DISKS)),
        _fault(later_s, "kill", "any", 2, count=99, disk=random.choice(_DISKS)),
    ][: random.randint(3, 5)]


def _repeated(kind: LabFault, most: int) -> Callable[[Random, float], list[ScheduledFault]]:
    def story(random: Random, at_s: float) -> list[ScheduledFault]:
        times_s = [at_s + random.uniform(0, 10) for _ in range(random.randint(1, most))]
        return [ScheduledFault(time_s, kind, for_s=random.uniform(1, 8)) for time_s in times_s]

    return story


_STORIES: dict[str, Callable[[Random, float], list[ScheduledFault]]] = {
    "nodes die": _nodes_die,
    "nodes are away": _nodes_away,
    "the gateway is away": _gateway_away,
    "the leader dies for good": _leader_dies,
    "blackout": _blackout,
    "a server is away": _server_away,
    "the archive is away": _archive_away,
    "the archive is rolled back": _rollback,
    "stale quorum": _stale_quorum,
    "the archive rots": _repeated("archive rot", 6),
    "a node lies": _repeated("liar", 1),
}
