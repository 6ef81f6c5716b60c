"""The transforms that run on every block, along the last axis, as `scipy.fft` has them.

They call scipy's own kernels, but not through its dispatch: on the cold caches of a node that has just woken, that
takes over three times as long as the transform. The kernels are not public, so scipy's version is capped.
"""

from importlib import import_module

from micmesh.dsp.primitives.units import Samples, Spectra

_kernels = import_module("scipy.fft._pocketfft.pypocketfft")
_LAST = (-1,)
_ORTHONORMAL, _OVER_LENGTH = 1, 2


def rfft(samples: Samples) -> Spectra:
    spectra: Spectra = _kernels.r2c(samples, _LAST)
    return spectra


def irfft(spectra: Spectra) -> Samples:
    """From all the bins of an even number of samples."""
    samples: Samples = _kernels.c2r(spectra, _LAST, 2 * spectra.shape[-1] - 2, False, _OVER_LENGTH)
    return samples


def dct(samples: Samples) -> Samples:
    """Of type II, orthonormal."""
    coefficients: Samples = _kernels.dct(samples, 2, _LAST, _ORTHONORMAL)
    return coefficients


def idct(coefficients: Samples) -> Samples:
    samples: Samples = _kernels.dct(coefficients, 3, _LAST, _ORTHONORMAL)
    return samples
