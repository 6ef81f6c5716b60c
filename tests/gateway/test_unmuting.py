"""How streams begin after an unmute."""

from unittest.mock import patch

from msgspec.structs import replace

from micmesh.gateway.failover.lease import Lease
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import Link
from micmesh.protocol.messages import BackfillFrame, Signal, Unrecorded
from tests.gateway.staff import listening_from_boot


def test_no_stream_begins_with_a_lost_frame_though_a_head_made_one_before_any_node_had_come_on() -> None:
    with StubbedRoom(talkers=2, loss=0) as room:
        staff, send = listening_from_boot(room), Link.send
        room.run(3)
        staff.mute()
        room.run(4)

        def come_on_late(link, topic, message):
            if not isinstance(message, Signal | BackfillFrame) or message.slot >= room.gateway.listening.first_slot + 5:
                send(link, topic, message)
            elif isinstance(message, Signal):
                send(link, topic, replace(message, smeared=True))
            else:
                send(link, topic, Unrecorded(message.slot, 1))

        unmuted_at = staff.unmute().date
        with patch.object(Link, "send", come_on_late):
            with patch.object(Lease, "permits", lambda *_: False):  # so the first frame becomes overdue
                room.run(0.8)
            room.run(4)
        assert len({it.stream for it, _ in room.frames if it.captured_at > unmuted_at}) == 2
        assert not any(it.lost for it, _ in room.frames)
