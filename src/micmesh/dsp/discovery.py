"""Finds new places that sound comes from, in the coherence of all pairs of nodes.

A pair that coheres at some delay has heard one source. The best pairs each seed a fingerprint, which then grows
to the other nodes: steer at the source with the nodes known so far, and look for it in each of the rest.
"""

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.attribution import Attribution
from micmesh.dsp.delays import RADIANS_PER_SAMPLE, chance, steering, strongest_delays
from micmesh.dsp.fingerprint import REACH, Fingerprint, Place
from micmesh.dsp.sketch import BINS
from micmesh.dsp.units import Floats, Spectra

PAIR_REACH = 120  # samples: two nodes that hear one talker well are within 2.5 m
SEEDS = 3
GROWTH_ROUNDS = 3
LEAST_PAIR = 4.2
LEAST_GROWN = 8.0

_LAGS = np.arange(-PAIR_REACH, PAIR_REACH + 1, 1.5, dtype=np.float32)
_ANGLES = np.outer(_LAGS, RADIANS_PER_SAMPLE)
_COSINES, _SINES = np.cos(_ANGLES), np.sin(_ANGLES)


def cross_spectra(phasors: Spectra, weights: Floats) -> Spectra:
    """The weighted sum over slots of u u^H, as (bin, node, node), with the diagonal left at 0."""
    cross: Spectra = (phasors * weights[:, :, None]).transpose(0, 2, 1) @ phasors.conj()
    diagonal = np.arange(phasors.shape[2])
    cross[:, diagonal, diagonal] = 0
    return cross


def pair_peaks(cross: Spectra) -> tuple[Floats, Floats]:
    """For all pairs (node, node): how far their best delay stands out, in standard deviations, and that delay."""
    nodes = cross.shape[1]
    rows, columns = np.triu_indices(nodes, 1)
    pairs = cross.reshape(BINS, -1).take(rows * nodes + columns, axis=1)
    correlations = np.concatenate([pairs.real, pairs.imag]).T @ np.concatenate([_COSINES, -_SINES], axis=1).T
    best = correlations.argmax(axis=1)
    heights, delays = np.zeros((2, nodes, nodes), np.float32)
    heights[rows, columns] = correlations[np.arange(len(best)), best] / chance(pairs)
    delays[rows, columns] = _LAGS[best]
    return heights + heights.T, delays - delays.T


def discover(phasors: Spectra, unexplained: Floats, known: list[Place]) -> list[Fingerprint]:
    """Fingerprints of what is coherent in the unexplained bins, clearest first. Some may be of the same place."""
    if unexplained.sum() < BINS / 2 or phasors.shape[2] < 2:
        return []
    cross = cross_spectra(phasors, unexplained)
    heights, lags = pair_peaks(cross)
    for place in known:
        heights[_explained(place, lags)] = 0
    grown = []
    for _ in range(SEEDS):
        node = int(np.sort(heights, axis=1)[:, -3:].sum(axis=1).argmax())
        partner = int(heights[node].argmax())
        if heights[node, partner] < LEAST_PAIR:
            break
        delays, strengths = np.zeros((2, len(heights)), np.float32)
        delays[partner], strengths[[node, partner]] = lags[partner, node], 1
        delays, strengths, clarity = _grow(cross, delays, strengths)
        heights[_explained(Place(delays, strengths), lags)] = heights[node, partner] = heights[partner, node] = 0
        if clarity > LEAST_GROWN:
            grown.append((clarity, Fingerprint.of_direct_path(delays, strengths)))
    return [_polish(each, phasors, unexplained) for _, each in sorted(grown, key=lambda pair: -pair[0])]


def _explained(place: Place, lags: Floats) -> NDArray[np.bool_]:
    """The pairs whose best delay is the one that this place would give them."""
    delays, strengths = place
    return np.asarray((np.abs(delays[:, None] - delays - lags) < 4) & (np.outer(strengths, strengths) > 0))


def _grow(cross: Spectra, delays: Floats, strengths: Floats) -> tuple[Floats, Floats, float]:
    for _ in range(GROWTH_ROUNDS):
        with_beam = (cross @ (steering(delays) * strengths)[:, :, None])[:, :, 0]
        delays, heights = strongest_delays(with_beam, REACH)
        excess = np.maximum(heights / chance(with_beam) - 3.3, 0)
        strengths = 0.6 * np.minimum(excess / (np.sort(excess)[-2] + 1e-6), 1)
    return delays, strengths, float(np.linalg.norm(excess))


def _polish(fingerprint: Fingerprint, phasors: Spectra, unexplained: Floats) -> Fingerprint:
    """Measures it again on its own bins alone, which tells how strong each path really is."""
    return Fingerprint(Attribution(phasors, unexplained, [fingerprint]).evidence(0))
