"""Finds the coherent sources in a window of sketches, one after another (successive cancellation, as in CLEAN).

Each starts as a guess: a known track's TDOA vector, or the best pair of nodes in what is left. The guess steers a
beam, every node is correlated with the beam of the others, and their peaks are the next guess. The source is then
whitened out of the nodes that hear it. So a talker at one table does not hide another who shares the same bins.
In case the first source is a loudspeaker, its mouth is looked for next.
"""

import math
from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.gcc_phat import correlations, peaks
from micmesh.dsp.tracking.levels import Window
from micmesh.dsp.tracking.precursor import CHANCE_HEIGHT, Leads, find_precursor
from micmesh.dsp.tracking.residual import CHANCE_PATH, Residual
from micmesh.dsp.tracking.tdoa import TdoaVector, explain, packed, power

_MOST_HINTS, _MOST_SEEDS = 8, 3
_HINT_ROUNDS, _SEED_ROUNDS = 2, 4
# In standard deviations. By chance the best of 1,770 pairs reaches about 4.9.
_LEAST_PAIR, _LEAST_HINT, _LEAST_CERTAINTY = 5.0, 4.0, 2.0
_FULL_CERTAINTY = 25.0


Origin = Enum("Origin", ["HINT", "SEED", "PRECURSOR"])


class Detection(NamedTuple):
    paths: TdoaVector
    heights: Floats  # (node): how far each path stands out, in standard deviations
    shares: Floats  # (cell, slot): how much of the beam is this source, from 0 to 1
    beam: Spectra  # (bin, slot), weighted by those shares
    origin: Origin
    certainty: float  # the norm of what the heights have above chance

    @property
    def weight(self) -> float:
        """From 0 to 1: a detection that is less clear counts for less."""
        return min(self.certainty / _FULL_CERTAINTY, 1)


def detect(window: Window, hints: Sequence[TdoaVector]) -> list[Detection]:
    """Clearest first."""
    residual, found, untried = Residual(window), list[Detection](), packed(hints)
    for _ in range(min(len(hints), _MOST_HINTS)):
        levels = residual.beam_levels(untried)
        if levels[best := int(levels.argmax())] < _LEAST_HINT:
            break
        _extract(residual, found, hints[best], Origin.HINT)
        untried[best] = 0
    (heights, lags), explained = residual.pair_peaks(), 0
    for _ in range(_MOST_SEEDS):
        for each in found[explained:]:
            explain(each.paths, lags, heights)
        explained = len(found)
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
        _extract(residual, found, seed, Origin.SEED)
    return sorted(found, key=lambda detection: -detection.certainty)


def _extract(residual: Residual, found: list[Detection], guess: TdoaVector, origin: Origin) -> None:
    if not (refined := residual.refine(guess, _HINT_ROUNDS if origin is Origin.HINT else _SEED_ROUNDS)):
        return
    is_first = not found
    _take_out(residual, found, *refined, origin)
    if is_first and found:
        paths, heights, _ = find_precursor(residual.leads(found[0].beam, found[0].paths, is_weighted=True))
        if np.count_nonzero(paths.strengths) > 1:
            _take_out(residual, found, paths, heights + (CHANCE_PATH - CHANCE_HEIGHT), Origin.PRECURSOR)


def _take_out(residual: Residual, found: list[Detection], paths: TdoaVector, heights: Floats, origin: Origin) -> None:
    excess = np.maximum(heights - CHANCE_PATH, 0)
    if (certainty := math.sqrt(excess @ excess)) > _LEAST_CERTAINTY:
        if np.sign(paths.strengths).sum() < 0:  # most microphones are the right way round
            paths = TdoaVector(paths.delays, -paths.strengths)
        found.append(Detection(paths, heights, *residual.take_out(paths), origin, certainty))


def ahead_of(window: Window, loudspeakers: TdoaVector, desk: int | None) -> Leads:
    """Where the voice that is coming from the loudspeakers was heard before them."""
    residual = Residual(window, without=desk)
    _, beam = residual.take_out(loudspeakers)
    return residual.leads(beam, loudspeakers, is_weighted=False)


def likeness(beam: Spectra, others: Spectra) -> tuple[Floats, Floats]:
    """How coherent a beam is with each of some others (bin, slot, other) at their best lag, and that lag."""
    lags, heights = peaks(correlations(np.einsum("bs,bso->bo", beam, others.conj())))
    return np.abs(heights) / (np.sqrt(power(beam).sum() * power(others).sum(axis=(0, 1))) + 1e-6), lags
