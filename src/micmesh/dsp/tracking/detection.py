"""Finds the coherent sources in a window of sketches, one after another (successive cancellation, as in CLEAN).

Each starts as a guess: a known track's TDOA vector, or the best pair of nodes in what is left. The guess steers a
beam, every node is correlated with the beam of the others, and their peaks are the next guess. The source is then
whitened out of the nodes that hear it. So a talker at one table does not hide another who shares the same bins.
In case the first source is a loudspeaker, its mouth is looked for next.

Phasors are (bin, slot, node). A cell is one slot of one of `CELLS` runs of bins.
"""

from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.gcc_phat import LAGS, correlations, pair_peaks, peaks
from micmesh.dsp.tracking.precursor import CHANCE_HEIGHT, Leads, find_precursor
from micmesh.dsp.tracking.sketch import BINS
from micmesh.dsp.tracking.tdoa import TdoaVector, chance, power, steering, wrapped

CELLS = 8
_MOST_HINTS, _MOST_SEEDS = 8, 3
_HINT_ROUNDS, _SEED_ROUNDS = 2, 4
# In standard deviations. By chance a node's best lag seldom reaches 3.8, and the best of 1,770 pairs about 4.9.
_CHANCE_PATH, _LEAST_PAIR, _LEAST_HINT, _LEAST_CERTAINTY = 3.8, 5.0, 4.0, 2.0
_FULL_CERTAINTY = 25.0
_NEAR_BONUS = (7 * np.exp(-((LAGS / 14) ** 2))).astype(np.float32)  # twice the log prior of a path near its last lag


Origin = Enum("Origin", ["HINT", "SEED", "PRECURSOR"])


class Detection(NamedTuple):
    paths: TdoaVector
    heights: Floats  # (node): how far each path stands out, in standard deviations
    shares: Floats  # (cell, slot): how much of the beam is this source, from 0 to 1
    beam: Spectra  # (bin, slot), weighted by those shares
    origin: Origin

    @property
    def certainty(self) -> float:
        return float(np.linalg.norm(np.maximum(self.heights - _CHANCE_PATH, 0)))

    @property
    def weight(self) -> float:
        """From 0 to 1: a detection that is less clear counts for less."""
        return min(self.certainty / _FULL_CERTAINTY, 1)


def detect(phasors: Spectra, weights: Floats, hints: Sequence[TdoaVector]) -> list[Detection]:
    """Clearest first. `weights` (bin, slot, node) say how much each bin counts, from 0 to 1."""
    residual = _Residual(phasors, weights)
    if hints:
        templates = np.stack([steering(-delays) * strengths for delays, strengths in hints], axis=2)
        for _ in range(min(len(hints), _MOST_HINTS)):
            levels = residual.beam_levels(templates)
            if levels.max() < _LEAST_HINT:
                break
            residual.extract(hints[int(levels.argmax())], Origin.HINT)
            templates[:, :, levels.argmax()] = 0
    heights, lags = pair_peaks(residual.phasors * weights)
    for _ in range(_MOST_SEEDS):
        for delays, strengths in (each.paths for each in residual.found):
            heights[(np.abs(wrapped(delays[:, None] - delays - lags)) < 4) & (np.outer(strengths, strengths) != 0)] = 0
        node = int(np.sort(np.abs(heights), axis=1)[:, -3:].sum(axis=1).argmax())
        partner = int(np.abs(heights[node]).argmax())
        if abs(heights[node, partner]) < _LEAST_PAIR:
            break
        seed = TdoaVector(*np.zeros((2, len(heights)), np.float32))
        seed.delays[partner], seed.strengths[[node, partner]] = (
            lags[partner, node],
            (1, np.sign(heights[node, partner])),
        )
        heights[node, partner] = heights[partner, node] = 0
        residual.extract(seed, Origin.SEED)
    return sorted(residual.found, key=lambda detection: -detection.certainty)


