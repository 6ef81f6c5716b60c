"""A sketch is 73 bytes that say where one block's sound came from, and roughly what kind of sound it was.

It holds the phase of 192 frequencies to the nearest quarter turn, which is all that coherence needs. Its levels, peak
and pitch tell speech from other sounds, one voice from another, and a sound microphone from a broken one.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples, Spectra
from micmesh.dsp.tracking import _sketch

FIRST_BIN = 16  # 250 Hz. Lower down, neighbouring nodes cohere whoever talks.
BINS = 192  # to 3.25 kHz. Higher up, speech is faint and a nod of the head scrambles the phase.
BAND_EDGES = np.array(
    [2, 6, 11, 16, 22, 28, 34, 40, 48, 56, 64, 76, 88, 100, 112, 136, 160, 184, 208, 256, 320, 384, 448]
)
BANDS = len(BAND_EDGES) - 1
BAND_OF_BIN = np.searchsorted(BAND_EDGES, FIRST_BIN + np.arange(BINS), side="right") - 1

_PHASE_BYTES = BINS // 4
SKETCH_BYTES = _PHASE_BYTES + BANDS + 3  # then the peak, the pitch period and the voicing
LEVEL_BYTES = slice(_PHASE_BYTES, -2)  # the bands and the peak

SILENCE_DB = -160.0
LEVEL_STEP_DB = 0.75
_WINDOW = np.sin(np.pi * (np.arange(BLOCK) + 0.5) / BLOCK).astype(np.float32) / np.float32(BLOCK / 2)
_SHORTEST_PERIOD, _LONGEST_PERIOD = 40, 240  # in samples: voices from 400 Hz down to 67 Hz
_PITCH_BINS = slice(4, 96)

_PHASORS = (np.array([1 + 1j, 1 - 1j, -1 + 1j, -1 - 1j]) * np.sqrt(0.5)).astype(np.complex64)  # by their two signs


class Sketched(NamedTuple):
    """The sketches of many nodes over some slots. Where one is missing, all but its phases is NaN."""

    phases: NDArray[np.uint8]  # (slot, node, byte)
    levels_db: Floats  # (slot, node, band)
    peaks_db: Floats  # (slot, node): the largest sample
    pitches_hz: Floats  # (slot, node)
    voicings: Floats  # (slot, node): how periodic the block is at that pitch, from 0 to 1

    @property
    def phasors(self) -> Spectra:
        """(bin, slot, node), of size 1, or 0 where a sketch is missing. They are made anew each time."""
        return self.phasors_at(np.arange(BINS))

    def phasors_at(self, bins: NDArray[np.intp]) -> Spectra:
        phasors: Spectra = _PHASORS.take(self.phases.take(bins // 4, axis=2) >> (6 - bins % 4 * 2).astype(np.uint8) & 3)
        phasors[np.isnan(self.peaks_db)] = 0
        return phasors.transpose(2, 0, 1)


def sketch(blocks: Iterable[Samples]) -> list[bytes]:
    """One for each block."""
    return [_sketch.sketch(np.ascontiguousarray(block, np.float32)) for block in blocks]


def reference_sketch(blocks: Samples) -> list[bytes]:
    """The same in numpy, for blocks (block, sample). Tests hold `_sketch.c` against it."""
    spectra = rfft(blocks * _WINDOW)
    sizes = np.abs(spectra)
    sketches = np.empty((len(blocks), SKETCH_BYTES), np.uint8)
    parts = spectra.view(np.float32)[:, 2 * FIRST_BIN : 2 * (FIRST_BIN + BINS)]
    sketches[:, :_PHASE_BYTES] = np.packbits(np.signbit(parts), axis=1)
    powers = np.add.reduceat(sizes * sizes, BAND_EDGES, axis=1)
    powers[:, -1] = np.abs(blocks).max(1) ** 2
    steps = (10 * np.log10(powers + 1e-30) - SILENCE_DB) / LEVEL_STEP_DB + 0.5
    sketches[:, LEVEL_BYTES] = np.fmin(np.fmax(steps, 0), 255)
    sketches[:, -2], sketches[:, -1] = _pitches(sizes)
    return [each.tobytes() for each in sketches]


def _pitches(sizes: Floats) -> tuple[NDArray[np.intp], Floats]:
    """Each pitch period in samples, and its voicing out of 255, from the autocorrelation of a flattened spectrum."""
    flattened = np.zeros(sizes.shape, np.complex64)
    flattened[:, _PITCH_BINS] = sizes[:, _PITCH_BINS]
    correlations = irfft(flattened)
    periodic = correlations[:, _SHORTEST_PERIOD:_LONGEST_PERIOD]
    voicings = 255 * periodic.max(1) / (correlations[:, 0] + 1e-30)
    return _SHORTEST_PERIOD + periodic.argmax(1), np.fmax(voicings, 0)


def unpack(sketches: NDArray[np.uint8], present: NDArray[np.bool_]) -> Sketched:
    """Reads sketches laid out as (slot, node, byte), of which `present` (slot, node) says which arrived."""
    numbers = sketches[..., _PHASE_BYTES:].astype(np.float32, order="C")
    numbers[~present] = np.nan
    levels_db = numbers[..., :-2] * np.float32(LEVEL_STEP_DB) + np.float32(SILENCE_DB)
    return Sketched(
        sketches[..., :_PHASE_BYTES].copy(),
        levels_db[..., :-1].copy(),
        levels_db[..., -1].copy(),
        RATE_HZ / np.clip(numbers[..., -2], _SHORTEST_PERIOD, _LONGEST_PERIOD),
        numbers[..., -1] / 255,
    )
