"""Each sound source's shape: its covariance across microphones, bin by bin, learned as it sounds.

The full-rank spatial model of Duong, Vincent and Gribonval (2010), fitted online by bounded natural-gradient steps.
Axes are always in the order (class, mic, bin).
"""

from collections.abc import Sequence
from math import prod
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp import _spatial
from micmesh.dsp.spatial_twin import LANES
from micmesh.dsp.units import Floats, Spectra

_FORGETTING = 0.97  # for each frame learned from, so that silence forgets nothing
_STEP = np.array([1, 1, 1, 3e-3], np.float32)  # prior, rate, bound, loading
_ELSEWHERE = 0.6  # a talker's first guessed power at other mics, over that at its reference


class Fit(NamedTuple):
    """How a frame compares with the model: a class whose power is too low explains more than is due to it."""

    whitened: Spectra
    explained: Floats
    due: Floats


class Shapes:
    """The shapes of all classes over one band."""

    def __init__(self, bins: int) -> None:
        self._bins = bins
        self._references = np.zeros(0, np.int32)
        self._shape, self._gradient, self._evidence = (self._matrices(0, mics=0) for _ in range(3))
        self._precision = self._matrices(mics=0)

    def rearrange(
        self, classes: Sequence[int | None], mics: Sequence[int | None], references: Sequence[int | None]
    ) -> None:
        """Each class and mic is given by its former index, or None if new. A class with no reference is diffuse."""
        kept = [(now, before) for now, before in enumerate(mics) if before is not None]
        to, source, sign = _moved_entries(kept)
        arrays = [self._matrices(len(classes), mics=len(mics)) for _ in range(3)]
        for now, (before, reference) in enumerate(zip(classes, references, strict=True)):
            diagonal = np.arange(len(mics)) * (np.arange(len(mics)) + 2)
            arrays[0][now][:, diagonal] = 1 if reference is None else _ELSEWHERE
            if reference is not None:
                arrays[0][now][:, diagonal[reference]] = 1
            if before is not None:
                for new, old in zip(arrays, (self._shape, self._gradient, self._evidence), strict=True):
                    new[now][:, to] = old[before][:, source] * sign
        self._shape, self._gradient, self._evidence = arrays
        self._precision = self._matrices(mics=len(mics))
        self._references = np.array([reference or 0 for reference in references], np.int32)
        self._anchors = np.full((len(classes), len(mics)), 1 / len(mics), np.float32)
        for anchor, reference in zip(self._anchors, references, strict=True):
            if reference is not None:
                anchor[:] = np.arange(len(mics)) == reference

    def fit(self, frame: Spectra, power: Floats, doubt: Floats) -> Fit:
        """Solves the model for one frame. The methods below refer to the latest fit."""
        whitened, (explained, due) = np.empty_like(frame), np.empty((2, *power.shape), np.float32)
        _spatial.fit(self._shape, power, frame, doubt, self._precision, whitened, explained, due)
        return Fit(whitened, np.maximum(explained * power, 1e-12), np.maximum(due * power, 1e-12))

    def extract(self, fit: Fit, power: Floats) -> tuple[Spectra, Floats, Floats]:
        """Each class's Wiener estimate at its reference, that estimate's error power, and the shape's level there."""
        voices, (reach, level) = np.empty(power.shape, np.complex64), np.empty((2, *power.shape), np.float32)
        _spatial.steer(self._shape, self._references, self._precision, fit.whitened, voices, reach, level)
        return voices * power, power * np.maximum(level - power * reach, 1e-5 * level), level

    def images(self, index: int, fit: Fit, power: Floats) -> Spectra:
        """One class's Wiener estimate at every mic."""
        images = np.empty_like(fit.whitened)
        _spatial.spread(self._shape[index], fit.whitened, images)
        return np.asarray(images * power[index], np.complex64)

    def gather(self, index: int, fit: Fit, power: Floats) -> None:
        keep = np.full(self._bins, _FORGETTING, np.float32)
        _spatial.gather(self._gradient[index], self._evidence[index], self._precision, fit.whitened, power[index], keep)

    def update(self, index: int) -> None:
        """Moves one shape toward the frames gathered since its last update."""
        _spatial.reshape(self._shape[index], self._gradient[index], self._evidence[index], self._anchors[index], _STEP)

    def _matrices(self, *leading: int, mics: int) -> Floats:
        """Zeros that start on a cache line, so that no vector straddles two."""
        shape = (*leading, self._bins // LANES, mics * mics, LANES)
        spare = np.zeros(prod(shape) + LANES, np.float32)
        start = -spare.ctypes.data // 4 % LANES
        return spare[start : start + prod(shape)].reshape(shape)


def _moved_entries(kept: Sequence[tuple[int, int]]) -> tuple[NDArray[np.intp], NDArray[np.intp], Floats]:
    """Where packed entries go to and come from when mics move (now, before), and which of them change sign."""
    to, source, sign = [], [], []
    for row, (i, old_i) in enumerate(kept):
        for j, old_j in kept[: row + 1]:
            for part in range(1 + (j < i)):
                to.append(i * i + 2 * j + part)
                source.append(max(old_i, old_j) ** 2 + 2 * min(old_i, old_j) + part)
                sign.append(-1 if part and old_j > old_i else 1)
    return np.array(to, np.intp), np.array(source, np.intp), np.array(sign, np.float32)[:, None]
