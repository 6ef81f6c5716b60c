"""Saving goes on at the pace of the keepers' disks, however many transmissions one sync covers."""

from unittest.mock import Mock

import pytest

from micmesh.events import Saved
from micmesh.gateway.replication.replicator import Replicator
from micmesh.gateway.versions import Unsaved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize(("nodes", "sync_s", "seed"), [(5, 6, 1), (5, 6, 12), (5, 6, 32), (10, 15, 1)])
def test_frames_are_saved_within_three_syncs_while_every_nodes_disk_is_slow(nodes, sync_s, seed) -> None:
    with StubbedRoom(nodes=nodes, talkers=2, seed=seed) as room:
        room.run(2)
        for node in range(nodes):
            room.world.disks[node]._random = Mock(**{"expovariate.return_value": sync_s})
        room.run(15)
        published = {frame.digest for frame, _ in room.frames}
        room.run(3 * sync_s)
        assert len(published) > 500
        assert not published - {notice.digest for notice, _ in room.notices if isinstance(notice, Saved)}


def test_a_frame_that_the_keepers_lack_is_repeated_before_those_that_only_wait_for_their_disks() -> None:
    replicator = Replicator(Mock(**{"budget.free_at_s": 0.0, "budget.meter.is_full": False}), term=1)
    waiting, lacked = Unsaved(Mock(), False, held_by={1, 2, 3}), Unsaved(Mock(), False, held_by={1})
    replicator._due_at_s, replicator._transmission = {waiting: 0.0, lacked: 0.0}, lambda frame, _: frame
    assert [*replicator._due(1.0)] == [lacked, waiting]
