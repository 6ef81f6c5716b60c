"""What a node can still give the gateway from just before its sound broke off."""

from typing import cast

import numpy as np
import pytest

from micmesh.dsp.codec.framing import join_halves
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.protocol.station import Capture
from micmesh.protocol.timesync.timekeeper import Timekeeper

TONE = np.sin(0.2 * np.arange(40 * BLOCK), dtype=np.float32)[None] / 10


class RoomClock:
    def room_s(self, local_s: float) -> float:
        return local_s

    def local_s(self, room_s: float) -> float:
        return room_s


@pytest.mark.parametrize("spare", [-40, 40, 400])
def test_a_frame_that_was_recorded_whole_before_a_pause_is_not_lost(spare: int) -> None:
    capture = CaptureBuffer(cast(Timekeeper, RoomClock()))
    broke_at = 5 * BLOCK + FRAME_OFFSET + spare
    for start, stop in ((0, 5 * BLOCK + 100), (5 * BLOCK + 100, broke_at), (30 * BLOCK, 40 * BLOCK)):
        capture.record(Capture(start, TONE[:, start:stop]))
        list(capture.cut())
    assert capture.replay(5) is None
    if spare < 0:
        assert capture.replay(4) is None
    else:
        frame = capture.replay(4)
        assert frame is not None
        np.testing.assert_allclose(frame, join_halves(*TONE.reshape(-1, BLOCK)[4:6]), atol=0.01)
