"""Each source's spatial covariance matrices (SCMs) over one band, and the Wiener solve that uses them.

The local Gaussian model of Duong, Vincent and Gribonval (2010): in each bin a frame is x ~ N(0, S), and S is a sum of
powers times SCMs. A mouth that moves has no one SCM, so each source has three parts, each with a power of its own:

- LONG, learned over many seconds by bounded natural-gradient steps on the likelihood;
- SHORT, the recursive average of the source's last few estimated images;
- DIFFUSE, the diagonal of LONG, for sound that reaches the microphones as neither has seen.

The network sets the three powers, and so decides in each bin how much of the past to believe.
Axes are in the order (part, source, mic, bin). The last source is the noise.
"""

from collections.abc import Sequence
from math import prod
from typing import NamedTuple, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf import _spatial
from micmesh.dsp.mwf._spatial import LANES
from micmesh.dsp.primitives.units import Floats, Spectra

Indices: TypeAlias = NDArray[np.intp]
Former: TypeAlias = Sequence[int | None]  # for each thing, its index before a rearrangement, or None if it is new
_Number = TypeVar("_Number", bound=np.number)

LONG, SHORT, DIFFUSE = PARTS = range(3)
_GRADIENT, _CURVATURE, _MATRICES = 2, 3, 4  # a source's other matrices, which serve the learning of LONG

