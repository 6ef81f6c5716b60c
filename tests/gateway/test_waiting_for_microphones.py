"""The wait for silent microphones is only for a quorum, has an alarm, holds no other meeting up, and ends."""

from unittest.mock import patch

import pytest

from micmesh.gateway import attendance
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.shortfall import unheard_in
from micmesh.web.alarms import Alarm
from tests.gateway.tracked_room import TrackedRoom, spans_of

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

_MOST = (2, 3, 4, 5)  # of the room's six


def switch_off(room: StubbedRoom, nodes: tuple[int, ...]) -> None:
    for node in nodes:
        room.strike(do="kill", target=node)


def is_tracked_until(room: TrackedRoom, closed_s: float) -> bool:
    (first_s, stop_s), *more = spans_of(room.served())
    return not more and first_s < 4 and stop_s > closed_s - 0.5 and not unheard_in([room.staff.meeting])


def test_a_flat_battery_holds_nothing_up() -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(5)
        switch_off(room, (3,))
        room.run(10)
        assert is_tracked_until(room, room.close_and_save(within_s=5))


@pytest.mark.parametrize("restarts", [False, True], ids=["one gateway", "its successor"])
def test_a_meeting_waits_for_most_of_its_microphones_until_they_are_marked_as_off(restarts: bool) -> None:
    with TrackedRoom(nodes=6) as room:
        room.run(5)
        switch_off(room, _MOST)
        room.run(5)
        room.staff.close()
        closed_s = room.world.now_s
        if restarts:
            room.strike(do="kill", target="gateway", for_s=1)
        room.run(50)
        assert room.gateway.owed_from < STARTED_AT + 9
        assert "waits for 4 microphones" in room.gateway.alarms.current(room.now)[Alarm.SAVING_BEHIND]
        for member in room.gateway.listening.members[2:]:
            room.gateway.listening.off.mark(member)
        room.run(20)
        assert room.gateway.owed_from > STARTED_AT + closed_s and is_tracked_until(room, closed_s)
        assert Alarm.SAVING_BEHIND not in room.gateway.alarms.current(room.now)


def test_the_wait_ends_by_itself_while_the_other_nodes_still_have_the_sound() -> None:
    with patch.object(attendance, "PATIENCE_S", 50), TrackedRoom(nodes=6) as room:
        room.run(5)
        switch_off(room, _MOST)
        room.run(5)
        closed_s = room.close_and_save(within_s=70)
        assert room.world.now_s > closed_s + 45 and is_tracked_until(room, closed_s)


@pytest.mark.parametrize("stop", ["close", "mute"])
def test_microphones_that_were_put_away_while_the_room_did_not_listen_are_not_waited_for(stop: str) -> None:
    with TrackedRoom(nodes=6) as room:
        room.run(5)
        getattr(room.staff, stop)()
        room.run(6)
        switch_off(room, _MOST)
        room.run(40)
        room.staff.open() if stop == "close" else room.staff.unmute()
        room.run(8)
        room.close_and_save(within_s=15)


def test_answers_that_are_lost_leave_no_holes_in_a_track_that_is_fetched_long_afterwards() -> None:
    with TrackedRoom(loss=0.1) as room:
        room.run(3)
        room.strike(do="partition", target="gateway", for_s=60)
        room.run(62)
        assert is_tracked_until(room, room.close_and_save(within_s=90))
