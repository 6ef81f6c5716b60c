"""The Wiener solve, and how its matrices are stored. frame.py names the symbols.

A Hermitian matrix for each bin is packed as (tile, entry, lane), a tile being a vector of neighbouring bins. Entries
are the lower triangle, row by row. An odd number of microphones is made even with one that nothing is coupled to.

Fetching SCMs is much of the cost, so each entry has 32 bits. On the diagonal that is a float, the entry's root. Below
it is the coherence, as two 16-bit integers. These are exact enough to keep a matrix positive, and half floats are not.
"""

from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.frame import DIFFUSE, LONG, SHORT
from micmesh.dsp.mwf.grid import GROUP_OF_BIN
from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats, Spectra

Matrices: TypeAlias = NDArray[np.complexfloating]  # (..., bin, mic, mic)

_FULL_COHERENCE = 32767
_MISSING = 1e8  # the noise of a microphone that did not arrive, which takes it out of the frame


class Band(NamedTuple):
    """The SCMs of some bins."""

    first_bin: int
    scms: NDArray[np.int32]  # (place, LONG or SHORT, tile, entry, lane)
    places: Indices  # of each source
    mics: Indices  # that the band uses
    references: Indices  # of each source, among those
    precision: Floats  # (tile, entry, real or imaginary, lane): Q of the last solve

    @property
    def bins(self) -> slice:
        return slice(self.first_bin, self.first_bin + self.scms.shape[2] * self.scms.shape[4])

    @property
    def diagonal(self) -> Indices:
        return np.arange(len(self.mics)) * (np.arange(len(self.mics)) + 3) // 2

    def anchor(self, source: int) -> Floats:
        """The weights of the microphones at which a source's power is given."""
        mics = len(self.mics)
        return np.full(mics, 1 / mics) if source == len(self.places) - 1 else np.eye(mics)[self.references[source]]

    def levels(self, source: int, part: int = LONG) -> Floats:
        """(mic, bin): an SCM's diagonal."""
        amplitudes = self.scms[self.places[source], part].view(np.float32)[:, self.diagonal]
        return np.asarray(np.square(amplitudes).swapaxes(0, 1).reshape(len(self.mics), -1))

    def read(self, source: int, part: int) -> Matrices:
        pairs = self.scms[self.places[source], part][..., None].view(np.int16).swapaxes(-1, -2)
        coherence = np.where(np.eye(len(self.mics)), 1, unpack(pairs / _FULL_COHERENCE, len(self.mics)))
        amplitudes = np.sqrt(self.levels(source, part)).T
        return np.asarray(coherence * amplitudes[:, None] * amplitudes[..., None])

    def write(self, source: int, part: int, matrices: Matrices, loading: float) -> None:
        """Coherences shrink by `loading`, which outweighs what rounding may take from the least eigenvalue."""
        scm, amplitudes = self.scms[self.places[source], part], np.sqrt(np.einsum("fmm->fm", matrices).real)
        tiles, _, lanes = scm.shape
        coherence = pack(matrices / amplitudes[:, None] / amplitudes[..., None], lanes) * (1 - loading)
        scm[..., None].view(np.int16)[:] = np.rint(_FULL_COHERENCE * coherence.clip(-1, 1)).swapaxes(-1, -2)
        scm.view(np.float32)[:, self.diagonal] = amplitudes.reshape(tiles, lanes, -1).mT

    def parts(self, sources: Indices, power: Floats) -> Matrices:
        """(part, source, bin, mic, mic): each v R."""
        long, short = (np.array([self.read(it, part) for it in sources]) for part in (LONG, SHORT))
        sizes = np.array([(self.anchor(it) + 0.01 / len(self.mics)) @ self.levels(it, SHORT) for it in sources])
        parts = np.stack([long, short / (sizes[..., None, None] + 1e-8), long * np.eye(len(self.mics))])
        return np.asarray(parts * power[..., self.bins, None, None])


def unpack(packed: Floats, mics: int) -> Matrices:
    """From (tile, entry, real or imaginary, lane)."""
    i, j = np.tril_indices(mics)
    entries = (packed[:, : len(i), 0] + 1j * packed[:, : len(i), 1]).mT.reshape(-1, len(i))
    full = np.zeros((len(entries), mics, mics), complex)
    full[:, i, j] = entries * np.where(i == j, 0.5, 1)
    return full + full.conj().mT


