"""Each source's spatial covariance matrices (SCMs) over one band, as sources and microphones come and go.

The local Gaussian model of Duong, Vincent and Gribonval (2010): in each bin a frame is x ~ N(0, S), and S is a sum of
powers times SCMs. A mouth that moves has no one SCM, so each source has three parts, each with a power of its own:

- LONG, learned over many seconds by bounded natural-gradient steps on the likelihood;
- SHORT, the recursive average of the source's last few estimated images;
- DIFFUSE, the diagonal of LONG, for sound that reaches the microphones as neither has seen.

The network sets the three powers, and so decides in each bin how much of the past to believe.
"""

from collections.abc import Sequence
from typing import TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf import learning
from micmesh.dsp.mwf.frame import LONG, SHORT, Fit
from micmesh.dsp.mwf.spatial import Band
from micmesh.dsp.native import Indices, aligned_zeros, lanes, mapped_zeros
from micmesh.dsp.primitives.units import Floats, Spectra

Former: TypeAlias = Sequence[int | None]  # for each thing, its index before a rearrangement, or None if it is new
_Number = TypeVar("_Number", bound=np.number)

_FIRST_LEVEL = 0.6  # a talker's first guessed power at other microphones, over that at its reference
_FIRST_SHORT = 1e-8
_SPARE_PLACES = 16  # for talkers yet to be found, since moving all takes 30 ms. Pages never written cost no memory.


class SpatialCovariances:
    band: Band

    def __init__(self, bins: slice, most_mics: int) -> None:
        self._bins, self._most_mics = bins, most_mics
        self._frames: list[list[Spectra]] = []  # by source: what `gather` has returned since its last update
        self._allocate(0, 0)

    def rearrange(self, sources: Former, mics: Former, references: Sequence[int]) -> None:
        """Keeps what was learned of the sources and microphones that stay. `references` has a mic for each talker."""
        chosen, rows = self._choose(mics, references)
        self._move([None if before is None else int(self.band.places[before]) for before in sources], rows)
        self.band = band = self.band._replace(
            mics=np.array(chosen), references=np.array([*map(chosen.index, references), 0])
        )
        self._frames = [[] if it is None else [carry_over(u, rows) for u in self._frames[it]] for it in sources]
        for source, before in enumerate(sources):
            amplitudes = band.scms[band.places[source]].view(np.float32)
            fresh = np.flatnonzero([before is None or row is None for row in rows])
            first = np.sqrt(np.maximum(band.anchor(source)[fresh, None], _FIRST_LEVEL))
            amplitudes[LONG][:, band.diagonal[fresh]] = first
            amplitudes[SHORT][:, band.diagonal[fresh]] = _FIRST_SHORT**0.5
            self._normalise(source)

    def gather(self, fit: Fit, images: Spectra, amplitude: Floats) -> None:
        """Learns from the last solve: SHORT takes in each learner's image, and LONG notes the likelihood's gradient."""
        figures = fit.sources, fit.power, fit.observed, fit.expected
        frames = learning.gather(amplitude, fit.mic_whitened, self.band, self._sums, *figures, fit.learners, images)
        for source, frame in zip(fit.sources[fit.learners].tolist(), frames, strict=True):
            self._frames[source].append(frame)

    def update(self, source: int, present: NDArray[np.bool_]) -> None:
        """Moves LONG along the gradient gathered since its last update."""
        learning.update(present, self.band, self._sums, source, np.array(self._frames[source]))
        self._frames[source] = []

    def _choose(self, mics: Former, references: Sequence[int]) -> tuple[list[int], Former]:
        """Every reference, then as many microphones as there is room for; and their former rows, which they keep."""
        former_rows = {mic: row for row, mic in enumerate(self.band.mics.tolist())}
        by_need = list(dict.fromkeys([*references, *range(len(mics))]))
        chosen = by_need[: max(self._most_mics, len({*references}) + 1)]
        was_in = {mic: former_rows.get(mics[mic]) for mic in chosen}
        staying = {row: mic for mic, row in was_in.items() if row is not None and row < len(chosen)}
        moving = (mic for mic in chosen if mic not in staying.values())
        ordered = [staying[row] if row in staying else next(moving) for row in range(len(chosen))]
        return ordered, [was_in[mic] for mic in ordered]

    def _normalise(self, source: int) -> None:
        """Scales LONG to 1 at the reference."""
        band, place = self.band, self.band.places[source]
        scale = np.sqrt(band.anchor(source) @ band.levels(source), dtype=np.float32)
        if abs(scale - 1).max() > 1e-5:
            band.scms[place, LONG].view(np.float32)[:, band.diagonal] /= scale.reshape(-1, 1, lanes())
            self._sums[place] *= np.square(scale).reshape(-1, 1, 1, lanes())
            self._frames[source] = [frame * scale for frame in self._frames[source]]

    def _move(self, places: Former, mics: Former) -> None:
        """Where the sizes allow, touches only new sources and the entries that changed, since a frame is waiting."""
        entries, signs = _former_entries([*mics, *[None] * (len(mics) % 2)])
        scms, sums = self.band.scms, self._sums
        moved: Indices | slice = slice(None)
        if len(entries) == scms.shape[3] and len(places) <= len(scms):
            moved = np.flatnonzero((entries != np.arange(len(entries))) | (signs[:, 1] != 1))
            free = (place for place in range(len(scms)) if place not in places)
            self.band = self.band._replace(places=np.array([next(free) if it is None else it for it in places]))
        else:
            self._allocate(len(places), len(entries))
        word_signs, sum_signs = (
            np.tile(signs[moved], lanes()),
            np.repeat(signs[moved, :, None], lanes(), 2).astype("f4"),
        )
        for now, before in zip(self.band.places, places, strict=True):
            if before is None:
                self.band.scms[now] = self._sums[now] = 0
            else:
                words = scms[before].take(entries[moved], 2).view(np.int16)
                self.band.scms[now][:, :, moved] = (words * word_signs).view(np.int32)
                self._sums[now][:, :, moved] = sums[before].take(entries[moved], 2) * sum_signs

    def _allocate(self, sources: int, entries: int) -> None:
        tiles, none = (self._bins.stop - self._bins.start) // lanes(), np.arange(0)
        scms = mapped_zeros((sources + _SPARE_PLACES, 2, tiles, entries, lanes()), np.int32)
        precision = aligned_zeros((tiles, entries, 2, lanes()), np.float32)
        self.band = Band(self._bins.start, scms, np.arange(sources), none, none, precision)
        self._sums: Floats = mapped_zeros((len(scms), 2, *precision.shape), np.float32)


def carry_over(values: NDArray[_Number], former: Former) -> NDArray[_Number]:
    """Rows in their new order, with zeros for what is new."""
    padded = np.concatenate([values, np.zeros((1, *values.shape[1:]), values.dtype)])
    return padded[[-1 if before is None else before for before in former]]


def _former_entries(mics: Former) -> tuple[Indices, NDArray[np.int16]]:
    """For each packed entry, the one that it was before the microphones moved, and its parts' signs: 0 if it is new."""
    before = np.array([-1 if mic is None else mic for mic in mics])
    row, column = before[np.array(np.tril_indices(len(mics)))]
    high, low = np.maximum(row, column), np.minimum(row, column)
    signs = np.stack([np.ones_like(row), np.where(column > row, -1, 1)], 1) * (low >= 0)[:, None]
    return (high * (high + 1) // 2 + low) * (low >= 0), signs.astype(np.int16)
