"""Draws the rooms that the guard learns in: those of a real day, with more of the hard kinds and with faults."""

import tomllib
from typing import Any

from numpy.random import Generator

from micmesh.lab.day import draw
from micmesh.lab.scenario import Scenario, parse, random_for
from micmesh.node.settings import NodeSettings

_KINDS = {"keynote": 0.3, "panel": 0.38, "board": 0.2, "workshop": 0.1, "reception": 0.02}
_DAYS_DURATION_S = 120
_FAULTY_SHARE, _OWN_HEADS_SHARE, _DANSE_SHARE = 0.22, 0.12, 0.03


def draw_room(seed: int, duration_s: float) -> tuple[Scenario, NodeSettings]:
    """Returns a room with about 30 to 45 nodes, which plays sooner than a day's, and its nodes' settings."""
    random = random_for(seed, "guard's room")
    kind = str(random.choice(list(_KINDS), p=list(_KINDS.values())))
    table = tomllib.loads(draw.scenario(kind, seed, real=True))
    room = table["room"][0]
    room |= {"nodes": int(random.integers(28, 46)), "mics_per_node": 1}
    for event in (*room["walks"], *room.get("changes", ())):
        event["at_s"] *= duration_s / _DAYS_DURATION_S
    for walk in room["walks"]:
        walk["for_s"] = min(walk["for_s"], 0.17 * duration_s)
    if kind in ("keynote", "panel"):
        room |= _hall(random, kind, room["talkers"])
    if random.random() < 0.15:  # long silences
        room["at_once"] = random.uniform(0.45, 0.8)
    if random.random() < _FAULTY_SHARE:
        table["fault"] = _faults(random, duration_s)
    settings = NodeSettings(
        heads="each" if random.random() < _OWN_HEADS_SHARE else "auto", danse=random.random() < _DANSE_SHARE
    )
    return parse(table | {"duration_s": duration_s}), settings


def _hall(random: Generator, kind: str, talkers: int) -> dict[str, Any]:
    loudspeakers = str(random.choice(["none", "presenter", "roving"], p=[0.3, 0.32, 0.38]))
    keys = {"pa": loudspeakers, "desk_feed": loudspeakers != "none" and random.random() < 0.15}
    if kind == "keynote":  # more questions than a day has in so short a time
        keys |= {"talkers": max(talkers, 4), "skew": random.uniform(1.1, 2.2)}
    return keys


def _faults(random: Generator, duration_s: float) -> list[dict[str, Any]]:
    kinds: list[dict[str, Any]] = [
        {"do": "kill", "target": "head"},
        {"do": "pause", "target": "head"},
        {"do": "kill", "target": "coordinator"},
        {"do": "kill", "target": "group"},
        {"do": "partition", "target": "head"},
        {"do": "partition", "target": "half"},
        {"do": "radio", "loss": random.uniform(0.15, 0.5), "burst_ms": random.uniform(20, 300)},
        {"do": "radio", "kbps": random.uniform(500, 1500)},
    ]
    return [
        kinds[random.integers(len(kinds))] | {"at_s": when * duration_s, "for_s": random.uniform(2, 7)}
        for when in (0.25, 0.42, 0.6, 0.78)
    ]
