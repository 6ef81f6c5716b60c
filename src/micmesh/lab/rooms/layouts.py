"""Where the tables, nodes, talkers and air vents of a room are."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.random import Generator
from scipy.spatial.distance import cdist

from micmesh.common import Floats, InputError, Point
from micmesh.lab.scenario import Room
from micmesh.lab.scene.truth import Layout, Table

NEAREST_NODE_M = (0.5, 1.2)
WALL_GAP_M = 0.3
_TABLE_HEIGHT_M = 0.75
_MOUTH_HEIGHTS_M = (1.1, 1.3)
_MOUTH_FROM_TABLE_M = (0.15, 0.6)
_NODES_PER_ROUND_TABLE = 6
_MIC_SPACING_M = 0.04
_VENTS = 3
_STANDING_MOUTH_M = 1.6
_CROWD = 30
_CROWD_FROM_NODES_M = 2.0
_FLOOR_SAMPLES = 3000


class _Furniture(NamedTuple):
    tables: list[Table]
    nodes_on: list[int]  # by table
    table_of: list[int]  # by talker


def lay_out(room: Room, random: Generator) -> Layout:
    """A lectern or a crowd needs open floor. The furniture is pushed back from the front wall until there is enough."""
    for cleared_m in np.arange(0, 0.6 * room.size_m[0], 0.5).tolist():
        layout = _furnish(room, cleared_m, random)
        floor_m = _floor_m(room, _FLOOR_SAMPLES, _STANDING_MOUTH_M, random)
        nearest_m = cdist(floor_m, layout.nodes_m).min(axis=1)
        crowd_m = floor_m[nearest_m >= _CROWD_FROM_NODES_M]
        if nearest_m.max() < room.lectern_m or (room.crowd_db is not None and len(crowd_m) < 5 * _CROWD):
            continue
        if room.lectern_m:
            misses_m = np.abs(nearest_m - room.lectern_m)
            fitting_m = floor_m[misses_m <= max(misses_m.min(), 0.05)]
            front_m = fitting_m[[fitting_m[:, 0].argmin()]]
            layout = replace(layout, seats_m=points(front_m) + layout.seats_m[1:])
        return layout if room.crowd_db is None else replace(layout, crowd_m=points(crowd_m[:_CROWD]))
    key = "lectern_m" if room.lectern_m else "crowd_db"
    raise InputError(f"room {room.name}: {key}: there is no floor that far from the nodes; raise size_m")


def scattered_m(room: Room, layout: Layout, count: int, height_m: float, random: Generator) -> Floats:
    """(person, xyz): anywhere in the room, but if possible no nearer to a node than a seated talker is."""
    floor_m = _floor_m(room, 10 * count, height_m, random)
    too_near = cdist(floor_m, layout.nodes_m).min(axis=1) < NEAREST_NODE_M[0]
    return np.asarray(floor_m[np.argsort(too_near, kind="stable")[:count]])


def _floor_m(room: Room, count: int, height_m: float, random: Generator) -> Floats:
    places_m = random.uniform(WALL_GAP_M, np.subtract(room.size_m, WALL_GAP_M), (count, 3))
    places_m[:, 2] = height_m + random.uniform(-0.1, 0.1, count)
    return places_m


def _furnish(room: Room, cleared_m: float, random: Generator) -> Layout:
    furnished = replace(room, size_m=(room.size_m[0] - cleared_m, *room.size_m[1:]))
    tables, nodes_on, table_of = _FURNISH[room.layout](furnished, random)
    tables = [replace(table, centre_m=(table.centre_m[0] + cleared_m, table.centre_m[1])) for table in tables]
    laid = list(zip(tables, nodes_on, strict=True)) if room.node_spread == 1 else _at_one_end(room, tables, random)
    nodes_m = np.concatenate([_scatter(table, count, random) for table, count in laid])
    seats_m: list[Point] = []
    for table in table_of:
        reach_m = NEAREST_NODE_M[1] if tables[table] in dict(laid) else math.inf
        seats_m.append(_seat(room, tables[table], nodes_m, reach_m, seats_m, random))
    length_m, width_m, height_m = room.size_m
    vents_m = random.uniform(0.1, 0.9, (_VENTS, 3)) * [length_m, width_m, 0] + [0, 0, height_m - 0.1]
    mics_m = [_microphones(node_m, room.mics_per_node, random) for node_m in nodes_m]
    return Layout(tables, mics_m, seats_m, points(vents_m))


def _at_one_end(room: Room, tables: list[Table], random: Generator) -> list[tuple[Table, int]]:
    """The tables that have nodes, and how many each has. Of a room's only table, a part has them."""
    end = int(random.choice([-1, 1]))
    if len(tables) > 1:
        count = max(1, round(room.node_spread * len(tables)))
        laid = sorted(tables, key=lambda table: end * table.centre_m[0])[:count]
        return list(zip(laid, _shared_out(room.nodes, count), strict=True))
    (table,) = tables
    bare_m = np.multiply(table.size_m, np.eye(2)[np.argmax(table.size_m)]) * (1 - room.node_spread)
    (x, y), (length_m, width_m) = (table.centre_m + end * bare_m / 2).tolist(), (table.size_m - bare_m).tolist()
    return [(Table((x, y), (length_m, width_m), table.round), room.nodes)]


def points(rows: Floats) -> list[Point]:
    return [(x, y, z) for x, y, z in rows.tolist()]


def clear_of_walls(room: Room, places_m: Floats) -> bool:
    return bool(np.all((places_m >= WALL_GAP_M) & (places_m <= np.subtract(room.size_m, WALL_GAP_M))))


