"""Short events: clatter, applause, and nodes that are picked up. An amplitude of 1 is a talker's rms, 64 dB SPL."""

import math
from typing import NamedTuple

import numpy as np
from numpy.random import Generator
from scipy import fft

from micmesh.common import RATE_HZ, Floats, Point, Samples
from micmesh.lab.rooms.layouts import WALL_GAP_M, clear_of_walls, points, scattered_m
from micmesh.lab.rooms.made_up_sounds import handling
from micmesh.lab.rooms.responses import Responses, speech_gains
from micmesh.lab.rooms.spec import RoomSpec
from micmesh.lab.scenario import Room
from micmesh.lab.scene.truth import Disturbance, Layout, Move, Route, Site, Truth, Turn

TALKER_DB_SPL = 64
_LONGEST_S = 5
_APPLAUSE_DB_SPL = 71
_APPLAUSE_SOURCES = 20
_HANDLING_DB_SPL = 72
_LEVEL_SPREAD_DB = 3
_BESIDE_NODE_M = (0.15, 0.4)
_MOVE_M = (0.3, 0.5)
_MOVE_S = (1.0, 3.0)
_LIFTED_SHARE = 0.4


class _Clatter(NamedTuple):
    share: float
    db_spl: float  # at the node that it is beside, or else at 1 m
    is_peak: bool
    longest_s: float


_CLATTER = {
    "knock": _Clatter(0.25, 88, True, 2),
    "cup": _Clatter(0.25, 88, True, 2),
    "typing": _Clatter(0.17, 58, False, _LONGEST_S),
    "paper": _Clatter(0.17, 64, False, 3),
    "cough": _Clatter(0.11, 72, False, 2),
    "door": _Clatter(0.05, 92, True, 3),
}


def amplitude(db_spl: float) -> float:
    return float(10 ** ((db_spl - TALKER_DB_SPL) / 20))


def plan_disturbances(room: Room, duration_s: float, random: Generator) -> list[Disturbance]:
    for_clatter, for_applause = random.spawn(2)
    count = _count(room.clatter_per_min, duration_s, for_clatter)
    kinds = for_clatter.choice(list(_CLATTER), count, p=[clatter.share for clatter in _CLATTER.values()]).tolist()
    times_s = for_clatter.uniform(0, duration_s, count).tolist()
    applause_s = _spaced_s(room.applause_per_min, duration_s, _LONGEST_S, for_applause)
    planned = zip(times_s + applause_s, kinds + ["applause"] * len(applause_s), strict=True)
    return [Disturbance(kind, round(time_s * RATE_HZ)) for time_s, kind in sorted(planned)]


def plan_moves(
    room: Room, layout: Layout, routes: list[Route], turns: list[Turn], duration_s: float, random: Generator
) -> list[Move]:
    """Each move takes the node that is nearest to whoever began a turn last."""
    moves: list[Move] = []
    mics_m = np.array(layout.mics_m)
    for start_s in _spaced_s(room.moved_mics_per_min, duration_s, _MOVE_S[1], random) if turns else []:
        talker = ([turns[0]] + [turn for turn in turns if turn.start <= start_s * RATE_HZ])[-1].talker
        mouth_m = routes[talker].mouth_m(np.array([start_s]))
        node = int(np.linalg.norm(mics_m[:, 0] - mouth_m, axis=1).argmin())
        held = mics_m[node, 0, 2] - layout.nodes_m[node][2]
        steps_m = [_step_m(held, random) for _ in range(50)]
        mics_m[node] += max(steps_m, key=lambda step_m: _is_free(room, mics_m[node, 0] + step_m, mouth_m[0]))
        stop_s = start_s + min(random.uniform(*_MOVE_S), 0.9 * 60 / room.moved_mics_per_min)
        moves.append(Move(start_s, stop_s, Site(node, points(mics_m[node]), random.uniform(0, math.tau))))
    return moves


def _step_m(held_m: float, random: Generator) -> Floats:
    """A slide or a lift; or, for a node that is being held that high, the way back to the table."""
    length_m, heading = random.uniform(*_MOVE_M), random.uniform(0, math.tau)
    up_m = -held_m if held_m > 0.01 else length_m * random.uniform(0.6, 1) * (random.random() < _LIFTED_SHARE)
    along_m = math.sqrt(max(length_m**2 - up_m**2, 0))
    return np.array([along_m * math.cos(heading), along_m * math.sin(heading), up_m])


def _is_free(room: Room, place_m: Floats, mouth_m: Floats) -> bool:
    return clear_of_walls(room, place_m) and math.dist(place_m, mouth_m) > 0.35


def _count(per_min: float, duration_s: float, random: Generator) -> int:
    return math.floor(per_min * duration_s / 60 + random.random())


def _spaced_s(per_min: float, duration_s: float, length_s: float, random: Generator) -> list[float]:
    """Starts of events that do not overlap: one somewhere in each equal part of the run."""
    count = _count(per_min, duration_s, random)
    part_s = duration_s / max(count, 1)
    return [part * part_s + random.uniform(0, max(part_s - length_s, 0)) for part in range(count)]


