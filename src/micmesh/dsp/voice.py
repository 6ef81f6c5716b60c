"""What a talker sounds like: pitch, and the balance of the bands. Far too crude to name anyone, but it helps to say
which of a few silent talkers has just turned up somewhere else."""

import numpy as np

from micmesh.dsp.sketch import LEVELS
from micmesh.dsp.units import Floats

_PITCHES = np.linspace(np.log(70), np.log(380), 24, dtype=np.float32)
_PITCH_WIDTH = 0.07
_MEMORY_SLOTS = 1000
TRAITS = len(_PITCHES) + LEVELS


class Voice:
    def __init__(self) -> None:
        self.traits: Floats = np.zeros(TRAITS, np.float32)  # how often each pitch is heard, then each band's mean in dB
        self.slots = 0

    def hear(self, pitches_hz: Floats, levels_db: Floats) -> None:
        """Takes in slots that this talker dominates, as one node heard them."""
        if not len(pitches_hz):
            return
        pitches = np.nan_to_num(np.exp(-0.5 * ((np.log(pitches_hz)[:, None] - _PITCHES) / _PITCH_WIDTH) ** 2))
        traits = np.column_stack([pitches, levels_db - levels_db.mean(axis=1, keepdims=True)])
        self.slots = min(self.slots + len(traits), _MEMORY_SLOTS)
        self.traits = self.traits + (traits - self.traits).sum(axis=0) / self.slots

    def unlikeness(self, other: "Voice") -> float:
        """About 1 between two stretches of one voice, and 3 between two voices."""
        mine, theirs = (np.sqrt(each.traits[:-LEVELS] / (each.traits[:-LEVELS].sum() + 1e-6)) for each in (self, other))
        balance_db = (self.traits - other.traits)[-LEVELS:].std()
        return float(4 * (1 - mine @ theirs) + balance_db / 4)
