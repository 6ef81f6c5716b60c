"""Windowed Fourier transforms of many signals at once, each in a lane of the vectors. Sizes are powers of two."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.units import Samples, Spectra


@kernel("_transforms")
def analyse(sounds: Samples, window: Samples, hop: int, first_bin: int, bins: int) -> Spectra:
    """(signal, sample) to (signal, frame, bin). `bins` is a multiple of 8, and they end below the Nyquist frequency."""
    frames = sliding_window_view(sounds, len(window), axis=1)[:, ::hop]
    return np.asarray(np.fft.rfft(frames * window)[..., first_bin : first_bin + bins], np.complex64)


@kernel("_transforms")
def synthesise(spectra: Spectra, window: Samples, size: int, first_bin: int) -> Samples:
    """(signal, bin) to (signal, sample): the end of each inverse transform, times `window`. Other bins are zero."""
    whole = np.fft.irfft(np.pad(spectra, ((0, 0), (first_bin, 0))), size)
    return np.asarray(whole[:, size - len(window) :] * window, np.float32)
