"""Filtered blocks: a block goes through a gain for each of 16 bands, and is then rounded with one step.

That is the same as rounding each band with a step of its own, which is how it is done. The block carries its filter,
so `codec.decode` undoes it, and gives the microphone again with its coding noise where no Wiener filter minds it.

A *narrow* block has only the level of each band above 1.6 kHz, and decodes to noise of that level there.

    byte 0      MARK
    byte 1      the index in `STEPS` of the finest step
    byte 2      the index of the highest level of a narrow block, or WIDE
    8 bytes     4 bits for each band: by how many 3 dB its step is above the finest, or its level below the highest
    the rest    the entropy coder's words

Such blocks are only for the air. `framing.storable` codes them anew for the archive. `filtered_reference.py` is the
numpy reference of `filtered.h`.
"""

import numpy as np
from msgspec import Struct

from micmesh.dsp.codec import STEPS, _codec
from micmesh.dsp.primitives.units import Floats, Samples

EDGES = np.array([0, 12, 32, 64, 96, 128, 160, 208, 256, 320, 384, 480, 576, 704, 832, 928, 1024])  # in bins of 7.8 Hz
BANDS, LOW_BANDS = 16, 7
MARK = WIDE = 255
HEADER_BYTES = 3 + BANDS // 2


class BandFilter(Struct, frozen=True):
    step_indices: bytes  # in `STEPS`, for each band: the room's one step over the band's gain
    is_narrow: bool = False
    must_match: bool = False  # bands are made finer until the block can stand in for its microphone


def step_indices(steps: Floats) -> bytes:
    """Returns the index of the nearest of `STEPS`, for each of these."""
    return bytes(np.rint(4 * np.log2(steps / STEPS[0])).clip(0, len(STEPS) - 1).astype(np.uint8))


def encode(block: Samples, by: BandFilter, finest_step: float, most_bytes: int) -> tuple[bytes, bool] | None:
    """Returns the coded block, and whether it is too rough to stand in for its microphone.

    A loud block gets coarser steps, so that it takes three quarters of `most_bytes`. The filter's error is greater then
    too. Returns None for digital silence, or if the block needs over `most_bytes` to be enough like its microphone.
    """
    samples = np.ascontiguousarray(block, np.float32)
    return _codec.encode_filtered(samples, by.step_indices, by.is_narrow, by.must_match, finest_step, most_bytes)


def is_filtered(coded_block: bytes) -> bool:
    return len(coded_block) > 0 and coded_block[0] == MARK
