"""Draws the rooms that the filter is trained in: wider than the benchmark day in every direction."""

from pathlib import Path
from typing import Any

from numpy.random import Generator

from micmesh.lab.scenario import Scenario, parse, random_for

_LENGTHS_M = {"rounds": (10, 21), "boardroom": (8, 17), "classroom": (11, 24)}
_FAULTS = ["dead", "clipping", "hum", "noisy"]


def draw_room(seed: int, duration_s: float, tidy_share: float, responses: Path | None) -> Scenario:
    """`responses` are measured ones, from which some rooms' microphones get their filters."""
    random = random_for(seed, "training room")
    room = _tidy_room(random, duration_s)
    if random.random() > tidy_share:
        room |= _hazards(random, duration_s, room)
        if responses and random.random() < 0.15:
            room["mic_responses"] = str(responses)
    return parse({"seed": seed, "duration_s": duration_s, "room": [room]})


def _tidy_room(random: Generator, duration_s: float) -> dict[str, Any]:
    layout = str(random.choice(list(_LENGTHS_M), p=[0.38, 0.26, 0.36]))
    length_m = random.uniform(*_LENGTHS_M[layout])
    width_m = length_m * (random.uniform(0.45, 0.6) if layout == "boardroom" else random.uniform(0.6, 0.85))
    nodes = int(random.integers(40, 61) if random.random() < 0.85 else random.integers(8, 40))
    talkers = min(int(random.choice([2, 3, 4, 5, 6, 7, 8, 8, 8, 8])), nodes // 2)
    crowded = random.random() < (0.75 if layout == "rounds" else 0.25)
    walkers = random.choice(talkers, random.choice([0, 1, 2], p=[0.55, 0.3, 0.15]), replace=False)
    walks = [(int(talker), random.uniform(0.2, 0.8)) for talker in walkers if talker]
    walks += [(0, when) for when in (0.2, 0.45, 0.7) if random.random() < (0.4 if layout == "classroom" else 0.08)]
    broken = random.choice(nodes, random.choice([0, 3], p=[0.8, 0.2]), replace=False)
    return {
        "name": "training",
        "layout": layout,
        "size_m": [length_m, width_m, 2.4 + length_m * random.uniform(0.03, 0.12)],
        "rt60_s": random.uniform(0.2, 0.55) + 0.018 * length_m,
        "nodes": nodes,
        "mics_per_node": int(random.choice([1, 2], p=[0.85, 0.15])),
        "talkers": talkers,
        "at_once": min(random.uniform(1.6, 6.5) if crowded else random.uniform(0.9, 1.5), 0.85 * talkers),
        "skew": random.uniform(0, 0.6 if crowded else 2),
        "sway_cm": random.uniform(0.5, 6),
        "snr_db": random.triangular(10, 22, 42),
        "walks": [
            {
                "talker": talker,
                "at_s": when * duration_s,
                "for_s": random.uniform(3, 8),
                "metres": random.uniform(1, 3.5),
            }
            for talker, when in walks
        ],
        "bad_mics": [
            {"node": int(n), "kind": str(random.choice(["dead", "clipping", "hum", "noisy"]))} for n in broken
        ],
    }


def _hazards(random: Generator, duration_s: float, room: dict[str, Any]) -> dict[str, Any]:
    on_stage = room["layout"] == "classroom"
    chances = {
        "restless": (0.92, random.uniform(0.15, 1)),
        "mic_spread": (0.9, random.uniform(0.15, 1)),
        "interjections": (0.85, random.uniform(0.05, 0.5)),
        "clatter_per_min": (0.85, random.uniform(2, 30)),
        "applause_per_min": (0.25, random.uniform(0.5, 1.5)),
        "moved_mics_per_min": (0.35, random.uniform(0.5, 3)),
        "lectern_m": (0.35 if on_stage else 0, random.uniform(1.5, 3.5)),
        "pa": (0.5 if on_stage else 0.05, str(random.choice(["presenter", "roving"], p=[0.6, 0.4]))),
        "crowd_db": (0.15, random.uniform(-28, -12)),
        "music_db": (0.15, random.uniform(-28, -12)),
    }
    hazards: dict[str, Any] = {key: value for key, (chance, value) in chances.items() if random.random() < chance}
    seated = sorted({*range(1, room["talkers"])} - {walk["talker"] for walk in room["walks"]})
    if len(seated) >= 2 and random.random() < 0.15:
        one, other = random.choice(seated, 2, replace=False).tolist()
        at_s = random.uniform(0.4, 0.7) * duration_s
        hazards["changes"] = [{"talker": one, "at_s": at_s, "do": "swap", "seat_of": other}]
    return hazards
