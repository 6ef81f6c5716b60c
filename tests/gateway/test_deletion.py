"""A deletion in the archive reaches the keepers' disks, and the memory of the gateway and of the nodes."""

import pytest

from micmesh.events import Frame
from micmesh.lab.fuzz.gateways import ROOM
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol import wal_records
from micmesh.protocol.messages import ListeningState
from micmesh.tombstones import Tombstone
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.stories import fault_at, trial


def test_keepers_erase_deleted_audio_even_those_that_were_off() -> None:
    played = trial(fault_at(3, "kill", "keepers", 3), fault_at(10, "pause", "any", 0.1))
    tombstone = Tombstone(STARTED_AT + 1, STARTED_AT + 2)

    def audible_on_disks() -> set[bool]:
        """Whether the tombstone covers each record that has audio."""
        records = (it for node in range(6) for data in played.files(node).values() for it in wal_records.parse(data))
        return {tombstone.overlaps(it.captured_at, it.captured_at + 0.064) for it in records if it.coded}

    seen = []
    played.world.at(3.9, lambda: seen.append(audible_on_disks()))
    played.world.at(4, lambda: played.archive.memory.delete(ROOM, [tombstone]))
    played.run()
    assert [*seen, audible_on_disks()] == [{True, False}, {False}]


def test_an_expired_meeting_leaves_the_memory_of_a_gateway_whose_room_is_silent() -> None:
    opened_at = (room := ScriptedRoom()).now - 1
    room.begin("1")
    room.advance(100)
    room.end("1")
    room.store()
    room.now += 86_400
    room.delete([Tombstone(opened_at, room.now, why="expired")])
    assert not any(isinstance(event, Frame) for _, event in room.recent.since(0))


def test_a_node_forgets_the_end_of_a_meeting_that_is_deleted_long_after_it(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("micmesh.node.sender.erasure._HELD_S", 10)  # for an hour
    with StubbedRoom(nodes=3, talkers=1) as room:
        room.gateway.listening.set(ListeningState(1, "m", began := room.now, None), began)
        room.run(5)
        room.gateway.listening.set(ListeningState(2, "", began, closed := room.now), closed)
        room.run(15)
        room._room.archive.memory.delete("stubbed", [Tombstone(began - 60, closed + 1)])
        room.run(8)
        assert [len(room.node(node)._capture._kept) for node in range(3)] == [0] * 3
