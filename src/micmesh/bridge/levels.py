"""Brings each device's bands to the room's usual levels, since the mesh takes a loud microphone for a near one.

The same levels show which devices suppress noise.
"""

from collections import deque
from collections.abc import Collection, Mapping

import numpy as np
from numpy.typing import ArrayLike
from scipy import fft

from micmesh.dsp.primitives.units import Floats, Samples

TAPS = 97
_WINDOW = 512
_HANN = np.hanning(_WINDOW).astype(np.float32)
_EDGES = np.array([3, 6, 10, 16, 28, 48, 80, 136, 224])  # of the bands, in bins: 100 Hz to 7 kHz
BANDS = len(_EDGES) - 1
_KEPT_SEGMENTS, _JUDGED_SEGMENTS = 60, 8
_SPEECH_DB, _LEAST_LOUD_FRAMES = 12, 30
_MOST_GAIN_DB, _MOST_TILT_DB = 30, 15  # for a whole device, and for a band beyond that


def _band_levels_db(sound: Samples) -> Floats:
    """(frame, band). A frame that is missing or all zeros is NaN."""
    power = np.abs(fft.rfft(sound.reshape(-1, _WINDOW) * _HANN)) ** 2
    power[~power.any(axis=1)] = np.nan
    return np.asarray(10 * np.log10(np.add.reduceat(power, _EDGES, axis=1)[:, :-1] + np.float32(1e-12)))


def taps_for(gains_db: Floats) -> Samples:
    """Of linear phase, so that devices stay in step in every band. It delays them all by 3 ms."""
    bins = np.arange(_WINDOW // 2 + 1)
    gains = 10 ** (np.interp(np.log(bins.clip(1)), np.log(_EDGES[1:] * _EDGES[:-1]) / 2, gains_db) / 20)
    cosines = np.cos(np.outer(bins, np.arange(TAPS // 2 + 1)) * (2 * np.pi / _WINDOW))
    weights = 1 / np.sqrt(bins.clip(_EDGES[1]))  # least squares, of the relative error in each octave alike
    half = np.linalg.lstsq(cosines * (weights / gains)[:, None], weights, rcond=None)[0]
    return np.concatenate([half[:0:-1] / 2, half[:1], half[1:] / 2], dtype=np.float32)


def _median(values: ArrayLike) -> Floats:
    """Along the first axis, of those that are not NaN."""
    ordered = np.sort(np.asarray(values), axis=0)
    counts = np.sum(~np.isnan(ordered), axis=0, keepdims=True)
    return np.asarray(np.take_along_axis(ordered, np.vstack([(counts - 1) // 2, counts // 2]), 0).mean(axis=0))


def _suppression_db(room_db: Floats, excess_db: Floats) -> float | None:
    """By how much more a device falls short of the room's level in pauses than it does with a far talker."""
    dips_db = []
    for room, excess in zip(room_db.T[1:-1], excess_db.T[1:-1], strict=True):
        floor_db = np.quantile(room, 0.1)
        if np.sum(is_loud := room > floor_db + _SPEECH_DB) > _LEAST_LOUD_FRAMES:
            dips_db.append(np.quantile(excess[is_loud], 0.25) - np.median(excess[room <= floor_db]))
    return float(np.median(dips_db)) if 2 * len(dips_db) >= BANDS - 2 else None


class LevelFollower:
    def __init__(self) -> None:
        self.gains_db: dict[int, Floats] = {}
        self.suppressions_db: dict[int, float] = {}  # about -2 for a plain microphone, and 8 to 14 for a browser's
        self._excess_db: dict[int, deque[Floats]] = {}  # in each segment, over the room's level
        self._frames_db: dict[int, list[Floats]] = {}  # (the room's level or the excess, frame, band), not yet judged

    def push(self, sounds: Mapping[int, Samples], trusted: Collection[int]) -> None:
        """The room's level is the median of the trusted devices', as they are levelled."""
        levels_db = {it: _band_levels_db(sound) for it, sound in sounds.items()}
        known = [it for it in trusted if it in self.gains_db] or trusted
        room_db = _median([levels_db[it] + self.gains_db.get(it, 0) for it in known])
        room_db -= _median([self.gains_db.get(it, np.zeros(BANDS)) for it in known])
        for device, its_db in levels_db.items():
            excess_db = its_db - room_db
            if np.mean(is_heard := ~np.isnan(excess_db[:, 0])) > 0.25:
                self._follow(device, room_db[is_heard], excess_db[is_heard])

    def _follow(self, device: int, room_db: Floats, excess_db: Floats) -> None:
        history = self._excess_db.setdefault(device, deque(maxlen=_KEPT_SEGMENTS))
        history.append(_median(excess_db))
        gains_db = -_median(history)
        overall_db = np.clip(np.median(gains_db), -_MOST_GAIN_DB, _MOST_GAIN_DB)
        self.gains_db[device] = gains_db.clip(overall_db - _MOST_TILT_DB, overall_db + _MOST_TILT_DB)
        frames_db = self._frames_db.setdefault(device, [])
        frames_db.append(np.array([room_db, excess_db]))
        if len(frames_db) == _JUDGED_SEGMENTS:
            if (found_db := _suppression_db(*np.hstack(frames_db))) is not None:
                self.suppressions_db[device] = found_db
            del frames_db[: _JUDGED_SEGMENTS // 2]

    def forget(self, device: int) -> None:
        for by_device in self.gains_db, self.suppressions_db, self._excess_db, self._frames_db:
            by_device.pop(device, None)
