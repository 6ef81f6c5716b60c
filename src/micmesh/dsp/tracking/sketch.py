"""A sketch is 60 bytes that say where one block's sound came from, but not what was said.

It holds the phase of 192 frequencies to the nearest quarter turn, which is all that coherence needs, and a few
levels, which tell speech from ventilation and a sound microphone from a broken one.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples, Spectra

FIRST_BIN = 16  # 250 Hz. Lower down, neighbouring nodes cohere whoever talks.
BINS = 192  # to 3.25 kHz. Higher up, speech is faint and a nod of the head scrambles the phase.
BANDS = 8
BINS_PER_BAND = BINS // BANDS

_PHASE_BYTES = BINS // 4
_BAND_EDGES = np.array([2, *range(FIRST_BIN, FIRST_BIN + BINS + 1, BINS_PER_BAND), 448])
LEVELS = len(_BAND_EDGES) - 1  # the bands, with one more below them and one above
SKETCH_BYTES = _PHASE_BYTES + LEVELS + 2

SILENCE_DB = -160.0
_LEVEL_STEP_DB = 0.75
_WINDOW = np.sin(np.pi * (np.arange(BLOCK) + 0.5) / BLOCK).astype(np.float32) / np.float32(BLOCK / 2)
_SHORTEST_PERIOD, _LONGEST_PERIOD = 40, 240  # in samples: voices from 400 Hz down to 67 Hz
_PITCH_BINS = slice(4, 96)

_SIGNS = 1 - 2 * np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1).astype(np.float32)
_PHASORS_OF_BYTE = (_SIGNS * np.float32(np.sqrt(0.5))).view(np.complex64)


class Sketched(NamedTuple):
    """The sketches of many nodes over some slots. Where one is missing, its phasors are 0 and the rest is NaN."""

    phasors: Spectra  # (bin, slot, node), of size 1
    levels_db: Floats  # (slot, node, level)
    peaks_db: Floats  # (slot, node): the largest sample
    pitches_hz: Floats  # (slot, node); NaN if unvoiced


def sketch(blocks: Samples) -> list[bytes]:
    """One for each of the blocks (block, sample). Several cost hardly more than one."""
    spectra = rfft(blocks * _WINDOW)
    sizes = np.abs(spectra)
    phases = np.packbits(np.signbit(spectra.view(np.float32)[:, 2 * FIRST_BIN : 2 * (FIRST_BIN + BINS)]), axis=1)
    powers = np.add.reduceat(sizes * sizes, _BAND_EDGES, axis=1)
    powers[:, -1] = np.abs(blocks).max(1) ** 2
    steps = (10 * np.log10(powers + 1e-30) - SILENCE_DB) / _LEVEL_STEP_DB + 0.5
    levels = np.fmin(np.fmax(steps, 0), 255).astype(np.uint8)
    return [phases[i].tobytes() + levels[i].tobytes() + bytes([period]) for i, period in enumerate(_periods(sizes))]


def _periods(sizes: Floats) -> list[int]:
    """Each pitch period in samples, or 0 if there is none, from the autocorrelation of a flattened spectrum."""
    flattened = np.zeros(sizes.shape, np.complex64)
    flattened[:, _PITCH_BINS] = sizes[:, _PITCH_BINS]
    correlations = irfft(flattened)
    lags = correlations[:, _SHORTEST_PERIOD:_LONGEST_PERIOD].argmax(1).tolist()
    periods = enumerate(_SHORTEST_PERIOD + lag for lag in lags)
    return [period if correlations.item(i, period) > 0.3 * correlations.item(i, 0) else 0 for i, period in periods]


def unpack(sketches: NDArray[np.uint8], present: NDArray[np.bool_]) -> Sketched:
    """Reads sketches laid out as (slot, node, byte), of which `present` (slot, node) says which arrived."""
    phasors = _PHASORS_OF_BYTE[sketches[..., :_PHASE_BYTES]].reshape(*present.shape, BINS)
    phasors[~present] = 0
    levels_db = sketches[..., _PHASE_BYTES:-1] * np.float32(_LEVEL_STEP_DB) + np.float32(SILENCE_DB)
    levels_db[~present] = np.nan
    periods = sketches[..., -1].astype(np.float32)
    periods[~present | (periods < _SHORTEST_PERIOD)] = np.nan
    return Sketched(
        np.ascontiguousarray(phasors.transpose(2, 0, 1)), levels_db[..., :-1], levels_db[..., -1], RATE_HZ / periods
    )
