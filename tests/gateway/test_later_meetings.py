"""A meeting that waits for its microphones, and the meeting that follows it."""

import pytest

from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.spans import Moments
from tests.gateway.staff import call_it_saved
from tests.gateway.tracked_room import TrackedRoom, spans_of

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def is_unsaved(room: TrackedRoom, since_s: float, until_s: float) -> bool:
    return Moments(room.gateway.unsaved).overlap(STARTED_AT + since_s, STARTED_AT + until_s)


def hold_a_meeting(room: TrackedRoom, for_s: float = 8) -> tuple[float, float]:
    """Returns when it opened and closed."""
    opened_s = room.world.now_s
    room.staff.open()
    room.run(for_s)
    room.staff.close()
    return opened_s, room.world.now_s


@pytest.mark.parametrize("restarts", [False, True], ids=["one gateway", "its successor"])
def test_it_still_waits_once_the_later_one_is_saved(restarts: bool) -> None:
    """ND8."""
    with TrackedRoom(nodes=8) as room:
        room.run(5)
        room.strike(do="partition", target="gateway", for_s=20)
        room.run(20)
        room.staff.close()
        room.run(1.5)
        for node in range(3, 8):  # their microphones are off by now, and the room track has yet to be fetched
            room.strike(do="partition", target=node, for_s=110)
        room.run(70)
        later = hold_a_meeting(room)
        room.run(10)
        assert not is_unsaved(room, *later)
        call_it_saved(room.staff)
        if restarts:
            room.strike(do="kill", target="gateway", for_s=1)
        room.run(20)
        assert is_unsaved(room, 8, 27)
        room.run(30)
        assert not is_unsaved(room, 3, later[1])
        assert not Moments([(4, 27)]) - spans_of(room.served())


def test_a_successor_waits_for_them_in_a_meeting_that_opens_while_they_are_still_cut_off() -> None:
    """ND9. They have missed the close, so they record the next meeting too."""
    with TrackedRoom(nodes=6, nodes_without_microphone=3) as room:
        room.run(5)
        for node in range(3, 6):
            room.strike(do="partition", target=node, for_s=100)
        room.run(5)
        room.staff.close()
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(15)
        opened_s, closed_s = hold_a_meeting(room)
        room.run(60)
        assert is_unsaved(room, opened_s + 1, closed_s - 1)
        room.run(50)
        assert not is_unsaved(room, 3, closed_s)
        assert not Moments([(opened_s + 1, closed_s - 1)]) - spans_of(room.served())


_NO_POWER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="ND10: a node with no power looks cut off")


def switch_off(room: TrackedRoom, nodes: range, *, says_farewell: bool, **keys: float) -> None:
    for node in nodes if says_farewell else ():
        for datagram in room.node(node).say_farewell():
            room.world._perform(node, datagram)
    room.run(0.1)
    for node in nodes:
        room.strike(do="kill", target=node, **keys)


@pytest.mark.parametrize("says_farewell", [True, pytest.param(False, marks=_NO_POWER)], ids=["stopped", "no power"])
@pytest.mark.parametrize("meeting", ["that meeting", "the next"])
def test_microphones_that_are_collected_before_the_close_hold_nothing_up(meeting: str, says_farewell: bool) -> None:
    with TrackedRoom(nodes=6) as room:
        room.run(5)
        switch_off(room, range(2, 6), says_farewell=says_farewell)
        room.run(8)
        room.staff.close()
        span = 3.0, room.world.now_s
        if meeting == "the next":
            room.run(10)
            span = hold_a_meeting(room)
        room.run(10 if says_farewell else 60)
        assert not is_unsaved(room, *span)
        assert not Moments([(span[0] + 1, span[1] - 1)]) - spans_of(room.served())


def test_a_farewell_does_not_end_the_wait_for_earlier_sound_that_only_those_nodes_have() -> None:
    with TrackedRoom(nodes=6) as room:
        room.run(5)
        for node in range(2, 6):
            room.strike(do="partition", target=node, for_s=20)
        room.run(20.2)
        switch_off(room, range(2, 6), says_farewell=True)
        room.run(8)
        room.staff.close()
        room.run(60)
        assert is_unsaved(room, 20, 22) and not is_unsaved(room, 31, 35)


def test_a_node_that_is_back_after_its_farewell_is_awaited_again() -> None:
    with TrackedRoom(nodes=6) as room:
        room.run(5)
        switch_off(room, range(2, 6), says_farewell=True, for_s=8)
        room.run(20)
        for node in range(2, 6):
            room.strike(do="partition", target=node, for_s=60)
        room.run(8)
        room.staff.close()
        room.run(30)
        assert is_unsaved(room, 32, 35)


def test_a_talkers_stream_does_not_wait_for_microphones_that_have_all_said_farewell() -> None:
    with TrackedRoom(nodes=6, nodes_without_microphone=3, talkers=1) as room:
        room.run(8)
        switch_off(room, range(3, 6), says_farewell=True)
        room.run(6)
        room.close_and_save(within_s=15)


def test_the_room_track_is_fetched_from_the_one_node_that_is_left() -> None:
    """Repeats to that lone keeper took all the air, so nothing was fetched or searched."""
    with TrackedRoom(nodes=6, talkers=1) as room:
        room.run(8)
        switch_off(room, range(1, 6), says_farewell=True)
        room.run(6)
        room.staff.close()
        closed_s = room.world.now_s
        room.run(10)
        assert not Moments([(4, closed_s - 1)]) - spans_of(room.served())
