"""Draws a fault schedule with every kind of fault in it, and writes the scenario file."""

import json
from pathlib import Path
from typing import Any

import numpy as np

Table = dict[str, Any]

_FIRST_S = 14
_QUIET_END_S = 22

_IN_A_ROOM: tuple[Table, ...] = (
    *(
        {"do": "kill", "target": target, "count": count, "disk": disk}
        for target, count in (("head", 1), ("group", 1), ("coordinator", 1), ("keepers", 2), ("half", 1))
        for disk in ("kept", "empty", "old")
    ),
    {"do": "kill", "target": "any", "count": 3},
    {"do": "kill", "target": 0, "disk": "empty"},
    *({"do": "pause", "target": target} for target in ("head", "group", "coordinator", "half")),
    {"do": "pause", "target": "keepers", "count": 2},
    *(
        {"do": "partition", "target": target, "one_way": one_way}
        for target in ("head", "group", "coordinator", "keepers", "half", "gateway")
        for one_way in (False, True)
    ),
    *({"do": do, "target": "gateway"} for do in ("kill", "pause") for _ in range(5)),
    {"do": "radio", "loss": 0.3},
    {"do": "radio", "loss": 0.1, "burst_ms": 300},
    {"do": "radio", "kbps": 900},
    {"do": "radio", "delay_ms": 40, "jitter_ms": 25},
)
_IN_THE_ARCHIVE: tuple[Table, ...] = (
    {"do": "kill", "disk": "empty"},
    {"do": "kill", "disk": "old"},
    {"do": "kill", "count": 2},
    {"do": "pause"},
)


def draw_faults(rooms: list[str], duration_s: int, seed: int) -> list[Table]:
    """Deals a shuffled deck of faults to the rooms. About half strike before the room's last fault is over."""
    random = np.random.default_rng(seed)
    last_s = duration_s - _QUIET_END_S
    faults: list[Table] = []
    deck: list[int] = []
    for room in rooms:
        at_s = _FIRST_S + random.uniform(0, 5)
        while at_s < last_s:
            deck = deck or random.permutation(len(_IN_A_ROOM)).tolist()
            for_s = random.choice([0.3, 1, 2, 4, 7]) * random.uniform(0.8, 1.2)
            faults.append(_IN_A_ROOM[deck.pop()] | {"room": room, "at_s": round(at_s, 2), "for_s": round(for_s, 2)})
            at_s += random.uniform(0, for_s + 0.5) if random.random() < 0.5 else for_s + random.uniform(3, 11)
    # One after another: nothing is promised if every server loses its disk at once.
    starts_s = np.linspace(_FIRST_S + 8, last_s - 4, len(_IN_THE_ARCHIVE))
    for index, start_s in zip(random.permutation(len(_IN_THE_ARCHIVE)), starts_s, strict=True):
        when = {"at_s": round(start_s + random.uniform(0, 4), 2), "for_s": round(random.uniform(2, 7), 2)}
        faults.append(_IN_THE_ARCHIVE[index] | when | {"target": "archive"})
    return faults


def write_scenario(path: Path, settings: Table, rooms: list[Table], faults: list[Table]) -> None:
    sections = [("", settings), *(("[[room]]", room) for room in rooms), *(("[[fault]]", fault) for fault in faults)]
    lines = []
    for heading, table in sections:
        lines += [heading, *(f"{key} = {json.dumps(value)}" for key, value in table.items()), ""]
    path.write_text("\n".join(lines))
