"""Finds how late each device is against the others, from the delays at which pairs have heard the same sound."""

import math
from collections import deque
from collections.abc import Collection, Mapping
from itertools import combinations

import numpy as np
from scipy import fft
from scipy.cluster.hierarchy import DisjointSet

from micmesh.bridge.rates import SEGMENT
from micmesh.dsp.primitives.units import Spectra
from micmesh.dsp.sync.pairs import Difference, Pair, middle_of, neighbours, reconcile

_POINTS = 8192  # of a correlation (GCC-PHAT, by its envelope, so that polarity does not matter)
_STRIDE = 2 * SEGMENT // _POINTS  # samples
_REACH = 1800  # points either way: 450 ms
_NEAR = 600
CLEAR = 25  # times the mean power near the peak; chance gives about 9
_TRAVEL = 55  # samples, for each factor of e in the power of its peaks
_KEPT_DELAYS = 40
_LONGEST_PATH = 640  # samples, or 14 m
_OUTLIER = 32  # samples
_NEIGHBOURS = 5


class OffsetFinder:
    def __init__(self) -> None:
        self._delays: dict[Pair, deque[float]] = {}
        self._likeness: dict[Pair, float] = {}

    def push(self, spectra: Mapping[int, Spectra]) -> dict[Pair, float]:
        """Returns how clearly each pair has heard the same, to be held against `CLEAR`.

        A device that agrees less with the rest is further from the talker, so that much of its delay is travel.
        """
        delays, further, clarities = {}, dict.fromkeys(spectra, 0.0), {}
        for a, b in combinations(sorted(spectra), 2):
            paths = fft.ifft(spectra[b] * spectra[a].conj(), _POINTS)
            power = np.abs(np.concatenate([paths[-_REACH:], paths[:_REACH]])) ** 2
            height = float(power[best := int(power.argmax())])
            clarity = clarities[a, b] = height / (float(power[max(best - _NEAR, 0) : best + _NEAR].mean()) + 1e-30)
            for device in a, b:
                further[device] -= _TRAVEL * math.log(height + 1e-9) / max(len(spectra) - 2, 2)
            if clarity > CLEAR:
                self._likeness[a, b] = self._likeness.get((a, b), 0) * (1 - 1 / _KEPT_DELAYS) + height
                delays[a, b] = _STRIDE * (best - _REACH)
        for (a, b), delay in delays.items():
            self._delays.setdefault((a, b), deque(maxlen=_KEPT_DELAYS)).append(delay - further[b] + further[a])
        return clarities

    def pairs(self, devices: Collection[int]) -> list[Pair]:
        """Those that hear most alike, which are the ones worth following."""
        order = sorted(devices)
        likeness = np.array([[self._likeness.get((min(a, b), max(a, b)), 0.0) for a in order] for b in order])
        chosen = neighbours(likeness / (2 * likeness.max() + 1e-20) + np.eye(len(order)), _NEIGHBOURS)
        return sorted({(order[a], order[b]) for a, b in chosen} & self._likeness.keys())

    def groups(self, devices: Collection[int]) -> list[dict[int, float]]:
        """Sets of devices that have heard things together, the largest first, with how many samples late each is."""
        lags, sets = {}, DisjointSet(sorted(devices))
        for (a, b), heard in self._delays.items():
            middle = sorted(heard)[len(heard) // 2]
            delays = [it for it in heard if abs(it - middle) < _LONGEST_PATH]
            if len(delays) >= 2 and a in devices and b in devices:
                lags[a, b] = Difference(middle_of(delays), self._likeness[a, b] ** 0.5)
                sets.merge(a, b)
        late = reconcile(lags, outlier=_OUTLIER)
        return sorted(
            ({it: late.get(it, 0.0) for it in sorted(each)} for each in sets.subsets()), key=len, reverse=True
        )

    def moved(self, device: int, earlier: float) -> None:
        for (a, b), heard in self._delays.items():
            if sign := (device == a) - (device == b):
                self._delays[a, b] = deque((it + sign * earlier for it in heard), _KEPT_DELAYS)

    def start_again(self, device: int) -> None:
        self._delays = {pair: it for pair, it in self._delays.items() if device not in pair}

    def forget(self, device: int) -> None:
        self.start_again(device)
        self._likeness = {pair: it for pair, it in self._likeness.items() if device not in pair}
