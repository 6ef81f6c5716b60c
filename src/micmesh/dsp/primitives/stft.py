"""Short-time Fourier transform (STFT) with asymmetric low-delay windows (Mauler and Martin 2007).

A window spans two blocks and completes the frame that lies across their boundary, so the algorithmic delay is 96 ms.
The analysis window rises slowly and falls fast. Its length lets a spatial covariance matrix model a room's echoes,
and only its fall adds delay.
"""

import numpy as np

from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ, Samples, Spectra

WINDOW = 2 * BLOCK
BINS = 944  # to 7.4 kHz: quality is measured up to 7 kHz, but the measuring filter has a transition band above that
OVERLAP = BLOCK - FRAME_OFFSET  # a frame's first samples come partly from the window before
_HZ = np.arange(BLOCK) * RATE_HZ / WINDOW  # of each bin, and equally of each coefficient of a block's DCT
JUDGED = (_HZ >= 100) & (_HZ < 7000)


def _rise(samples: int) -> Samples:
    return np.sin(np.pi / 2 * (np.arange(samples) + 0.5) / samples).astype(np.float32)


_ANALYSIS = np.concatenate([_rise(WINDOW - OVERLAP), _rise(OVERLAP)[::-1]]) / np.float32(BLOCK**0.5)
_SHARES = np.concatenate([_rise(OVERLAP), np.ones(BLOCK - OVERLAP, np.float32), _rise(OVERLAP)[::-1]]) ** 2
_SYNTHESIS = _SHARES / _ANALYSIS[FRAME_OFFSET:]


def analyse(windows: Samples) -> Spectra:
    """(..., WINDOW) to (..., BINS), scaled so that white noise has its own power in each bin."""
    return rfft(np.asarray(windows * _ANALYSIS, np.float32))[..., :BINS]


def synthesise(spectrum: Spectra) -> Samples:
    """What a spectrum adds to its window's frame, and then to the first `OVERLAP` samples of the next."""
    whole = np.zeros(WINDOW // 2 + 1, np.complex64)
    whole[:BINS] = spectrum
    return np.asarray(irfft(whole)[FRAME_OFFSET:] * _SYNTHESIS, np.float32)


def pass_through(window: Samples) -> Samples:
    """What `synthesise(analyse(window))` gives at full bandwidth, without the transforms."""
    return np.asarray(window[FRAME_OFFSET:] * _SHARES, np.float32)
