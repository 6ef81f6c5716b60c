"""A small room for testing the tracker: synthetic voices, a direct path that follows the mouth, and random echoes."""

from collections.abc import Callable, Iterable
from functools import cache
from itertools import count

import numpy as np
from scipy.signal import oaconvolve

from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S, Floats
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.lab.rooms.synthetic import synthetic_readers

Place = tuple[float, float]


class ToyRoom:
    """Twenty nodes on a grid 1 m apart: node 5 y + x is near (x, y)."""

    def __init__(self, duration_s: float, seed: int = 0) -> None:
        self._random = np.random.default_rng(seed)
        grid = np.array([(x, y) for y in range(4) for x in range(5)], float)
        self.nodes_m = grid + self._random.uniform(-0.12, 0.12, grid.shape)
        self.gains = 10 ** self._random.uniform(-0.15, 0.15, (len(grid), 1))
        self.sound = 1e-4 * self._random.standard_normal((len(grid), round(duration_s * RATE_HZ)))

    def talk(self, start_s: float, stop_s: float, place: Place, to: Place | None = None, voice: int = 0) -> None:
        """Even voices are men's, and odd ones women's."""
        samples = np.arange(round(start_s * RATE_HZ), round(stop_s * RATE_HZ))
        self.play(_speech(voice).take(samples, mode="wrap") / 100, start_s, place, to)

    def amplify(self, start_s: float, stop_s: float, voice: int = 0, desk: int | None = None) -> None:
        """What `talk` says, from two loudspeakers 15 ms later, and dry at the node of the mixing desk."""
        samples = np.arange(round(start_s * RATE_HZ), round(stop_s * RATE_HZ))
        speech = _speech(voice).take(samples, mode="wrap") / 100
        for place in (0.0, 6.0), (7.0, 0.0):
            self.play(3 * speech, start_s + 0.015, place)
        if desk is not None:
            self.sound[desk, samples] = self.sound[desk, samples] / 10 + 1.5 * speech

    def blow(self, place: Place, level: float) -> None:
        self.play(self._random.normal(0, level, len(self.sound[0])), 0, place)

    def play(self, signal: Floats, start_s: float, place: Place, to: Place | None = None) -> None:
        samples = np.arange(len(signal))
        path_m = np.linspace(place, to or place, len(signal))
        tail = np.arange(4000)
        echoes = np.random.default_rng([round(100 * each) for each in place]).standard_normal((len(self.sound), 4000))
        heard = oaconvolve(0.022 * echoes * np.exp(-tail / 1000) * (tail > 250), signal[None], axes=1)[:, samples]
        for node, node_m in enumerate(self.nodes_m):
            distances_m = np.hypot(np.hypot(*(path_m - node_m).T), 0.45)
            heard[node] += np.interp(samples - distances_m * RATE_HZ / 343, samples, signal, left=0) / distances_m
        self.sound[:, round(start_s * RATE_HZ) + samples] += self.gains * heard

    def nearest(self, place: Place) -> int:
        return int(np.linalg.norm(self.nodes_m - place, axis=1).argmin())

    def feed(
        self,
        tracker: PlaceFinder,
        start_s: float,
        stop_s: float,
        arrives: Callable[[int, int], bool] = lambda *_: True,
        talkers: Talkers | None = None,
    ) -> list[set[int]]:
        """Tracks a span of time, and returns the tracks after each refresh. `talkers` hears no voice."""
        tracks = []
        for slot in _slots(start_s, stop_s):
            blocks = self.sound[:, slot * BLOCK : (slot + 1) * BLOCK].astype(np.float32)
            for node, sketched in enumerate(sketch(blocks)):
                if arrives(node, slot):
                    tracker.add(node, slot, sketched)
            if (slot + 1) % REFRESH_SLOTS == 0:
                tracker.refresh(slot + 1)
                if talkers:
                    talkers.follow(tracker.news)
                tracks.append(set(tracker.places))
        return tracks


def new_tracker(first_stream: int = 1) -> PlaceFinder:
    return PlaceFinder(count(first_stream).__next__)


def _slots(start_s: float, stop_s: float) -> Iterable[int]:
    return range(int(start_s / SLOT_S), int(stop_s / SLOT_S))


@cache
def _speech(voice: int) -> Floats:
    """Without its pauses."""
    samples = next(synthetic_readers()[voice].utterances(np.random.default_rng(voice))).samples
    blocks = samples[: len(samples) // 320 * 320].reshape(-1, 320)
    speech: Floats = blocks[blocks.std(axis=1) > samples.std() / 100].ravel() / samples.std()
    return speech
