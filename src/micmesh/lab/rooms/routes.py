"""How each talker sways and walks."""

import math

import numpy as np
from numpy.random import Generator

from micmesh.common import Floats, Point
from micmesh.lab.rooms.layouts import NEAREST_NODE_M, WALL_GAP_M, points
from micmesh.lab.scenario import Room
from micmesh.lab.scene.truth import Layout, Route

_GLIDES_S = (1.5, 2.5)
_GLIDE_POWER = 0.75  # mean square of a glide between two random points, over that of the points
_PLACE_SPACING_M = 0.4  # a walk has responses of its own at least this often
_WAYS_TRIED = 200


def plan_route(room: Room, layout: Layout, talker: int, duration_s: float, random: Generator) -> Route:
    places_m, passes_s, passed = [layout.seats_m[talker]], [-1.0], [0]
    for walk in sorted((walk for walk in room.walks if walk.talker == talker), key=lambda walk: walk.at_s):
        ways = [_way(room, places_m[-1], walk.metres, random) for _ in range(_WAYS_TRIED)]
        way_m = min(ways, key=lambda way_m: _awkwardness(way_m[-1], layout))
        passes_s += [walk.at_s, walk.at_s + walk.for_s]
        passed += [len(places_m) - 1, len(places_m) - 1 + len(way_m)]
        places_m += points(way_m)
    glides = math.ceil(duration_s / _GLIDES_S[0]) + 2
    sways_s = np.cumsum(random.uniform(*_GLIDES_S, glides)) - _GLIDES_S[1]
    sways_m = random.normal(0, room.sway_cm / 100 / math.sqrt(3 * _GLIDE_POWER), (glides, 3))
    return Route(places_m, passes_s, passed, sways_s.tolist(), points(sways_m))


def _way(room: Room, start_m: Point, metres: float, random: Generator) -> Floats:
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


def _awkwardness(end_m: Floats, layout: Layout) -> float:
    """A walk should end as a seat would be: near a node, and in nobody's lap."""
    nearest_node_m = min(math.dist(end_m, node_m) for node_m in layout.nodes_m)
    nearest_seat_m = min(math.dist(end_m, seat_m) for seat_m in layout.seats_m)
    return abs(nearest_node_m - sum(NEAREST_NODE_M) / 2) + 3 * max(0, 0.9 - nearest_seat_m)
