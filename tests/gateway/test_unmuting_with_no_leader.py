"""The proxy takes an unmute on the word of a standby and the archive, so the room must then be recorded."""

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_split_rooms import with_a_proxy_on_each_side


@pytest.mark.slow
@pytest.mark.parametrize("was_muted", [False, True])
def test_what_is_said_while_a_standby_waits_is_fetched_later(was_muted: bool) -> None:
    with StubbedRoom(nodes=7, talkers=1, standby_gateway=True) as room:
        staff = listening_from_boot(room)
        room.run(3)
        with with_a_proxy_on_each_side():
            room.strike(do="kill", target="gateway")
            room.strike(do="kill", target="any", count=4, for_s=20)
            for order in (staff.mute, staff.unmute):
                room.run(2)
                if was_muted:
                    order()
            said_at = room.now + 8
            room.run(16)
        room.run(20)
        assert any(abs(frame.captured_at - said_at) < 0.1 and not frame.lost for frame, _ in room.frames)
