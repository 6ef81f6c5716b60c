"""Kaldi's log-mel filterbank, less each band's mean, which is what the speaker net was trained on."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from micmesh.dsp.primitives.fft import rfft
from micmesh.dsp.primitives.units import RATE_HZ, Samples

_BANDS, _LOW_HZ = 80, 20
_WINDOW, _HOP, _TRANSFORM = 400, 160, 512
_TAPER = (np.hanning(_WINDOW) ** 0.85).astype(np.float32)
_PRE_EMPHASIS = 0.97
_FLOOR = 1e-5  # for a sound whose rms is 1


def _mel_filters() -> Samples:
    """Triangles, (bin, band)."""
    mels = np.log1p(np.fft.rfftfreq(_TRANSFORM, 1 / RATE_HZ) / 700)
    edges, spacing = np.linspace(np.log1p(_LOW_HZ / 700), mels[-1], _BANDS + 2, retstep=True)
    return np.asarray(np.maximum(1 - abs(mels[:, None] - edges[1:-1]) / spacing, 0), np.float32)


_FILTERS = _mel_filters()


def log_mel(sound: Samples) -> Samples:
    """(step, band), with a step every 10 ms."""
    emphasised = (sound[1:] - _PRE_EMPHASIS * sound[:-1]) / (sound.std() + 1e-12)
    frames = sliding_window_view(emphasised.astype(np.float32), _WINDOW)[::_HOP] * _TAPER
    spectra = rfft(np.pad(frames, ((0, 0), (0, _TRANSFORM - _WINDOW))))
    logs = np.log((spectra.real**2 + spectra.imag**2) @ _FILTERS + _FLOOR)
    return np.asarray(logs - logs.mean(axis=0), np.float32)