def pack(full: Matrices, lanes: int) -> Floats:
    odd = full.shape[-1] % 2
    entries = np.pad(full, ((0, 0), (0, odd), (0, odd)))[:, *np.tril_indices(full.shape[-1] + odd)]
    return np.stack([entries.real, entries.imag], -1).reshape(len(full) // lanes, lanes, -1, 2).transpose(0, 2, 3, 1)


@kernel("_spatial")
def solve(
    frame: Spectra,
    present: NDArray[np.bool_],
    bands: tuple[Band, ...],
    sources: Indices,
    power: Floats,
    mic_noise: Floats,
    learners: Indices,
) -> tuple[Spectra, Floats, Floats, Floats, Spectra, Floats, Spectra, Floats, Floats, Spectra, Spectra]:
    """The rest of a `Fit`. `mic_noise` (mic, group) goes on the diagonal of S. Only the last solve keeps Q."""
    noise, by_band = np.where(present[:, None], mic_noise[:, GROUP_OF_BIN], _MISSING), []
    mic_whitened, mic_precision = np.ones_like(frame), np.ones(frame.shape)
    for band in bands:
        parts, identity, at = band.parts(sources, power), np.eye(len(band.mics)), band.references[sources]
        mixed = parts[:DIFFUSE].sum((0, 1)) * (1 + 1e-4 * identity) + parts[DIFFUSE].sum(0)
        inverse = np.linalg.inv(mixed + noise[band.mics, band.bins].T[..., None] * identity)
        if len(learners):
            band.precision[:] = pack(inverse, band.scms.shape[-1])
            band.precision[:, -1, 0] += len(band.mics) % 2
        mic_whitened[band.mics, band.bins] = u = np.einsum("fmn,nf->mf", inverse, frame[band.mics, band.bins])
        mic_precision[band.mics, band.bins] = diagonal = np.einsum("fmm->mf", inverse).real
        rows, its = np.einsum("psfmn,sm->psfn", parts, identity[at]), power[..., band.bins]
        rows[DIFFUSE] = its[DIFFUSE, ..., None] * identity[at, None]  # also for the noise, whose level there is not 1
        resolved = np.einsum("psfm,fmn,psfn->psf", rows, inverse, rows.conj()).real
        fields = (
            np.einsum("psfm,mf->sf", rows, u),
            np.maximum(its - resolved, 1e-5 * its).sum(0),  # each part's own posterior variance
            np.maximum(np.einsum("mf,psfmn,nf->psf", u.conj(), parts, u).real, 1e-9),
            np.maximum(np.einsum("fmn,psfnm->psf", inverse, parts).real, 1e-9),
        )
        by_band.append((*fields, u[at], diagonal[at], np.array([band.levels(it).mean(0) for it in sources])))
    voices, error, observed, expected, whitened, precision, levels = (
        np.concatenate(each, -1) for each in zip(*by_band, strict=True)
    )
    low, high = (_images(mic_whitened, band, sources, power) for band in bands)
    low, high = low if len(learners) else low[:0], high[learners]
    return voices, error, observed, expected, whitened, precision, mic_whitened, mic_precision, levels, low, high


@kernel("_spatial")
def refilter(frame: Spectra, bands: tuple[Band, ...], sources: Indices, power: Floats) -> tuple[Spectra, Spectra]:
    """What the last solve makes of another frame: the voices (source, bin), and u, with zeros for an unused mic."""
    whitened, voices = np.zeros_like(frame), []
    for band in bands:
        u = np.einsum("fmn,nf->mf", unpack(band.precision, len(band.mics)), frame[band.mics, band.bins])
        whitened[band.mics, band.bins], references = u, np.eye(len(u))[band.references[sources]]
        voices.append(np.einsum("sfmn,nf,sm->sf", band.parts(sources, power).sum(0), u, references))
    return np.concatenate(voices, -1), whitened


@kernel("_spatial")
def images(whitened: Spectra, band: Band, sources: Indices, power: Floats) -> Spectra:
    """(source, mic, bin), in one band: the sum of each source's v R u."""
    return _images(whitened, band, sources, power)


def _images(whitened: Spectra, band: Band, sources: Indices, power: Floats) -> Spectra:
    return np.asarray(np.einsum("psfmn,nf->smf", band.parts(sources, power), whitened[band.mics, band.bins]))
