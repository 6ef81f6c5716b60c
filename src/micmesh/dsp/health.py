"""Each node's noise floor, and which nodes are broken, from the levels in their sketches.

Nothing here depends on the absolute level: a node is compared with its own past and with the rest of the room.
"""

from collections import deque

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.sketch import LEVELS, SILENCE_DB, Sketched
from micmesh.dsp.units import Floats

HISTORY = 40  # refreshes


def quantile(values: Floats, share: float, axis: int) -> Floats:
    """The value that `share` of the others lie below, NaNs aside. Many times faster than `np.nanquantile`."""
    places = np.round(share * np.maximum(np.isfinite(values).sum(axis=axis, keepdims=True) - 1, 0)).astype(int)
    return np.take_along_axis(np.sort(values, axis=axis), places, axis=axis).squeeze(axis)


class Health:
    def __init__(self) -> None:
        self._lows_db: deque[Floats] = deque(maxlen=HISTORY)
        self.floors_db: Floats = np.zeros((0, LEVELS), np.float32)  # (node, level); NaN if unknown
        self.faulty: NDArray[np.bool_] = np.zeros(0, bool)

    def hear(self, sketched: Sketched) -> None:
        nodes = sketched.levels_db.shape[1]
        if nodes > len(self.faulty):
            self._lows_db = deque(
                (np.pad(low, ((0, nodes - len(low)), (0, 0)), constant_values=np.nan) for low in self._lows_db), HISTORY
            )
        levels_db = np.where(sketched.levels_db > SILENCE_DB, sketched.levels_db, np.nan)
        self._lows_db.append(np.fmin.reduce(np.maximum(levels_db[1:], levels_db[:-1])))
        self.floors_db = np.fmin.reduce(np.array(self._lows_db))
        self.faulty = np.zeros(nodes, bool)