def _by_cell(values: Floats) -> Floats:
    means: Floats = values.reshape(CELLS, BINS // CELLS, *values.shape[1:]).mean(axis=1)
    return means


def _by_bin(values: Floats) -> Floats:
    return np.repeat(values, BINS // CELLS, axis=0)


def _share(levels: Floats) -> Floats:
    """Of a beam whose power is `levels` times what chance would give."""
    shares: Floats = 1 - 1 / np.maximum(levels, 1)
    return shares


class _Residual:
    """What is left of a window, and the sources that have been taken out of it."""

    def __init__(self, phasors: Spectra, weights: Floats) -> None:
        self.phasors = phasors
        self.found: list[Detection] = []
        self._present = (phasors[0] != 0).astype(np.float32)
        self._bin_weights, self._weights = weights, _by_cell(weights)
        self._audible = self._weights.max(axis=2)

    def beam_levels(self, templates: Spectra) -> Floats:
        """How far above chance the beam of each template (bin, node, template) is, in standard deviations."""
        norms = self._present @ power(templates[0])
        excess = (_by_cell(power(self.phasors @ templates)) - norms) / (norms + 1e-6)
        levels: Floats = np.tensordot(self._audible, excess) * np.sqrt(BINS / CELLS / (np.sum(self._audible**2) + 1))
        return levels

    def extract(self, guess: TdoaVector, origin: Origin) -> None:
        delays, gains = guess
        for _ in range(_HINT_ROUNDS if origin is Origin.HINT else _SEED_ROUNDS):
            cross, full_scale = self._against_the_others(self.phasors * steering(-delays)[:, None], gains)
            deviations, bonus = chance(cross), np.outer(gains != 0, _NEAR_BONUS)
            shifts, signed = peaks(correlations(cross) / deviations[:, None], bonus)
            trust = np.clip(np.sqrt(signed**2 + bonus[np.arange(len(gains)), shifts.astype(int)]) - _CHANCE_PATH, 0, 1)
            delays, strengths = wrapped(delays + shifts), np.clip(trust * signed * deviations / full_scale, -1, 1)
            most = np.sort(np.abs(strengths))[-2:][0]  # no one node may take over
            if not most:
                return
            gains = strengths.clip(-most, most)
        is_first = not self.found
        self._take_out(TdoaVector(delays, strengths), np.abs(signed), origin)
        if is_first and self.found:
            first = self.found[0]
            paths, heights, _ = find_precursor(Leads.of(self.phasors * self._bin_weights, first.beam, first.paths))
            if np.count_nonzero(paths.strengths) > 1:
                self._take_out(paths, heights + (_CHANCE_PATH - CHANCE_HEIGHT), Origin.PRECURSOR)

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

    def _take_out(self, paths: TdoaVector, heights: Floats, origin: Origin) -> None:
        most_sign = np.sign(np.sign(paths.strengths).sum() + 0.5)  # most microphones are the right way round
        paths = TdoaVector(paths.delays, paths.strengths * most_sign)
        beam, levels = steer(self.phasors, paths)
        shares = _share(levels) * self._audible
        detection = Detection(paths, heights, shares, beam * _by_bin(self._audible), origin)
        if detection.certainty > _LEAST_CERTAINTY:
            self.found.append(detection)
            self.phasors = _without(self.phasors, paths, levels)


def ahead_of(phasors: Spectra, weights: Floats, loudspeakers: TdoaVector) -> Leads:
    """Where the voice that is coming from the loudspeakers was heard before them."""
    beam, levels = steer(phasors, loudspeakers)
    beam *= _by_bin(_by_cell(weights).max(axis=2))
    return Leads.of(_without(phasors, loudspeakers, levels), beam, loudspeakers)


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


def likeness(beam: Spectra, others: Spectra) -> tuple[Floats, Floats]:
    """How coherent a beam is with each of some others (bin, slot, other) at their best lag, and that lag."""
    lags, heights = peaks(correlations(np.einsum("bs,bso->bo", beam, others.conj())))
    return np.abs(heights) / (np.sqrt(power(beam).sum() * power(others).sum(axis=(0, 1))) + 1e-6), lags
