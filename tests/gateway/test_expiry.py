"""An expiry or a deletion reaches the stations' copies, and takes no new sound that a wrong clock has dated."""

import asyncio

import pytest

from micmesh.events import Frame
from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.staff import SimulatedStaff, erase_in, listening_from_boot

pytestmark = pytest.mark.virtual

NODES, KEPT_S, YEAR_S = 4, 20, 365 * 86_400
SEATS = GATEWAY_ID, STANDBY_SEAT


def stored(room: StubbedRoom) -> set[tuple[str, int]]:
    events = (it for server in room._room.archive.memory.servers for it in server.events("stubbed"))
    return {(it.stream, it.seq) for it in events if isinstance(it, Frame)}


def a_meeting(room: StubbedRoom) -> SimulatedStaff:
    """Its proxy is gone afterwards."""
    staff = listening_from_boot(room)
    room.run(5)
    staff.close()
    room.run(3)
    staff.is_connected = False
    return staff


def expire(room: StubbedRoom) -> None:
    asyncio.run(MemoryServers(room._room.archive.memory).retain("stubbed", KEPT_S, at_once=True))


def record_with_last_years_date(
    room: StubbedRoom, gateways_disk: str = "empty", nodes_disks: str = "empty"
) -> set[tuple[str, int]]:
    """The archive is away, and every station has rebooted. A proxy with no folder opens a meeting.

    Then the power fails, and all is well.
    """
    room.world.clocks_ahead_s.update(dict.fromkeys(SEATS, -YEAR_S))
    room._room._client.term, before = 0, len(room.frames)
    room.strike(do="kill", target="archive", count=3, for_s=20)
    room.strike(do="kill", target="gateway", for_s=1, disk=gateways_disk)
    room.strike(do="kill", target="any", count=NODES, for_s=1, disk=nodes_disks)
    staff = SimulatedStaff(room.world, "spare")
    if nodes_disks == "kept":  # they hold the close, so the opening must wait until the gateway has had it from them
        staff.at(room.world.now_s + 6, staff.open)
    else:
        staff.open()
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


@pytest.mark.slow
def test_new_sound_that_is_dated_before_sound_that_has_expired_is_saved() -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        a_meeting(room)
        room.run(KEPT_S + 15)
        expire(room)
        assert not stored(room)
        assert record_with_last_years_date(room) <= stored(room)


@pytest.mark.slow
@pytest.mark.parametrize("erased", ["all", "the meeting", "the pause"])
@pytest.mark.parametrize(("gateways_disk", "nodes_disks"), [("kept", "empty"), ("empty", "kept"), ("empty", "empty")])
@pytest.mark.parametrize("was_off", [False, True])
def test_a_gateway_that_boots_with_an_old_date_puts_no_new_sound_under_a_deletion(
    erased: str, gateways_disk: str, nodes_disks: str, was_off: bool
) -> None:
    with StubbedRoom(nodes=NODES, talkers=1) as room:
        staff = a_meeting(room)
        if was_off:
            room.strike(do="kill", target="gateway", for_s=1)
        if erased == "the meeting":
            staff.delete()
            room._room.archive.memory.order("stubbed", *staff.meeting.facts)
        else:
            erase_in(room, 0 if erased == "all" else room.now - 3, room.now + 60)
        assert bool(stored(room)) == (erased == "the pause")
        room.run(0 if was_off else 3)
        assert record_with_last_years_date(room, gateways_disk, nodes_disks) <= stored(room)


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
