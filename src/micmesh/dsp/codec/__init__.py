"""Transform codec: one DCT per block, a uniform quantiser with one step for all coefficients, and an ANS entropy coder.

The coding error is white, with the known power step^2 / 12, which a multichannel filter can treat as sensor noise.
Blocks do not overlap, so coding adds no delay and a lost block does not affect its neighbours.

A block is (BLOCK,) samples. A coded block is one byte that indexes the step, then the entropy coder's words.
If a band is too loud for the coder at that step, the block has two layers, as `layers.py` says.
"""

import math
from bisect import bisect_right
from collections.abc import Mapping
from itertools import compress
from typing import TypeVar

import numpy as np
from numpy.typing import DTypeLike

from micmesh.dsp.codec.codebook import BOOK
from micmesh.dsp.codec.layers import pack_layers, unpack_layers
from micmesh.dsp.primitives._samples import pack, unpack
from micmesh.dsp.primitives.fft import dct, idct
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples

MAX_BYTES = 1160  # leaves room in a datagram for a frame's labels
FINE_STEP_PER_FLOOR = 0.5  # of a fine signal: adds 2% to the microphone's own noise

_LOW_BIN = 100 * 2 * BLOCK // RATE_HZ + 1
# Sound near the edges of the band counts for less, as it does behind any real filter from 100 Hz to 7 kHz.
_BINS_HZ = np.arange(BLOCK) * RATE_HZ / (2 * BLOCK)
_PASSBAND = np.interp(_BINS_HZ, [100, 140, 6600, 7100], [0, 1, 1, 0]).astype(np.float32)
_MOST_PAIRED_BYTES = MAX_BYTES // 2 - 2  # two such blocks fit in one frame
_COARSEST_STEP_PER_RMS = 0.65  # leaves an error of 3.5%, so that the block still sounds like itself
_STEPS: list[float] = [2.0 ** (index / 4 - 24) for index in range(128)]
_LAYERED = len(_STEPS)  # is added to the first byte of a block with two layers
_MOST_LAYERED_INDEX = 126  # a first byte of 255 marks a `framing.pair`
_MOST_BYTES_SAVED = BLOCK // 32  # by the next coarser step: a quarter of a bit on each coefficient

_Key = TypeVar("_Key")


def encode(block: Samples, step: float, target_bytes: int = MAX_BYTES) -> bytes:
    """Codes a block with a step no larger than `step`, or with the smallest that fits `target_bytes`.

    Given a target, the step is capped so that the block stays intelligible. Hiss or an onset may then take more bytes.
    """
    spectrum = dct(np.asarray(block, np.float32))
    most_bytes, coarsest = MAX_BYTES, len(_STEPS)
    if target_bytes < MAX_BYTES:
        most_bytes = max(target_bytes, _MOST_PAIRED_BYTES)
        coarsest = _index_below(_COARSEST_STEP_PER_RMS * _quieter_half_rms(spectrum))
    index = min(_index_below(step), coarsest)
    while index < len(_STEPS):
        first, packed = index, pack(BOOK, spectrum, _STEPS[index])
        if packed is None and target_bytes >= MAX_BYTES and index <= _MOST_LAYERED_INDEX:
            first, packed = _LAYERED + index, pack_layers(spectrum, _STEPS[index])
        if packed is None:
            index += 1
        elif (excess := 1 + len(packed) - (target_bytes if index < coarsest else most_bytes)) > 0:
            is_layered = first != index  # then the next step may need only one layer, and so save far more
            index = index + 1 if is_layered else max(index + 1, min(index + excess // _MOST_BYTES_SAVED, coarsest))
        else:
            return bytes([first]) + packed
    raise ValueError("not a block of sound")


def has_pre_echo(block: Samples, coded: bytes) -> bool:
    """Whether an onset's coding noise drowns the quiet half of the block, even at the largest size allowed."""
    if len(coded) < _MOST_PAIRED_BYTES - 2 * _MOST_BYTES_SAVED:
        return False
    return step_of(coded) > 1.5 * _COARSEST_STEP_PER_RMS * _quieter_half_rms(dct(np.asarray(block, np.float32)))


def decode(coded: bytes, dtype: DTypeLike = np.float32) -> Samples:
    """The block, or silence for no bytes. Raises ValueError if the bytes cannot have come from `encode`."""
    if blocks := decode_each({0: coded}, dtype):
        return blocks[0]
    raise ValueError("not a coded block")


def decode_each(coded_blocks: Mapping[_Key, bytes], dtype: DTypeLike = np.float32) -> dict[_Key, Samples]:
    """Decodes a batch, for little more than the cost of one block. Invalid blocks are left out."""
    if not coded_blocks:
        return {}
    spectra = np.zeros((len(coded_blocks), BLOCK), np.float32)
    valid = [not coded or _unpack(coded, into) for coded, into in zip(coded_blocks.values(), spectra, strict=True)]
    return dict(compress(zip(coded_blocks, idct(spectra.astype(dtype, copy=False)), strict=True), valid))


def step_of(coded: bytes) -> float:
    """Infinite for bytes that name none."""
    return _STEPS[coded[0] % _LAYERED] if coded and coded[0] <= _LAYERED + _MOST_LAYERED_INDEX else math.inf


def _unpack(coded: bytes, spectrum: Samples) -> bool:
    if coded[0] < _LAYERED:
        return unpack(BOOK, coded[1:], step_of(coded), spectrum)
    return step_of(coded) < math.inf and unpack_layers(coded[1:], step_of(coded), spectrum)


def _quieter_half_rms(spectrum: Samples) -> float:
    """The error is spread over the whole block, but each half may go out in a different frame."""
    halves = idct(spectrum * _PASSBAND).reshape(2, -1)
    return math.sqrt(min(np.vecdot(halves, halves).tolist()) * 2 / BLOCK)


def _index_below(step: float) -> int:
    return max(bisect_right(_STEPS, step) - 1, 0)


class NoiseFloor:
    """Minimum tracking of a microphone's rms above 100 Hz. Detail far below this floor is not worth sending."""

    _RISE = 10 ** (0.1 * BLOCK / RATE_HZ / 20)  # 0.1 dB a second: slow enough to outlast minutes of talk
    _LEAST = 2.0**-21  # anything quieter than the best of converters is a muted input, not a room
    _BATCH = 16  # until `rms` is read, blocks are measured this many at a time, for little more than the cost of one

    def __init__(self) -> None:
        self._unmeasured: list[Samples] = []
        self._rms = math.inf

    @property
    def rms(self) -> float:
        if self._unmeasured:
            self._measure()
        return self._rms if self._rms < math.inf else self._LEAST

    def update(self, block: Samples) -> None:
        self._unmeasured.append(block)
        if len(self._unmeasured) == self._BATCH:
            self._measure()

    def excess_db(self, blocks: Samples) -> float:
        """How far those blocks are above it."""
        in_band = dct(blocks)[:, _LOW_BIN:]
        rms = math.sqrt(float(np.vecdot(in_band, in_band).mean()) / BLOCK)
        return 20 * math.log10(max(rms / self.rms, 1))

    def _measure(self) -> None:
        in_band = dct(np.array(self._unmeasured))[:, _LOW_BIN:]
        self._unmeasured.clear()
        for energy in np.vecdot(in_band, in_band).tolist():
            if (rms := math.sqrt(energy / BLOCK)) > self._LEAST:
                self._rms = min(self._rms * self._RISE, rms)
