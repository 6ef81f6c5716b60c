"""A node does not deny, sketch as silence, or fail to erase sound that its bridge has yet to bring."""

import math
from unittest.mock import Mock

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.node.sender.erasure import Eraser
from micmesh.node.sender.sketcher import Sketcher
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Erase
from micmesh.protocol.messages.groups import NO_SOUND

TIME = Mock(room_s=float, local_s=float)


def buffer(awaited_from_s):
    it = CaptureBuffer(TIME)
    it.delivered_until_s, it.awaited_from_s = 100.0, awaited_from_s
    return it


@pytest.mark.parametrize(("awaited_from_s", "is_owed"), [(99, True), (125, False), (math.inf, False)])
def test_only_sound_that_cannot_come_is_given_up(awaited_from_s, is_owed):
    capture, slot = buffer(awaited_from_s), round(110 / SLOT_S)
    assert (capture.first_awaited_slot(130) <= slot) == is_owed
    assert Sketcher(Mock(me=0), Mock(), TIME, capture, Mock()).past_sketch(slot) == (None if is_owed else NO_SOUND)


def test_an_erasure_is_repeated_until_its_sound_has_come():
    eraser = Eraser(TIME, erase := Mock(), capture := buffer(99))
    for capture.delivered_until_s in 100, 112, 129, 130:
        eraser.receive(Heard(0, Mock(Erase, unix_now=130, sound=[(110, 115)]), 130))
    assert erase.call_count == 3
