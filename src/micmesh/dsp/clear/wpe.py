"""Weighted prediction error (WPE; Nakatani et al. 2010): predicts each channel's late echoes from the recent past.

In each bin of a short STFT, a channel is regressed on a few input channels, from 48 ms before and earlier. Each frame
is weighted by the inverse of the power that is left in it, so the fit rests on the tails of sounds, where echoes are.
Speech itself cannot be predicted so far ahead, and stays.

A regressor is one input at one delay. Frames are (bin, frame, channel) or (bin, frame, regressor). What is kept for
each channel has the channel first, so that it can follow a rearrangement.
"""

from collections.abc import Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from micmesh.dsp.mwf.covariances import carry_over
from micmesh.dsp.mwf.estimate import Channel
from micmesh.dsp.mwf.frame import power_of
from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples, Spectra

_SIZE = 1024
_HOP = 256
_FRAMES = BLOCK // _HOP  # in a slot
_WINDOW = np.sqrt(np.hanning(_SIZE + 1)[:-1] / 2).astype(np.float32)
_BINS = 256  # to 4 kHz; higher up, echoes are short and a moving mouth spoils the fit
_INPUTS = 6
_TAPS = 5
_DELAY = 3  # hops from a frame back to its first tap; with 3, no sample's echo needs a later sample
_TURNS = 16  # the bins take turns to be fitted, so that every slot costs the same
_MEMORY_S = 20.0  # of speech
_POWER_FLOOR = 0.003  # over a bin's mean power: no frame weighs more than one of this power
_LOADING = 3e-3
_YOUNG_LOADING = 0.5  # on an input that has been heard for as many frames as there are regressors
_KEPT_BLOCKS = 4  # enough for the taps; an input that is missing from them all gives up its place


