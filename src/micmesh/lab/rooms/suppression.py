"""Noise reduction, as phones and wireless microphones have it: power spectral subtraction (Berouti et al. 1979)."""

import numpy as np
from scipy import signal

from micmesh.common import Samples

_WINDOW = 512
_OVERSUBTRACTION = 4


def suppressed(sound: Samples, steady_noise: Samples, depth_db: float) -> Samples:
    """Returns the sound with all that is near its steady noise turned down, by up to `depth_db`."""
    spectra = signal.stft(sound, nperseg=_WINDOW)[2]
    noise_powers = np.square(np.abs(signal.stft(steady_noise, nperseg=_WINDOW)[2])).mean(axis=1, keepdims=True)
    gains = 1 - _OVERSUBTRACTION * noise_powers / (np.square(np.abs(spectra)) + 1e-30)
    spectra *= np.maximum(gains, 10 ** (-depth_db / 20))
    return np.asarray(signal.istft(spectra, nperseg=_WINDOW)[1][: len(sound)], np.float32)
