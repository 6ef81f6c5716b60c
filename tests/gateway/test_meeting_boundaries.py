"""No talker passes from one meeting into the next."""

import pytest

from micmesh.events import SameTalker
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.staff import listening_from_boot

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize("is_told_first", [True, False], ids=["before it leads", "once it leads"])
def test_a_meeting_that_opens_while_the_gateway_is_away_gets_none_of_the_last_ones_talkers(is_told_first: bool) -> None:
    with StubbedRoom(talkers=2) as room:
        staff = listening_from_boot(room)
        room.run(8)
        earlier, gone = {frame.stream for frame, _ in room.frames}, room.gateway
        room.strike(do="kill", target="gateway", for_s=6)
        room.run(3)
        staff.is_connected, opened_at = False, room.now
        staff.close()
        staff.open()
        room.run(3.01)
        while not (is_told_first or room.gateway.leads):
            room.run(0.01)
        assert room.gateway is not gone and room.gateway.leads != is_told_first
        staff.is_connected = True
        staff.tell()
        room.run(15)
        later = {frame.stream for frame, _ in room.frames if frame.captured_at > opened_at}
        links = [event for event, _ in room.notices if isinstance(event, SameTalker)]
        assert len(earlier) == len(later) == 2 and not earlier & later
        assert not [link for link in links if link.stream in later]
