"""Finds new places that sound comes from, in the coherence of all pairs of nodes.

A pair that coheres at some delay has heard one source. The best pairs each seed a fingerprint, which then grows
to the other nodes: steer at the source with the nodes known so far, and look for it in each of the rest.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.delays import RADIANS_PER_SAMPLE, chance, steering, strongest_delays
from micmesh.dsp.tracking.masks import Attribution
from micmesh.dsp.tracking.rtf import REACH, RtfTemplate
from micmesh.dsp.tracking.sketch import BINS
from micmesh.dsp.tracking.tdoa import TdoaVector

_SEEDS = 3
_GROWTH_ROUNDS = 3
_LEAST_PAIR = 5.2  # standard deviations: the best of 1,770 pairs reaches about 4.6 by chance
_LEAST_GROWN = 8.0

_ROWS = 12  # of the matrix of pairs at a time, so that they stay in the cache
_LAGS = np.arange(0, 121, 1.5, dtype=np.float32)  # samples: two nodes that hear one talker well are within 2.5 m
_COSINES, _SINES = np.cos(np.outer(_LAGS, RADIANS_PER_SAMPLE)), np.sin(np.outer(_LAGS, RADIANS_PER_SAMPLE))


def discover(phasors: Spectra, unexplained: Floats, known: Iterable[TdoaVector]) -> list[RtfTemplate]:
    """Fingerprints of what is coherent in the unexplained bins, clearest first. Some may be of the same place."""
    if unexplained.sum() < BINS / 2:
        return []
    heights, lags = pair_peaks(phasors, unexplained)
    for place in known:
        heights[_explained(place, lags)] = 0
    grown = []
    for _ in range(_SEEDS):
        node = int(np.sort(heights, axis=1)[:, -3:].sum(axis=1).argmax())
        partner = int(heights[node].argmax())
        if heights[node, partner] < _LEAST_PAIR:
            break
        seed = TdoaVector(*np.zeros((2, len(heights)), np.float32))
        seed.delays[partner], seed.strengths[[node, partner]] = lags[partner, node], 1
        place, certainty = _grow(seed, phasors, unexplained)
        heights[_explained(place, lags)] = heights[node, partner] = heights[partner, node] = 0
        if certainty > _LEAST_GROWN:
            grown.append((certainty, RtfTemplate.of(place)))
    return [_polish(each, phasors, unexplained) for _, each in sorted(grown, key=lambda pair: -pair[0])]


def pair_peaks(phasors: Spectra, weights: Floats) -> tuple[Floats, Floats]:
    """For all pairs (node, node): how far their best delay stands out, in standard deviations, and that delay."""
    nodes = phasors.shape[2]
    weighted, conjugates = (phasors * weights[:, :, None]).transpose(0, 2, 1), phasors.conj()
    heights, lags = np.zeros((2, nodes, nodes), np.float32)
    for first in range(0, nodes, _ROWS):
        cross = (weighted[:, first : first + _ROWS] @ conjugates[:, :, first:]).reshape(BINS, -1)
        even, odd = _COSINES @ np.ascontiguousarray(cross.real), _SINES @ np.ascontiguousarray(cross.imag)
        either_way = even + np.abs(odd)
        best = either_way.argmax(axis=0), np.arange(cross.shape[1])
        heights[first : first + _ROWS, first:] = (either_way[best] / chance(cross)).reshape(-1, nodes - first)
        lags[first : first + _ROWS, first:] = np.copysign(_LAGS[best[0]], -odd[best]).reshape(-1, nodes - first)
    heights, lags = np.triu(heights, 1), np.triu(lags, 1)
    return heights + heights.T, lags - lags.T


def _explained(place: TdoaVector, lags: Floats) -> NDArray[np.bool_]:
    """The pairs whose best delay is the one that this place would give them."""
    delays, strengths = place
    return np.asarray((np.abs(delays[:, None] - delays - lags) < 4) & (np.outer(strengths, strengths) > 0))


def _grow(seed: TdoaVector, phasors: Spectra, weights: Floats) -> tuple[TdoaVector, float]:
    """The place at every node that hears it, and how far it stands out in standard deviations."""
    delays, strengths = seed
    weighted = (phasors * weights[:, :, None]).transpose(0, 2, 1)
    with_itself = weights @ (phasors[0] != 0).astype(np.float32)
    for _ in range(_GROWTH_ROUNDS):
        template = steering(delays) * strengths
        beam = phasors @ template.conj()[:, :, None]
        with_others = (weighted @ beam.conj())[:, :, 0] - with_itself * template
        delays, heights = strongest_delays(with_others, REACH)
        excess = np.maximum(heights / (chance(with_others) + 1e-2) - 3.3, 0)
        strengths = 0.6 * np.minimum(excess / (np.sort(excess)[-2] + 1e-6), 1)  # no one node may take over
    return TdoaVector(delays, strengths), float(np.linalg.norm(excess))


def _polish(fingerprint: RtfTemplate, phasors: Spectra, unexplained: Floats) -> RtfTemplate:
    """Measures it again on its own bins alone, which tells how strong each path really is."""
    return RtfTemplate(Attribution(phasors, unexplained, [fingerprint]).evidence(0))
