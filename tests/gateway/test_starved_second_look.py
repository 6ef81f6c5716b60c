"""A starved tracker skips slots. Whatever waits for a second look at them must not wait for the shortage to end."""

import math
from collections.abc import Iterator
from unittest.mock import Mock

import pytest

from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.coordinator.coordinator import Coordinator
from tests.gateway.staff import listening_from_boot
from tests.node.test_starvation import stall

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

STARVED_FROM_S, WAITS_S = 8, 90


@pytest.fixture
def room(monkeypatch: pytest.MonkeyPatch) -> Iterator[StubbedRoom]:
    """Each node waits 50 ms for a processor, and each refresh of either tracker takes half a second."""
    monkeypatch.setattr(stubs._ScriptedHead, "overload", Mock(), raising=False)
    stall(monkeypatch, 1, (STARVED_FROM_S, math.inf), 0.05, 0.5, [(Coordinator, "_refresh"), (PlaceFinder, "refresh")])
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        yield room


def assert_it_is_saved_and_the_present_goes_on(room: StubbedRoom, until: float) -> None:
    since = room.now
    room.run(WAITS_S)
    assert room.node(0)._plans.starvation.is_room_starved
    assert room.gateway.owed_from >= until
    live = [frame for frame, _ in room.frames if frame.captured_at > since + 10]
    assert len(live) > 0.98 * (WAITS_S - 10) / 0.064 and len({frame.stream for frame in live}) == 1
    assert sum(frame.late for frame in live) < 0.1 * len(live)


def test_an_erasure_after_a_takeover_does_not_wait_for_the_shortage_to_end(room: StubbedRoom) -> None:
    staff = listening_from_boot(room)
    room.run(14)
    room.strike(do="kill", target="gateway", for_s=200)
    room.run(4)
    staff.forget(999)
    assert_it_is_saved_and_the_present_goes_on(room, room.now)


def test_a_closed_meeting_is_saved_while_the_next_one_listens(room: StubbedRoom) -> None:
    staff = listening_from_boot(room)
    room.run(16)
    staff.close()
    closed_at = room.now
    room.run(1)
    staff.open()
    assert_it_is_saved_and_the_present_goes_on(room, closed_at - 0.5)
