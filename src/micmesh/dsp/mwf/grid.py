"""The frequencies that the filter works on: bins for the algebra, cells and groups of cells for the network.

Below 1.6 kHz a cell is one bin, since harmonics are worth telling apart there. Above, it is four.
"""

import numpy as np

from micmesh.dsp.native import transforms
from micmesh.dsp.primitives import stft
from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples, Spectra

FIRST_BIN, LOW_BINS, BINS = 8, 192, 928  # from 62 Hz, by 1.6 kHz, to 7.3 kHz
LOW, HIGH = slice(0, LOW_BINS), slice(LOW_BINS, BINS)
_WIDE = 4
CELLS = LOW_BINS + (BINS - LOW_BINS) // _WIDE
GROUP = 8  # cells
GROUPS = CELLS // GROUP

HZ = np.arange(FIRST_BIN, FIRST_BIN + BINS, dtype=np.float32) * (RATE_HZ / stft.WINDOW)
JUDGED = np.clip((HZ - 75) / 50, 0, 1) * np.clip((7025 - HZ) / 50, 0, 1)  # the band in which the promise is kept
CELL_OF_BIN = np.append(np.arange(LOW_BINS), LOW_BINS + np.arange(BINS - LOW_BINS) // _WIDE)
GROUP_OF_BIN = CELL_OF_BIN // GROUP
CELL_WIDTHS = np.bincount(CELL_OF_BIN).astype(np.float32)


def analyse(windows: Samples) -> Spectra:
    """As `stft.analyse`, over the filter's bins."""
    rows = np.ascontiguousarray(windows, np.float32).reshape(-1, stft.WINDOW)
    return transforms.analyse(rows, stft.ANALYSIS, stft.WINDOW, FIRST_BIN, BINS).reshape(*windows.shape[:-1], BINS)


def synthesise(spectra: Spectra) -> Samples:
    """What each spectrum adds to its window's frame, and then to the first `OVERLAP` samples of the next."""
    rows = np.ascontiguousarray(spectra, np.complex64).reshape(-1, BINS)
    return transforms.synthesise(rows, stft.SYNTHESIS, stft.WINDOW, FIRST_BIN).reshape(*spectra.shape[:-1], -1)


def to_cells(values: Floats) -> Floats:
    """(..., bin) to (..., cell), by means."""
    cells = np.empty((*values.shape[:-1], CELLS), np.float32)
    high = values[..., HIGH]
    cells[..., LOW] = values[..., LOW]
    cells[..., LOW_BINS:] = (high[..., 0::4] + high[..., 1::4] + high[..., 2::4] + high[..., 3::4]) * (1 / _WIDE)
    return cells


def smooth(values: Floats) -> Floats:
    """The mean of each bin and its two neighbours."""
    sums = values.copy()
    sums[..., 1:] += values[..., :-1]
    sums[..., :-1] += values[..., 1:]
    sums[..., [0, -1]] *= 1.5
    return sums * np.float32(1 / 3)
