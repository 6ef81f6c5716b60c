"""A head marks the microphone with which it covers a risk between turns. That must raise no alarm."""

import pytest
from msgspec.structs import replace

from micmesh.events import Frame
from tests.trust.watched_room import WatchedRoom


@pytest.mark.parametrize(("active", "is_trouble"), [(0.1, False), (0.5, True)])
def test_degraded_frames_are_trouble_unless_a_head_has_judged_their_talker_silent(active, is_trouble):
    class Room(WatchedRoom):
        def _receive(self, event, at):
            super()._receive(replace(event, degraded=True, active=active) if isinstance(event, Frame) else event, at)

    with Room() as room:
        room.run(5)
        assert ("frames_degraded" in room.status.alarms) == is_trouble
