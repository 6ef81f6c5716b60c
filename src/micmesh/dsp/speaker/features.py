"""Log-mel spectrogram, normalised for level. The long-term spectrum is kept, as it helps to tell voices apart.

Sound is (..., sample). Features are (..., BANDS, step), with a step every 16 ms.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from micmesh.dsp.primitives.fft import rfft
from micmesh.dsp.primitives.units import RATE_HZ, Samples

BANDS = 64
_WINDOW, _HOP = 512, 256
_TAPER = np.hanning(_WINDOW + 1)[:-1].astype(np.float32)
_FLOOR = 1e-3  # of the mean power, so that coding noise and digital silence look alike


def mel_filters(bands: int, low_hz: float, high_hz: float) -> Samples:
    """Triangular filters, (bin, band), for a transform of 512 samples."""
    mels = np.log1p(np.fft.rfftfreq(_WINDOW, 1 / RATE_HZ) / 700)
    edges, spacing = np.linspace(np.log1p(low_hz / 700), np.log1p(high_hz / 700), bands + 2, retstep=True)
    return np.asarray(np.maximum(1 - abs(mels[:, None] - edges[1:-1]) / spacing, 0), np.float32)


_PRE_EMPHASIS = 1 + (np.fft.rfftfreq(_WINDOW, 1 / RATE_HZ) / 1500) ** 2
_FILTERS = (mel_filters(BANDS, 80, 7000) * _PRE_EMPHASIS[:, None]).astype(np.float32)


def log_mel(sound: Samples) -> Samples:
    spectra = rfft(sliding_window_view(sound, _WINDOW, axis=-1)[..., ::_HOP, :] * _TAPER)
    power = (spectra.real**2 + spectra.imag**2) @ _FILTERS
    power /= power.mean(axis=(-2, -1), keepdims=True) + 1e-20
    return np.asarray(np.log(power + _FLOOR).swapaxes(-2, -1) / 2 + 1.5, np.float32)
