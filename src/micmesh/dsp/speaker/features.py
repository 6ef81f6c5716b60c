"""Kaldi's log-mel filterbank, less each band's mean, which is what the speaker net was trained on."""

import numpy as np

from micmesh.dsp.native.transforms import analyse
from micmesh.dsp.primitives.units import RATE_HZ, Samples

_BANDS, _LOW_HZ = 80, 20
_WINDOW, _HOP, _TRANSFORM = 400, 160, 512
_TAPER = np.pad(np.hanning(_WINDOW) ** 0.85, (0, _TRANSFORM - _WINDOW)).astype(np.float32)
_PRE_EMPHASIS = 0.97
_FLOOR = 1e-5  # for a sound whose rms is 1


def _mel_filters() -> Samples:
    """Triangles, (bin, band)."""
    mels = np.log1p(np.fft.rfftfreq(_TRANSFORM, 1 / RATE_HZ) / 700)
    edges, spacing = np.linspace(np.log1p(_LOW_HZ / 700), mels[-1], _BANDS + 2, retstep=True)
    return np.asarray(np.maximum(1 - abs(mels[:, None] - edges[1:-1]) / spacing, 0), np.float32)


_FILTERS = _mel_filters()[:-1]


def log_mel(sound: Samples) -> Samples:
    """(step, band), with a step every 10 ms."""
    emphasised = (sound[1:] - _PRE_EMPHASIS * sound[:-1]) / (sound.std() + 1e-12)
    padded = np.concatenate([emphasised, np.zeros(_TRANSFORM - _WINDOW)], dtype=np.float32)
    (spectra,) = analyse(padded[None], _TAPER, _HOP, 0, len(_FILTERS))
    logs = np.log((spectra.real**2 + spectra.imag**2) @ _FILTERS + _FLOOR)
    return np.asarray(logs - logs.mean(axis=0), np.float32)
