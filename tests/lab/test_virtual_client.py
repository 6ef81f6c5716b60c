"""A virtual run's record has its `saved` and its ends in the order in which the live API would give them."""

import pytest

from micmesh.events import End, Event, Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.client import VirtualClient
from tests.test_stitching import frames


@pytest.mark.slow
def test_the_saved_of_rescued_frames_are_recorded_in_order_and_none_is_left_out() -> None:
    with StubbedRoom(talkers=1, loss=0.15) as room:
        room._room.order_the_saved()
        room.run(2)
        room.strike(do="kill", target="archive", count=3, for_s=3.9)
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=0.3, disk="empty")
        stream, last = room.frames[-1][0].stream, room.frames[-1][0].seq
        room.run(6)
        seqs = [it.seq for it, _ in room.notices if isinstance(it, Saved) and it.stream == stream]
        assert seqs == [*range(last + 1)]


@pytest.mark.parametrize(("has_had", "is_hidden"), [(1, True), (2, False)], ids=["still lacking", "since made good"])
def test_an_end_waits_only_for_frames_that_another_gateway_published(has_had: int, is_hidden: bool) -> None:
    stream, got, end = frames("7-a", 4), list[Event](), End("r", "7-a", 3)
    client = VirtualClient(got.append)
    client.miss(stream[1:2])
    client.hear([*stream[:has_had], end])
    assert (end not in got) == is_hidden
