"""A nameless stream is for speech, and the tracker takes some noises for that."""

import math

import pytest

from micmesh.events import is_nameless
from micmesh.gateway.record.remarks import Remark
from micmesh.protocol.messages import Hearing
from tests.gateway.spoken_meeting import Script, by_stream, play


@pytest.mark.slow
def test_clatter_in_a_silent_room_gets_no_nameless_stream(tmp_path) -> None:
    script = Script(1)
    script.say("private", 0, 1)
    script.order("open", 30)
    _, history = play(script, tmp_path, nodes=8, talkers=2, size_m=[6, 5, 3], layout="boardroom", clatter_per_min=60)
    assert not [*filter(is_nameless, by_stream(history))]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="VN3: the tracker is as sure of this cough as of a word")
def test_nor_does_a_cough_that_was_detected_twice_in_a_board_room() -> None:
    remark = Remark()
    for detection in Hearing(100, 0x80, 98, (11, 10, 16), 0), Hearing(120, 0x01, 97, (11, 10, 16), 0):
        remark.add(detection, detection.slots)
    assert not remark.is_worth_a_stream(math.inf)
