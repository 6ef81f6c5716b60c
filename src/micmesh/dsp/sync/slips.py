"""Finds where a device dropped samples, or made some up, from the sound alone.

Each second, every pair of neighbours gives a PHAT-weighted cross-spectrum, (bin,). It is correlated with that pair's
running template, which holds the room's whole pattern of paths for each source heard lately. A slip moves the peak of
all one device's pairs by the same lag and leaves the other pairs alone, which a talker seldom does. The evidence for
each lag is summed by CUSUM (Page 1954, "Continuous inspection schemes").
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from statistics import median
from typing import Any, NamedTuple, TypeAlias, TypeVar

import numpy as np
from scipy import fft

from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples, Spectra
from micmesh.dsp.sync.pairs import Pair, phases, without_strong_paths

Mapper: TypeAlias = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]  # `map`, or an executor's
_Item = TypeVar("_Item")

_BATCH = 4  # transforms, which scipy does side by side in its vectors
_SIZE = 2**15  # a second, and as much again of zeros
_BINS = slice(200, 6150)  # 100 Hz to 3 kHz
_LAGS = np.arange(-RATE_HZ // 2, RATE_HZ // 2)
_IN_STEP = slice(RATE_HZ // 2 - 31, RATE_HZ // 2 + 32)  # this much may be a device that was nudged
_BEYOND_ANY_PATH = abs(_LAGS) > 800  # 17 m
_MEMORY_S = 30
# In standard deviations of chance:
_CHANCE = 3.0
_KNOWN_SOURCE = 3.5
_SURE = 8.0


class Lag(NamedTuple):
    since: int  # the start of the second in which it first showed
    late: int  # samples


def whitened(seconds: Samples) -> Spectra:
    """What `SlipFinder` takes, from (device, sample) of about a second."""
    return phases(np.asarray(fft.rfft(seconds, _SIZE)[:, _BINS], np.complex64))


class SlipFinder:
    def __init__(self, mapper: Mapper = map, by_echoes: bool = False) -> None:
        """`by_echoes` leaves out the strong paths, since a new talker's direct sound is like the last one's, moved."""
        self._by_echoes = by_echoes
        self._templates, self._cusums, self._mapper = _Templates(), dict[int, _Cusum](), mapper

    def push(self, spectra: Mapping[int, Spectra], pairs: Iterable[Pair], start: int) -> dict[int, Lag]:
        """Takes a second of each device that is there. Those that it returns must be moved before the next."""
        cusums = self._cusums = {it: self._cusums.get(it) or _Cusum(it) for it in spectra}
        crosses = {(a, b): spectra[b] * spectra[a].conj() for a, b in pairs if a in cusums and b in cusums}
        if self._by_echoes:
            crosses = {pair: without_strong_paths(cross, _SIZE // 4) for pair, cross in crosses.items()}
        matches = self._templates.matches(crosses, self._mapper)
        in_step = {pair: float(match[_IN_STEP].max()) for pair, match in matches.items()}
        for cusum in cusums.values():
            cusum.add(matches, in_step, start)
        for pair, cross in crosses.items():
            if all(cusums[device].most < _SURE / 4 for device in pair):
                self._templates.learn(pair, cross)
        slipped = {device: cusum.sums.argmax() for device, cusum in cusums.items() if cusum.most > _SURE}
        return {device: Lag(int(cusums.pop(device).since[best]), int(_LAGS[best])) for device, best in slipped.items()}

    def forget(self, device: int) -> None:
        self._templates.forget(device)


class _Templates:
    def __init__(self) -> None:
        self._templates: dict[Pair, Spectra] = {}

    def matches(self, crosses: dict[Pair, Spectra], mapper: Mapper) -> dict[Pair, Floats]:
        """For each pair, (lag,): how like its template this second is, if the second device is that much late."""
        pairs = [*filter(self._templates.__contains__, crosses)]
        return {pair: it for some in mapper(partial(self._match, crosses), batches(pairs)) for pair, it in some}

    def _match(self, crosses: dict[Pair, Spectra], pairs: Sequence[Pair]) -> list[tuple[Pair, Floats]]:
        products = np.zeros((len(pairs), _SIZE // 2 + 1), np.complex64)
        products[:, _BINS] = [crosses[pair] * self._templates[pair].conj() for pair in pairs]
        norms = np.linalg.norm(products[:, _BINS], axis=1).tolist()
        curves = fft.irfft(products)
        found = zip(pairs, np.hstack([curves[:, _LAGS[0] :], curves[:, : _LAGS[-1] + 1]]), norms, strict=True)
        return [(pair, curve * (_SIZE / 2 / norm)) for pair, curve, norm in found if norm]

    def learn(self, pair: Pair, cross: Spectra) -> None:
        self._templates[pair] = self._templates.get(pair, 0 * cross) * np.float32(1 - 1 / _MEMORY_S) + cross

    def forget(self, device: int) -> None:
        self._templates = {pair: it for pair, it in self._templates.items() if device not in pair}


class _Cusum:
    """The evidence that one device is late by each lag."""

    def __init__(self, device: int) -> None:
        self.sums = np.zeros(len(_LAGS))
        self.since = np.zeros(len(_LAGS), int)  # the common time at which each sum was last 0
        self.most = 0.0  # of the sums
        self._device = device

    def add(self, matches: dict[Pair, Floats], in_step: dict[Pair, float], start: int) -> None:
        """`in_step` is the best of each match at the lags that are in step."""
        me = self._device
        own = [match if b == me else np.roll(match[::-1], 1) for (a, b), match in matches.items() if me in (a, b)]
        others = [best for pair, best in in_step.items() if me not in pair]
        if not own:
            return
        agreed = _low_median(own)  # what most of its pairs show
        nearby = agreed.copy()
        for shift in 1, 2:
            np.maximum(nearby[shift:], agreed[:-shift], out=nearby[shift:])
            np.maximum(nearby[:-shift], agreed[shift:], out=nearby[:-shift])
        gains = (agreed + nearby) / 2 - max(agreed[_IN_STEP].max(), _CHANCE)
        lags = np.flatnonzero((gains > 0) | (self.sums > 0))  # at nearly all, the sum stays 0
        may_tell = _BEYOND_ANY_PATH[lags] | (bool(others) and median(others) > _KNOWN_SOURCE)
        if len(matches) == 1:  # either of two devices may have slipped, and dropping is by far the commoner
            may_tell &= _LAGS[lags] < 0
        self.since[lags[self.sums[lags] == 0]] = start
        self.sums[lags] = np.maximum(self.sums[lags] + np.minimum(gains[lags], np.where(may_tell, _SURE / 2, 0)), 0)
        self.most = float(self.sums[lags].max(initial=0))


def _low_median(rows: Sequence[Floats]) -> Floats:
    """By an insertion sort of whole rows, which for a few is many times as fast as `np.sort`."""
    least: list[Floats] = []
    for row in rows:
        for rank, held in enumerate(least):
            least[rank], row = np.minimum(held, row), np.maximum(held, row)
        least = [*least, row][: (len(rows) + 1) // 2]
    return least[-1]


def batches(items: Sequence[_Item]) -> list[Sequence[_Item]]:
    return [items[first : first + _BATCH] for first in range(0, len(items), _BATCH)]