class EchoPredictor:
    """Call `push` in every slot. In a slot that is worth the work, call `predict` and then `learn`."""

    def __init__(self) -> None:
        regressors = _INPUTS * _TAPS
        self._channels: list[Channel] = []
        self._inputs: list[Channel | None] = [None] * _INPUTS
        self._blocks = np.zeros((0, _KEPT_BLOCKS, BLOCK), np.float32)  # by channel, the newest last; zeros if lost
        self._echoes = np.zeros((0, 3 * BLOCK), np.float32)  # from the start of the last two blocks
        self._filters = np.zeros((0, _BINS, regressors), np.complex64)
        self._cross = np.zeros_like(self._filters)  # the weighted sums of each channel times the regressors
        self._covariance = np.zeros((_BINS, regressors, regressors), np.complex64)
        self._heard = np.zeros((0, 2), np.float32)  # the share of slots that a channel came in, and its power left
        self._input_frames = np.zeros(_INPUTS, np.float32)
        self._mean_power = np.zeros((_BINS, 1), np.float32)
        self._learned_slots = 0
        self._unlearned: tuple[Spectra, Spectra] | None = None  # the last slot's regressors and predictions
        # The frames of the last `_TURNS` learned slots, each divided by the amplitude that was left in it.
        self._recent_regressors = np.zeros((_BINS, _TURNS * _FRAMES, regressors), np.complex64)
        self._recent_targets = np.zeros((0, _BINS, _TURNS * _FRAMES), np.complex64)

    def push(self, channels: Sequence[Channel], windows: Samples) -> None:
        """Takes each channel's last two blocks, with zeros for one that is lost. The first channels make the inputs."""
        if list(channels) != self._channels:
            self._rearrange(list(channels))
        self._blocks[:, :-2] = self._blocks[:, 1:-1]
        self._blocks[:, -2:] = windows.reshape(len(channels), 2, BLOCK)
        self._echoes[:, :-BLOCK], self._echoes[:, -BLOCK:] = self._echoes[:, BLOCK:], 0
        self._unlearned = None
        self._choose_inputs()

    def predict(self) -> Samples:
        """(channel, sample): the late echoes in the last two blocks."""
        regressors = self._stack_regressors()
        predicted = regressors @ self._filters.transpose(1, 2, 0)
        self._unlearned = regressors[:, :_FRAMES], predicted[:, :_FRAMES]
        whole = np.zeros((len(self._channels), _FRAMES, _SIZE // 2 + 1), np.complex64)
        whole[..., :_BINS] = predicted[:, _DELAY:].T
        frames = irfft(whole) * _WINDOW
        for index in range(_FRAMES):
            start = 2 * BLOCK - _SIZE + (_DELAY - _FRAMES + 1 + index) * _HOP
            self._echoes[:, start : start + _SIZE] += frames[:, index]
        return self._echoes[:, : 2 * BLOCK]

    def learn(self) -> None:
        """Notes the frames that were just predicted, and fits a share of the bins again."""
        present = self._arrived()[:, -2:].sum(1) == 2
        if self._unlearned is None or not present.any():
            return
        (regressors, predicted), self._unlearned = self._unlearned, None
        heard = _analyse(self._blocks[:, -2:].reshape(len(present), -1)[:, _HOP:])
        targets = np.where(present, heard, predicted)  # so a channel that is missing confirms its filter
        left = power_of(targets - predicted)
        self._learned_slots += 1
        rate = max(1 / self._learned_slots, SLOT_S / _MEMORY_S)
        self._heard += rate * (np.stack([present, left.mean((0, 1))], 1) - self._heard)
        share, channel_power = self._heard.T
        power = left @ (share / (channel_power + 1e-30) / present.sum()).astype(np.float32)
        self._mean_power += rate * (power.mean(1, keepdims=True) - self._mean_power)
        weights = (1 / np.sqrt(power + _POWER_FLOOR * self._mean_power + 1e-12))[..., None]
        turn = self._learned_slots % _TURNS
        frames = slice(turn * _FRAMES, (turn + 1) * _FRAMES)
        self._recent_regressors[:, frames] = regressors * weights
        self._recent_targets[..., frames] = (targets * weights).transpose(2, 0, 1)
        self._input_frames += _FRAMES
        self._fit(slice(turn, None, _TURNS))

    def _fit(self, bins: slice) -> None:
        keep = np.float32(1 - _TURNS * SLOT_S / _MEMORY_S)
        regressors = self._recent_regressors[bins]
        adjoint = regressors.conj().mT
        self._covariance[bins] = covariance = keep * self._covariance[bins] + adjoint @ regressors
        cross, targets = (each[:, bins].transpose(1, 2, 0) for each in (self._cross, self._recent_targets))
        cross = keep * cross + adjoint @ targets
        self._cross[:, bins] = cross.transpose(2, 0, 1)
        diagonal = np.einsum("brr->br", covariance)
        loading = _LOADING + _YOUNG_LOADING * (_INPUTS * _TAPS / self._input_frames) ** 2
        diagonal += np.repeat(loading, _TAPS) * diagonal + 1e-6 * diagonal.mean(1, keepdims=True) + 1e-20
        self._filters[:, bins] = np.linalg.solve(covariance, cross).transpose(2, 0, 1)

    def _stack_regressors(self) -> Spectra:
        """For the slot's complete frames, and the `_DELAY` after them that the past can already predict."""
        rows = [-1 if channel is None else self._channels.index(channel) for channel in self._inputs]
        span = _SIZE + (_FRAMES + _DELAY + _TAPS - 2) * _HOP
        samples = self._blocks[rows].reshape(_INPUTS, -1)[:, -span:] * (np.array(rows) >= 0)[:, None]
        return sliding_window_view(_analyse(samples), _TAPS, axis=1).reshape(_BINS, _FRAMES + _DELAY, -1)

    def _choose_inputs(self) -> None:
        """An input keeps its place for as long as it is heard, since a new one has to be learned from nothing."""
        heard = self._arrived()
        lately = {channel for channel, slots in zip(self._channels, heard, strict=True) if slots.any()}
        free = (c for c, slots in zip(self._channels, heard, strict=True) if slots[-1] and c not in self._inputs)
        for place, channel in enumerate(self._inputs):
            if channel not in lately and (channel != (successor := next(free, None))):
                self._inputs[place] = successor
                taps = slice(place * _TAPS, (place + 1) * _TAPS)
                self._covariance[:, taps] = self._covariance[..., taps] = self._recent_regressors[..., taps] = 0
                self._cross[..., taps] = self._filters[..., taps] = self._input_frames[place] = 0

    def _arrived(self) -> NDArray[np.bool_]:
        """(channel, block)."""
        return np.asarray(self._blocks.any(2))

    def _rearrange(self, channels: list[Channel]) -> None:
        former = [self._channels.index(channel) if channel in self._channels else None for channel in channels]
        self._channels = channels
        self._blocks, self._echoes = carry_over(self._blocks, former), carry_over(self._echoes, former)
        self._filters, self._cross = carry_over(self._filters, former), carry_over(self._cross, former)
        self._heard, self._recent_targets = carry_over(self._heard, former), carry_over(self._recent_targets, former)


def _analyse(samples: Samples) -> Spectra:
    """(channel, sample) to (bin, frame, channel)."""
    return rfft(sliding_window_view(samples, _SIZE, axis=1)[:, ::_HOP] * _WINDOW)[..., :_BINS].T
