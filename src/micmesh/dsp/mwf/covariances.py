"""Each sound source's shape: its covariance across microphones, bin by bin, learned as it sounds.

The full-rank spatial model of Duong, Vincent and Gribonval (2010), fitted online by bounded natural-gradient steps.
Axes are always in the order (class, mic, bin).
"""

from collections.abc import Sequence
from math import prod
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf import _spatial
from micmesh.dsp.mwf._spatial import LANES
from micmesh.dsp.primitives.units import Floats, Spectra

Indices: TypeAlias = NDArray[np.int32]
Former: TypeAlias = Sequence[int | None]  # for each thing, its index before a rearrangement, or None if it is new

UNKNOWN_SOURCE, NOISE = -2, -1  # the last two classes; talkers come before them

_FORGETTING = 0.98  # for each frame learned from, so that silence forgets nothing
_STEP = np.array([1, 0.7, 4], np.float32)  # prior, rate, bound
_SPARE_PLACES = 4  # for talkers yet to be found; pages that are never written cost no memory
_MAPPED_FLOATS = 1 << 20  # so large an array gets pages of its own; the heap would keep 10 MB that a head has outgrown
_ELSEWHERE = 0.6  # a talker's first guessed power at other mics, over that at its reference
_ECHOES_ELSEWHERE = 0.8  # the same for the echoes alone


class Fit(NamedTuple):
    """The model solved for one frame, with given powers for some classes. Arrays are (class, bin) if not said."""

    classes: Indices
    power: Floats
    precision: Floats  # packed; the next fit overwrites it
    whitened: Spectra  # (mic, bin)
    voices: Spectra  # the Wiener estimate at each class's reference
    figures: Floats  # the six that follow, in one array
    explained: Floats  # how many mics' worth of the frame a class explains
    due: Floats  # and how many it would, if its power were right
    voiced: Floats  # the estimate's power
    error: Floats  # the power that the model expects it to be wrong by
    level: Floats  # the shape's diagonal at the reference
    posterior: Floats  # the power, given the frame; the stranger and the noise have it from all mics alike

    def only(self, rows: Indices) -> "Fit":
        """Some of the classes, as they were in this fit."""
        figures = self.figures.take(rows, 1)
        classes, power, voices = self.classes[rows], self.power[rows], self.voices[rows]
        return Fit(classes, power, self.precision, self.whitened, voices, figures, *figures)


