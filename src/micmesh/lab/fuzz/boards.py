"""Schedules for the room that a venue would buy: slow boards on Wi-Fi, and a few wired nodes that come and go."""

from dataclasses import replace
from random import Random
from typing import Any

from micmesh.lab.fuzz import schedule
from micmesh.lab.fuzz.schedule import FIRST_FAULT_S, Schedule, ScheduledFault
from micmesh.lab.scenario import Fault, Wifi

_LEAST_BOARDS = 5  # groups are disjoint, so a talker can have no stream if too few microphones are left
_HANDED_BACK_AFTER_S = 0, 6, 12, 32  # about when wired nodes that have returned take each role


def draw(seed: int) -> Schedule:
    """Brief faults come as the wired nodes go, as they return, and as the roles are handed back to them."""
    random, brief = Random(f"boards {seed}"), schedule.draw(seed)
    wired = random.choice((0, 1, 2, 3, 3, 3))
    wifi = Wifi(
        wired_nodes=wired,
        unicast_up_to=random.choice((1, 1, None)),
        neighbour_mbps=random.choice((0, 12)),
        driver_us=300,
    )
    faults = list(brief.faults)
    if wired and random.random() < 0.8:
        at_s, for_s = FIRST_FAULT_S + random.uniform(0, 6), random.choice((1, 4, 12)) * random.uniform(0.3, 1)
        loss: dict[str, Any] = {"at_s": at_s, "for_s": None if random.random() < 0.15 else for_s}
        loss |= {"do": random.choice(("kill", "kill", "pause", "partition")), "one_way": random.random() < 0.3}
        loss |= {"disk": random.choice(("kept", "kept", "empty", "old"))}
        edges_s = [at_s, at_s, at_s + for_s + random.choice(_HANDED_BACK_AFTER_S)]
        faults = [
            replace(fault, at_s=max(random.choice(edges_s) + random.uniform(-1, 2), FIRST_FAULT_S))
            for fault in random.sample(faults, min(len(faults), random.randint(1, 4)))
        ]
        lost = random.sample(range(wired), random.choice((wired, random.randint(1, wired))))
        faults += [ScheduledFault(at_s, Fault(target=node, **loss)) for node in lost]
    lent = random.choice((0, random.randint(0, wired)))
    slow = random.choice((1.0, 1.0, 0.5, 0.0))
    nodes = max(brief.nodes + lent, wired + _LEAST_BOARDS)
    return replace(brief, faults=tuple(faults), nodes=nodes, wifi=wifi, slow_nodes=slow, nodes_without_microphone=lent)
