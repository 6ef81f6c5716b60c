"""The numpy reference for `_samples.c` and `entropy.h`, with constriction as the entropy coder. Tests compare them.

Arrays are contiguous, and samples and spectra are float32.
"""

from functools import cache

import numpy as np
from constriction import stream

from micmesh.dsp.codec.codebook import BANDS, MOST_ENERGIES, REACHES, WIDTH, weights_of
from micmesh.dsp.primitives.units import Samples

_ORDER = 32  # of the predictor
_RUN = 16  # outputs that share an expansion


def interpolate(expansions: Samples, samples: Samples, start: float, step: float, out: Samples, rows: int = 1) -> None:
    """Fills each row with its signal at start + step * i, by the nearest of the `expansions` (phase, tap, term)."""
    for row, into in zip(samples.reshape(rows, -1), out.reshape(rows, -1), strict=True):
        _interpolate_row(expansions, row, start, step, into)


def _interpolate_row(expansions: Samples, samples: Samples, start: float, step: float, out: Samples) -> None:
    phases, taps = len(expansions) - 1, expansions.shape[1]
    runs, places = np.divmod(np.arange(len(out)), _RUN)
    positions = start + step * _RUN * runs
    middles = positions + (step - 1) * (_RUN - 1) / 2
    wholes = np.floor(middles + 0.5).astype(int)
    nearest = np.floor((middles - wholes + 0.5) * phases + 0.5).astype(int)
    inputs = np.pad(samples, 1).take((wholes + places)[:, None] + np.arange(taps) - taps // 2 + 1, mode="clip")
    swings = positions - wholes - (nearest / phases - 0.5) + (step - 1) * places
    out[:] = np.einsum("it,itp,ip->i", inputs, expansions[nearest], np.vander(swings, expansions.shape[2]))


def to_float16(samples: Samples) -> bytes:
    return samples.astype(np.float16).tobytes()


def predict(sound: Samples, count: int) -> None:
    """Replaces all but the first `count` samples by what those predict."""
    known, length = sound[:count], len(sound)
    forward, backward, taps = known[1:].astype(float), known[:-1].astype(float), np.ones(1)
    for _ in range(_ORDER):
        reflection = -2 * (forward @ backward) / (forward @ forward + backward @ backward + 1e-20)
        taps = np.append(taps, 0) + reflection * np.append(0, taps[::-1])
        forward, backward = (forward + reflection * backward)[1:], (backward + reflection * forward)[:-1]
    samples, weights = np.pad(known.astype(float), (0, length - len(known))), -taps[:0:-1]
    for at in range(len(known), length):
        samples[at] = weights @ samples[at - _ORDER : at]
    sound[:] = samples


def pack(spectrum: Samples, step: float) -> bytes | None:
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


def unpack(packed: bytes, step: float, spectrum: Samples) -> bool:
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
