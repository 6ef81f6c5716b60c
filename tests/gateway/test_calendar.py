"""A gateway whose machine has another time than its predecessor's keeps the room's."""

from itertools import pairwise

import pytest

from micmesh.events import Frame, Saved
from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.plan import GATEWAY_ID


def set_the_machines_clocks(room: StubbedRoom, ahead_s: float) -> None:
    room.world.clocks_ahead_s.update(dict.fromkeys((GATEWAY_ID, STANDBY_SEAT), ahead_s))


@pytest.mark.parametrize("ahead_s", [-75, 0.5, 86_400])
def test_a_restart_with_another_time_leaves_no_gap_and_dates_every_frame_as_before(ahead_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        set_the_machines_clocks(room, ahead_s)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        room.run(7)
        times = sorted(frame.captured_at for frame, _ in room.frames if not frame.lost)
        assert max(later - earlier for earlier, later in pairwise(times)) < 0.1
        assert room.now - 0.4 < times[-1] < room.now
        saved = {(it.stream, it.seq) for it in room.archived() if isinstance(it, Saved)}
        assert saved >= {(it.stream, it.seq) for it, at in room.frames if at < room.now - 1}


def test_a_standby_takes_the_rooms_time_before_it_is_needed() -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(5)
        set_the_machines_clocks(room, 75)
        room.world.restart(GATEWAY_ID + STANDBY_SEAT - room.world.faults.observer.gateway)
        room.run(6)
        struck_at = room.now
        room.strike(do="kill", target="gateway")
        room.run(5)
        assert room.recovery_s(struck_at) < 3 and room.frames[-1][0].captured_at < room.now


def test_after_a_blackout_no_new_frame_is_dated_before_an_old_one() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        set_the_machines_clocks(room, -86_400)
        room.strike(do="kill", target="gateway", for_s=1)
        room.strike(do="kill", target="any", count=6, for_s=1)
        before = len(room.frames)
        room.run(14)
        old, new = (
            [it.captured_at for it, _ in part if not it.lost] for part in (room.frames[:before], room.frames[before:])
        )
        assert min(new) > max(old)
        assert any(isinstance(it, Frame) and it.captured_at > min(new) for it in room.archived())
