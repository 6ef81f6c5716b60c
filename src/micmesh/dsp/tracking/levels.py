"""What each node's levels usually are, so that a window's can be judged whatever its gain and its response."""

import math
from typing import NamedTuple

import numpy as np

from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.sketch import BANDS, SILENCE_DB, Sketched

_features = Kernels("tracking._features")

_NEPERS_PER_DB = np.float32(np.log(10) / 10)  # of power
_FLOOR_RISE_DB_PER_S = 0.4
_USUAL_SLOTS, _BUSY_SLOTS = 600, 120  # how many are remembered
_AUDIBLE_DB = 6.0  # the floor is a minimum, so steady noise is about this far above it
_DROPOUT_DB = 25.0  # a node's floor falls by more than this, beyond the room's fall, at a mute switch or a loose plug
_LONE_DROPOUT_DB, _STILL_DB = 15.0, 3.0  # or by this, if the room's falls by under that: all hear a talker pause
_RECENT_WINDOWS = 8  # a dropout's fall takes no longer, and a node is back once it has been as loud for so long
_SETTLED_SLOTS = round(5 / SLOT_S)  # until then a floor may be a near talker's level, and fall at their first pause
_AWAY_WINDOWS = 8  # a node that is unheard for longer is away: its floor stands still, and must settle again
_LONG_WINDOWS = 32  # in 8 s even a near talker pauses
_LEAST_HEARD_WINDOWS = 24  # of those
_STALE_DB = 10.0  # if a node has stayed so far above its floor for so long, beyond the room's rise. Sound ones reach 6
_HELD_WINDOWS = 120  # after 30 s, a dropout may be a gain that was turned down


def quantile(values: Floats, share: float, axis: int = 0) -> Floats:
    """The value that `share` of the others lie below, NaNs aside. Many times faster than `np.nanquantile`."""
    before, after = values.shape[:axis], values.shape[axis + 1 :]
    lines = np.ascontiguousarray(values, np.float32).reshape(math.prod(before), -1, math.prod(after))
    return np.asarray(_features.quantile(lines, np.array(share, float))).reshape(before + after)


def total_db(levels_db: Floats) -> Floats:
    """Of the bands on the last axis together."""
    totals_db: Floats = 10 * np.log10(np.exp(levels_db * _NEPERS_PER_DB).sum(axis=-1) + 1e-30)
    return totals_db


class Window(NamedTuple):
    """Some slots of sketches, and what is usual for their nodes. NaN where a node has not been heard."""

    sketched: Sketched
    floors_db: Floats  # (node, band): its noise
    usual_db: Floats  # (node, band): its mean level above the room's median
    busy_db: Floats  # (node): its mean power lately

    def weights(self) -> Floats:
        """(slot, node, band): how far each band is likely to be above the noise, from 0 to 1."""
        above_db = np.fmax(self.sketched.levels_db - (self.floors_db + _AUDIBLE_DB), 0)
        return 1 - np.exp(above_db * -_NEPERS_PER_DB)


