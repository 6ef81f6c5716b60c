"""Whether two microphones have the same sound, by their magnitude spectrograms. Arrays are (window, bin)."""

import numpy as np
from scipy.ndimage import uniform_filter1d

from micmesh.common import Floats, Samples

WINDOW = 1024
SAME_SOUND = 0.5  # correlation of two patterns
_PITCH_BINS = slice(6, 160)  # 100 to 2,500 Hz, where harmonics tell two voices apart
_ONE_PLACE_DB = 3.0  # the most by which the balance of two microphones varies for one talker, 29 times in 30
_BALANCE_WINDOWS = 5  # over which levels are smoothed, since echoes blur them


def is_one_talker(one: Floats, other: Floats) -> bool:
    return bool(pattern_of(one) @ pattern_of(other) > SAME_SOUND and is_from_one_place(one, other))


def is_from_one_place(one: Floats, other: Floats) -> bool:
    """The ratio of two microphones' levels is steady for one talker, and swings between two."""
    energies = np.square([one, other]).sum(axis=2)
    energies = uniform_filter1d(energies[:, energies.all(axis=0)], _BALANCE_WINDOWS, axis=1) + 1e-12
    weights = (energies / energies.sum(axis=1, keepdims=True)).mean(axis=0)
    ratios_db = 10 * np.log10(energies[0] / energies[1])
    return bool(weights @ (ratios_db - weights @ ratios_db) ** 2 < _ONE_PLACE_DB**2)


def magnitudes_of(windows: Samples) -> Floats:
    return np.asarray(abs(np.fft.rfft(windows * np.hanning(windows.shape[-1]), WINDOW)[..., _PITCH_BINS]), float)


def pattern_of(magnitudes: Floats) -> Floats:
    pattern = (np.sqrt(magnitudes) - np.sqrt(magnitudes).mean(axis=0)).ravel()
    return np.asarray(pattern / (np.linalg.norm(pattern) + 1e-20))
