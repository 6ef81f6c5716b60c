"""An expiry or a deletion reaches the stations' copies, and takes no new sound that a wrong clock has dated."""

from unittest.mock import Mock

import pytest

from micmesh.archive.expiry import Expiry
from micmesh.archive.replica import Retention, Rules
from micmesh.events import Frame
from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Listening, ListeningState
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.reached_date import ReachedDate
from micmesh.tombstones import Tombstone

NODES, KEPT_S, YEAR_S = 4, 20, 365 * 86_400
SEATS = GATEWAY_ID, STANDBY_SEAT


def stored(room: StubbedRoom) -> set[tuple[str, int]]:
    events = (it for server in room._room.archive.memory.servers for it in server.events("stubbed"))
    return {(it.stream, it.seq) for it in events if isinstance(it, Frame)}


def a_meeting(room: StubbedRoom) -> float:
    """Returns when it closed."""
    room.gateway.listening.set(ListeningState(1, "m", began := room.now, None), began)
    room.run(5)
    room.gateway.listening.set(ListeningState(2, "", began, closed := room.now), closed)
    room.run(3)
    return closed


def expire(room: StubbedRoom) -> None:
    union = room._room.archive.memory.open("stubbed")
    at_once(union.publish(Rules(retention=Retention(room.now, KEPT_S))))
    at_once(union.look())
    at_once(Expiry(union).remove(is_ordered=True))


def record_with_last_years_date(
    room: StubbedRoom, gateways_disk: str = "empty", nodes_disks: str = "empty"
) -> set[tuple[str, int]]:
    """The archive is away, and every station has rebooted. Then the power fails, and all is well."""
    room.world.clocks_ahead_s.update(dict.fromkeys(SEATS, -YEAR_S))
    room._room._client.term, before = 0, len(room.frames)
    room.strike(do="kill", target="archive", count=3, for_s=20)
    room.strike(do="kill", target="gateway", for_s=1, disk=gateways_disk)
    room.strike(do="kill", target="any", count=NODES, for_s=1, disk=nodes_disks)
    room.run(18)
    recorded = {(it.stream, it.seq) for it, _ in room.frames[before:] if not it.lost}
    room.run(1)
    room.world.clocks_ahead_s.clear()
    room.strike(do="kill", target="gateway", for_s=2)
    room.strike(do="kill", target="any", count=NODES, for_s=2)
    room.run(15)
    if len(recorded) < 100:
        pytest.fail("the room was meant to record")
    return recorded


def release_the_sound(room: StubbedRoom, *stations: int) -> None:
    """As journals, keepers and spools have some minutes after a meeting."""
    for files in (room.world.disks[it].files for it in stations):
        for name in [it for it in files if it != "deleted-until"]:
            del files[name]


def test_new_sound_that_is_dated_before_sound_that_has_expired_is_saved() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        a_meeting(room)
        room.run(KEPT_S + 15)
        expire(room)
        assert not stored(room)
        assert record_with_last_years_date(room) <= stored(room)


_FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="O42: a deletion names sound by its date")


@pytest.mark.parametrize("gateways_disk", ["kept", pytest.param("empty", marks=_FORGOTTEN)])
def test_a_gateway_that_boots_with_an_old_date_puts_no_new_sound_under_a_deletion(gateways_disk: str) -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        a_meeting(room)
        room._room.archive.memory.delete("stubbed", [Tombstone(0, room.now)])
        room.run(3)
        assert record_with_last_years_date(room, gateways_disk) <= stored(room)


def test_a_gateway_notes_a_deletion_once_its_disk_has_room_again() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        a_meeting(room)
        disk = room.world.disks[GATEWAY_ID]
        disk.capacity_bytes = 0
        room._room.archive.memory.delete("stubbed", [Tombstone(0, room.now)])
        room.run(4)
        disk.capacity_bytes = 2**30
        room.run(6)
        assert record_with_last_years_date(room, "kept") <= stored(room)


