"""The entropy coder's probability model, and the flat table of it that `entropy.h` reads.

A spectrum is 32 bands of 32 quantised levels. Each band has a size class: the smallest that is at least its rms. Each
class has a row of generalised Gaussian probabilities for its levels. A band of class 0 is all zeros and needs no row,
so row 0 codes the change of class from one band to the next.
"""

import math
from pathlib import Path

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


def book() -> NDArray[np.int32]:
    """The probabilities are `weights_of` in fixed point. They are stored, since `np.exp` differs between processors."""
    with np.load(Path(__file__).with_suffix(".npz")) as stored:
        shares = np.cumsum(stored["share_changes"])
    by_row = np.split(shares, np.cumsum([2 * reach + 1 for reach in REACHES[:-1]]))
    edges = [np.append(0, np.cumsum(row)) for row in by_row]
    first_edges = np.cumsum([0, *map(len, edges[:-1])])
    hints = [np.searchsorted(each, np.arange(0, _WHOLE, _WHOLE // _HINTS), side="right") - 1 for each in edges]
    rows = np.column_stack([REACHES, MOST_ENERGIES, first_edges, hints])
    return np.concatenate([rows.ravel(), *edges], dtype=np.int32)
