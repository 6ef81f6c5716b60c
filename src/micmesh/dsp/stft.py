"""Between blocks and spectra. The window that ends with slot n + 1 completes slot n, so the delay is 128 ms."""

import numpy as np
from scipy.fft import irfft, rfft

from micmesh.dsp.units import BLOCK, RATE_HZ, Samples, Spectra

WINDOW = 2 * BLOCK
BIN_HZ = RATE_HZ / WINDOW
BINS = 944  # to 7.4 kHz: a hiss does not stop at the 7 kHz to which sound is judged, nor does the judging filter

_SINE = np.sin(np.pi * (np.arange(WINDOW) + 0.5) / WINDOW).astype(np.float32)
_ANALYSIS, _SYNTHESIS = _SINE / BLOCK**0.5, _SINE * BLOCK**0.5
FADE_OUT = (_ANALYSIS * _SYNTHESIS)[-BLOCK:]  # the share of a slot that comes from the window that ends with it


def analyse(windows: Samples) -> Spectra:
    """(..., WINDOW) to (..., BINS), scaled so that white noise has its own power in each bin."""
    return np.asarray(rfft(windows * _ANALYSIS)[..., :BINS], np.complex64)


def synthesise(spectra: Spectra) -> Samples:
    """(..., bins) to (..., 2, BLOCK): what these spectra add to their window's two slots."""
    samples = irfft(spectra, WINDOW) * _SYNTHESIS
    return np.asarray(samples, np.float32).reshape(*spectra.shape[:-1], 2, BLOCK)