@_FORGOTTEN
def test_a_gateway_that_was_off_at_a_deletion_puts_no_new_sound_under_it() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        a_meeting(room)
        room.strike(do="kill", target="gateway", for_s=1)
        room.world.disks[GATEWAY_ID].files.clear()
        room._room.archive.memory.delete("stubbed", [Tombstone(0, room.now)])
        assert record_with_last_years_date(room, "kept") <= stored(room)


def test_a_gateway_that_was_off_at_a_meetings_deletion_still_has_the_date_of_its_close() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        closed_at = a_meeting(room)
        room.strike(do="kill", target="gateway", for_s=1)
        release_the_sound(room, GATEWAY_ID)
        room._room.archive.memory.delete("stubbed", [Tombstone(0, closed_at)])
        assert record_with_last_years_date(room, "kept") <= stored(room)


def test_a_gateway_with_an_empty_disk_learns_from_the_nodes_how_far_the_last_meeting_reached() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        closed_at = a_meeting(room)
        room._room.archive.memory.delete("stubbed", [Tombstone(0, closed_at)])
        release_the_sound(room, *range(NODES))
        assert record_with_last_years_date(room, nodes_disks="kept") <= stored(room)


def test_a_gateway_that_never_learnt_of_a_pauses_erasure_puts_no_new_sound_under_it() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        closed_at = a_meeting(room)
        room.run(15)
        room.gateway.listening.set(ListeningState(3, "next", opened_at := room.now), opened_at)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=1)
        release_the_sound(room, *range(NODES))
        room._room.archive.memory.delete("stubbed", [Tombstone(closed_at, opened_at)])
        assert record_with_last_years_date(room, nodes_disks="kept") <= stored(room)


def test_a_gateway_puts_no_new_sound_under_the_erasure_of_a_close_that_it_had_missed() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        room.gateway.listening.set(ListeningState(1, "m", began := room.now), began)
        room.run(20)
        room.gateway.listening.set(ListeningState(2, "", began, closed_at := began + 5), told_at := room.now)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=1)
        release_the_sound(room, *range(NODES))
        room._room.archive.memory.delete("stubbed", [Tombstone(closed_at, told_at)])
        assert record_with_last_years_date(room, nodes_disks="kept") <= stored(room)


@pytest.mark.parametrize("steps_s", [0, YEAR_S])
def test_a_station_that_hears_of_a_stop_very_late_keeps_that_date_unless_the_clock_has_stepped(steps_s: float) -> None:
    """All from the stop until then will be erased."""
    reached, began, told = ReachedDate(Mock(), {}), 1e9, 1e9 + 1200
    reached.receive(Heard(GATEWAY_ID, Listening(ListeningState(1, "m", began), began), 0))
    reached.receive(Heard(GATEWAY_ID, Listening(ListeningState(2, "", began, began + 5), told + steps_s), 1200))
    assert reached.until == (began + 5 if steps_s else told)


def test_a_standby_notes_how_far_the_deletions_reach() -> None:
    with StubbedRoom(nodes=NODES, talkers=1, standby_gateway=True) as room:
        a_meeting(room)
        room._room.archive.memory.delete("stubbed", [Tombstone(0, deleted_at := room.now)])
        room.run(5)
        assert [room.world.processes[it].station.core._reached.until for it in SEATS] == [deleted_at] * 2  # type: ignore[attr-defined]


@pytest.mark.parametrize("keepers_late_s", [12.1, 12.9])
def test_keepers_that_were_off_bring_back_no_sound_that_has_expired(keepers_late_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        a_meeting(room)
        expired, off_s = stored(room), KEPT_S + 16
        room.strike(do="kill", target="gateway", for_s=off_s)
        room.strike(do="kill", target="keepers", count=3, for_s=off_s + keepers_late_s)
        room.run(off_s - 1)
        expire(room)
        room.run(20)
        assert expired and not expired & stored(room)
        held = (room.node(node)._keeper._wal.held() for node in range(6))
        assert not expired & {(stream, seq) for it in held for stream, seqs in it.items() for seq in seqs}
