"""Finds where a device dropped samples, or made some up, from the sound alone.

Each second, every pair of neighbours gives a PHAT-weighted cross-spectrum, (bin,). It is correlated with that pair's
running template, which holds the room's whole pattern of paths for each source heard lately. A slip moves the peak of
all one device's pairs by the same lag and leaves the other pairs alone, which a talker seldom does. The evidence for
each lag is summed by CUSUM (Page 1954, "Continuous inspection schemes").
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy import fft
from scipy.ndimage import maximum_filter1d

from micmesh.dsp.primitives.units import RATE_HZ, Floats, Spectra
from micmesh.offline.alignment import Alignment, Pair
from micmesh.offline.recording import Recording, phases

_SIZE = 2**15  # a second, and as much again of zeros
_BINS = slice(200, 6150)  # 100 Hz to 3 kHz
_LAGS = np.arange(-RATE_HZ // 2, RATE_HZ // 2)
_IN_STEP = abs(_LAGS) < 32  # this much may be a device that was nudged
_BEYOND_ANY_PATH = abs(_LAGS) > 800  # 17 m
_MEMORY_S = 30
# In standard deviations of chance:
_CHANCE = 3.0
_KNOWN_SOURCE = 3.5
_SURE = 8.0


class Slip(NamedTuple):
    position: int  # in the recording, to within a second or so
    missing: int  # samples; negative if the device made some up


class _Templates:
    def __init__(self) -> None:
        self._templates: dict[Pair, Spectra] = {}

    def matches(self, crosses: dict[Pair, Spectra]) -> dict[Pair, Floats]:
        """For each pair, (lag,): how like its template this second is, if the second device is that much late."""
        found = {}
        for pair in filter(self._templates.__contains__, crosses):
            product = np.zeros(_SIZE // 2 + 1, np.complex64)
            product[_BINS] = crosses[pair] * self._templates[pair].conj()
            if norm := float(np.linalg.norm(product)):
                found[pair] = fft.irfft(product)[_LAGS] * (_SIZE / 2 / norm)
        return found

    def learn(self, pair: Pair, cross: Spectra) -> None:
        self._templates[pair] = self._templates.get(pair, 0 * cross) * np.float32(1 - 1 / _MEMORY_S) + cross


class _Cusum:
    """The evidence that one device is late by each lag."""

    def __init__(self, device: int) -> None:
        self.sums = np.zeros(len(_LAGS))
        self.since = np.zeros(len(_LAGS), int)  # the common time at which each sum was last 0
        self._device = device

    def add(self, matches: dict[Pair, Floats], start: int) -> None:
        me = self._device
        own = [match if b == me else np.roll(match[::-1], 1) for (a, b), match in matches.items() if me in (a, b)]
        others = [match[_IN_STEP].max() for pair, match in matches.items() if me not in pair]
        if not own:
            return
        agreed = np.sort(own, axis=0)[(len(own) - 1) // 2]  # what most of its pairs show
        gains = (agreed + maximum_filter1d(agreed, 5)) / 2 - max(agreed[_IN_STEP].max(), _CHANCE)
        may_tell = _BEYOND_ANY_PATH | (bool(others) and np.median(others) > _KNOWN_SOURCE)
        if len(matches) == 1:  # either of two devices may have slipped, and dropping is by far the commoner
            may_tell &= _LAGS < 0
        self.since[self.sums == 0] = start
        self.sums = np.maximum(self.sums + np.minimum(gains, np.where(may_tell, _SURE / 2, 0)), 0)


def find_slips(recordings: Sequence[Recording], alignment: Alignment) -> list[list[Slip]]:
    """For each recording, in order."""
    templates, cusums = _Templates(), dict[int, _Cusum]()
    slips: list[list[Slip]] = [[] for _ in recordings]
    spans = {
        device: (alignment.common(device, it.spans[0].start), alignment.common(device, it.spans[-1].stop) - RATE_HZ)
        for device, it in enumerate(recordings)
        if it.spans and any(device in pair for pair in alignment.pairs)
    }
    edges = [round(edge) for span in spans.values() for edge in span]
    for start in range(min(edges, default=0), max(edges, default=0), RATE_HZ):
        cusums = {it: cusums.get(it) or _Cusum(it) for it, (first, last) in spans.items() if first <= start <= last}
        shifts = {device: sum(slip.missing for slip in slips[device]) for device in cusums}
        spectra = {device: _phases(recordings, alignment, device, start - shifts[device]) for device in cusums}
        crosses = {(a, b): spectra[b] * spectra[a].conj() for a, b in alignment.pairs if a in cusums and b in cusums}
        matches = templates.matches(crosses)
        for cusum in cusums.values():
            cusum.add(matches, start)
        for pair, cross in crosses.items():
            if all(cusums[device].sums.max() < _SURE / 4 for device in pair):
                templates.learn(pair, cross)
        for device, cusum in cusums.items():
            if cusum.sums[best := cusum.sums.argmax()] > _SURE:
                position = round(alignment.position(device, cusum.since[best] - shifts[device]))
                _note(slips[device], Slip(position, -int(_LAGS[best])))
                cusums[device] = _Cusum(device)
    return slips


def _note(slips: list[Slip], slip: Slip) -> None:
    """One that undoes the last shows that to have been a mistake."""
    if slips and abs(slips[-1].missing + slip.missing) < 32:
        slips.pop()
    else:
        slips.append(slip)


def _phases(recordings: Sequence[Recording], alignment: Alignment, device: int, start: int) -> Spectra:
    spectrum = fft.rfft(alignment.read(recordings, device, start, RATE_HZ), _SIZE)[_BINS]
    return phases(np.asarray(spectrum, np.complex64))
