"""A scene as phones hear it: through each one's uneven response, and then through the bridge's levelling, if given.

Both are part of the microphone as its node has it, so they shape each talker's image as well as the recording.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from scipy import signal

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.scenario import random_for
from micmesh.lab.scene.scene import Scene

_HALF_TAPS = 128
_FLAT = np.ones(1, np.float32)


class Levelling(msgspec.Struct):
    """A line of levelling.jsonl: the filter that a node's sound goes through, from a sample of the true clock on.

    It counts as of zero phase, so that its delay is charged to the bridge.
    """

    room: str
    node: int
    first: int
    taps: list[float]


def _response(random: np.random.Generator) -> Samples:
    """Of zero phase: a level within 10 dB of the usual, 6 dB of ripple, and a high-pass at 100 to 300 Hz."""
    hertz = np.linspace(0, RATE_HZ / 2, 2 * _HALF_TAPS + 1)
    decibels = random.uniform(-10, 10) + np.interp(np.log(hertz + 1), np.linspace(5, 9, 7), random.uniform(-6, 6, 7))
    gains = 10 ** (decibels / 20 - 0.3) / np.sqrt(1 + (random.uniform(100, 300) / (hertz + 1)) ** 4)
    return np.asarray(signal.firwin2(len(hertz), hertz, gains, fs=RATE_HZ), np.float32)


class PhoneScene(Scene):
    _filters: list[list[tuple[int, Samples]]]  # for each node: from which sample on, and the taps

    @classmethod
    def of(cls, folder: Path, seed: int | None, levellings: Iterable[Levelling] = ()) -> Self:
        """`seed` draws the responses. With None they are flat, as when ordinary microphones are played to a bridge."""
        scene = cls.load(folder)
        responses = [
            _FLAT if seed is None else _response(random_for(seed, scene.room.name, "response", it))
            for it in range(scene.room.nodes)
        ]
        levelled: list[list[tuple[int, Samples]]] = [[] for _ in responses]
        for it in sorted(levellings, key=lambda it: it.first):
            levelled[it.node].append((it.first, np.convolve(responses[it.node], it.taps).astype(np.float32)))
        scene._filters = [its or [(0, response)] for its, response in zip(levelled, responses, strict=True)]
        return scene

    def recorded(self, node: int, start: int, stop: int) -> Samples:
        return self._filtered(partial(super().recorded, node), node, start, stop)[None]

    def image(self, talker: int, node: int, start: int, stop: int, mic: int = 0) -> Samples:
        return self._filtered(partial(super().image, talker, node), node, start, stop)

    def _filtered(self, read: Callable[[int, int], Samples], node: int, start: int, stop: int) -> Samples:
        filters, out = self._filters[node], np.zeros(stop - start, np.float32)
        extra = len(filters[0][1]) - 1
        plain = read(start - extra // 2, stop + extra // 2).ravel()
        if not (len(out) and plain.any()):
            return out
        first, last = (max(bisect_right(filters, at, key=lambda it: it[0]), 1) for at in (start, stop - 1))
        edges = [0, *(at - start for at, _ in filters[first:last]), len(out)]
        for (_, taps), left, right in zip(filters[first - 1 : last], edges, edges[1:], strict=False):
            if left < right:
                out[left:right] = np.convolve(plain[left : right + extra], taps, "valid")
        return out
