"""Weighted prediction error (WPE; Nakatani et al. 2010): predicts each channel's late echoes from the recent past.

In each bin of a short STFT, a channel is regressed on a few input channels, from 48 ms before and earlier. Each frame
is weighted by the inverse of the power that is left in it, so the fit rests on the tails of sounds, where echoes are.
Speech itself cannot be predicted so far ahead, and stays.
"""

from collections.abc import Sequence

import numpy as np

from micmesh.dsp.clear import regression
from micmesh.dsp.clear.regression import BINS, DELAY, FRAMES, HOP, INPUTS, SIZE, TAPS, TILES
from micmesh.dsp.mwf.covariances import Former, carry_over
from micmesh.dsp.mwf.estimate import Channel
from micmesh.dsp.native import aligned_zeros, layers
from micmesh.dsp.native.transforms import analyse, synthesise
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples, Spectra

_WINDOW = np.sqrt(np.hanning(SIZE + 1)[:-1] / 2).astype(np.float32)
_SPAN = SIZE + (FRAMES + DELAY + TAPS - 2) * HOP  # of an input, in a slot's regressors
_MEMORY_S = 20.0  # of speech
_KEEP = np.array(1 - TILES * SLOT_S / _MEMORY_S, np.float32)
_POWER_FLOOR = 0.003  # over a bin's mean power: no frame weighs more than one of this power
_LOADING = 3e-3
_YOUNG_LOADING = 0.5  # on an input that has been heard for as many frames as there are regressors
_KEPT_BLOCKS = 4  # enough for the taps; an input that is missing from them all gives up its place
_GLANCE = slice(None, None, BLOCK // 8)  # at a block, to see if it came


class EchoPredictor:
    """Call `push` in every slot. In a slot that is worth the work, call `predict` and then `learn`."""

    def __init__(self) -> None:
        regressors = INPUTS * TAPS
        self._channels: list[Channel] = []
        self._inputs: list[Channel | None] = [None] * INPUTS
        self._windows = [np.zeros((0, 2 * BLOCK), np.float32)] * (_KEPT_BLOCKS - 1)  # the newest last
        self._arrived = np.zeros((0, _KEPT_BLOCKS), np.uint8)
        self._echoes = np.zeros((0, SIZE + BLOCK - HOP), np.float32)  # from the start of the last predicted block
        self._unpredicted_slots = 0
        self._filters = _tiled_zeros(0, regressors)
        self._cross = _tiled_zeros(0, regressors)  # the weighted sums of each channel times the regressors
        self._covariance = _tiled_zeros(regressors * (regressors + 1) // 2)
        self._heard = np.zeros((0, 2), np.float32)  # the share of slots that a channel came in, and its power left
        self._input_frames = np.zeros(INPUTS, np.float32)
        self._mean_power = np.zeros(BINS, np.float32)
        self._learned_slots = 0
        self._unlearned: tuple[Spectra, Spectra] | None = None  # the last slot's inputs and predictions
        # The frames of the last `TILES` learned slots, each divided by the amplitude that was left in it.
        self._recent_regressors = _tiled_zeros(TILES * FRAMES, regressors)
        self._recent_targets = _tiled_zeros(TILES * FRAMES, 0)

    def push(self, channels: Sequence[Channel], windows: Samples) -> None:
        """Keeps each channel's last two blocks, with zeros for one that is lost. The first channels make the inputs."""
        if list(channels) != self._channels:
            self._rearrange(list(channels))
        self._windows = [*self._windows[1:], windows]
        self._arrived[:, :-2] = self._arrived[:, 1:-1]
        self._arrived[:, -2:] = windows.reshape(len(channels), 2, BLOCK)[..., _GLANCE].any(2)
        self._unlearned = None
        self._unpredicted_slots += 1
        self._choose_inputs()

    def predict(self) -> Samples:
        """(channel, sample): the late echoes in the last two blocks."""
        rows = [0 if channel is None else self._channels.index(channel) for channel in self._inputs]
        oldest, older, newest = self._windows
        past = [oldest[rows, _KEPT_BLOCKS * BLOCK - _SPAN : BLOCK], older[rows, :BLOCK], newest[rows]]
        samples = np.concatenate(past, 1)
        samples[[channel is None for channel in self._inputs]] = 0
        complete, coming = regression.predict(inputs := analyse(samples, _WINDOW, HOP, 0, BINS), self._filters)
        frames = synthesise(coming.reshape(-1, BINS), _WINDOW, SIZE, 0).reshape(-1, FRAMES, SIZE)
        for _ in range(min(self._unpredicted_slots - 1, 2)):
            regression.overlap(np.zeros_like(frames), self._echoes)
        self._unlearned, self._unpredicted_slots = (inputs, complete), 0
        return regression.overlap(frames, self._echoes)

    def learn(self) -> None:
        """Notes the frames that were just predicted, and fits a tile of the bins again."""
        if self._unlearned is None or not (present := self._arrived[:, -2:].all(1)).any():
            return
        (inputs, predicted), self._unlearned = self._unlearned, None
        targets = analyse(self._windows[-1][:, HOP:], _WINDOW, HOP, 0, BINS)
        targets[~present] = predicted[~present]  # so a channel that is missing confirms its filter
        left, mean_left = regression.left_powers(targets, predicted)
        self._learned_slots += 1
        rate, turn = max(1 / self._learned_slots, SLOT_S / _MEMORY_S), self._learned_slots % TILES
        self._heard += rate * (np.array([present, mean_left]).T - self._heard)
        shares = self._heard[:, 0] / (self._heard[:, 1] + 1e-30) / int(present.sum())
        power = layers.pool(shares[None, None], left.reshape(1, len(left), -1)).reshape(FRAMES, BINS)
        self._mean_power += rate * (power.sum(0) / FRAMES - self._mean_power)
        weights = 1 / np.sqrt(power + (_POWER_FLOOR * self._mean_power + 1e-12))
        regression.note(inputs, targets, weights, self._recent_regressors, self._recent_targets, turn)
        self._input_frames += FRAMES
        loading = _LOADING + _YOUNG_LOADING * (INPUTS * TAPS / self._input_frames) ** 2
        recent = self._recent_regressors[turn], self._recent_targets[turn]
        regression.fit(*recent, self._covariance[turn], self._cross[turn], self._filters[turn], loading, _KEEP)

    def _choose_inputs(self) -> None:
        """An input keeps its place for as long as it is heard, since a new one has to be learned from nothing."""
        heard = dict(zip(self._channels, self._arrived.tolist(), strict=True))
        free = (channel for channel, slots in heard.items() if slots[-1] and channel not in self._inputs)
        for place, channel in enumerate(self._inputs):
            if not (channel in heard and any(heard[channel])) and (channel != (successor := next(free, None))):
                self._inputs[place] = successor
                taps = slice(place * TAPS, (place + 1) * TAPS)
                entries = (np.array(np.tril_indices(INPUTS * TAPS)) // TAPS == place).any(0)
                self._covariance[:, entries] = self._recent_regressors[:, :, taps] = 0
                self._cross[:, :, taps] = self._filters[:, :, taps] = self._input_frames[place] = 0

    def _rearrange(self, channels: list[Channel]) -> None:
        former = [self._channels.index(channel) if channel in self._channels else None for channel in channels]
        self._channels, self._windows = channels, [carry_over(each, former) for each in self._windows]
        self._arrived, self._echoes = carry_over(self._arrived, former), carry_over(self._echoes, former)
        self._heard, self._recent_targets = carry_over(self._heard, former), _moved(self._recent_targets, former, 2)
        self._filters, self._cross = _moved(self._filters, former, 1), _moved(self._cross, former, 1)


def _tiled_zeros(*shape: int) -> Spectra:
    return aligned_zeros((TILES, *shape, BINS // TILES), np.complex64)


def _moved(tiled: Spectra, former: Former, axis: int) -> Spectra:
    """As `carry_over`, along the channels' axis."""
    moved = _tiled_zeros(*tiled.shape[1:axis], len(former), *tiled.shape[axis + 1 : -1])
    if tiled.size and former:
        tiled.take([before or 0 for before in former], axis, moved, "clip")
        moved.swapaxes(0, axis)[[before is None for before in former]] = 0
    return moved