_LONG_KEEP, _SHORT_KEEP = 0.995, 0.88  # for each frame learned from, so that silence forgets nothing
_STEP = np.array([1, 0.9, 4], np.float32)  # prior, rate, bound
_LOADING = 1.5e-4
_FIRST_LEVEL = 0.6  # a talker's first guessed power at other microphones, over that at its reference
_FIRST_SHORT = 1e-8
_COMPARED_TILES = slice(32 // LANES, 64 // LANES)  # 310 to 560 Hz, where speech is strongest
_SPARE_PLACES = 4  # for talkers yet to be found; pages that are never written cost no memory


class Solution(NamedTuple):
    """The model solved for one frame. With Q the inverse of S, the whitened frame is u = Q x."""

    sources: Indices
    power: Floats  # (part, source, bin), at each source's reference
    whitened: Spectra  # (mic, bin)
    precision: Floats  # (mic, bin): the diagonal of Q
    voices: Spectra  # (source, bin): the Wiener estimate at each reference
    error: Floats  # (source, bin): roughly, the power by which that estimate is wrong
    observed: Floats  # (part, source, bin): v u^H R u, or how many microphones' worth of the frame the part explains
    expected: Floats  # v tr(Q R), or how many it would explain if its power were right


class SpatialCovariances:
    def __init__(self, bins: int) -> None:
        self._bins = bins
        self._matrices = self._allocate(0, _MATRICES, mics=0)
        self._precision = self._allocate(mics=0)
        self._places = np.zeros(0, np.intp)  # where in `_matrices` each source is
        self._long_keep, self._short_keep = (np.full(bins, keep, np.float32) for keep in (_LONG_KEEP, _SHORT_KEEP))

    def rearrange(self, sources: Former, mics: Former, references: Sequence[int]) -> None:
        """Keeps what was learned of the sources and microphones that stay. `references` has a row for each talker."""
        self._move([None if before is None else int(self._places[before]) for before in sources], mics)
        self.references = np.array([*references, 0])
        self._anchors = np.vstack([np.eye(len(mics))[[*references]], np.full(len(mics), 1 / len(mics))], dtype="f4")
        self._diagonal = np.arange(len(mics)) * (np.arange(len(mics)) + 2)  # where packed matrices keep it
        self.levels = np.empty((len(sources), len(mics), self._bins), np.float32)  # the diagonal of LONG
        self._short_scale = np.empty((len(sources), self._bins), np.float32)
        for source, before in enumerate(sources):
            matrices = self._matrices[self._places[source]]
            fresh = np.flatnonzero([before is None or mic is None for mic in mics])
            matrices[LONG][:, self._diagonal[fresh]] = np.maximum(self._anchors[source, fresh, None], _FIRST_LEVEL)
            matrices[SHORT][:, self._diagonal[fresh]] = _FIRST_SHORT
            self._normalise(source)
            self._rescale_short(source)

    def start(self, source: int, direct: Spectra) -> None:
        """Makes a talker's SCM a direct path (mic, bin), plus echoes of power 1 that no two microphones share."""
        long = self._matrices[self._places[source], LONG]
        _spatial.accumulate(long, direct, np.zeros(self._bins, np.float32))
        long[:, self._diagonal] += np.maximum(self._anchors[source], 0.8)[:, None]
        self._normalise(source)

    def solve(self, frame: Spectra, sources: Indices, power: Floats, mic_noise: Floats, last: bool) -> Solution:
        """`mic_noise` (mic, bin) goes on the diagonal of S. Only the `last` solve of a frame can be learned from."""
        count, references, levels = len(sources), self.references[sources], self.levels[sources]
        shorts = np.flatnonzero(power[SHORT, :, 0])  # fetching matrices is half of the cost, so unused ones stay away
        rows = np.append(np.arange(count), shorts)
        places = self._places[sources[rows]] * _MATRICES + (np.arange(len(rows)) >= count) * SHORT
        weights = np.concatenate([power[LONG], power[SHORT, shorts] * self._short_scale[sources[shorts]]])
        whitened, precision = np.empty_like(frame), np.empty(frame.shape, np.float32)
        beams, figures = np.empty(weights.shape, np.complex64), np.empty((3, *weights.shape), np.float32)
        _spatial.fit(
            self._matrices.reshape(-1, *self._precision.shape),
            places.astype(np.int32),
            references[rows].astype(np.int32),
            weights,
            np.einsum("sb,smb->mb", power[DIFFUSE], levels) + mic_noise,
            frame,
            self._precision if last else self._precision[:1],
            whitened,
            precision,
            beams,
            figures,
        )
        beams *= weights
        figures *= weights
        figures[2] *= weights
        by_part = np.zeros((3, len(PARTS), count, self._bins), np.float32)
        by_part[:, LONG], by_part[:, SHORT, shorts] = figures[:, :count], figures[:, count:]
        by_part[0, DIFFUSE] = np.einsum("smb,mb->sb", levels, power_of(whitened))
        by_part[1, DIFFUSE] = np.einsum("smb,mb->sb", levels, precision)
        by_part[2, DIFFUSE] = power[DIFFUSE] * precision[references]
        by_part[:, DIFFUSE] *= power[DIFFUSE]
        voices = beams[:count] + power[DIFFUSE] * whitened[references]
        voices[shorts] += beams[count:]
        observed, expected, resolved = np.maximum(by_part, 1e-9)
        error = np.maximum(power - resolved, 1e-5 * power).sum(0)  # each part's own posterior variance
        return Solution(sources, power, whitened, precision, voices, error, observed, expected)

    def spread(self, source: int, vectors: Spectra) -> Spectra:
        """Each part's SCM times `vectors` (mic, bin), as (part, mic, bin). Of u, that is its image at a power of 1."""
        products = np.empty((len(PARTS), *vectors.shape), np.complex64)
        for part in LONG, SHORT:
            _spatial.spread(self._matrices[self._places[source], part], vectors, products[part])
        products[SHORT] *= self._short_scale[source]
        np.multiply(self.levels[source], vectors, out=products[DIFFUSE])
        return products

    def likeness(self, source: int) -> Floats:
        """(source,): the cosine between each LONG and this source's, over some bins and without the diagonals."""
        longs = self._matrices[self._places, LONG, _COMPARED_TILES]
        longs[:, :, self._diagonal] = 0
        sizes = np.sqrt(np.einsum("stel,stel->stl", longs, longs)) + 1e-9
        return np.asarray((np.einsum("stel,tel->stl", longs, longs[source]) / sizes / sizes[source]).mean((1, 2)))

    def whiten(self, vectors: Spectra) -> Spectra:
        """Q times `vectors`, for the last solve."""
        product = np.empty_like(vectors)
        _spatial.spread(self._precision, vectors, product)
        return product

    def gather(self, source: int, whitened: Spectra, weight: Floats, image: Spectra) -> None:
        """Learns from the last solve: SHORT takes in the `image`, and LONG notes the likelihood's gradient."""
        matrices = self._matrices[self._places[source]]
        _spatial.gather(matrices[_GRADIENT], matrices[_CURVATURE], self._precision, whitened, weight, self._long_keep)
        _spatial.accumulate(matrices[SHORT], image, self._short_keep)
        self._rescale_short(source)

    def update(self, source: int, present: NDArray[np.bool_]) -> None:
        """Moves LONG along the gradient gathered since its last update."""
        long, _, gradient, curvature = self._matrices[self._places[source]]
        loading = present * np.float32(_LOADING)  # with no frames to check it, a missing microphone's would only grow
        _spatial.update(long, gradient, curvature, self._anchors[source], loading, _STEP)
        self.levels[source] = self._diagonal_of(long)

    def _normalise(self, source: int) -> None:
        """Scales LONG to 1 at the reference."""
        long, _, gradient, curvature = self._matrices[self._places[source]]
        levels = self._diagonal_of(long)
        scale = self._anchors[source] @ levels
        self.levels[source] = levels / scale
        if abs(scale - 1).max() > 1e-3:
            tiled = scale.reshape(-1, 1, LANES)
            long /= tiled
            gradient *= tiled
            curvature *= tiled

    def _rescale_short(self, source: int) -> None:
        levels = self._diagonal_of(self._matrices[self._places[source], SHORT])
        self._short_scale[source] = 1 / ((self._anchors[source] + 0.01 / len(levels)) @ levels + _FIRST_SHORT)

    def _diagonal_of(self, packed: Floats) -> Floats:
        return packed[:, self._diagonal].swapaxes(0, 1).reshape(len(self._diagonal), -1)

    def _move(self, places: Former, mics: Former) -> None:
        """Where the sizes allow, touches only new sources and the entries that changed, since a frame is waiting."""
        entries, sign = _former_entries(mics)
        former, moved = self._matrices, np.arange(len(entries))
        if len(entries) == self._precision.shape[1] and len(places) <= len(former):
            moved = moved[(entries != moved) | (sign[:, 0] != 1)]
            free = (place for place in range(len(former)) if place not in places)
            self._places = np.array([next(free) if place is None else place for place in places])
        else:
            self._matrices = self._allocate(len(places) + _SPARE_PLACES, _MATRICES, mics=len(mics))
            self._precision, self._places = self._allocate(mics=len(mics)), np.arange(len(places))
        for now, before in zip(self._places, places, strict=True):
            if before is None:
                self._matrices[now] = 0
            else:
                self._matrices[now][:, :, moved] = former[before].take(entries[moved], 2) * sign[moved]

    def _allocate(self, *leading: int, mics: int) -> Floats:
        """Packed matrices that start on a cache line, so that no vector straddles two."""
        shape = (*leading, self._bins // LANES, mics * mics, LANES)
        spare = np.zeros(prod(shape) + LANES, np.float32)
        start = -spare.ctypes.data // 4 % LANES
        return spare[start : start + prod(shape)].reshape(shape)


def power_of(spectra: Spectra) -> Floats:
    return np.square(spectra.real) + np.square(spectra.imag)


def carry_over(values: NDArray[_Number], former: Former) -> NDArray[_Number]:
    """Rows in their new order, with zeros for what is new."""
    padded = np.concatenate([values, np.zeros((1, *values.shape[1:]), values.dtype)])
    return padded[[-1 if before is None else before for before in former]]


def _former_entries(mics: Former) -> tuple[Indices, Floats]:
    """For each packed entry, the one that it was before the microphones moved, and a sign, which is 0 if it is new."""
    before = np.array([-1 if mic is None else mic for mic in mics])
    entry = np.arange(len(mics) ** 2)
    row = np.sqrt(entry).astype(np.intp)
    column, imaginary = np.divmod(entry - row * row, 2)
    high, low = np.maximum(before[row], before[column]), np.minimum(before[row], before[column])
    sign = np.where(imaginary & (before[column] > before[row]), -1, 1) * (low >= 0)
    return (high * high + 2 * low + imaginary) * (low >= 0), sign.astype(np.float32)[:, None]
