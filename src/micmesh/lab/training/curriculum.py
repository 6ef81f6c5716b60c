"""The rooms that the guard learns in: as unlike each other, and as awkward, as the scenario format allows."""

from typing import Any

from numpy.random import Generator

from micmesh.lab.scenario import Scenario, parse, random_for

_SIZES_M = {"rounds": ((11, 8.5), (19, 14)), "boardroom": ((9, 5), (14, 8)), "classroom": ((10, 8), (17, 12))}


def scenario_for(seed: int) -> Scenario:
    random = random_for(seed, "curriculum")
    duration_s = int(random.choice([70, 100, 130], p=[0.3, 0.4, 0.3]))
    radio = {
        "loss": float(random.choice([0, 0.02, 0.05, 0.1], p=[0.1, 0.65, 0.17, 0.08])),
        "burst_ms": float(random.choice([0, 20, 50], p=[0.15, 0.7, 0.15])),
        "jitter_ms": float(random.choice([1, 2, 5], p=[0.15, 0.7, 0.15])),
    }
    faults = [_fault(random, duration_s) for _ in range(random.choice([0, 2, 5], p=[0.55, 0.25, 0.2]))]
    room = _room(random, duration_s)
    return parse({"seed": seed, "duration_s": duration_s, "radio": radio, "room": [room], "fault": faults})


def _room(random: Generator, duration_s: int) -> dict[str, Any]:
    layout = str(random.choice(list(_SIZES_M), p=[0.45, 0.33, 0.22]))
    nodes = int(random.integers(40, 61) if random.random() < 0.88 else random.integers(10, 40))
    talkers = min(int(random.choice([2, 3, 4, 5, 6, 7, *[8] * 9])), nodes // 2)
    walks = [
        {
            "talker": int(talker),
            "at_s": random.uniform(35, duration_s - 15),
            "for_s": random.uniform(3, 10),
            "metres": random.uniform(1, 4),
        }
        for talker in random.choice(talkers, random.choice([0, 1, 2], p=[0.75, 0.18, 0.07]), replace=False)
    ]
    bad_mics = [
        {"node": int(node), "kind": str(random.choice(["dead", "clipping", "hum", "noisy"]))}
        for node in random.choice(nodes, random.choice([0, 3], p=[0.7, 0.3]), replace=False)
    ]
    return {
        "name": "school",
        "layout": layout,
        "size_m": [*random.uniform(*_SIZES_M[layout]).tolist(), random.uniform(2.7, 4)],
        "rt60_s": random.triangular(0.28, 0.5, 0.95),
        "nodes": nodes,
        "mics_per_node": int(random.choice([1, 2, 3], p=[0.86, 0.05, 0.09])),
        "talkers": talkers,
        "at_once": min(float(random.choice([1, 1.3, 1.3, 1.6, 2, 2, 3, 3, 4.5, 6.5])), 0.85 * talkers),
        "skew": float(random.choice([0, 0, 0.5, 1])),
        "sway_cm": float(random.choice([0, 2, 3, 3, 3, 3, 4, 5])),
        "snr_db": random.triangular(10, 25, 42),
        "walks": walks,
        "bad_mics": bad_mics,
    }


def _fault(random: Generator, duration_s: int) -> dict[str, Any]:
    kinds: list[dict[str, Any]] = [
        {"do": "kill", "target": "head"},
        {"do": "kill", "target": "head"},
        {"do": "pause", "target": "head"},
        {"do": "kill", "target": "any", "count": 4},
        {"do": "kill", "target": "coordinator", "disk": "empty"},
        {"do": "kill", "target": "group"},
        {"do": "partition", "target": "half"},
        {"do": "partition", "target": "group"},
        {"do": "radio", "loss": 0.25},
        {"do": "radio", "kbps": 1500},
    ]
    when = {"at_s": random.uniform(10, duration_s - 15), "for_s": random.uniform(3, 12)}
    return kinds[random.integers(len(kinds))] | when
