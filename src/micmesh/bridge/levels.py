"""Brings each device's bands to the room's usual levels, since the mesh takes a loud microphone for a near one."""

from collections import deque
from collections.abc import Collection, Mapping

import numpy as np
from scipy import fft

from micmesh.dsp.primitives.units import Floats, Samples

TAPS = 97
_WINDOW = 512
_HANN = np.hanning(_WINDOW).astype(np.float32)
_EDGES = np.array([3, 6, 10, 16, 28, 48, 80, 136, 224])  # of the bands, in bins: 100 Hz to 7 kHz
BANDS = len(_EDGES) - 1
_KEPT_SEGMENTS = 60
_MOST_GAIN_DB, _MOST_TILT_DB = 30, 15  # for a whole device, and for a band beyond that


def _band_levels_db(sound: Samples) -> Floats:
    """(frame, band). A frame that is missing is NaN."""
    power = np.abs(fft.rfft(sound.reshape(-1, _WINDOW) * _HANN)) ** 2
    return np.asarray(10 * np.log10(np.add.reduceat(power, _EDGES, axis=1)[:, :-1] + np.float32(1e-12)))


def taps_for(gains_db: Floats) -> Samples:
    """Of linear phase, so that devices stay in step in every band. It delays them all by 3 ms."""
    bins = np.arange(_WINDOW // 2 + 1)
    gains = 10 ** (np.interp(np.log(bins.clip(1)), np.log(_EDGES[1:] * _EDGES[:-1]) / 2, gains_db) / 20)
    cosines = np.cos(np.outer(bins, np.arange(TAPS // 2 + 1)) * (2 * np.pi / _WINDOW))
    weights = 1 / np.sqrt(bins.clip(_EDGES[1]))  # least squares, of the relative error in each octave alike
    half = np.linalg.lstsq(cosines * (weights / gains)[:, None], weights, rcond=None)[0]
    return np.concatenate([half[:0:-1] / 2, half[:1], half[1:] / 2], dtype=np.float32)


class LevelFollower:
    def __init__(self) -> None:
        self.gains_db: dict[int, Floats] = {}
        self._excess_db: dict[int, deque[Floats]] = {}  # in each segment, over the room's level

    def push(self, sounds: Mapping[int, Samples], trusted: Collection[int]) -> None:
        """The room's level is the median of the trusted devices', as they are levelled."""
        levels_db = {it: _band_levels_db(sound) for it, sound in sounds.items() if not np.isnan(sound).any()}
        known = [it for it in levels_db if it in trusted and it in self.gains_db] or [*levels_db.keys() & trusted]
        if not known:
            return
        room_db = np.median([levels_db[it] + self.gains_db.get(it, 0) for it in known], axis=0)
        room_db -= np.median([self.gains_db.get(it, np.zeros(BANDS)) for it in known], axis=0)
        for device, its_db in levels_db.items():
            history = self._excess_db.setdefault(device, deque(maxlen=_KEPT_SEGMENTS))
            history.append(np.median(its_db - room_db, axis=0))
            gains_db = -np.mean(history, axis=0)
            overall_db = np.clip(np.median(gains_db), -_MOST_GAIN_DB, _MOST_GAIN_DB)
            self.gains_db[device] = gains_db.clip(overall_db - _MOST_TILT_DB, overall_db + _MOST_TILT_DB)

    def forget(self, device: int) -> None:
        self.gains_db.pop(device, None)
        self._excess_db.pop(device, None)
