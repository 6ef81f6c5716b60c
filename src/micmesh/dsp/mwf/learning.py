"""How the SCMs learn from a solve. frame.py names the symbols.

A source's `sums` are two matrices, packed as a band's precision is. One has GATHERED v Q since LONG was last updated.
The other is the likelihood's CURVATURE: the same sum, fading, over all earlier frames.
"""

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.frame import LONG, SHORT
from micmesh.dsp.mwf.spatial import Band, Matrices, unpack
from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats, Spectra

_GATHERED = 0
_LONG_KEEP, _SHORT_KEEP = 0.995, 0.88  # for each frame learned from, so that silence forgets nothing
_RATE, _BOUND = 0.9, 4
_LOADING, _SHORT_LOADING = 1.5e-4, 5e-5
_COMPARED = slice(32, 64)  # 310 to 560 Hz, where speech is strongest


@kernel("_learning")
def gather(
    amplitude: Floats,
    whitened: Spectra,
    band: Band,
    sums: Floats,
    sources: Indices,
    power: Floats,
    observed: Floats,
    expected: Floats,
    rows: Indices,
    images: Spectra,
) -> Spectra:
    """Some rows of the last fit learn from it and their images. Returns their weighted u, to be kept for `update`.

    The frame was divided by `amplitude` (bin,). Putting that back lets loud frames count for more in SHORT.
    """
    total, u = power.sum(0)[:, band.bins], whitened[band.mics, band.bins]
    weights = total * np.minimum(2 * total / total.sum(0), 1)  # least from bins that are another's
    weights[-1] = total[-1]
    for row, source, image in zip(rows, sources[rows], images * amplitude[band.bins], strict=True):
        sums[band.places[source], _GATHERED] += weights[row].reshape(len(band.precision), 1, 1, -1) * band.precision
        sums[band.places[source], _GATHERED, :, band.diagonal[-1] + 1 :] = 0
        band.write(source, SHORT, _SHORT_KEEP * band.read(source, SHORT) + _outer(image), _SHORT_LOADING)
    # As in Tyler's estimator, a bin is scaled to the size that the model expected. Only its direction is learned.
    shrink = np.minimum(expected.sum((0, 1)) / observed.sum((0, 1)), 4)[band.bins]
    return np.asarray(np.sqrt(weights[rows] * shrink)[:, None] * u)


@kernel("_learning")
def update(present: NDArray[np.bool_], band: Band, sums: Floats, source: int, frames: Spectra) -> None:
    """Spends the gradient, v (u u^H - Q), on a bounded step R <- T R T^H, which keeps LONG positive definite."""
    (gathered, curvature), keep, mics = sums[band.places[source]], _LONG_KEEP ** len(frames), len(band.mics)
    curvature[:] = keep * curvature + (1 + keep) / 2 * gathered
    long, identity = band.read(source, LONG), np.eye(mics)
    hessian = (unpack(curvature, mics) + np.linalg.inv(long)) * (1 + 1e-4 * identity)
    step = _RATE * np.linalg.solve(hessian, _outer(frames).sum(0) - unpack(gathered, mics))
    step /= np.sqrt(np.maximum(np.einsum("fmn,fnm->f", step, step).real / _BOUND**2, 1))[:, None, None]
    long = (identity + step) @ long @ (identity + step).conj().mT
    # With no frames to check it, a missing microphone's level would only grow.
    long += np.einsum("fmm->f", long)[:, None, None] * np.diag(present[band.mics]) * (0.01 * _LOADING / mics)
    _store_long(band, source, long)
    gathered[:] = 0


@kernel("_learning")
def start(direct: Spectra, band: Band, source: int) -> None:
    """Makes a talker's LONG a direct path (mic, bin), plus echoes of power 1 that no two microphones share."""
    _store_long(band, source, _outer(direct[band.mics, band.bins]) + np.diag(np.maximum(band.anchor(source), 0.8)))


@kernel("_learning")
def likeness(band: Band, source: int) -> Floats:
    """(source,): the cosine between each LONG and this source's, over some bins and without the diagonals."""
    longs = np.tril(np.array([band.read(it, LONG)[_COMPARED] for it in range(len(band.places))]), -1)
    longs /= np.linalg.norm(longs, axis=(2, 3), keepdims=True) + 1e-9
    return np.asarray(np.einsum("sfmn,fmn->sf", longs, longs[source].conj()).real.mean(1))


def _outer(vectors: NDArray[np.complexfloating]) -> Matrices:
    return np.asarray(np.einsum("...mf,...nf->...fmn", vectors, vectors.conj(), dtype=complex))


def _store_long(band: Band, source: int, long: Matrices) -> None:
    band.write(source, LONG, long / np.einsum("fmm,m->f", long, band.anchor(source)).real[:, None, None], _LOADING)
