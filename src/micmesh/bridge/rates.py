"""Follows each device's sampling rate, from sound that has been resampled by the rates found so far.

A pair's whitened cross-spectrum is matched with its own of 1 to 33 s ago, and each match votes for a rate. The strong
paths are left out, since they move with a talker's head; the rest matches only if nothing has moved.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy import fft

from micmesh.dsp.primitives.units import Floats, Samples, Spectra
from micmesh.dsp.sync.pairs import Difference, Pair, peak_of, phases, reconcile, without_strong_paths

SEGMENT = 16384  # samples that are analysed at a time, and called a second
_WINDOW = 4096
_HANN = np.hanning(_WINDOW).astype(np.float32)
_BINS = np.arange(24, 1792)  # 100 Hz to 7 kHz
_AGES = (1, 2, 3, 5, 8, 11, 14, 17, 21, 25, 29, 33)  # in segments
_LAGS = np.arange(-8, 8.1, 0.25)
_TO_LAGS = np.exp(-2j * np.pi * np.outer(_LAGS, _BINS) / _WINDOW).astype(np.complex64).view(np.float32).T
_PPMS = np.arange(-400, 400.1, 0.25)
_KEPT_SHARE = 0.94  # of the votes, from one segment to the next
_LEAST_SCORE = 25
_OUTLIER_PPM = 3.0


def echoes_of(sounds: Mapping[int, Samples], pairs: Sequence[Pair]) -> dict[Pair, Spectra]:
    """Each pair's whitened cross-spectrum in one segment, without its strong paths."""
    frames = {it: sliding_window_view(sound, _WINDOW)[:: _WINDOW // 2] for it, sound in sounds.items()}
    spectra = {it: phases(fft.rfft(its * _HANN)[:, _BINS]) for it, its in frames.items()}
    crosses = np.array([(spectra[b] * spectra[a].conj()).sum(axis=0) for a, b in pairs])
    return dict(zip(pairs, without_strong_paths(crosses, _WINDOW // 2), strict=True))


def likeness(products: Sequence[Spectra], reach: int) -> float:
    """Of two segments' echoes, in standard deviations of chance: the best match within so many samples."""
    curves = fft.irfft(np.pad(np.array(products), ((0, 0), (_BINS[0], 0))), 2 * _WINDOW)
    chances = np.roll(curves, _WINDOW // 8, 1)[:, : _WINDOW // 4].std(axis=1, keepdims=True)  # a dry room's lie near
    near = np.roll(curves, 2 * reach, 1)[:, : 4 * reach] / (chances + 1e-20)
    peaks = near.max(axis=1)
    return float(peaks.max(where=peaks > -near.min(axis=1), initial=0))  # or it is the side lobe of a trough


class _Segment(NamedTuple):
    echoes: dict[Pair, Spectra]
    shifts: Mapping[int, float]


class RateFollower:
    def __init__(self) -> None:
        self.ppm: dict[int, float] = {}  # only their differences mean anything
        self._scores: dict[Pair, Floats] = {}  # how well each of `_PPMS` has fitted
        self._past: dict[int, _Segment] = {}

    def push(self, number: int, echoes: Mapping[Pair, Spectra], shifts: Mapping[int, float]) -> None:
        """`shifts` are how far along its tape each device was read, less the time, in the middle of that segment."""
        now = _Segment(dict(echoes), shifts)
        self._past = {at: it for at, it in self._past.items() if number - at <= _AGES[-1]} | {number: now}
        self.ppm = {it: 0.0 for pair in echoes for it in pair} | self.ppm
        for scores in self._scores.values():
            scores *= _KEPT_SHARE
        for age in (it for it in _AGES if number - it in self._past):
            self._vote(now, self._past[number - age], age)
        peaks = {pair: peak_of(scores, _PPMS) for pair, scores in self._scores.items()}
        self._scores = {pair: it for pair, it in self._scores.items() if pair in now.echoes or peaks[pair].height > 1}
        errors = {
            (a, b): Difference(peak.place - self.ppm[b] + self.ppm[a], peak.sharpness**0.5)
            for (a, b), peak in peaks.items()
            if peak.height > _LEAST_SCORE
        }
        for device, change in reconcile(errors, outlier=_OUTLIER_PPM).items():
            self.ppm[device] = min(max(self.ppm[device] + change, _PPMS[0]), _PPMS[-1])

    def start_again(self, device: int) -> None:
        """Its tape has broken, so its past sound shows nothing more. Its votes still hold."""
        for number, (echoes, shifts) in self._past.items():
            self._past[number] = _Segment({pair: it for pair, it in echoes.items() if device not in pair}, shifts)

    def forget(self, device: int) -> None:
        self.start_again(device)
        self.ppm.pop(device, None)
        self._scores = {pair: it for pair, it in self._scores.items() if device not in pair}

    def _vote(self, now: _Segment, then: _Segment, age: int) -> None:
        if not (pairs := [pair for pair in now.echoes if pair in then.echoes]):
            return
        lag_per_ppm, expected = age * SEGMENT * 1e-6, np.array([self.ppm[b] - self.ppm[a] for a, b in pairs])
        moved = np.array([now.shifts[b] - then.shifts[b] - now.shifts[a] + then.shifts[a] for a, b in pairs])
        angles = np.outer(moved - lag_per_ppm * expected, _BINS * (-2 * np.pi / _WINDOW)).astype(np.float32)
        turns = np.cos(angles) + np.complex64(1j) * np.sin(angles)  # they take out the lag that is expected
        products = (np.array([now.echoes[it] * then.echoes[it].conj() for it in pairs]) * turns).view(np.float32)
        matches = products @ _TO_LAGS / (np.linalg.norm(products, axis=1, keepdims=True) / 2**0.5 + 1e-9)
        matches *= np.abs(matches) * age**0.5
        reach = min(int(4 * (_LAGS[-1] - 0.6) / lag_per_ppm), len(_PPMS) // 2)
        near = np.clip(np.searchsorted(_PPMS, expected)[:, None] + np.arange(-reach, reach), 0, len(_PPMS) - 1)
        places = (4 * ((_PPMS[near] - expected[:, None]) * lag_per_ppm - _LAGS[0])).clip(1, len(_LAGS) - 2)
        whole = np.rint(places).astype(int)
        left, here, right = (np.take_along_axis(matches, whole + side, 1) for side in (-1, 0, 1))
        part = places - whole
        votes = here + part * (right - left + part * (right + left - 2 * here)) / 2
        for pair, its_near, its_votes in zip(pairs, near, votes, strict=True):
            self._scores.setdefault(pair, np.zeros(len(_PPMS)))[its_near] += its_votes
