"""What a talker sounds like: pitch, and the shape of the spectrum.

Both vary more from one syllable to the next than between people, so a voice says little after a second of speech and
much after five. `likeness` knows how little, so that it can be weighed against other evidence.
"""

from typing import NamedTuple

import numpy as np
from scipy.fft import dct

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.sketch import LEVELS

_LOG_PITCHES = np.linspace(np.log(70), np.log(380), 30, dtype=np.float32)
PITCHES, SHAPES = len(_LOG_PITCHES), LEVELS - 1

_PITCH_WIDTH = 0.05
_MEMORY_SLOTS = 200.0
_CEPSTRUM = dct(np.eye(LEVELS, dtype=np.float32), norm="ortho")[:, 1:]  # without the level

# Variances of the difference between two shapes, in dB squared, from LibriSpeech readers in simulated rooms.
_BETWEEN_PLACES = np.array([8.7, 6, 8, 3.6, 2.5, 1.9, 1.7, 1.7, 1.2])
_BETWEEN_SLOTS = 3.5 * _BETWEEN_PLACES
_BETWEEN_PEOPLE = np.array([50, 10, 7, 8, 6, 5, 4.5, 3, 2.3])
_MOST_LIKE = 4.5  # two people can sound the same
_FREEDOM = 10  # of Student's t: one odd syllable proves nothing
_PITCH_WEIGHT, _PITCH_BIAS, _PITCH_DOUBT = 2.3, 1.0, 1.5  # by logistic regression on the same


class Voice(NamedTuple):
    pitches: Floats = np.zeros(PITCHES, np.float32)  # the share of slots near each pitch
    shape_db: Floats = np.zeros(SHAPES, np.float32)  # the mean cepstrum of the sketch's levels
    slots: float = 0.0  # each counts as far as it was this talker's alone

    def learned(self, pitches_hz: Floats, levels_db: Floats, weights: Floats) -> "Voice":
        """After more slots at a few nodes: pitches (slot, node), and levels (slot, node, level) that may be NaN."""
        weights = weights[:, None] * np.isfinite(levels_db[:, :, 0]) / levels_db.shape[1]
        slots = min(self.slots + float(weights.sum()), _MEMORY_SLOTS)
        pitches = np.nan_to_num(np.exp(-0.5 * ((np.log(pitches_hz)[..., None] - _LOG_PITCHES) / _PITCH_WIDTH) ** 2))
        shapes_db = np.nan_to_num(levels_db) @ _CEPSTRUM
        shares = weights.ravel() / (slots + 1e-6)
        return Voice(
            self.pitches + shares @ (pitches - self.pitches).reshape(-1, PITCHES),
            self.shape_db + shares @ (shapes_db - self.shape_db).reshape(-1, SHAPES),
            slots,
        )

    def likeness(self, sample: "Voice") -> float:
        """The log of how much likelier the sample is from this person, at any place, than from another."""
        squares = (self.shape_db - sample.shape_db) ** 2
        same = _BETWEEN_PLACES + _BETWEEN_SLOTS * (1 / (self.slots + 0.05) + 1 / (sample.slots + 0.05))
        shape = _log_density(squares, same) - _log_density(squares, same + _BETWEEN_PEOPLE)
        usual, heard = self.pitches * self.slots + _PITCH_DOUBT / PITCHES, sample.pitches * sample.slots
        fits = _PITCH_WEIGHT * np.log(0.1 + 0.9 * PITCHES * usual / usual.sum()) - _PITCH_BIAS
        return min(float(shape + fits @ heard / (heard.sum() + _PITCH_DOUBT)), _MOST_LIKE)


def _log_density(squares: Floats, variances: Floats) -> float:
    return -float(np.log(variances).sum() + (_FREEDOM + SHAPES) * np.log1p((squares / variances).sum() / _FREEDOM)) / 2
