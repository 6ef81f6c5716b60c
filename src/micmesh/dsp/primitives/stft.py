"""Short-time Fourier transform (STFT) with asymmetric low-delay windows (Mauler and Martin 2007).

A window spans two blocks and completes the frame that lies across their boundary, so the algorithmic delay is 96 ms.
The analysis window rises slowly and falls fast. Its length lets a spatial covariance matrix model a room's echoes,
and only its fall adds delay.
"""

import numpy as np

from micmesh.dsp.primitives.fft import rfft
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, Samples, Spectra

WINDOW = 2 * BLOCK
BINS = 944  # to 7.4 kHz: quality is measured up to 7 kHz, but the measuring filter has a transition band above that
OVERLAP = BLOCK - FRAME_OFFSET  # a frame's first samples come partly from the window before


def _rise(samples: int) -> Samples:
    return np.sin(np.pi / 2 * (np.arange(samples) + 0.5) / samples).astype(np.float32)


ANALYSIS = np.concatenate([_rise(WINDOW - OVERLAP), _rise(OVERLAP)[::-1]]) / np.float32(BLOCK**0.5)
_SHARES = np.concatenate([_rise(OVERLAP), np.ones(BLOCK - OVERLAP, np.float32), _rise(OVERLAP)[::-1]]) ** 2
FIRST_SHARES = _SHARES[:OVERLAP]  # of those samples that come from the frame's own window
SYNTHESIS = _SHARES / ANALYSIS[FRAME_OFFSET:]


def analyse(windows: Samples) -> Spectra:
    """(..., WINDOW) to (..., BINS), scaled so that white noise has its own power in each bin."""
    return rfft(np.asarray(windows * ANALYSIS, np.float32))[..., :BINS]