def _rounds(room: Room, random: Generator) -> _Furniture:
    count = math.ceil(room.nodes / _NODES_PER_ROUND_TABLE)
    length_m, width_m, _ = room.size_m
    columns = max(range(1, count + 1), key=lambda n: min(length_m / n, width_m / math.ceil(count / n)))
    rows = math.ceil(count / columns)
    cell_m = np.array([length_m / columns, width_m / rows])
    diameter_m = min(1.6, 0.55 * float(cell_m.min()))
    tables = []
    for cell in sorted(random.choice(rows * columns, count, replace=False)):
        x, y = (np.add(divmod(cell, rows), 0.5) + random.uniform(-0.06, 0.06, 2)) * cell_m
        tables.append(Table((float(x), float(y)), (diameter_m, diameter_m), round=True))
    # About a quarter of the talkers join a table that has one already: the hardest pairs to tell apart.
    taken = random.permutation(count)[: room.talkers - room.talkers // 4]
    return _Furniture(
        tables, _shared_out(room.nodes, count), random.permutation(np.resize(taken, room.talkers)).tolist()
    )


def _boardroom(room: Room, _: Generator) -> _Furniture:
    length_m, width_m, _height_m = room.size_m
    long_m = min(0.75 * max(length_m, width_m), 1 + max(0.2 * room.nodes, 0.5 * room.talkers))
    short_m = min(1.6, 0.35 * min(length_m, width_m))
    size_m = (long_m, short_m) if length_m >= width_m else (short_m, long_m)
    return _Furniture([Table((length_m / 2, width_m / 2), size_m, round=False)], [room.nodes], [0] * room.talkers)


def _classroom(room: Room, random: Generator) -> _Furniture:
    """Half of the talkers are on the panel, and the rest speak from the rows."""
    length_m, width_m, _ = room.size_m
    on_panel = math.ceil(room.talkers / 2)
    panel_nodes = math.ceil(room.nodes / 8)
    rows = min(max(1, int(0.55 * length_m / 1.4)), math.ceil((room.nodes - panel_nodes) / 6))
    tables = [Table((0.15 * length_m, width_m / 2), (0.5, min(0.7 * width_m, 1 + on_panel)), round=False)]
    for row_m in np.linspace(0.38 * length_m, 0.85 * length_m, rows).tolist():
        tables.append(Table((row_m, width_m / 2), (0.45, 0.7 * width_m), round=False))
    in_rows = random.integers(min(rows, 1), rows + 1, room.talkers - on_panel).tolist()
    return _Furniture(tables, [panel_nodes, *_shared_out(room.nodes - panel_nodes, rows)], [0] * on_panel + in_rows)


_FURNISH: dict[str, Callable[[Room, Generator], _Furniture]] = {
    "rounds": _rounds,
    "boardroom": _boardroom,
    "classroom": _classroom,
}


def _shared_out(things: int, among: int) -> list[int]:
    return [len(range(first, things, among)) for first in range(among)]


def _scatter(table: Table, count: int, random: Generator) -> Floats:
    """(node, xyz): dropped by hand, so roughly spread out but in no pattern."""
    along = (np.arange(count) + random.uniform(0.1, 0.9, count)) / count
    if table.round:
        angles = math.tau * (along + random.random())
        offsets = random.uniform(0.15, 0.45, count) * np.array([np.cos(angles), np.sin(angles)])
    else:
        offsets = np.array([along - 0.5, random.uniform(-0.45, 0.45, count)])
        offsets = offsets if table.size_m[0] >= table.size_m[1] else offsets[::-1]
    heights_m = _TABLE_HEIGHT_M + random.uniform(0, 0.03, count)
    return np.column_stack([table.centre_m + offsets.T * table.size_m, heights_m])


def _seat(room: Room, table: Table, nodes_m: Floats, reach_m: float, others_m: list[Point], random: Generator) -> Point:
    for elbow_room_m in np.repeat([0.9, 0.6, 0.4, 0.25], 500):
        seat_m = np.append(_beside(table, random), random.uniform(*_MOUTH_HEIGHTS_M))
        nearest_m = np.linalg.norm(nodes_m - seat_m, axis=1).min()
        apart = all(math.dist(seat_m, other_m) >= elbow_room_m for other_m in others_m)
        if apart and clear_of_walls(room, seat_m) and NEAREST_NODE_M[0] <= nearest_m <= reach_m:
            return points(seat_m[None])[0]
    raise InputError(f"room {room.name}: talkers: only {len(others_m)} fit near a node; raise nodes or size_m")


def _beside(table: Table, random: Generator) -> Floats:
    gap_m = random.uniform(*_MOUTH_FROM_TABLE_M)
    half_m = np.divide(table.size_m, 2)
    if table.round:
        angle = random.uniform(0, math.tau)
        offset_m = (half_m + gap_m) * [math.cos(angle), math.sin(angle)]
    else:
        offset_m = random.uniform(-half_m, half_m)
        across = half_m.argmin()
        offset_m[across] = math.copysign(half_m[across] + gap_m, offset_m[across])
    return np.asarray(table.centre_m + offset_m)


def _microphones(node_m: Floats, count: int, random: Generator) -> list[Point]:
    """A level ring that faces any way, with the first microphone at `node_m`."""
    angles = math.tau * (np.arange(count) / count + random.random())
    radius_m = _MIC_SPACING_M / (2 * math.sin(math.pi / max(count, 2)))
    ring_m = radius_m * np.column_stack([np.cos(angles), np.sin(angles), np.zeros(count)])
    return points(node_m + ring_m - ring_m[0])
