"""The numpy reference for `_codec.c` and `decoder.h`. In single precision it is also the decoder of version 0.3.

A spectrum with a band above the entropy coder's largest size class, which is 60 dB over the step, has two layers.
The first layer has only such bands, at a coarser step. The second has all that is left, at the block's own step.
The bytes are the length of the first layer in words, and then the words of each.
"""

import math
from bisect import bisect_right

import numpy as np
from numpy.typing import DTypeLike

from micmesh.dsp.codec import (
    COARSEST_STEP_PER_RMS,
    LAYERED,
    MAX_BYTES,
    MOST_BYTES_SAVED,
    MOST_LAYERED_INDEX,
    MOST_PAIRED_BYTES,
    STEPS,
    step_of,
)
from micmesh.dsp.codec._codec import pack, unpack
from micmesh.dsp.codec.codebook import BANDS, MOST_ENERGIES, WIDTH
from micmesh.dsp.codec.framing import join_halves, unpair
from micmesh.dsp.primitives.fft import dct, idct
from micmesh.dsp.primitives.highpass import highpass
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ, Samples

_LOW_BIN = 100 * 2 * BLOCK // RATE_HZ + 1
# Sound near the edges of the band counts for less, as it does behind any real filter from 100 Hz to 7 kHz.
_BINS_HZ = np.arange(BLOCK) * RATE_HZ / (2 * BLOCK)
PASSBAND = np.interp(_BINS_HZ, [100, 140, 6600, 7100], [0, 1, 1, 0]).astype(np.float32)
_COARSER = 32  # a power of two, so that the layers add up exactly
_WORD_BYTES = 4
_MOST_WORDS = 255


def encode(block: Samples, step: float, target_bytes: int = MAX_BYTES) -> bytes:
    spectrum = dct(np.asarray(block, np.float32))
    most_bytes, coarsest = MAX_BYTES, len(STEPS)
    if target_bytes < MAX_BYTES:
        most_bytes = max(target_bytes, MOST_PAIRED_BYTES)
        coarsest = _index_below(COARSEST_STEP_PER_RMS * quieter_half_rms(spectrum))
    index = min(_index_below(step), coarsest)
    while index < len(STEPS):
        first, packed = index, pack(spectrum, STEPS[index])
        if packed is None and target_bytes >= MAX_BYTES and index <= MOST_LAYERED_INDEX:
            first, packed = LAYERED + index, pack_layers(spectrum, STEPS[index])
        if packed is None:
            index += 1
        elif (excess := 1 + len(packed) - (target_bytes if index < coarsest else most_bytes)) > 0:
            is_layered = first != index  # then the next step may need only one layer, and so save far more
            index = index + 1 if is_layered else max(index + 1, min(index + excess // MOST_BYTES_SAVED, coarsest))
        else:
            return bytes([first]) + packed
    raise ValueError("not a block of sound")


def decode(coded: bytes, dtype: DTypeLike) -> Samples:
    spectrum = np.zeros(BLOCK, np.float32)
    if coded and not _unpack(coded, spectrum):
        raise ValueError("not a coded block")
    return idct(spectrum.astype(dtype))


def decode_frame(coded: bytes, dtype: DTypeLike) -> Samples:
    """Worked out in `dtype`."""
    blocks = unpair(coded)
    return (passthrough_frame(*(decode(it, dtype) for it in blocks)) if blocks else decode(coded, dtype)).astype(
        np.float32
    )


def passthrough_frame(earlier: Samples, later: Samples) -> Samples:
    behind, ahead = earlier[:FRAME_OFFSET], later[FRAME_OFFSET:]
    return highpass(np.append(behind[::-1], behind), join_halves(earlier, later), np.append(ahead, ahead[::-1]))


def in_band_rms(block: Samples) -> float:
    in_band = dct(block)[_LOW_BIN:]
    return math.sqrt(in_band @ in_band / BLOCK)


def pack_layers(spectrum: Samples, step: float) -> bytes | None:
    """None if the spectrum is too loud even for two."""
    levels = np.rint(spectrum / np.float32(step)).reshape(BANDS, WIDTH)
    is_loud = np.square(levels, dtype=float).sum(axis=1, keepdims=True) > MOST_ENERGIES[-1]
    rough = np.where(is_loud, _COARSER * np.rint(levels / _COARSER), np.float32(0))
    first, second = pack(rough.ravel(), _COARSER), pack((levels - rough).ravel(), 1)
    if first is None or second is None or len(first) > _WORD_BYTES * _MOST_WORDS:
        return None
    return bytes([len(first) // _WORD_BYTES]) + first + second


def unpack_layers(packed: bytes, step: float, spectrum: Samples) -> bool:
    """Fills `spectrum`, and says whether the bytes could have come from `pack_layers`."""
    if not packed:
        return False
    cut, rough = 1 + _WORD_BYTES * packed[0], np.zeros_like(spectrum)
    if not (unpack(packed[1:cut], _COARSER, rough) and unpack(packed[cut:], 1, spectrum)):
        return False
    spectrum[:] = (spectrum + rough) * np.float32(step)
    return True


def _unpack(coded: bytes, spectrum: Samples) -> bool:
    if coded[0] < LAYERED:
        return unpack(coded[1:], step_of(coded), spectrum)
    return step_of(coded) < math.inf and unpack_layers(coded[1:], step_of(coded), spectrum)


def quieter_half_rms(spectrum: Samples) -> float:
    """The error is spread over the whole block, but each half may go out in a different frame."""
    halves = idct(spectrum * PASSBAND).reshape(2, -1)
    return math.sqrt(min(np.vecdot(halves, halves).tolist()) * 2 / BLOCK)


def _index_below(step: float) -> int:
    return max(bisect_right(STEPS, step) - 1, 0)
