"""A deletion in the archive reaches the keepers' disks."""

from micmesh.lab.fuzz.gateways import ROOM
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol import wal_records
from micmesh.tombstones import Tombstone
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
