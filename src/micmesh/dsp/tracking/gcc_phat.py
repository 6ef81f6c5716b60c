"""Generalised cross-correlation with phase transform (Knapp and Carter, 1976), between nodes and against a beam.

A peak may be negative, because a microphone may be wired the wrong way round.
"""

import numpy as np

from micmesh.dsp.primitives.fft import irfft
from micmesh.dsp.primitives.units import BLOCK, Floats, Spectra
from micmesh.dsp.tracking.sketch import BINS, FIRST_BIN
from micmesh.dsp.tracking.tdoa import wrapped

LAGS = wrapped(np.arange(BLOCK, dtype=np.float32))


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
