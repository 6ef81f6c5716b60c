"""Transform codec: one DCT per block, a uniform quantiser with one step for all coefficients, and an ANS entropy coder.

The coding error is white, with the known power step^2 / 12, which a multichannel filter can treat as sensor noise.
Blocks do not overlap, so coding adds no delay and a lost block does not affect its neighbours.

A block is (BLOCK,) samples. A coded block is one byte that indexes the step, then the entropy coder's words.
If a band is too loud for the coder at that step, the block has two layers, as `reference.py` says.
A member's block has a step for each band, as `filtered.py` says. `decode` takes either kind.
"""

import math
from collections.abc import Iterable, Mapping
from itertools import compress
from typing import TypeVar

import numpy as np

from micmesh.dsp.codec import _codec
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples

MAX_BYTES = 1160  # leaves room in a datagram for a frame's labels
FINE_STEP_PER_FLOOR = 0.5  # of a fine signal: adds 2% to the microphone's own noise

MOST_PAIRED_BYTES = MAX_BYTES // 2 - 2  # two such blocks fit in one frame
COARSEST_STEP_PER_RMS = 0.65  # leaves an error of 3.5%, so that the block still sounds like itself
STEPS: list[float] = [2.0 ** (index / 4 - 24) for index in range(128)]
LAYERED = len(STEPS)  # is added to the first byte of a block with two layers
MOST_LAYERED_INDEX = 126  # a first byte of 255 marks a `framing.pair`
MOST_BYTES_SAVED = BLOCK // 32  # by the next coarser step: a quarter of a bit on each coefficient
LEAST_SMEARED_BYTES = MOST_PAIRED_BYTES - 2 * MOST_BYTES_SAVED

_Key = TypeVar("_Key")


def encode(block: Samples, step: float, target_bytes: int = MAX_BYTES) -> bytes:
    """Codes a block with a step no larger than `step`, or with the smallest that fits `target_bytes`.

    Given a target, the step is capped so that the block stays intelligible. Hiss or an onset may then take more bytes.
    """
    return _codec.encode(np.ascontiguousarray(block, np.float32), step, target_bytes)


def has_pre_echo(block: Samples, coded: bytes) -> bool:
    """Whether an onset's coding noise drowns the quiet half of the block, even at the largest size allowed."""
    if len(coded) < LEAST_SMEARED_BYTES:
        return False
    return step_of(coded) > 1.5 * COARSEST_STEP_PER_RMS * _codec.quieter_half_rms(
        np.ascontiguousarray(block, np.float32)
    )


def decode(coded: bytes) -> Samples:
    """The block, or silence for no bytes. Raises ValueError if the bytes cannot have come from `encode`."""
    if blocks := decode_each({0: coded}):
        return blocks[0]
    raise ValueError("not a coded block")


def decode_each(coded_blocks: Mapping[_Key, bytes]) -> dict[_Key, Samples]:
    """Decodes a batch in one native call. Invalid blocks are left out."""
    blocks = np.empty((len(coded_blocks), BLOCK), np.float32)
    valid = _codec.decode_blocks([*coded_blocks.values()], blocks)
    return dict(compress(zip(coded_blocks, blocks, strict=True), valid))


def step_of(coded: bytes) -> float:
    """Infinite for bytes that name none."""
    return STEPS[coded[0] % LAYERED] if coded and coded[0] <= LAYERED + MOST_LAYERED_INDEX else math.inf


class NoiseFloor:
    """Minimum tracking of a microphone's rms above 100 Hz. Detail far below this floor is not worth sending."""

    _RISE = 10 ** (0.1 * BLOCK / RATE_HZ / 20)  # 0.1 dB a second: slow enough to outlast minutes of talk
    _LEAST = 2.0**-21  # anything quieter than the best of converters is a muted input, not a room

    def __init__(self) -> None:
        self.rms = self._LEAST
        self._most_rms = math.inf  # after the next block

    def update(self, block: Samples) -> None:
        if (rms := _codec.in_band_rms(block)) > self._LEAST:
            self.rms = min(self._most_rms, rms)
            self._most_rms = self.rms * self._RISE

    def excess_db(self, blocks: Iterable[Samples]) -> float:
        """How far those blocks are above it."""
        rms = math.sqrt(np.mean([_codec.in_band_rms(block) ** 2 for block in blocks]))
        return 20 * math.log10(max(rms / self.rms, 1))
