"""Frames from blocks: a stream's frame n is the second half of block n and the first half of block n + 1.

This offset gives the filter half a block of look-ahead. Frames aligned with blocks would need a whole block.
"""

import struct

import numpy as np

from micmesh.dsp import codec
from micmesh.dsp.codec import _codec
from micmesh.dsp.codec.filtered import is_filtered
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ, SLOT_S, Samples

_PAIR = struct.Struct(">BH")  # a first byte that no plain block has, and the length of the earlier block
_PAIR_MARK = 255
_RECODING_STEP_PER_RMS = 0.02


def frame_start_s(slot: int) -> float:
    """In room time."""
    return slot * SLOT_S + FRAME_OFFSET / RATE_HZ


def join_halves(earlier: Samples, later: Samples) -> Samples:
    """The frame in two consecutive blocks, or equally the block in two consecutive frames."""
    return np.concatenate([earlier[FRAME_OFFSET:], later[:FRAME_OFFSET]])


def passthrough_frame(earlier: Samples, later: Samples) -> Samples:
    """One microphone's frame from two consecutive blocks, high-passed to match the filtered frames around it."""
    frame = np.empty(BLOCK, np.float32)
    _codec.passthrough_into(np.ascontiguousarray(earlier, np.float32), np.ascontiguousarray(later, np.float32), frame)
    return frame


def pair(earlier: bytes, later: bytes) -> bytes:
    """Two coded blocks as one frame, with no second round of coding noise."""
    return _PAIR.pack(_PAIR_MARK, len(earlier)) + earlier + later


def unpair(coded: bytes) -> tuple[bytes, bytes] | None:
    """None for a frame that was coded whole."""
    if len(coded) < _PAIR.size or coded[0] != _PAIR_MARK:
        return None
    cut = _PAIR.size + _PAIR.unpack_from(coded)[1]
    return coded[_PAIR.size : cut], coded[cut:]


def decode_frame(coded: bytes) -> Samples:
    """A frame that was coded whole, or as a `pair`. Raises ValueError if it is neither."""
    frame = np.empty(BLOCK, np.float32)
    _codec.frame_into(coded, frame)
    return frame


def storable(coded: bytes) -> bytes:
    """Returns the frame as it is, or coded anew if it is too long for a datagram or pairs a filtered block.

    Raises ValueError if such a frame cannot be decoded.
    """
    blocks = unpair(coded) or ()
    if any(map(is_filtered, blocks)):
        samples = passthrough_frame(*map(codec.decode, blocks))
    elif len(coded) > codec.MAX_BYTES:
        samples = decode_frame(coded)
    else:
        return coded
    return codec.encode(samples, _RECODING_STEP_PER_RMS * float(samples.std()))
