"""Finds a microphone that has just died, by minimum tracking: a living one never falls far below the room's noise."""

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.covariances import Former, carry_over
from micmesh.dsp.primitives.units import Floats

_DEAD = 10 ** (-12 / 10)  # of its least power so far, beyond what the whole room has fallen
_SETTLED_BLOCKS = 32  # until which that power may be a voice's


class Dropouts:
    def __init__(self) -> None:
        self._mics: Floats = np.zeros((0, 3))  # least power; blocks heard; power in the dropout that is going on

    def rearrange(self, mics: Former) -> None:
        self._mics = carry_over(self._mics, mics)

    def find(self, powers: Floats) -> NDArray[np.bool_]:
        """Which mics are dead, given the power of each one's latest block, or NaN if that was lost.

        A mic that comes back was only quiet, as behind a noise gate. It may then fall so far again.
        """
        floors, blocks, dropped = self._mics.T
        is_judged = (blocks >= _SETTLED_BLOCKS) & (powers > 0)
        ratios = np.divide(powers, floors, out=np.full(len(powers), np.inf), where=is_judged)
        rooms = min(float(np.median(ratios[is_judged])), 1) if is_judged.any() else 1
        has_fallen = ratios < _DEAD * rooms
        is_alive = (powers > 0) & ~has_fallen
        dropped[has_fallen] = powers[has_fallen]
        least = np.where(dropped > 0, dropped, np.where(blocks > 0, floors, np.inf))
        floors[is_alive], dropped[is_alive] = np.minimum(least, powers)[is_alive], 0
        blocks += is_alive
        return np.asarray(has_fallen | (powers == 0))