class LevelHistory:
    def __init__(self) -> None:
        self._floors_db, self._usual_db = np.zeros((2, 0, BANDS), np.float32)
        self._busy, self._slots = np.zeros((2, 0), np.float32)
        self._recent_floors_db, self._recent_lows_db = np.zeros((2, _RECENT_WINDOWS, 0, BANDS), np.float32)
        self._long_lows_db = np.zeros((_LONG_WINDOWS, 0, BANDS), np.float32)
        self._before_dropout_db = np.zeros((0, BANDS), np.float32)  # the floors; NaN for a node that is in none
        self._dropout_windows, self._unheard_windows, self._slots_since_away = np.zeros((3, 0), int)

    def window(self, sketched: Sketched, fresh_slots: int) -> Window:
        """Learns from the last `fresh_slots`. Digital silence is a gap in a recording, and teaches nothing."""
        self._widen(sketched.peaks_db.shape[1])
        heard = sketched.peaks_db[-fresh_slots:] > SILENCE_DB
        levels_db = np.where(heard[..., None], sketched.levels_db[-fresh_slots:], np.nan)
        lows_db = np.fmin.reduce(np.maximum(levels_db[1:], levels_db[:-1]))
        self._unheard_windows = (self._unheard_windows + 1) * ~heard.any(axis=0)
        is_here = self._unheard_windows <= _AWAY_WINDOWS
        rises_db = is_here[:, None] * np.float32(_FLOOR_RISE_DB_PER_S * SLOT_S * fresh_slots)
        self._floors_db = np.fmin(self._floors_db + rises_db, lows_db)
        self._raise_stale_floors(lows_db)
        self._undo_dropouts(lows_db)
        self._slots += heard.sum(axis=0)
        self._slots_since_away = (self._slots_since_away + heard.sum(axis=0)) * is_here
        slots = np.maximum(self._slots, 1)
        surprises_db = levels_db - quantile(levels_db, 0.5, axis=1)[:, None] - self._usual_db
        self._usual_db += np.nansum(surprises_db, axis=0) / np.minimum(slots, _USUAL_SLOTS)[:, None]
        self._busy += np.nansum(10 ** (total_db(levels_db) / 10) - self._busy, axis=0) / np.minimum(slots, _BUSY_SLOTS)
        is_as_loud = quantile(self._before_dropout_db - lows_db, 0.5, axis=1) < _AUDIBLE_DB
        is_held = (self._dropout_windows > 0) & ((self._dropout_windows <= _HELD_WINDOWS) | is_as_loud)
        floors_db = np.where(is_held[:, None], self._before_dropout_db, self._floors_db)
        return Window(sketched, floors_db, self._usual_db, 10 * np.log10(np.where(self._busy > 0, self._busy, np.nan)))

    def _raise_stale_floors(self, lows_db: Floats) -> None:
        """A floor that its node no longer comes near was left by a dropout, however shallow or early that was."""
        self._long_lows_db = np.concatenate([self._long_lows_db[1:], lows_db[None]])
        is_known = np.isfinite(self._long_lows_db[..., 0]).sum(axis=0) >= _LEAST_HEARD_WINDOWS
        rises_db = np.where(is_known[:, None], np.fmin.reduce(self._long_lows_db) - self._floors_db, np.nan)
        rises_db -= quantile(rises_db, 0.5)
        is_stale = quantile(rises_db, 0.5, axis=1) > _STALE_DB
        self._floors_db[is_stale] += np.maximum(rises_db[is_stale], 0)

    def _undo_dropouts(self, lows_db: Floats) -> None:
        """Notes dropouts, and gives a node that is back its old floor. With the dropout's it would seem the nearest."""
        earlier_db = self._recent_floors_db[0]
        falls_db = quantile(earlier_db - self._floors_db, 0.5, axis=1)
        may_drop = (self._slots_since_away > _SETTLED_SLOTS) & (self._dropout_windows == 0)
        rooms_fall_db = quantile(falls_db, 0.5)
        has_dropped = may_drop & (falls_db - rooms_fall_db > _DROPOUT_DB)
        may_drop |= (self._slots_since_away == self._slots) & (self._dropout_windows == 0)  # it has never been away
        has_dropped |= may_drop & (rooms_fall_db < _STILL_DB) & (falls_db > _LONE_DROPOUT_DB)
        self._before_dropout_db[has_dropped] = earlier_db[has_dropped]
        self._recent_lows_db = np.concatenate([self._recent_lows_db[1:], lows_db[None]])
        least_db = np.fmin.reduce(self._recent_lows_db)
        is_back = quantile(self._before_dropout_db - least_db, 0.5, axis=1) < _AUDIBLE_DB
        self._floors_db[is_back] = np.fmin(self._before_dropout_db, least_db)[is_back]
        self._before_dropout_db[is_back] = np.nan
        self._dropout_windows = (self._dropout_windows + 1) * np.isfinite(self._before_dropout_db[:, 0])
        heard_floors_db = np.where(np.isnan(lows_db), np.nan, self._floors_db)  # an absent node's floor is out of date
        self._recent_floors_db = np.concatenate([self._recent_floors_db[1:], heard_floors_db[None]])

    def _widen(self, nodes: int) -> None:
        if more := nodes - len(self._slots):
            self._floors_db, self._before_dropout_db = (
                np.pad(it, ((0, more), (0, 0)), constant_values=np.nan)
                for it in (self._floors_db, self._before_dropout_db)
            )
            self._recent_floors_db, self._recent_lows_db, self._long_lows_db = (
                np.pad(it, ((0, 0), (0, more), (0, 0)), constant_values=np.nan)
                for it in (self._recent_floors_db, self._recent_lows_db, self._long_lows_db)
            )
            self._usual_db = np.pad(self._usual_db, ((0, more), (0, 0)))
            self._busy, self._slots = np.pad(self._busy, (0, more)), np.pad(self._slots, (0, more))
            self._dropout_windows, self._unheard_windows, self._slots_since_away = (
                np.pad(it, (0, more)) for it in (self._dropout_windows, self._unheard_windows, self._slots_since_away)
            )