class _Burst(NamedTuple):
    start: int
    length: int  # with its reverberation
    places_m: list[Point]
    spectra: np.ndarray  # (source, frequency)


class Disturbances:
    """The sound of the short events in samples [start, stop). Each has its own draws, so stretches join up."""

    def __init__(self, spec: RoomSpec, truth: Truth, responses: Responses, start: int, stop: int) -> None:
        self._spec = spec
        self._truth = truth
        self._responses = responses
        self._start, self._stop = start, stop
        earliest = start - _LONGEST_S * RATE_HZ - responses.taps
        heard = [(number, each) for number, each in enumerate(truth.disturbances) if earliest < each.start < stop]
        bursts = [self._burst(each, spec.random("disturbance", number)) for number, each in heard]
        self._bursts = [burst for burst in bursts if burst.start + burst.length > start]

    def heard(self, node: int, mic: int) -> Samples:
        sound = np.zeros(self._stop - self._start, np.float32)
        for burst in self._bursts:
            weights = self._truth.site_weights(node, np.array([burst.start / RATE_HZ]))
            site = max(weights, key=lambda site: weights[site][0])
            responses = [self._responses.between(place_m, site, mic) for place_m in burst.places_m]
            size = _transform_size(burst.length)
            heard = fft.irfft((burst.spectra * fft.rfft(responses, size)).sum(axis=0), size)
            self._add(sound, burst.start, heard[: burst.length])
        for number, move in enumerate(self._truth.moves):
            start = round(move.start_s * RATE_HZ)
            if move.to.node == node and self._start - _LONGEST_S * RATE_HZ < start < self._stop:
                noise = handling(move.stop_s - move.start_s, self._spec.random("handling", number))
                self._add(sound, start, noise * (amplitude(_HANDLING_DB_SPL) / noise.std()))
        return sound

    def _add(self, sound: Samples, start: int, more: Floats) -> None:
        first, last = max(start, self._start), min(start + len(more), self._stop)
        if first < last:
            sound[first - self._start : last - self._start] += more[first - start : last - start]

    def _burst(self, event: Disturbance, random: Generator) -> _Burst:
        places_m, sounds = self._applause(random) if event.kind == "applause" else self._clatter(event, random)
        length = sounds.shape[1] + self._responses.taps
        return _Burst(event.start, length, places_m, fft.rfft(sounds.astype(np.float32), _transform_size(length)))

    def _clatter(self, event: Disturbance, random: Generator) -> tuple[list[Point], Floats]:
        clatter = _CLATTER[event.kind]
        sound = self._spec.sounds.draw(event.kind, clatter.longest_s, random)
        place_m, distance_m = self._place(event, random)
        level = amplitude(clatter.db_spl + random.uniform(-_LEVEL_SPREAD_DB, _LEVEL_SPREAD_DB)) * distance_m
        return points(place_m[None]), sound[None] * (level / (np.abs(sound).max() if clatter.is_peak else sound.std()))

    def _place(self, event: Disturbance, random: Generator) -> tuple[Floats, float]:
        """Where the clatter is, and the distance at which its level is stated."""
        room, at_s = self._truth.room, np.array([event.start / RATE_HZ])
        if event.kind == "cough":
            return scattered_m(room, self._truth.layout, 1, 1.2, random)[0], 1
        if event.kind == "door":
            place_m, wall = random.uniform(WALL_GAP_M, np.subtract(room.size_m, WALL_GAP_M)), random.integers(2)
            place_m[wall], place_m[2] = random.choice([0.05, room.size_m[wall] - 0.05]), 1
            return place_m, 1
        distance_m, heading = random.uniform(*_BESIDE_NODE_M), random.uniform(0, math.tau)
        node_m = self._truth.mic_m(int(random.integers(room.nodes)), at_s)[0]
        place_m = node_m + distance_m * np.array([math.cos(heading), math.sin(heading), 0])
        return place_m.clip(0.05, np.subtract(room.size_m, 0.05)), distance_m

    def _applause(self, random: Generator) -> tuple[list[Point], Floats]:
        room, length = self._truth.room, _LONGEST_S * RATE_HZ
        places_m = points(scattered_m(room, self._truth.layout, _APPLAUSE_SOURCES, 1.0, random))
        clips = [self._spec.sounds.draw("applause", _LONGEST_S, random) for _ in places_m]
        sounds = np.array([np.roll(np.resize(clip / clip.std(), length), random.integers(length)) for clip in clips])
        sounds *= np.interp(np.arange(length) / RATE_HZ, [0, 0.4, _LONGEST_S - 1, _LONGEST_S], [0, 1, 1, 0])
        sampled = random.permutation(room.nodes)[:8].tolist()
        responses = np.array([[self._responses.between(place_m, node, 0) for place_m in places_m] for node in sampled])
        power = np.median(speech_gains(responses) @ sounds.var(axis=1))
        return places_m, sounds * (amplitude(_APPLAUSE_DB_SPL) / math.sqrt(power))


def _transform_size(length: int) -> int:
    return 2 * int(fft.next_fast_len(math.ceil(length / 2), real=True))
