"""The arithmetic of wpe.py. A regressor is one input at one delay, and spectra are (input or channel, frame, bin).

What is kept from slot to slot is cut into tiles of neighbouring bins, with the tile first and its bins last.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from micmesh.dsp.mwf.frame import power_of
from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.units import BLOCK, Floats, Samples, Spectra

SIZE, HOP = 1024, 256
FRAMES = BLOCK // HOP  # in a slot
BINS = 256  # to 4 kHz; higher up, echoes are short and a moving mouth spoils the fit
TILES = 16  # they take turns to be fitted, so that every slot costs the same
INPUTS, TAPS = 6, 5
DELAY = 3  # hops from a frame back to its first tap; with 3, no sample's echo needs a later sample


@kernel("_regression")
def predict(inputs: Spectra, filters: Spectra) -> tuple[Spectra, Spectra]:
    """The slot's complete frames, and the newest that the past predicts. `filters` is (tile, channel, regressor)."""
    predicted = np.einsum("tfrb,tcrb->cftb", _regressors(inputs), filters).reshape(-1, FRAMES + DELAY, BINS)
    return predicted[:, :FRAMES], predicted[:, DELAY:]


@kernel("_regression")
def overlap(frames: Samples, kept: Samples) -> Samples:
    """Moves the sum of all frames on by a block, and adds these. Returns the block that has left it, and the next."""
    before, kept[:] = kept[:, :BLOCK].copy(), np.pad(kept[:, BLOCK:], ((0, 0), (0, BLOCK)))
    for index in range(FRAMES):
        kept[:, index * HOP :][:, :SIZE] += frames[:, index]
    return np.hstack([before, kept[:, :BLOCK]])


@kernel("_regression")
def left_powers(targets: Spectra, predicted: Spectra) -> tuple[Floats, Floats]:
    """And each channel's mean."""
    left = power_of(targets - predicted)
    return left, left.mean((1, 2))


@kernel("_regression")
def note(
    inputs: Spectra, targets: Spectra, weights: Floats, recent_regressors: Spectra, recent_targets: Spectra, turn: int
) -> None:
    """Keeps the slot's frames, times `weights` (frame, bin), in the place of those of `TILES` turns ago."""
    frames, tiled = slice(turn * FRAMES, (turn + 1) * FRAMES), _tiled(weights[None])
    recent_regressors[:, frames] = _regressors(inputs)[:, :FRAMES] * tiled
    recent_targets[:, frames] = _tiled(targets) * tiled


@kernel("_regression")
def fit(
    regressors: Spectra,
    targets: Spectra,
    covariance: Spectra,
    cross: Spectra,
    filters: Spectra,
    loading: Floats,
    keep: Floats,
) -> None:
    """Adds one tile's recent frames to its fading sums, and solves for its filters. `covariance` is a triangle."""
    i, j = np.tril_indices(INPUTS * TAPS)
    covariance[:] = keep * covariance + (regressors[:, i] * regressors[:, j].conj()).sum(0)
    cross[:] = keep * cross + np.einsum("fcb,frb->crb", targets, regressors.conj())
    normal = np.zeros((BINS // TILES, INPUTS * TAPS, INPUTS * TAPS), complex)
    normal[:, j, i], normal[:, i, j] = covariance.T, covariance.T.conj()
    diagonal = np.einsum("brr->br", normal)
    diagonal += np.repeat(loading, TAPS) * diagonal + 1e-6 * diagonal.mean(1, keepdims=True) + 1e-20
    filters[:] = np.linalg.solve(normal, cross.T).T


def _regressors(inputs: Spectra) -> Spectra:
    return _tiled(sliding_window_view(inputs, FRAMES + DELAY, axis=1).mT.reshape(INPUTS * TAPS, -1, BINS))


def _tiled(spectra: Spectra | Floats) -> Spectra:
    """To (tile, frame, row, bin)."""
    return np.asarray(spectra.reshape(*spectra.shape[:2], TILES, -1).swapaxes(0, 2), np.complex64)
