"""A starved tracker skips slots. Whatever waits for a second look at them must not wait for the shortage to end."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from unittest.mock import Mock

import pytest

from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.events import Frame
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.coordinator.coordinator import Coordinator
from tests.gateway.staff import listening_from_boot
from tests.node.test_starvation import stall

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

STARVED_FROM_S, WAITS_S = 8, 90
Story = Callable[[StubbedRoom], float]  # it returns the time up to which all must be saved


@contextmanager
def starved_room(seed: int) -> Iterator[StubbedRoom]:
    """Each node waits 50 ms for a processor, and each refresh of either tracker takes half a second."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(stubs._ScriptedHead, "overload", Mock(), raising=False)
        stall(patch, seed, (STARVED_FROM_S, math.inf), 0.05, 0.5, [(Coordinator, "_refresh"), (PlaceFinder, "refresh")])
        with StubbedRoom(talkers=1, standby_gateway=True) as room:
            yield room


def live_frames(story: Story, seed: int) -> list[Frame]:
    with starved_room(seed) as room:
        until = story(room)
        since = room.now
        room.run(WAITS_S)
        assert room.node(0)._plans.starvation.is_room_starved
        assert room.gateway.owed_from >= until
    return [frame for frame, _ in room.frames if frame.captured_at > since + 10]


def is_whole(live: list[Frame]) -> bool:
    return len(live) > 0.98 * (WAITS_S - 10) / 0.064 and len({frame.stream for frame in live}) == 1


def assert_it_is_saved_and_the_present_goes_on(story: Story) -> None:
    """One room's late share varies from 7 to 11% by its waits alone, so that is taken over four."""
    rooms = [live_frames(story, seed) for seed in range(1, 5)]
    assert is_whole(rooms[0])
    assert sum(frame.late for live in rooms for frame in live) < 0.1 * sum(map(len, rooms))


def erase_after_a_takeover(room: StubbedRoom) -> float:
    staff = listening_from_boot(room)
    room.run(14)
    room.strike(do="kill", target="gateway", for_s=200)
    room.run(4)
    staff.forget(999)
    return room.now


def close_and_open(room: StubbedRoom) -> float:
    staff = listening_from_boot(room)
    room.run(16)
    staff.close()
    closed_at = room.now
    room.run(1)
    staff.open()
    return closed_at - 0.5


def test_an_erasure_after_a_takeover_does_not_wait_for_the_shortage_to_end() -> None:
    assert_it_is_saved_and_the_present_goes_on(erase_after_a_takeover)


def test_a_closed_meeting_is_saved_while_the_next_one_listens() -> None:
    assert_it_is_saved_and_the_present_goes_on(close_and_open)


def has_a_stream_within_10_s(seed: int) -> bool:
    """Returns whether the next meeting's first 10 s have a frame. The room stops as soon as they have."""
    with starved_room(seed) as room:
        close_and_open(room)
        since = room.now
        while room.now < since + WAITS_S:
            room.run(1)
            if any(since < frame.captured_at <= since + 10 for frame, _ in room.frames):
                return True
    return False


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="KD4: in one room of twelve it begins later")
def test_the_next_meetings_talker_always_has_a_stream_within_10_s() -> None:
    """Any change of timing draws the rooms anew, so there are enough of them that one shows it."""
    if not all(has_a_stream_within_10_s(seed) for seed in range(2, 100)):
        pytest.fail("some of that talker's frames are missing")
