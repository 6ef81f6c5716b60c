"""What the native module `_spatial` computes, in plain numpy: its documentation, and what tests hold it against.

A frame x (mic, bin) has the covariance S = sum of v R over classes: a power v (class, bin) times a shape R.
Q is the inverse of S, the precision, and u = Q x is the whitened frame. Results go into the last arguments.

A Hermitian matrix for each bin is packed as (tile, mics^2, lane), a tile being LANES neighbouring bins. Row i starts at
i^2, and holds the real and imaginary parts of its entries left of the diagonal, then the diagonal.
"""

from math import isqrt

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf._spatial import LANES
from micmesh.dsp.primitives.units import Floats, Spectra


def unpack(packed: Floats) -> NDArray[np.complex128]:
    """(..., tile, mics^2, lane) to (..., bin, mic, mic)."""
    mics = isqrt(packed.shape[-2])
    flat = packed.swapaxes(-1, -2).reshape(*packed.shape[:-3], -1, mics**2)
    full = np.zeros((*flat.shape[:-1], mics, mics), np.complex128)
    i, j = np.tril_indices(mics, -1)
    full[..., i, j] = flat[..., i * i + 2 * j] + 1j * flat[..., i * i + 2 * j + 1]
    k = np.arange(mics)
    full[..., k, k] = flat[..., k * k + 2 * k] / 2
    return full + full.conj().mT


def pack(full: NDArray[np.complexfloating]) -> Floats:
    """(..., bin, mic, mic) to (..., tile, mics^2, lane)."""
    mics = full.shape[-1]
    flat = np.zeros((*full.shape[:-2], mics**2), np.float32)
    i, j = np.tril_indices(mics)
    flat[..., i * i + 2 * j] = full[..., i, j].real
    i, j = np.tril_indices(mics, -1)
    flat[..., i * i + 2 * j + 1] = full[..., i, j].imag
    return np.ascontiguousarray(flat.reshape(*full.shape[:-3], -1, LANES, mics**2).swapaxes(-1, -2))


def fit(
    shapes: Floats,
    classes: NDArray[np.int32],
    references: NDArray[np.int32],
    power: Floats,
    frame: Spectra,
    doubt: Floats,
    precision: Floats,
    whitened: Spectra,
    voices: Spectra,
    figures: Floats,
) -> None:
    """Solves the model with only the listed `classes` of `shapes`. `shapes.Fit` says what the results mean.

    `doubt` is each mic's own noise as a share of its power. A huge one takes that mic out of the frame.

    Fetching matrices from memory is half of the cost. So the stranger's shape, which is the same in every bin, is
    read from its first tile alone. And `precision` may be a single tile, if it is not wanted.
    """
    listed = shapes[classes]
    listed[-2] = listed[-2, 0]
    full, rows = unpack(listed), np.arange(len(classes))
    inverse = np.linalg.inv(np.einsum("cf,cfmn->fmn", power, full) * (1 + np.diag(doubt)))
    columns = full[rows, :, :, references]
    explained, due, voiced, error, level, posterior = figures
    precision[:] = pack(inverse)[-len(precision) :]
    whitened[:] = np.einsum("fmn,nf->mf", inverse, frame)
    voices[:] = power * np.einsum("cfm,mf->cf", columns.conj(), whitened)
    explained[:] = np.maximum(power * np.einsum("mf,cfmn,nf->cf", whitened.conj(), full, whitened).real, 1e-9)
    due[:] = np.maximum(power * np.einsum("fmn,cfnm->cf", inverse, full).real, 1e-9)
    voiced[:], level[:] = abs(voices) ** 2, columns[rows, :, references].real
    reach = np.einsum("cfm,fmn,cfn->cf", columns.conj(), inverse, columns).real
    error[:] = power * np.maximum(level - power * reach, 1e-5 * level)
    posterior[:] = (voiced + error) / level
    posterior[-2:] = power[-2:] * np.minimum(explained[-2:] / due[-2:], 10)


def spread(shape: Floats, whitened: Spectra, images: Spectra) -> None:
    """R u, which times v is the Wiener estimate of one class at every mic."""
    images[:] = np.einsum("fmn,nf->mf", unpack(shape), whitened)


def gather(
    gradient: Floats, evidence: Floats, precision: Floats, whitened: Spectra, weight: Floats, keep: Floats
) -> None:
    """Adds a frame to the likelihood's gradient for one shape, v (u u^H - Q), and to the evidence behind it, v Q."""
    weight, keep = weight.reshape(-1, 1, LANES), keep.reshape(-1, 1, LANES)
    gradient += weight * (pack(np.einsum("mf,nf->fmn", whitened, whitened.conj())) - precision)
    evidence[:] = keep * evidence + weight * precision


def reshape(
    shape: Floats, gradient: Floats, evidence: Floats, anchor: Floats, loading: Floats, settings: Floats
) -> None:
    """Spends the gradient on a bounded step R <- T R T^H, which keeps R positive definite.

    Each mic's diagonal entry then grows by its `loading`, and all is scaled so that the diagonal,
    weighted by `anchor`, sums to 1.
    """
    prior, rate, bound = settings
    full = unpack(shape)
    identity = np.eye(len(anchor))
    curvature = (unpack(evidence) + prior * np.linalg.inv(full)) * (1 + 1e-4 * identity)
    step = rate * np.linalg.solve(curvature, unpack(gradient))
    step /= np.sqrt(np.maximum(np.einsum("fmn,fnm->f", step, step).real / bound**2, 1))[:, None, None]
    full = (identity + step) @ full @ (identity + step).conj().mT
    diagonal = np.einsum("fmm->fm", full).real
    full += (loading * (diagonal + 0.01 * diagonal.mean(1, keepdims=True)))[..., None] * identity
    level = np.einsum("fmm,m->f", full, anchor).real
    shape[:] = pack(full / level[:, None, None])
    evidence *= level.reshape(-1, 1, LANES)
    gradient[:] = 0
