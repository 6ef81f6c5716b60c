"""Two consecutive signals make the frame between them, in whatever order they come."""

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.codec.framing import decode_frame, pair
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET
from micmesh.protocol.fallback import Fallbacks
from micmesh.protocol.messages import Signal

SOUND = np.asarray(np.sin(np.arange(3 * BLOCK) / 7) / 10, np.float32)
SIGNALS = [Signal(slot, codec.encode(block, 1e-3)) for slot, block in enumerate(SOUND.reshape(3, BLOCK))]


def test_a_repaired_block_completes_the_frames_on_both_sides() -> None:
    fallbacks = Fallbacks()
    assert not [*fallbacks.hear(4, SIGNALS[0]), *fallbacks.hear(4, SIGNALS[2]), *fallbacks.hear(5, SIGNALS[1])]
    frames = dict(fallbacks.hear(4, SIGNALS[1]))
    heard = np.concatenate([decode_frame(frames[slot]) for slot in (0, 1)])
    assert (heard - SOUND[FRAME_OFFSET:-FRAME_OFFSET]).std() < 1e-3 / 3


def test_a_blend_of_microphones_is_no_fallback() -> None:
    fallbacks = Fallbacks()
    assert not [*fallbacks.hear(4, SIGNALS[0]), *fallbacks.hear(4, Signal(1, SIGNALS[1].coded, fused=True))]


def test_a_pair_of_junk_is_refused() -> None:
    with pytest.raises(ValueError, match="not a coded block"):
        decode_frame(pair(b"\xff\x01", SIGNALS[0].coded))
