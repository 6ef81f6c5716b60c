"""Tells whether a second of sound that matches no other device's may be talk from another room.

Most such seconds are of a phone that is handled. journal/unproved-sound.md has the measurements for both limits.
"""

from collections.abc import Mapping

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from micmesh.dsp.primitives.units import Floats, Samples
from micmesh.dsp.speaker.embedding import trained_net

_LEAST_SPEECH_LOG_ODDS = -2.0
_SAME_SPEECH = 0.11  # the correlation of two spectrograms
_WINDOW, _HOP = np.hanning(1024), 256
_HARMONIC_BINS = slice(6, 96)  # 90 to 1,500 Hz, where a voice stands out of a rustle


def may_be_other_speech(device: int, sounds: Mapping[int, Samples]) -> bool:
    """Returns False if that device has heard only noise, or under its noise the speech that another has heard."""
    sound = np.nan_to_num(sounds[device])
    if trained_net().embed(sound).speech_log_odds <= _LEAST_SPEECH_LOG_ODDS:
        return False
    return likeness_to_any(device, sounds) < _SAME_SPEECH


def likeness_to_any(device: int, sounds: Mapping[int, Samples]) -> float:
    """Returns the greatest correlation of that device's harmonics with another's, at the same time."""
    own = _harmonics(sounds[device])
    return max((float(own @ _harmonics(sound)) for other, sound in sounds.items() if other != device), default=0.0)


def _harmonics(sound: Samples) -> Floats:
    """Returns a log spectrogram as a unit vector, less the level of each frequency and of each moment."""
    frames = sliding_window_view(np.nan_to_num(sound), len(_WINDOW))[::_HOP]
    levels = np.log(np.abs(np.fft.rfft(frames * _WINDOW)[:, _HARMONIC_BINS]) + 1e-6)
    levels -= levels.mean(axis=0)
    levels -= levels.mean(axis=1, keepdims=True)
    return np.asarray(levels.ravel() / (np.linalg.norm(levels) + 1e-9))
