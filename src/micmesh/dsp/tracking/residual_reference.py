"""What _residual.c computes, in numpy. Tests hold the one against the other. Phasors are (bin, slot, node)."""

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, Floats, Spectra
from micmesh.dsp.tracking.gcc_phat import LAGS, correlations, peaks
from micmesh.dsp.tracking.levels import Window
from micmesh.dsp.tracking.precursor import LEADS, Leads
from micmesh.dsp.tracking.residual import CELLS, CHANCE_PATH
from micmesh.dsp.tracking.sketch import BAND_OF_BIN, BINS
from micmesh.dsp.tracking.tdoa import RADIANS_PER_SAMPLE, TdoaVector, chance, power, steering, wrapped

_NEAR_BONUS = (7 * np.exp(-((LAGS / 14) ** 2))).astype(np.float32)  # twice the log prior of a path near its last lag
_ROWS = 12  # of the matrix of pairs at a time, so that they stay in the cache
_PAIR_LAGS = np.arange(0, 150, 1.5, dtype=np.float32)  # two nodes that hear one talker well are within 3 m
_COSINES, _SINES = np.cos(np.outer(_PAIR_LAGS, RADIANS_PER_SAMPLE)), np.sin(np.outer(_PAIR_LAGS, RADIANS_PER_SAMPLE))


class Residual:
    def __init__(self, window: Window, without: int | None = None) -> None:
        self.phasors = np.ascontiguousarray(window.sketched.phasors) * (np.arange(len(window.busy_db)) != without)
        self._present = (self.phasors[0] != 0).astype(np.float32)
        self._bin_weights = np.ascontiguousarray(window.weights().transpose(2, 0, 1)[BAND_OF_BIN])
        self._weights = _by_cell(self._bin_weights)
        self._audible = self._weights.max(axis=2)

    def beam_levels(self, hints: Floats) -> Floats:
        templates = np.stack([steering(-delays) * strengths for delays, strengths in hints], axis=2)
        norms = self._present @ power(templates[0])
        excess = (_by_cell(power(self.phasors @ templates)) - norms) / (norms + 1e-6)
        levels: Floats = np.tensordot(self._audible, excess) * np.sqrt(BINS / CELLS / (np.sum(self._audible**2) + 1))
        return levels

    def refine(self, guess: TdoaVector, rounds: int) -> tuple[TdoaVector, Floats] | None:
        delays, gains = guess
        for _ in range(rounds):
            cross, full_scale = self._against_the_others(self.phasors * steering(-delays)[:, None], gains)
            deviations, bonus = chance(cross), np.outer(gains != 0, _NEAR_BONUS)
            shifts, signed = peaks(correlations(cross) / deviations[:, None], bonus)
            trust = np.clip(np.sqrt(signed**2 + bonus[np.arange(len(gains)), shifts.astype(int)]) - CHANCE_PATH, 0, 1)
            delays, strengths = wrapped(delays + shifts), np.clip(trust * signed * deviations / full_scale, -1, 1)
            most = np.sort(np.abs(strengths))[-2:][0]  # no one node may take over
            if not most:
                return None
            gains = strengths.clip(-most, most)
        return TdoaVector(delays, strengths), np.abs(signed)

    def _against_the_others(self, aligned: Spectra, gains: Floats) -> tuple[Spectra, Floats]:
        """Each node's cross-spectrum with the beam, and what its bins would add up to if it were wholly coherent.

        A node has no say in the beam that it is compared with, nor in which cells count. Otherwise pure noise would
        confirm any guess.
        """
        beam, own = aligned @ gains.astype(np.complex64), self._present * gains
        products = aligned * beam.conj()[:, :, None] - own
        powers = np.maximum(_by_cell(power(beam))[:, :, None] - 2 * gains * _by_cell(products.real) - own**2, 1e-6)
        shares = _share(powers / ((own @ gains)[:, None] - own**2 + 1e-4))
        weights = np.maximum(shares, 0.02) * self._weights  # one other node alone cannot say which cells count
        cross = np.einsum("cbsn,csn->cbn", products.reshape(CELLS, -1, *own.shape), weights.astype(np.complex64))
        return cross.reshape(BINS, -1), BINS / CELLS * (weights * np.sqrt(powers)).sum(axis=(0, 1)) + 1e-6

    def take_out(self, paths: TdoaVector) -> tuple[Floats, Spectra]:
        beam, levels = steer(self.phasors, paths)
        self.phasors = _without(self.phasors, paths, levels)
        return _share(levels) * self._audible, beam * _by_bin(self._audible)

    def leads(self, beam: Spectra, source: TdoaVector, is_weighted: bool) -> Leads:
        return leads_of(self.phasors * self._bin_weights if is_weighted else self.phasors, beam, source)

    def pair_peaks(self) -> tuple[Floats, Floats]:
        return pair_peaks(self.phasors * self._bin_weights)


