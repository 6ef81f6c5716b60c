"""Schedules that split a room: the leader and some nodes on one side, and the standby with the rest."""

from dataclasses import replace
from random import Random

from micmesh.lab.fuzz import schedule
from micmesh.lab.fuzz.schedule import Schedule, ScheduledFault
from micmesh.lab.scenario import Fault

_STANDING_BY_S = 3.0  # by then one gateway leads, and the other has heard it


def draw(seed: int) -> Schedule:
    """The archive may be away meanwhile, and a few brief faults come as the split begins or heals."""
    random, brief = Random(f"split {seed}"), schedule.draw(seed)
    at_s, for_s = _STANDING_BY_S + random.uniform(0, 4), random.choice((2, 5, 20)) * random.uniform(0.4, 1)
    count, one_way = random.randint(1, brief.nodes - 1), random.random() < 0.15
    struck = [Fault(at_s, "partition", "any", count=count, for_s=for_s, one_way=one_way, with_gateway=True)]
    if random.random() < 0.5:
        away_s = for_s * random.uniform(0.3, 2)
        struck.append(Fault(at_s + random.uniform(-1, 2), "partition", "archive", count=3, for_s=away_s))
    faults = [ScheduledFault(fault.at_s, fault) for fault in struck]
    for fault in random.sample(brief.faults, min(len(brief.faults), random.randint(0, 2))):
        faults.append(replace(fault, at_s=random.choice((at_s, at_s + for_s)) + random.uniform(-1, 2)))
    return replace(brief, faults=tuple(faults), standby_gateway=True)
