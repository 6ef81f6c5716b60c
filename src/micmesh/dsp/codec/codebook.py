"""The codec's probabilities, and the flat table of them that `_samples.c` reads.

A band's levels are coded with the row of the first size that is at least their rms. A band of size 0 is empty, so
row 0 serves instead for the changes of size from band to band.
"""

import math

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import BLOCK, Floats

BANDS = 32
WIDTH = BLOCK // BANDS

_SIZES = np.append(0, 0.25 * 2 ** (np.arange(25) / 2))
_WHOLE = 2**24  # a probability of 1
_HINTS = 256

MOST_ENERGIES = np.rint(WIDTH * _SIZES**2).astype(np.int32)
REACHES = [len(_SIZES), *(math.isqrt(energy) for energy in MOST_ENERGIES[1:])]  # a row codes -reach to reach


def weights_of(row: int) -> Floats:
    spread = 0.17 + 0.85 * _SIZES[row] if row else 1.6
    return np.exp(-((abs(np.arange(-REACHES[row], REACHES[row] + 1)) / spread) ** 1.3))


def _edges(weights: Floats) -> NDArray[np.int32]:
    """Where each symbol's share of the whole begins. Every symbol gets some."""
    below = np.append(0, np.cumsum(weights))
    edges = np.floor(below[:-1] * ((_WHOLE - len(weights)) / below[-1])) + np.arange(len(weights))
    return np.append(edges, _WHOLE).astype(np.int32)


def _book() -> NDArray[np.int32]:
    edges = [_edges(weights_of(row)) for row in range(len(_SIZES))]
    first_edges = np.cumsum([0, *map(len, edges[:-1])])
    hints = [np.searchsorted(each, np.arange(0, _WHOLE, _WHOLE // _HINTS), side="right") - 1 for each in edges]
    rows = np.column_stack([REACHES, MOST_ENERGIES, first_edges, hints])
    return np.concatenate([rows.ravel(), *edges], dtype=np.int32)


BOOK = _book()
