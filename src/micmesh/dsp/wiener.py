"""The time-varying multichannel Wiener filter: finds each talker's power in each bin of a frame, then each voice."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import uniform_filter1d

from micmesh.dsp.shapes import Fit, Shapes
from micmesh.dsp.stft import BIN_HZ, BINS
from micmesh.dsp.units import Floats, Spectra

_TINY = 1e-15
_HZ = np.arange(BINS) * BIN_HZ
_SPEECH = np.where(_HZ >= 100, 1 / np.maximum(_HZ, 1), 0).astype(np.float32)
_SPEECH /= _SPEECH.sum()


class Separation(NamedTuple):
    voices: Spectra  # (talker, bin), each at its reference
    error: Floats  # (talker, bin), the power that the model expects each voice to be wrong by
    activity: Floats  # (talker,), the share of the frame that each explains
    misfit: float  # 1 if the frame is as the model expects


class WienerFilter:
    """The last class is the room's noise; the others are talkers."""

    def __init__(self) -> None:
        self._shapes = Shapes(BINS)
        self._last_power: Floats = np.zeros((0, BINS), np.float32)
        self._noise_floor = np.full(BINS, np.inf, np.float32)
        self._peak = np.zeros(0, np.float32)
        self._pending = np.zeros(0, int)
        self.learned_frames = np.zeros(0, int)
        self._heard: Sequence[int] = ()

    def rearrange(self, talkers: Sequence[int | None], mics: Sequence[int | None], references: Sequence[int]) -> None:
        """Each talker and mic is given by its former index, or None if it is new."""
        noise = len(self._peak) if len(self._pending) else None
        self._shapes.rearrange([*talkers, noise], mics, [*references, None])
        self._references = np.array(references, np.intp)
        rows = [-1 if before is None else before for before in talkers]
        self._last_power = np.vstack([self._last_power, np.zeros(BINS, np.float32)])[rows]
        self._peak = np.append(self._peak, np.float32(0))[rows]
        self.learned_frames = np.append(self.learned_frames, 0)[rows]
        self._pending = np.zeros(len(talkers) + 1, int)
        self._heard = ()

    def separate(self, frame: Spectra, present: NDArray[np.bool_]) -> Separation:
        doubt = np.where(present, 1e-4, 1e6).astype(np.float32)
        power = self._first_guess(frame, present)
        power[:-1] *= _correction(self._shapes.fit(frame, power, doubt), 65)

        fit = self._shapes.fit(frame, power, doubt)
        activity = fit.explained[:-1] / fit.explained.sum(0) @ _SPEECH
        self._peak = np.maximum(activity, 0.97 * self._peak)
        presence = np.clip((4 * self._peak / self._peak.max()) ** 2, 1e-3, 1)
        power[:-1] = _smooth(power[:-1] * presence[:, None] * _correction(fit, 3), 3) + _TINY

        self._fit, self._power = self._shapes.fit(frame, power, doubt), power
        voices, error, level = self._shapes.extract(self._fit, power)
        voices, error, level = voices[:-1], error[:-1], level[:-1]
        self._last_power = (abs(voices) ** 2 + error) / level
        least = max(0.07 + 0.5 * (1 - activity.sum()), 0.5 * activity.max())
        self._heard = [*np.flatnonzero(activity > least), len(activity)] if present.mean() > 0.5 else ()
        return Separation(voices, error, activity, float(self._fit.explained.sum(0) @ _SPEECH / present.sum()))

    def images(self, talker: int) -> Spectra:
        """A talker in the latest frame, as each mic heard them."""
        return self._shapes.images(talker, self._fit, self._power)

    def learn(self) -> None:
        """Learns from the latest frame, and updates the one shape that has waited longest."""
        for index in self._heard:
            self._shapes.gather(index, self._fit, self._power)
            self._pending[index] += 1
            self.learned_frames[index : index + 1] += 1
        if self._heard and self._pending[due := int(self._pending.argmax())] >= 4:
            self._shapes.update(due)
            self._pending[due] = 0
        self._heard = ()

    def _first_guess(self, frame: Spectra, present: NDArray[np.bool_]) -> Floats:
        """Mostly as in the last frame, partly from whose reference is loudest now."""
        heard = abs(frame) ** 2
        heard[~present] = typical = heard[present].mean(0)
        self._noise_floor = np.minimum(1.013 * self._noise_floor, _smooth(typical, 17) + _TINY)
        loudness = _smooth(heard[self._references], 3) + _TINY
        share = (loudness / loudness.max(0)) ** 2
        memory = np.where(self.learned_frames < 40, 0.5, 0.9)[:, None]
        guess = (1 - memory) * loudness * share / share.sum(0) + memory * self._last_power + _TINY
        return np.vstack([guess, 0.3 * self._noise_floor + 1e-6 * typical]).astype(np.float32)


def _correction(fit: Fit, width: int) -> Floats:
    return np.clip(_smooth(fit.explained[:-1], width) / (_smooth(fit.due[:-1], width) + 1e-12), 0.01, 100)


def _smooth(values: Floats, width: int) -> Floats:
    return np.maximum(uniform_filter1d(values, width, mode="nearest"), 0)
