"""Predicts a hall's echoes at every sender from the recent past of all of them.

This is weighted prediction error (Nakatani et al. 2010, "Speech dereverberation based on variance-normalized delayed
linear prediction"). Loudspeakers do not move, so it can learn for minutes, and be far larger than a head's.
Spectra are (bin, frame, channel).
"""

import numpy as np
from scipy.linalg.blas import cherk
from scipy.linalg.lapack import cposv

from micmesh.dsp.primitives.units import SLOT_S, Floats, Spectra

FRAMES = 4  # in a slot
DELAY_FRAMES = 2  # to the first tap. What comes sooner is the direct sound, and stays.
BINS = 288  # echoes are predicted up to 4.5 kHz
_FIRST_BIN = 5
_TAPS = 8
_ROUND_SLOTS = 32  # in which every bin is fitted once
MEMORY_S = 120.0
_LOADING, _YOUNG_LOADING = 1e-4, 0.3  # the second is for a channel that has as many frames as there are regressors


class LoudspeakerEchoes:
    def __init__(self, channels: int) -> None:
        self._channels, self._regressors = channels, channels * _TAPS
        size = self._regressors + channels
        self._past = np.zeros((BINS, _TAPS + 1, channels), np.complex64)  # the newest first
        self._filters = np.zeros((BINS, self._regressors, channels), np.complex64)
        self._sums = np.zeros((BINS, size, size), np.complex64)  # of the examples' outer products
        self._examples = np.zeros((BINS, FRAMES * _ROUND_SLOTS, size), np.complex64)  # of the last round, weighted
        self._kept = np.ones(BINS)
        self._turn = 0

    def regressors(self) -> Spectra:
        """For the next `DELAY_FRAMES` frames, as (bin, frame, tap and channel)."""
        return np.stack([self._past[:, 1:], self._past[:, :-1]], 1).reshape(BINS, DELAY_FRAMES, -1)

    def predict(self, regressors: Spectra) -> Spectra:
        return np.asarray(regressors @ self._filters)

    def hear(self, frames: Spectra) -> None:
        """Takes the next `DELAY_FRAMES` frames."""
        self._past = np.concatenate([frames[:BINS, ::-1], self._past[:, :-DELAY_FRAMES]], 1)

    def interrupt(self) -> None:
        self._past[:] = 0

    def discount(self, share: float) -> None:
        """What it has learned counts for that share from each bin's next fit on."""
        self._kept *= share

    def forget(self, channel: int) -> None:
        its = slice(channel, None, self._channels)
        self._sums[:, its] = self._sums[..., its] = self._examples[..., its] = 0
        self._filters[:, its] = self._filters[..., channel] = self._past[..., channel] = 0

    def learn(self, regressors: Spectra, heard: Spectra, powers: Floats, learned_frames: Floats) -> None:
        """Takes a slot, with the power (bin, frame) that its direct sound should have, and fits some bins anew."""
        self._turn = (self._turn + 1) % _ROUND_SLOTS
        examples = np.concatenate([regressors, heard[:BINS]], 2) * powers[:BINS, :, None] ** -0.5
        self._examples[:, FRAMES * self._turn : FRAMES * (self._turn + 1)] = examples
        loading = np.tile(_LOADING + _YOUNG_LOADING * (self._regressors / (learned_frames + 1)) ** 2, _TAPS)
        for index in range(_FIRST_BIN + self._turn, BINS, _ROUND_SLOTS):
            self._fit(index, loading)

    def _fit(self, index: int, loading: Floats) -> None:
        sums, count = self._sums[index].T, self._regressors  # only its upper triangle is kept
        cherk(1, self._examples[index].T, self._kept[index], sums, overwrite_c=True)
        self._kept[index] = 1 - _ROUND_SLOTS * SLOT_S / MEMORY_S
        square, diagonal = sums[:count, :count].copy(order="F"), sums.diagonal()[:count].real
        np.fill_diagonal(square, diagonal * (1 + loading) + 1e-6 * diagonal.mean() + 1e-20)
        _, solved, has_failed = cposv(square, sums[:count, count:], overwrite_a=True)
        if not has_failed:
            self._filters[index] = solved.conj()