def _by_cell(values: Floats) -> Floats:
    means: Floats = values.reshape(CELLS, BINS // CELLS, *values.shape[1:]).mean(axis=1)
    return means


def _by_bin(values: Floats) -> Floats:
    return np.repeat(values, BINS // CELLS, axis=0)


def _share(levels: Floats) -> Floats:
    """Of a beam whose power is `levels` times what chance would give."""
    shares: Floats = 1 - 1 / np.maximum(levels, 1)
    return shares


def _without(phasors: Spectra, paths: TdoaVector, levels: Floats) -> Spectra:
    """Whitens a source out of the nodes that hear it. `levels` are its beam's, from `steer`."""
    template, present = steering(paths.delays) * paths.strengths, (phasors[0] != 0).astype(np.float32)
    excess = _by_bin((1 - levels**-0.5) / (present @ paths.strengths**2 + 1e-6))
    left = phasors - (phasors @ template.conj()[:, :, None] * excess[:, :, None]) * template[:, None]
    return np.asarray(left * (present / np.sqrt(power(left) + np.float32(1e-9))))


def steer(phasors: Spectra, paths: TdoaVector) -> tuple[Spectra, Floats]:
    """The beam, weighted toward the cells where it stands out, and each cell's power over what chance would give."""
    beam = (phasors @ (steering(-paths.delays) * paths.strengths)[:, :, None])[:, :, 0]
    norms = (phasors[0] != 0) @ paths.strengths**2 + 1e-6
    levels = np.maximum(_by_cell(power(beam)) / norms, 1)
    weighted = (beam * _by_bin(_share(levels) ** 2 / np.sqrt(levels * norms))).astype(np.complex64)
    return weighted, levels


def leads_of(phasors: Spectra, beam: Spectra, source: TdoaVector) -> Leads:
    """What a node hears in one block, the beam carries partly in that block and partly in the next."""
    slots = beam.shape[1]
    crosses = [np.einsum("bsn,bs->bn", phasors[:, : slots - late], beam[:, late:].conj()) for late in (0, 1)]
    heights = np.einsum("knl,kl->nl", [correlations(it) / chance(it)[:, None] for it in crosses], _overlaps(source))
    full_scale, deviations = np.einsum("bsn,bs->n", np.abs(phasors), np.abs(beam)) + 1e-6, chance(crosses[0])
    return Leads(heights * deviations[:, None], full_scale, deviations)


def _overlaps(source: TdoaVector) -> Floats:
    """(same or next block, lag): of a sketch's sine window with itself, at the lags that are ahead of the source."""
    strongest = source.delays[np.argsort(np.abs(source.strengths), kind="stable")[:-4:-1]]
    leads = (strongest[0] + np.median(wrapped(strongest - strongest[0])) - LAGS) % BLOCK
    angles = np.pi / BLOCK * np.stack([leads, BLOCK - leads])
    overlaps = (np.pi - angles) * np.cos(angles) + np.sin(angles)
    return np.asarray(overlaps * ((leads > LEADS[0]) & (leads < LEADS[1])) / np.linalg.norm(overlaps, axis=0), "f4")


def pair_peaks(phasors: Spectra) -> tuple[Floats, Floats]:
    nodes = phasors.shape[2]
    left, right = np.ascontiguousarray(phasors.transpose(0, 2, 1)), phasors.conj()
    heights, lags = np.zeros((2, nodes, nodes), np.float32)
    for first in range(0, nodes, _ROWS):
        cross = (left[:, first : first + _ROWS] @ right[:, :, first:]).reshape(BINS, -1)
        even, odd = np.ascontiguousarray(cross.real).T @ _COSINES.T, np.ascontiguousarray(cross.imag).T @ _SINES.T
        best = np.arange(cross.shape[1]), (np.abs(even) + np.abs(odd)).argmax(axis=1)
        even, odd = even[best], odd[best]
        heights[first : first + _ROWS, first:] = ((even + np.copysign(odd, even)) / chance(cross)).reshape(
            -1, nodes - first
        )
        lags[first : first + _ROWS, first:] = np.copysign(_PAIR_LAGS[best[1]], -odd * even).reshape(-1, nodes - first)
    heights, lags = np.triu(heights, 1), np.triu(lags, 1)
    return heights + heights.T, lags - lags.T
