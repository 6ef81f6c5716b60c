"""What a talker sounds like: pitch, and the balance of the bands.

It is too crude to be sure that a newcomer is someone known. It only helps to say which of a few silent talkers is
the one now walking across the room, or has probably done so.
"""

from typing import NamedTuple

import numpy as np

from micmesh.dsp.sketch import LEVELS
from micmesh.dsp.units import Floats

_LOG_PITCHES = np.linspace(np.log(70), np.log(380), 30, dtype=np.float32)
_PITCH_WIDTH = 0.06
_MEMORY_SLOTS = 1000
_TILT_WEIGHT = 0.4  # for each dB
PITCHES, TILTS = len(_LOG_PITCHES), LEVELS - 1


class Voice(NamedTuple):
    pitches: Floats = np.zeros(PITCHES, np.float32)  # the share of slots near each pitch
    tilts_db: Floats = np.zeros(TILTS, np.float32)  # the mean step from each band to the next
    slots: int = 0

    def learned(self, pitches_hz: Floats, levels_db: Floats) -> "Voice":
        """After hearing some more slots that are mostly this talker's, at one node."""
        slots = min(self.slots + len(pitches_hz), _MEMORY_SLOTS)
        pitches = np.nan_to_num(np.exp(-0.5 * ((np.log(pitches_hz)[:, None] - _LOG_PITCHES) / _PITCH_WIDTH) ** 2))
        return Voice(
            self.pitches + (pitches - self.pitches).sum(axis=0) / max(slots, 1),
            self.tilts_db + (np.diff(levels_db) - self.tilts_db).sum(axis=0) / max(slots, 1),
            slots,
        )

    def unlikeness(self, sample: "Voice") -> float:
        """Typically 0.5 for two seconds of this same voice, and 1.8 for another's."""
        odds = 0.1 + 0.9 * PITCHES * self.pitches / (self.pitches.sum() + 1e-6)
        pitch = -np.log(odds) @ sample.pitches / (sample.pitches.sum() + 0.3)
        return float(pitch + _TILT_WEIGHT * np.sqrt(np.mean((self.tilts_db - sample.tilts_db) ** 2)))
