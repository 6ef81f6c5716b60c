"""What the native module `_spatial` computes, in plain numpy: its documentation, and what tests hold it against.

A frame x (mic, bin) has the covariance S = sum of v R: powers v times spatial covariance matrices (SCMs) R.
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
    covariances: Floats,
    places: NDArray[np.int32],
    references: NDArray[np.int32],
    power: Floats,
    diagonal: Floats,
    frame: Spectra,
    precision: Floats,
    whitened: Spectra,
    precision_diagonal: Floats,
    beams: Spectra,
    figures: Floats,
) -> None:
    """Solves the model with the SCMs at the listed `places`, and with `diagonal` (mic, bin) added to S.

    With r an SCM's column at its reference, its beam is r^H u, and its `figures` are u^H R u, tr(Q R) and r^H Q r.
    Writing matrices is costly, so `precision` may be a single tile, if it is not wanted.
    """
    full, identity = unpack(covariances[places]), np.eye(len(frame))
    mixed = np.einsum("cf,cfmn->fmn", power, full) * (1 + 1e-4 * identity)
    inverse = np.linalg.inv(mixed + diagonal.T[..., None] * identity)
    columns = full[np.arange(len(places)), :, :, references]
    precision[:] = pack(inverse)[-len(precision) :]
    whitened[:] = np.einsum("fmn,nf->mf", inverse, frame)
    precision_diagonal[:] = np.einsum("fmm->mf", inverse).real
    beams[:] = np.einsum("cfm,mf->cf", columns.conj(), whitened)
    figures[0] = np.einsum("mf,cfmn,nf->cf", whitened.conj(), full, whitened).real
    figures[1] = np.einsum("fmn,cfnm->cf", inverse, full).real
    figures[2] = np.einsum("cfm,fmn,cfn->cf", columns.conj(), inverse, columns).real


def spread(covariance: Floats, whitened: Spectra, images: Spectra) -> None:
    """R u, which times v is the Wiener estimate of one source at every mic."""
    images[:] = np.einsum("fmn,nf->mf", unpack(covariance), whitened)


def gather(
    gradient: Floats, curvature: Floats, precision: Floats, whitened: Spectra, weight: Floats, keep: Floats
) -> None:
    """Adds a frame to the likelihood's gradient for one covariance, v (u u^H - Q), and to its curvature, v Q."""
    weight, keep = weight.reshape(-1, 1, LANES), keep.reshape(-1, 1, LANES)
    gradient += weight * (pack(np.einsum("mf,nf->fmn", whitened, whitened.conj())) - precision)
    curvature[:] = keep * curvature + weight * precision


def accumulate(covariance: Floats, vectors: Spectra, keep: Floats) -> None:
    """R <- keep R + x x^H."""
    covariance[:] = keep.reshape(-1, 1, LANES) * covariance + pack(np.einsum("mf,nf->fmn", vectors, vectors.conj()))


def update(
    covariance: Floats, gradient: Floats, curvature: Floats, anchor: Floats, loading: Floats, settings: Floats
) -> None:
    """Spends the gradient on a bounded step R <- T R T^H, which keeps R positive definite.

    Each mic's diagonal entry then grows by its `loading`, and all is scaled so that the diagonal,
    weighted by `anchor`, sums to 1.
    """
    prior, rate, bound = settings
    full = unpack(covariance)
    identity = np.eye(len(anchor))
    hessian = (unpack(curvature) + prior * np.linalg.inv(full)) * (1 + 1e-4 * identity)
    step = rate * np.linalg.solve(hessian, unpack(gradient))
    step /= np.sqrt(np.maximum(np.einsum("fmn,fnm->f", step, step).real / bound**2, 1))[:, None, None]
    full = (identity + step) @ full @ (identity + step).conj().mT
    diagonal = np.einsum("fmm->fm", full).real
    full += (loading * (diagonal + 0.01 * diagonal.mean(1, keepdims=True)))[..., None] * identity
    level = np.einsum("fmm,m->f", full, anchor).real
    covariance[:] = pack(full / level[:, None, None])
    gradient[:] = 0
