"""After a power cut of the gateway and every node, the talkers' voices come back from the gateway's journal."""

from unittest.mock import Mock, patch

import numpy as np
import pytest

from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.events import SameTalker, Talkers
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.staff import listening_from_boot


@pytest.mark.parametrize("is_the_same_meeting", [True, False])
def test_a_talker_is_linked_across_a_blackout_of_everything_but_not_into_another_meeting(
    is_the_same_meeting: bool,
) -> None:
    voice = Mock(vector=np.eye(DIMENSIONS, dtype=np.float32)[0], speech_log_odds=9.0)  # the stubbed first talker's
    net = Mock(in_slices=lambda _: [None, voice])
    with StubbedRoom(talkers=1) as room, patch("micmesh.gateway.failover.voices.trained_net", lambda: net):
        staff = listening_from_boot(room)
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=1)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(1.1)
        if not is_the_same_meeting:
            staff.close()
            staff.open()
        room.run(12)
        talkers = Talkers(event for event, _ in room.notices if isinstance(event, SameTalker))
        first, last = (talkers.of(frame.stream) for frame, _ in (room.frames[0], room.frames[-1]))
        assert (first == last) == is_the_same_meeting
