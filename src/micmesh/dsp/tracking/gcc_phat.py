"""Generalised cross-correlation with phase transform (Knapp and Carter, 1976), between nodes and against a beam.

Phasors are (bin, slot, node). A peak may be negative, because a microphone may be wired the wrong way round.
"""

import numpy as np

from micmesh.dsp.primitives.fft import irfft
from micmesh.dsp.primitives.units import BLOCK, Floats, Spectra
from micmesh.dsp.tracking.sketch import BINS, FIRST_BIN
from micmesh.dsp.tracking.tdoa import RADIANS_PER_SAMPLE, chance, wrapped

LAGS = wrapped(np.arange(BLOCK, dtype=np.float32))

_ROWS = 12  # of the matrix of pairs at a time, so that they stay in the cache
_PAIR_LAGS = np.arange(0, 150, 1.5, dtype=np.float32)  # two nodes that hear one talker well are within 3 m
_COSINES, _SINES = np.cos(np.outer(_PAIR_LAGS, RADIANS_PER_SAMPLE)), np.sin(np.outer(_PAIR_LAGS, RADIANS_PER_SAMPLE))


def correlations(cross: Spectra) -> Floats:
    """What the bins of some cross-spectra (bin, pair) add up to at each of `LAGS`, as (pair, lag)."""
    spectra = np.zeros((cross.shape[1], BLOCK // 2 + 1), np.complex64)
    spectra[:, FIRST_BIN : FIRST_BIN + BINS] = cross.T * np.float32(BLOCK / 2)
    return irfft(spectra)


def peaks(curves: Floats, bonus: Floats | float = 0.0) -> tuple[Floats, Floats]:
    """The lag and the signed height of each curve's greatest peak, when `bonus` is added to its square."""
    best, rows = (curves * curves + bonus).argmax(axis=1), np.arange(len(curves))
    signs = np.sign(curves[rows, best])
    before, at, after = (signs * curves[rows, (best + step) % BLOCK] for step in (-1, 0, 1))
    fraction = np.clip((after - before) / np.maximum(2 * (2 * at - before - after), 1e-12), -0.5, 0.5)
    return LAGS[best] + fraction, signs * (at + (after - before) * fraction / 4)


def pair_peaks(phasors: Spectra) -> tuple[Floats, Floats]:
    """For all pairs (node, node): the signed height of their best delay, in standard deviations, and that delay."""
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
