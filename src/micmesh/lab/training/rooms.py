"""Draws the rooms that every net is trained in: wider than a venue's day in every direction."""

from pathlib import Path
from typing import Any

from numpy.random import Generator

from micmesh.lab.scenario import Scenario, parse, random_for

_LENGTHS_M = {"rounds": (10, 21), "boardroom": (8, 17), "classroom": (11, 24)}
_FAULTS = ["dead", "clipping", "hum", "noisy"]


def draw_room(seed: int, duration_s: float, tidy_share: float, responses: Path | None) -> Scenario:
    """`responses` are measured ones, from which some rooms' microphones get their filters."""
    random = random_for(seed, "training room")
    room = _tidy_room(random)
    room |= _movements(random, duration_s, room["talkers"], on_stage=room["layout"] == "classroom")
    if random.random() > tidy_share:
        room |= _hazards(random, room) | _loudspeakers(random, room)
        if responses and random.random() < 0.15:
            room["mic_responses"] = str(responses)
    radio = {"loss": float(random.choice([0, 0.02, 0.03, 0.05, 0.15], p=[0.15, 0.35, 0.25, 0.15, 0.1]))}
    return parse({"seed": seed, "duration_s": duration_s, "radio": radio, "room": [room]})


def _tidy_room(random: Generator) -> dict[str, Any]:
    layout = str(random.choice(list(_LENGTHS_M), p=[0.35, 0.22, 0.43]))
    length_m = random.uniform(*_LENGTHS_M[layout])
    width_m = length_m * (random.uniform(0.45, 0.6) if layout == "boardroom" else random.uniform(0.6, 0.85))
    nodes = int(random.integers(40, 61) if random.random() < 0.82 else random.integers(6, 40))
    few, many = random.choice([1, 2, 3, 4, 5, 6, 7, 8, 8, 8, 8]), random.integers(9, 27)
    talkers = int(min(many if random.random() < 0.2 else few, nodes // 2))
    is_crowded = random.random() < (0.7 if layout == "rounds" else 0.15)
    broken = random.choice(nodes, 3 * (nodes > 20 and random.random() < 0.15), replace=False)
    return {
        "name": "training",
        "layout": layout,
        "size_m": [length_m, width_m, 2.4 + length_m * random.uniform(0.03, 0.12)],
        "rt60_s": random.uniform(0.15, 0.58) + 0.018 * length_m,
        "nodes": nodes,
        "node_spread": random.uniform(0.12, 0.6) if random.random() < 0.27 else 1.0,
        "mics_per_node": int(random.choice([1, 2], p=[0.85, 0.15])),
        "talkers": talkers,
        "at_once": min(random.triangular(1.5, 2, 7) if is_crowded else random.uniform(0.85, 1.5), 0.88 * talkers),
        "skew": random.uniform(0, 0.6 if is_crowded or talkers > 8 else 2.2),
        "sway_cm": random.uniform(0.5, 6),
        "snr_db": random.triangular(10, 22, 42),
        "equal_voices": random.random() < 0.5,
        "bad_mics": [{"node": int(node), "kind": str(random.choice(_FAULTS))} for node in broken],
    }


def _movements(random: Generator, duration_s: float, talkers: int, on_stage: bool) -> dict[str, Any]:
    """Talker 0 talks most, and may pace about. Others walk once, swap seats, leave or come late."""
    others = (1 + random.permutation(talkers - 1)).tolist()
    walkers = others[: random.choice([0, 1, 2, 3, 7], p=[0.42, 0.28, 0.16, 0.09, 0.05])]
    starts = [(talker, random.uniform(0.2, 0.8)) for talker in walkers]
    if random.random() < (0.4 if on_stage else 0.15):
        starts += [(0, when) for when in (0.2, 0.45, 0.7) if random.random() < 0.7]
    walks = [
        {
            "talker": talker,
            "at_s": when * duration_s,
            "for_s": min(random.uniform(3, 8), 0.24 * duration_s),
            "metres": random.uniform(1, 4.5),
        }
        for talker, when in starts
    ]
    seated, changes = others[len(walkers) :], []
    if len(seated) >= 2 and random.random() < 0.22:
        at_s, (one, other) = random.uniform(0.4, 0.7) * duration_s, seated[:2]
        changes = [{"talker": one, "at_s": at_s, "do": "swap", "seat_of": other}]
        if random.random() < 0.5:
            leave = {"talker": other, "at_s": at_s - min(8, at_s / 2), "do": "leave"}
            changes = [leave, changes[0] | {"do": "arrive"}]
    if seated[2:] and random.random() < 0.35:
        changes.append({"talker": seated[2], "at_s": random.uniform(0.35, 0.85) * duration_s, "do": "arrive"})
    return {"walks": walks, "changes": changes}


def _hazards(random: Generator, room: dict[str, Any]) -> dict[str, Any]:
    chances_and_values = {
        "restless": (0.9, random.uniform(0.1, 1)),
        "mic_spread": (0.88, random.uniform(0.1, 1)),
        "interjections": (0.8, random.uniform(0.03, 0.5)),
        "clatter_per_min": (0.88, random.triangular(2, 12, 50)),
        "applause_per_min": (0.25, random.uniform(0.5, 2)),
        "moved_mics_per_min": (0.4, random.uniform(0.5, 5)),
        "capture_delay_ms": (0.25, random.triangular(0, 1, 12)),
        "lectern_m": (0.35 if room["layout"] == "classroom" else 0.06, random.uniform(1.5, 3.8)),
        "crowd_db": (0.13, random.uniform(-28, -10)),
        "music_db": (0.2, random.uniform(-28, -8)),
    }
    return {key: value for key, (chance, value) in chances_and_values.items() if random.random() < chance}


def _loudspeakers(random: Generator, room: dict[str, Any]) -> dict[str, Any]:
    if random.random() > (0.72 if room["layout"] == "classroom" else 0.13):
        return {}
    keys = {"pa": str(random.choice(["presenter", "roving"])), "desk_feed": random.random() < 0.25}
    if random.random() < 0.5:
        return keys
    count, delay_ms = int(random.choice([1, 2, 2, 4, 6, 8])), random.uniform(4, 25)
    return keys | {"pa_loudspeakers": count, "pa_db": random.uniform(2, 14), "pa_delay_ms": delay_ms}
