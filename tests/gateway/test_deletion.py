"""A deletion in the archive reaches the keepers' disks, and the memory of the gateway and of the nodes."""

import pytest

from micmesh.events import Frame
from micmesh.lab.fuzz.gateways import ROOM
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.facts import Erase
from micmesh.orders.takes import take_of
from micmesh.protocol import wal_records
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.staff import erase, listening_from_boot
from tests.gateway.stories import fault_at, trial
from tests.gateway.test_outages import spooled
from tests.gateway.test_owed_sound import has_its_sound, heard_s, holes_s

pytestmark = pytest.mark.virtual


@pytest.mark.slow
def test_keepers_erase_deleted_audio_even_those_that_were_off() -> None:
    played = trial(fault_at(3, "kill", "keepers", 3), fault_at(10, "pause", "any", 0.1))
    start, stop = STARTED_AT + 1, STARTED_AT + 2

    def audible_on_disks() -> set[bool]:
        """Whether the erasure covers each record that has audio."""
        records = (it for node in range(6) for data in played.files(node).values() for it in wal_records.parse(data))
        return {start - 0.064 < it.captured_at < stop for it in records if it.coded}

    seen = []
    played.world.at(3.9, lambda: seen.append(audible_on_disks()))
    played.world.at(4, lambda: erase(played.archive.memory, ROOM, start, stop))
    played.run()
    assert [*seen, audible_on_disks()] == [{True, False}, {False}]


def test_an_expired_meeting_leaves_the_memory_of_a_gateway_whose_room_is_silent() -> None:
    opened_at = (room := ScriptedRoom()).now - 1
    room.begin("1")
    room.advance(100)
    room.end("1")
    room.store()
    room.now += 86_400
    room.delete(opened_at, room.now, why="expired")
    assert not any(isinstance(event, Frame) for _, event in room.recent.since(0))


def test_a_node_forgets_the_end_of_a_meeting_that_is_deleted_long_after_it(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("micmesh.node.sender.erasure._HELD_S", 10)  # for an hour
    with StubbedRoom(nodes=3, talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(5)
        staff.close()
        room.run(15)
        staff.delete()
        room.run(8)
        assert [len(room.node(node)._capture._kept) for node in range(3)] == [0] * 3


def on_keepers(room: StubbedRoom, nodes: int) -> set[str]:
    """The takes of which some node has a frame."""
    logs = (room.node(node)._keeper._wal for node in range(nodes))
    return {
        take_of(it) for log in logs for it, seqs in log.held().items() if any(log.get(it, seq).coded for seq in seqs)
    }


@pytest.mark.slow
def test_a_deleted_meeting_leaves_the_keepers_and_the_journal_and_its_neighbours_stay() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        staff, meetings = listening_from_boot(room), []
        for _ in range(3):
            room.run(5)
            meetings.append(staff.close().meeting)
            room.run(2)
            staff.open()
        first, second, third = dict.fromkeys(take_of(it.stream) for it, _ in room.frames)
        assert on_keepers(room, 4) == {first, second, third}
        staff.delete(meetings[1])
        room.run(1.5)
        assert on_keepers(room, 4) >= {first, third} and second not in on_keepers(room, 4)
        assert not any(take_of(it) == second for it in room.gateway._journal.held())


@pytest.mark.slow
@pytest.mark.parametrize("erased", ["a stream", "the take"])
def test_nodes_keep_another_meetings_unfetched_speech_whatever_span_an_erasure_names(erased: str) -> None:
    """The gateway is away while only the nodes have the second meeting's sound, and the erasure covers that time."""
    with StubbedRoom(nodes=4, talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(5)
        first = staff.close().meeting
        room.run(2)
        staff.open()
        room.run(5)
        stream = room.frames[0][0].stream
        room.strike(do="kill", target="gateway", for_s=15)
        room.run(14)
        staff.ledger.add(Erase(first, take_of(stream), ((0.0, room.now),), stream * (erased == "a stream")))
        room.run(15)
        later_s = [it for it in heard_s(room) if it > 10]
        assert later_s[0] < 10.1 and later_s[-1] > 40 and not holes_s(later_s)
        assert all(has_its_sound(it) for it, _ in room.frames if 13 < it.captured_at - STARTED_AT < 26)
        assert stream not in {it.stream for it in room.archived() if isinstance(it, Frame)}


@pytest.mark.slow
def test_sound_of_a_meeting_that_is_deleted_while_the_gateway_is_away_is_not_fetched() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(5)
        room.strike(do="kill", target="gateway", for_s=15)
        room.run(12)
        staff.close()
        staff.delete()
        room.run(25)
        assert not [it for it in heard_s(room) if it > 5] and not spooled(room)
        assert not any(
            isinstance(it, Frame) for server in room._room.archive.memory.servers for it in server.events("stubbed")
        )
