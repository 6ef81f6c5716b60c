"""Real FFT and DCT along the last axis, with the conventions of `scipy.fft`.

These call scipy's kernels directly. Its dispatch takes over three times as long as the transform itself on the cold
caches of a node that has just woken.
"""

import numpy as np

from micmesh.dsp.primitives.scipy_kernels import pocketfft as _kernels
from micmesh.dsp.primitives.units import Samples, Spectra

_LAST = (-1,)
_ORTHONORMAL, _OVER_LENGTH = 1, 2


def rfft(samples: Samples) -> Spectra:
    spectra: Spectra = _kernels.r2c(samples, _LAST)
    return spectra


def irfft(spectra: Spectra) -> Samples:
    """(..., n / 2 + 1) to (..., n), for even n."""
    samples: Samples = _kernels.c2r(spectra, _LAST, 2 * spectra.shape[-1] - 2, False, _OVER_LENGTH)
    return samples


def unscaled_ifft(spectra: Spectra, points: int) -> Spectra:
    """Of the spectra with zeros after them, up to so many points."""
    padded = np.zeros((*spectra.shape[:-1], points), spectra.dtype)
    padded[..., : spectra.shape[-1]] = spectra
    _kernels.c2c(padded, _LAST, False, 0, padded)
    return padded


def dct(samples: Samples) -> Samples:
    """Orthonormal DCT-II."""
    coefficients: Samples = _kernels.dct(samples, 2, _LAST, _ORTHONORMAL)
    return coefficients


def idct(coefficients: Samples) -> Samples:
    samples: Samples = _kernels.dct(coefficients, 3, _LAST, _ORTHONORMAL)
    return samples
