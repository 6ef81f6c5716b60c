"""How each talker sways, walks, changes seats, leans and turns its head."""

import math

import numpy as np
from numpy.random import Generator

from micmesh.common import Floats, Point
from micmesh.lab.rooms.attendance import SeatChange, seat_changes
from micmesh.lab.rooms.layouts import NEAREST_NODE_M, WALL_GAP_M, points
from micmesh.lab.scenario import Room, Walk
from micmesh.lab.scene.truth import Glide, Layout, Posture, Route

_GLIDES_S = (1.5, 2.5)
_GLIDE_POWER = 0.75  # mean square of a glide between two random points, over that of the points
_PLACE_SPACING_M = 0.4  # a walk has responses of its own at least this often
_WAYS_TRIED = 200
# At `restless = 1`: how far, how often, and how long each movement takes.
_YAW = math.pi / 2
_YAW_EVERY_S, _YAW_TAKES_S = (2.0, 5.0), (0.3, 0.9)
_LEAN_M = (0.15, 0.25)
_LEAN_EVERY_S, _LEAN_TAKES_S = (6.0, 12.0), (0.7, 1.8)


def plan_route(room: Room, layout: Layout, talker: int, duration_s: float, random: Generator) -> Route:
    places_m, passes_s, passed = [layout.seats_m[talker]], [-1.0], [0]
    from_nodes_m = room.lectern_m if talker == 0 and room.lectern_m else sum(NEAREST_NODE_M) / 2
    for start_s, stop_s, trip in _trips(room, talker):
        if isinstance(trip, Walk):
            ways = [_walk_path(room, places_m[-1], trip.metres, random) for _ in range(_WAYS_TRIED)]
            way_m = min(ways, key=lambda way_m: _walk_penalty(way_m[-1], layout, from_nodes_m))
        else:
            way_m = np.array([layout.seats_m[trip.seat]])
        start_s, stop_s = start_s + max(passes_s[-1] - start_s, 0), stop_s + max(passes_s[-1] - start_s, 0)
        passes_s += [start_s, stop_s]
        passed += [len(places_m) - 1, len(places_m) - 1 + len(way_m)]
        places_m += points(way_m)
    glides = math.ceil(duration_s / _GLIDES_S[0]) + 2
    sways_s = np.cumsum(random.uniform(*_GLIDES_S, glides)) - _GLIDES_S[1]
    sways_m = random.normal(0, room.sway_cm / 100 / math.sqrt(3 * _GLIDE_POWER), (glides, 3))
    posture = _posture(room.restless, layout, places_m, duration_s, random) if room.restless else None
    return Route(places_m, passes_s, passed, sways_s.tolist(), points(sways_m), posture)


def _trips(room: Room, talker: int) -> list[tuple[float, float, Walk | SeatChange]]:
    """In order of start. One that is due while another goes on has to wait."""
    trips: list[tuple[float, float, Walk | SeatChange]] = []
    trips += [(walk.at_s, walk.at_s + walk.for_s, walk) for walk in room.walks]
    trips += [(change.start_s, change.stop_s, change) for change in seat_changes(room)]
    return sorted((trip for trip in trips if trip[2].talker == talker), key=lambda trip: trip[0])


def _posture(restless: float, layout: Layout, places_m: list[Point], duration_s: float, random: Generator) -> Posture:
    """At rest, a talker faces the middle of its four nearest nodes."""
    offsets_m = np.array(layout.nodes_m) - np.array(places_m)[:, None]
    nearest = np.argsort(np.linalg.norm(offsets_m, axis=2))[:, :4, None]
    x, y, _ = np.take_along_axis(offsets_m, nearest, axis=1).mean(axis=1).T
    count = math.ceil(duration_s / _YAW_EVERY_S[0]) + 2
    yaws = restless * random.uniform(-_YAW, _YAW, (count, 1))
    leans = random.normal(size=(count, 3)) * [1, 1, 0.25]
    leans_m = restless * random.uniform(*_LEAN_M, (count, 1)) * leans / np.linalg.norm(leans, axis=1, keepdims=True)
    return Posture(
        np.unwrap(np.arctan2(y, x)).tolist(),
        _held(yaws, _YAW_EVERY_S, _YAW_TAKES_S, random),
        _held(leans_m, _LEAN_EVERY_S, _LEAN_TAKES_S, random),
    )


def _held(values: Floats, every_s: tuple[float, float], takes_s: tuple[float, float], random: Generator) -> Glide:
    """Holds each value, and then moves to the next."""
    leaves_s = np.cumsum(random.uniform(*every_s, len(values))) - random.uniform(0, every_s[0])
    arrives_s = np.append(-1, leaves_s[:-1] + random.uniform(*takes_s, len(values) - 1))
    return Glide(np.column_stack([arrives_s, leaves_s]).ravel().tolist(), np.repeat(values, 2, axis=0).tolist())


def _walk_path(room: Room, start_m: Point, metres: float, random: Generator) -> Floats:
    """(place, xyz): even steps in a straight line, turning back from any wall that is in the way."""
    steps = math.ceil(metres / _PLACE_SPACING_M)
    heading = random.uniform(0, math.tau)
    step_m = metres / steps * np.array([math.cos(heading), math.sin(heading), 0])
    way_m = [np.array(start_m)]
    for _ in range(steps):
        ahead_m = way_m[-1] + step_m
        step_m[(ahead_m < WALL_GAP_M) | (ahead_m > np.subtract(room.size_m, WALL_GAP_M))] *= -1
        way_m.append(way_m[-1] + step_m)
    return np.array(way_m[1:])


def _walk_penalty(end_m: Floats, layout: Layout, from_nodes_m: float) -> float:
    """A walk should end as it began: about as far from the nearest node, and in nobody's lap."""
    nearest_node_m = min(math.dist(end_m, node_m) for node_m in layout.nodes_m)
    nearest_seat_m = min(math.dist(end_m, seat_m) for seat_m in layout.seats_m)
    return abs(nearest_node_m - from_nodes_m) + 3 * max(0, 0.9 - nearest_seat_m)
