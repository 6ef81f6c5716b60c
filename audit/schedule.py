"""Draws a fault schedule with every kind of fault in it, and writes the scenario file."""

import json
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

Table = dict[str, Any]
Card = TypeVar("Card")

_FIRST_S = 14
QUIET_END_S = 30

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
    *({"do": "kill", "target": "gateway", "disk": disk} for disk in ("empty", "empty", "old")),
    {"do": "radio", "loss": 0.3},
    {"do": "radio", "loss": 0.1, "burst_ms": 300},
    {"do": "radio", "kbps": 900},
    {"do": "radio", "delay_ms": 40, "jitter_ms": 25},
)
_LONG: tuple[Table, ...] = (
    *({"do": "kill", "target": "gateway", "disk": disk} for disk in ("kept", "empty")),
    *({"do": do, "target": target} for do in ("pause", "partition") for target in ("gateway", "half")),
    {"do": "kill", "target": "half", "disk": "old"},
    {"do": "radio", "kbps": 1500},
)
_FOR_GOOD: tuple[Table, ...] = (
    *({"do": "kill", "target": target} for target in ("head", "coordinator")),
    {"do": "kill", "target": "keepers", "count": 2},
    {"do": "kill", "target": "any", "count": 4},
)
_GATEWAY: Table = {"do": "kill", "target": "gateway"}
_EVERY_NODE: Table = {"do": "kill", "target": "any"}
_PAIRS: tuple[tuple[Table, Table], ...] = (
    (_GATEWAY, _EVERY_NODE),
    (_GATEWAY, {"do": "kill", "target": "keepers", "count": 2, "disk": "empty"}),
    (_GATEWAY | {"disk": "empty"}, {"do": "kill", "target": "keepers", "disk": "old"}),
    (_GATEWAY | {"disk": "old"}, {"do": "partition", "target": "keepers", "count": 2}),
    (_GATEWAY, {"do": "radio", "loss": 0.3}),
    ({"do": "pause", "target": "gateway"}, {"do": "kill", "target": "group", "disk": "empty"}),
    ({"do": "partition", "target": "gateway"}, {"do": "kill", "target": "coordinator", "disk": "old"}),
    ({"do": "pause", "target": "head"}, {"do": "partition", "target": "coordinator", "one_way": True}),
    ({"do": "radio", "kbps": 900}, _EVERY_NODE | {"disk": "empty"}),
)
_IN_THE_ARCHIVE: tuple[Table, ...] = (
    {"do": "kill", "disk": "empty"},
    {"do": "kill", "disk": "old"},
    {"do": "kill", "count": 2},
    {"do": "pause"},
    {"do": "kill", "count": 3},
)


def has_standby(index: int) -> bool:
    return index % 4 in (1, 2)


def draw_faults(rooms: dict[str, int], duration_s: int, seed: int) -> list[Table]:
    """`rooms` gives each room's number of nodes.

    Each room is dealt short faults, about half of which strike before the last is over. On top of them it gets one
    long outage, one death for good, and two pairs of unlike faults. A room with a standby loses a gateway for good.
    """
    random = np.random.default_rng(seed)
    last_s = duration_s - QUIET_END_S
    short, long, for_good = (_deal(deck, random) for deck in (_IN_A_ROOM, _LONG, _FOR_GOOD))
    pairs = _deal(_PAIRS, random)
    faults: list[Table] = []
    for index, (room, nodes) in enumerate(rooms.items()):
        drawn: list[Table] = []
        at_s = _FIRST_S + random.uniform(0, 5)
        while at_s < last_s:
            for_s = random.choice([0.3, 1, 2, 4, 7]) * random.uniform(0.8, 1.2)
            drawn.append(next(short) | _when(at_s, for_s))
            at_s += random.uniform(0, for_s + 0.5) if random.random() < 0.5 else for_s + random.uniform(3, 11)
        for_s = random.uniform(0.2, 0.45) * (last_s - _FIRST_S)
        drawn.append(next(long) | _when(random.uniform(_FIRST_S, last_s - for_s), for_s))
        for death in (next(for_good), *[_GATEWAY] * has_standby(index)):
            drawn.append(death | {"at_s": round(random.uniform(last_s / 2, last_s), 2)})
        for at_s in random.uniform(_FIRST_S, last_s - 4, 2):
            for fault in next(pairs):
                everyone = {"count": nodes} if fault.get("target") == "any" else {}
                drawn.append(fault | everyone | _when(at_s + random.choice([0, 0, 0.1]), random.uniform(1, 6)))
        faults += [fault | {"room": room} for fault in drawn]
    return faults + [fault | {"target": "archive"} for fault in _archive_faults(last_s, random)]


def _archive_faults(last_s: float, random: np.random.Generator) -> Iterator[Table]:
    """One after another, since nothing is promised if every server loses its disk at once. Then one dies for good."""
    turn_s = (last_s - _FIRST_S - 4) / (len(_IN_THE_ARCHIVE) + 1)
    at_s = _FIRST_S + random.uniform(0, 4)
    for index in random.permutation(len(_IN_THE_ARCHIVE)):
        is_long = _IN_THE_ARCHIVE[index].get("count") == 3
        yield _IN_THE_ARCHIVE[index] | _when(at_s, turn_s * (is_long + random.uniform(0.1, 0.35)))
        at_s += turn_s * (1 + is_long)
    yield {"do": "kill", "at_s": round(at_s, 2)}


def _deal(deck: Sequence[Card], random: np.random.Generator) -> Iterator[Card]:
    while True:
        yield from (deck[index] for index in random.permutation(len(deck)))


def _when(at_s: float, for_s: float) -> Table:
    return {"at_s": round(at_s, 2), "for_s": round(for_s, 2)}


def write_scenario(path: Path, settings: Table, rooms: list[Table], faults: list[Table]) -> None:
    sections = [("", settings), *(("[[room]]", room) for room in rooms), *(("[[fault]]", fault) for fault in faults)]
    lines = []
    for heading, table in sections:
        lines += [heading, *(f"{key} = {json.dumps(value)}" for key, value in table.items()), ""]
    path.write_text("\n".join(lines))
