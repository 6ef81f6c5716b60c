"""Takes away what a corpus's own microphones tell about who is speaking: the colour of each reader's recording."""

import numpy as np
from scipy import fft, signal

from micmesh.common import RATE_HZ, Floats, Samples

_WINDOW = 512
_HERTZ = fft.rfftfreq(_WINDOW, 1 / RATE_HZ)
_SMOOTHING_OCTAVES = 1 / 3  # keeps the harmonics of a steady pitch from counting as colour
_MOST_DB = 20  # a band that a recording lacks altogether is not raised out of its noise


def equalised(voices: list[Samples]) -> list[Samples]:
    """Each voice at its own level, filtered to the mean long-term spectrum of them all, with no delay."""
    spectra_db = {talker: _spectrum_db(voice) for talker, voice in enumerate(voices) if len(voice) >= _WINDOW}
    filtered = list(voices)
    for talker, spectrum_db in spectra_db.items():
        gains_db = (np.mean(list(spectra_db.values()), axis=0) - spectrum_db).clip(-_MOST_DB, _MOST_DB)
        taps = signal.firwin2(2 * _WINDOW + 1, _HERTZ, 10 ** (gains_db / 20), fs=RATE_HZ)
        voice = signal.oaconvolve(voices[talker], taps, "same")
        filtered[talker] = (voice * (voices[talker].std() / voice.std())).astype(np.float32)
    return filtered


def _spectrum_db(voice: Samples) -> Floats:
    power = signal.welch(voice, nperseg=_WINDOW)[1]
    octaves = np.log2(_HERTZ.clip(_HERTZ[1]))
    weights = np.maximum(1 - np.abs(octaves[:, None] - octaves) / _SMOOTHING_OCTAVES, 0)
    return np.asarray(weights @ (10 * np.log10(power + 1e-12)) / weights.sum(axis=1))
