"""Each sound source's shape: its covariance across microphones, bin by bin, learned as it sounds.

The full-rank spatial model of Duong, Vincent and Gribonval (2010), fitted online by bounded natural-gradient steps.
Axes are always in the order (class, mic, bin).
"""

from collections.abc import Sequence
from math import prod
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp import _spatial
from micmesh.dsp.hearing import power_of
from micmesh.dsp.spatial_twin import LANES
from micmesh.dsp.units import Floats, Spectra

Indices: TypeAlias = NDArray[np.int32]
Former: TypeAlias = Sequence[int | None]  # for each thing, its index before a rearrangement, or None if it is new

_FORGETTING = 0.97  # for each frame learned from, so that silence forgets nothing
_STEP = np.array([1, 1, 2], np.float32)  # prior, rate, bound
_LOADING = 2e-3  # keeps a shape from trusting a null that the talker will have swayed out of
_ELSEWHERE = 0.6  # a talker's first guessed power at other mics, over that at its reference
_ECHOES_ELSEWHERE = 0.8


class Fit(NamedTuple):
    """The model solved for one frame, with given powers for some classes. Arrays are (class, bin) if not said."""

    classes: Indices
    power: Floats
    precision: Floats  # packed; the next fit overwrites it
    whitened: Spectra  # (mic, bin)
    explained: Floats  # how many mics' worth of the frame a class explains
    due: Floats  # and how many it would, if its power were right
    voices: Spectra  # the Wiener estimate at each class's reference
    voiced: Floats  # its power
    error: Floats  # the power that the model expects it to be wrong by
    level: Floats  # the shape's diagonal at the reference

    def only(self, rows: Indices) -> "Fit":
        """Some of the classes, as they were in this fit."""
        by_class = {
            name: values[rows] for name, values in self._asdict().items() if name not in ("precision", "whitened")
        }
        return self._replace(**by_class)


class Shapes:
    """The shapes of all classes over one band."""

    def __init__(self, bins: int) -> None:
        self._bins = bins
        self._shape, self._gradient, self._evidence = (self._matrices(0, mics=0) for _ in range(3))
        self._keep = np.full(bins, _FORGETTING, np.float32)

    def rearrange(self, classes: Former, mics: Former, references: Sequence[int | None]) -> None:
        """A class with no reference starts out equally loud at every mic, and is estimated at the first."""
        to, source, sign = _moved_entries([(now, before) for now, before in enumerate(mics) if before is not None])
        diagonal = np.arange(len(mics)) * (np.arange(len(mics)) + 2)
        arrays = [self._matrices(len(classes), mics=len(mics)) for _ in range(3)]
        self._anchors = np.full((len(classes), len(mics)), 1 / len(mics), np.float32)
        for now, (before, reference) in enumerate(zip(classes, references, strict=True)):
            levels = np.ones(len(mics))
            if reference is not None:
                self._anchors[now] = np.arange(len(mics)) == reference
                levels = np.maximum(self._anchors[now], _ELSEWHERE)
            arrays[0][now][:, diagonal] = levels[:, None]
            if before is not None:
                for new, old in zip(arrays, (self._shape, self._gradient, self._evidence), strict=True):
                    new[now][:, to] = old[before][:, source] * sign
        self._shape, self._gradient, self._evidence = arrays
        self._precision = self._matrices(mics=len(mics))
        self.references = np.array([reference or 0 for reference in references], np.int32)

    def start(self, index: int, direct: Spectra) -> None:
        """Makes a talker's shape a direct path (mic, bin), plus echoes of power 1 that no two mics share."""
        shape, mics, ones = self._shape[index], np.arange(len(direct)), np.ones(self._bins, np.float32)
        shape[:] = self._precision[:] = 0
        _spatial.gather(shape, self._evidence[index], self._precision, direct, ones, ones)
        shape[:, mics * (mics + 2)] += np.maximum(self._anchors[index], _ECHOES_ELSEWHERE)[:, None]
        shape /= shape[:, [self.references[index] * (self.references[index] + 2)]]

    def fit(self, frame: Spectra, doubt: Floats, classes: Indices, power: Floats) -> Fit:
        precision, whitened = self._precision, np.empty_like(frame)
        voices, (explained, due, reach, level) = np.empty(power.shape, "c8"), np.empty((4, *power.shape), "f4")
        _spatial.fit(self._shape, classes, power, frame, doubt, precision, whitened, explained, due)
        _spatial.steer(self._shape, classes, self.references[classes], precision, whitened, voices, reach, level)
        explained, due = np.maximum(explained * power, 1e-9), np.maximum(due * power, 1e-9)
        voices *= power
        error = power * np.maximum(level - power * reach, 1e-5 * level)
        return Fit(classes, power, precision, whitened, explained, due, voices, power_of(voices), error, level)

    def spread(self, index: int, spectra: Spectra) -> Spectra:
        """A class's shape times `spectra`. Of a whitened frame, and times its power, that is its image."""
        product = np.empty_like(spectra)
        _spatial.spread(self._shape[index], spectra, product)
        return product

    def gather(self, fit: Fit, row: int) -> None:
        """Notes how one of a fit's classes would have to change to explain the frame better."""
        index, power = fit.classes[row], fit.power[row]
        _spatial.gather(self._gradient[index], self._evidence[index], fit.precision, fit.whitened, power, self._keep)

    def update(self, index: int, present: NDArray[np.bool_]) -> None:
        """Moves one shape toward the frames gathered since its last update."""
        loading = present * np.float32(_LOADING)  # with no frames to check it, a missing mic's would grow for ever
        _spatial.reshape(
            self._shape[index], self._gradient[index], self._evidence[index], self._anchors[index], loading, _STEP
        )

    def _matrices(self, *leading: int, mics: int) -> Floats:
        """They start on a cache line, so that no vector straddles two."""
        shape = (*leading, self._bins // LANES, mics * mics, LANES)
        spare = np.zeros(prod(shape) + LANES, np.float32)
        start = -spare.ctypes.data // 4 % LANES
        return spare[start : start + prod(shape)].reshape(shape)


def carry_over(values: Floats, former: Former) -> Floats:
    """Rows in their new order, with zeros for what is new."""
    padded = np.concatenate([values, np.zeros((1, *values.shape[1:]), values.dtype)])
    return padded[[-1 if before is None else before for before in former]]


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
