"""A node that is told to stop first writes the sound that no gateway has settled, and knows what its disk refused."""

import math
from pathlib import Path

import pytest

from micmesh.events import Gap
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Remove
from tests.gateway.tracked_room import TrackedRoom, spans_of

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

NODES = range(4)


def have_the_nodes_write(room: StubbedRoom) -> float:
    """Returns the most that any of them has not got onto its disk."""
    world = room.world
    for node in NODES:
        for effect in room.node(node).write_the_unsettled(world.processes[node].clock.local_s(world.now_s)):
            assert isinstance(effect, Append | Remove)
            world.disks[node].submit(effect)
    room.run(0.05)
    return max(room.node(node).unwritten_s for node in NODES)


def switch_all_off_and_on(room: StubbedRoom) -> None:
    room.strike(do="kill", target="any", count=len(NODES), for_s=3)
    room.strike(do="kill", target="gateway", for_s=3)
    room.run(15)


def test_the_room_track_of_an_open_meeting_reaches_up_to_a_stop() -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(8)
        stopped_s = room.world.now_s
        assert have_the_nodes_write(room) == 0
        switch_all_off_and_on(room)
        room.close_and_save()
        assert spans_of(room.served())[0][1] > stopped_s - 0.2


def test_what_a_full_disk_has_refused_is_counted_and_is_written_once_there_is_room() -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(4)
        for node in NODES:
            room.world.disks[node].capacity_bytes = 0
        room.strike(do="pause", target="archive", count=3, for_s=17)
        room.run(15)
        stopped_s = room.world.now_s
        assert 15 < have_the_nodes_write(room) < 22
        for node in NODES:
            room.world.disks[node].capacity_bytes = math.inf
        assert have_the_nodes_write(room) == 0
        switch_all_off_and_on(room)
        room.close_and_save()
        assert spans_of(room.served())[0][1] > stopped_s - 0.2


def stop_with_every_disk_full(room: TrackedRoom) -> None:
    """The nodes then get room and the gateway does not, so only some of a stream's later frames survive."""
    room.run(4)
    for disk in room.world.disks.values():
        disk.capacity_bytes = 0
    room.strike(do="pause", target="archive", count=3, for_s=17)
    room.run(15)
    have_the_nodes_write(room)
    for node in NODES:
        room.world.disks[node].capacity_bytes = math.inf
    have_the_nodes_write(room)
    room.strike(do="kill", target="any", count=len(NODES), for_s=3)
    room.strike(do="kill", target="gateway", for_s=3)
    room.run(1)
    room.world.disks[GATEWAY_ID].capacity_bytes = math.inf
    room.run(15)
    room.close_and_save()


def test_an_export_calls_no_frame_damaged_that_no_disk_took_and_whose_sound_it_has(tmp_path: Path) -> None:
    """FD1."""
    with TrackedRoom(talkers=1) as room:
        stop_with_every_disk_full(room)
        summary = room.export(tmp_path / "out")
    assert not summary["damaged"]
    assert any("in another of the same talker's" in sentence for sentence in summary["missing"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FD1: a hole that was never saved looks like a loss")
def test_history_calls_no_frame_damaged_that_was_never_saved() -> None:
    with TrackedRoom(talkers=1) as room:
        stop_with_every_disk_full(room)
        events = [event for page in room.memory.read_back("stubbed") for event in page.events]
    assert not any(isinstance(event, Gap) and event.why == "damaged" for event in events)


def test_nothing_is_written_of_a_meeting_that_is_saved() -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(8)
        room.close_and_save()
        world = room.world
        for node in NODES:
            assert not room.node(node).write_the_unsettled(world.processes[node].clock.local_s(world.now_s))
