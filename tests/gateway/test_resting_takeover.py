"""A takeover says that two streams have one talker. A successor of a talker who rests may have only their neighbour."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from micmesh.events import SameTalker
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.messages import Frame


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN28: it catches up on a bare microphone")
def test_no_successor_has_only_sound_in_which_its_head_heard_nothing_of_its_talker() -> None:
    def at_rest(*fields):
        return replace(Frame(*fields), coded=b"", active_percent=0)

    with patch.object(stubs, "Frame", at_rest), StubbedRoom(talkers=1) as room:
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=2)
        room.run(8)
    (successor,) = {it.stream for it, _ in room.notices if isinstance(it, SameTalker) and it.takeover}
    sounding = [it for it, _ in room.frames if it.stream == successor and it.audio]
    assert not sounding or any(it.active > 0.5 for it in sounding)
