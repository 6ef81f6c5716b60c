"""The numpy reference for `_samples.c`, with constriction as the entropy coder. Tests compare the two.

Arrays are contiguous, and samples and spectra are float32.
"""

from functools import cache

import numpy as np
from constriction import stream
from numpy.typing import NDArray

from micmesh.dsp.codec.codebook import BANDS, MOST_ENERGIES, REACHES, WIDTH, weights_of
from micmesh.dsp.primitives.units import Samples

_RUN = 16  # outputs that share an expansion


def interpolate(expansions: Samples, samples: Samples, start: float, step: float, out: Samples) -> None:
    """Fills `out` with the signal at start + step * i, by the nearest of the `expansions` (phase, tap, term)."""
    phases, taps = len(expansions) - 1, expansions.shape[1]
    runs, places = np.divmod(np.arange(len(out)), _RUN)
    positions = start + step * _RUN * runs
    middles = positions + (step - 1) * (_RUN - 1) / 2
    wholes = np.floor(middles + 0.5).astype(int)
    nearest = np.floor((middles - wholes + 0.5) * phases + 0.5).astype(int)
    inputs = np.pad(samples, 1).take((wholes + places)[:, None] + np.arange(taps) - taps // 2 + 1, mode="clip")
    swings = positions - wholes - (nearest / phases - 0.5) + (step - 1) * places
    out[:] = np.einsum("it,itp,ip->i", inputs, expansions[nearest], np.vander(swings, expansions.shape[2]))


def pack(book: NDArray[np.int32], spectrum: Samples, step: float) -> bytes | None:
    """A block's spectrum, rounded to whole steps and coded; None if it is too loud for so fine a step."""
    levels = np.rint(spectrum / np.float32(step)).reshape(BANDS, WIDTH)
    sizes = np.searchsorted(MOST_ENERGIES, np.square(levels, dtype=float).sum(1))
    if sizes.max() == len(MOST_ENERGIES):
        return None
    coder = stream.stack.AnsCoder()
    for size, band in zip(sizes[::-1], levels[::-1], strict=True):
        if size:
            coder.encode_reverse(band.astype(np.int32) + REACHES[size], _model(size))
    coder.encode_reverse(np.diff(sizes, prepend=0).astype(np.int32) + REACHES[0], _model(0))
    return bytes(coder.get_compressed())


def unpack(book: NDArray[np.int32], packed: bytes, step: float, spectrum: Samples) -> bool:
    """Fills `spectrum`, and says whether the bytes could have come from `pack`."""
    if len(packed) % 4:
        return False
    coder = stream.stack.AnsCoder(np.trim_zeros(np.frombuffer(packed, np.uint32), "b"))
    sizes = np.cumsum(coder.decode(_model(0), BANDS) - REACHES[0])
    if sizes.min() < 0 or sizes.max() >= len(REACHES):
        return False
    for size, band in zip(sizes, spectrum.reshape(BANDS, WIDTH), strict=True):
        band[:] = (coder.decode(_model(size), WIDTH) - REACHES[size]).astype(np.float32) * step if size else 0
    return bool(coder.is_empty())


@cache
def _model(row: int) -> object:
    return stream.model.Categorical(weights_of(row), perfect=False)
