"""Five 32 ms windows that together cover one frame, and reach 16 ms beyond each of its ends."""

import numpy as np

from micmesh.dsp.fourier import irfft, rfft
from micmesh.dsp.units import BLOCK, Samples, Spectra

MARGIN = 256  # samples; also the hop
WINDOWS = BLOCK // MARGIN + 1
BINS = range(2, 226)  # 62 Hz to 7 kHz

_SHAPE = np.sin(np.pi * (np.arange(2 * MARGIN) + 0.5) / (2 * MARGIN)).astype(np.float32)
_ANALYSIS, _SYNTHESIS = _SHAPE / np.float32(MARGIN**0.5), _SHAPE * np.float32(MARGIN**0.5)
_SAMPLES = MARGIN * np.arange(WINDOWS)[:, None] + np.arange(2 * MARGIN)


def analyse(spans: Samples) -> Spectra:
    """From frames with their margins to (..., window, bin). White noise has its own power in each bin."""
    return rfft(spans.take(_SAMPLES, -1) * _ANALYSIS)[..., BINS.start : BINS.stop]


def synthesise(spectra: Spectra) -> Samples:
    """The frame alone."""
    whole = np.zeros((WINDOWS, MARGIN + 1), np.complex64)
    whole[:, BINS.start : BINS.stop] = spectra
    windows = irfft(whole) * _SYNTHESIS
    return np.asarray(windows[:-1, MARGIN:] + windows[1:, :MARGIN], np.float32).ravel()