class SpatialCovariances:
    """The shapes of all classes over one band."""

    def __init__(self, bins: int, loading: float) -> None:
        self._loading = np.float32(loading)
        self._bins = bins
        self._shape, self._gradient, self._evidence = (self._matrices(0, mics=0) for _ in range(3))
        self._precision = self._matrices(mics=0)
        self._places = np.zeros(0, np.int32)  # where in those arrays each class is
        self._keep = np.full(bins, _FORGETTING, np.float32)

    def rearrange(self, classes: Former, mics: Former, references: Sequence[int | None]) -> None:
        """A class with no reference starts out equally loud at every mic, and is estimated at the first."""
        places = [None if before is None else int(self._places[before]) for before in classes]
        if len(mics) ** 2 == self._precision.shape[1] and len(classes) <= len(self._shape):
            self._move_in_place(places, mics)
        else:
            self._move_house(places, mics)
        self.references = np.array([reference or 0 for reference in references], np.int32)
        self._anchors = np.full((len(classes), len(mics)), 1 / len(mics), np.float32)
        for now, (before, reference) in enumerate(zip(classes, references, strict=True)):
            fresh = np.flatnonzero([before is None or mic is None for mic in mics])
            if reference is not None:
                self._anchors[now] = np.arange(len(mics)) == reference
            levels = np.maximum(self._anchors[now], 1 if reference is None else _ELSEWHERE)
            self._shape[self._places[now]][:, fresh * (fresh + 2)] = levels[fresh, None]

    def start(self, index: int, direct: Spectra) -> None:
        """Makes a talker's shape a direct path (mic, bin), plus echoes of power 1 that no two mics share."""
        place = self._places[index]
        shape, mics, ones = self._shape[place], np.arange(len(direct)), np.ones(self._bins, np.float32)
        shape[:] = self._precision[:] = 0
        _spatial.gather(shape, self._evidence[place], self._precision, direct, ones, ones)
        shape[:, mics * (mics + 2)] += np.maximum(self._anchors[index], _ECHOES_ELSEWHERE)[:, None]
        shape /= shape[:, [self.references[index] * (self.references[index] + 2)]]

    def fit(self, frame: Spectra, doubt: Floats, classes: Indices, power: Floats, last: bool = True) -> Fit:
        """`classes` end with stranger and noise. Only the `last` fit of a frame can be learned from."""
        results = (
            self._precision if last else self._precision[:1],
            np.empty_like(frame),
            np.empty(power.shape, np.complex64),
        )
        figures = np.empty((6, *power.shape), np.float32)
        _spatial.fit(
            self._shape, self._places[classes], self.references[classes], power, frame, doubt, *results, figures
        )
        return Fit(classes, power, *results, figures, *figures)

    def spread(self, index: int, spectra: Spectra) -> Spectra:
        """A class's shape times `spectra`. Of a whitened frame, and times its power, that is its image."""
        product = np.empty_like(spectra)
        _spatial.spread(self._shape[self._places[index]], spectra, product)
        return product

    def canceller(self, mic: int) -> Spectra:
        """The weights (mic, bin) that leave least of the latest fit's model, among those that give this mic 1."""
        alone, column = np.zeros((2, self._anchors.shape[1], self._bins), np.complex64)
        alone[mic] = 1
        _spatial.spread(self._precision, alone, column)
        return np.asarray(column * (1 / column[mic].real))

    def gather(self, fit: Fit, row: int) -> None:
        """Notes how one of a fit's classes would have to change to explain the frame better."""
        place, power = self._places[fit.classes[row]], fit.power[row]
        _spatial.gather(self._gradient[place], self._evidence[place], fit.precision, fit.whitened, power, self._keep)

    def update(self, index: int, present: NDArray[np.bool_]) -> None:
        """Moves one shape toward the frames gathered since its last update."""
        loading = present * self._loading  # with no frames to check it, a missing mic's would grow for ever
        place = self._places[index]
        matrices = self._shape[place], self._gradient[place], self._evidence[place]
        _spatial.reshape(*matrices, self._anchors[index], loading, _STEP)

    def _move_in_place(self, places: Former, mics: Former) -> None:
        """Touches only new classes and the entries of mics that changed, since a frame is waiting."""
        source, sign = _sources(mics)
        moved = np.flatnonzero((source != np.arange(len(source))) | (sign[:, 0] != 1))
        free = (place for place in range(len(self._shape)) if place not in places)
        self._places = np.array([next(free) if place is None else place for place in places], np.int32)
        for array in self._shape, self._gradient, self._evidence:
            for now, before in zip(self._places, places, strict=True):
                if before is None:
                    array[now] = 0
                elif moved.size:
                    array[now][:, moved] = array[now].take(source[moved], 1) * sign[moved]

    def _move_house(self, places: Former, mics: Former) -> None:
        source, sign = _sources(mics)
        former = self._shape, self._gradient, self._evidence
        arrays = [self._matrices(len(places) + _SPARE_PLACES, mics=len(mics)) for _ in former]
        for new, old in zip(arrays, former, strict=True):
            for now, before in enumerate(places):
                if before is not None:
                    np.multiply(old[before].take(source, 1), sign, out=new[now])
        self._shape, self._gradient, self._evidence = arrays
        self._precision, self._places = self._matrices(mics=len(mics)), np.arange(len(places), dtype=np.int32)

    def _matrices(self, *leading: int, mics: int) -> Floats:
        """They start on a cache line, so that no vector straddles two."""
        shape = (*leading, self._bins // LANES, mics * mics, LANES)
        spare = np.zeros(max(prod(shape), _MAPPED_FLOATS if mics else 0) + LANES, np.float32)
        start = -spare.ctypes.data // 4 % LANES
        return spare[start : start + prod(shape)].reshape(shape)


def carry_over(values: Floats, former: Former) -> Floats:
    """Rows in their new order, with zeros for what is new."""
    padded = np.concatenate([values, np.zeros((1, *values.shape[1:]), values.dtype)])
    return padded[[-1 if before is None else before for before in former]]


def _sources(mics: Former) -> tuple[NDArray[np.intp], Floats]:
    """For each packed entry, the one that it was before the mics moved, and a sign; that is 0 if it is new."""
    before = np.array([-1 if mic is None else mic for mic in mics])
    entry = np.arange(len(mics) ** 2)
    row = np.sqrt(entry).astype(np.intp)
    column, imaginary = np.divmod(entry - row * row, 2)
    high, low = np.maximum(before[row], before[column]), np.minimum(before[row], before[column])
    sign = np.where(imaginary & (before[column] > before[row]), -1, 1) * (low >= 0)
    return (high * high + 2 * low + imaginary) * (low >= 0), sign.astype(np.float32)[:, None]
