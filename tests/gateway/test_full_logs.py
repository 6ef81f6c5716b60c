"""Keepers' logs fill while the archive is away."""

import pytest

from micmesh.events import Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol import wal
from tests.gateway.test_failover import leader_of
from tests.trust.watched_room import WatchedRoom

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_full_logs_are_saved_when_the_archive_is_back(restarts: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(wal, "CAPACITY_BYTES", 45_000)
    monkeypatch.setattr(wal, "_SEGMENT_BYTES", 5_000)
    monkeypatch.setattr(wal, "HOLD_S", 1.0)
    with StubbedRoom(nodes=4, talkers=2) as room:
        room.run(3)
        room.strike(do="pause", target="archive", count=2, for_s=16)
        room.run(10)
        journal = leader_of(room)._journal  # which is full too, so a kill takes the only copy of the last frames
        gone = {(it.stream, it.seq) for it, _ in room.frames if restarts and not journal.get(it.stream, it.seq)}
        if restarts:
            room.strike(do="kill", target="gateway", for_s=0.5)
        room.run(6)
        published = {(it.stream, it.seq) for it, _ in room.frames}
        room.run(20)
        saved = {(it.stream, it.seq) for it in room.archived() if isinstance(it, Saved)}
        assert len(published - gone) > 300 and published - gone <= saved


@pytest.mark.slow
def test_a_log_at_its_cap_is_not_called_a_failing_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(wal, "CAPACITY_BYTES", 45_000)
    with WatchedRoom(talkers=2) as room:
        room.run(1)
        room.strike(do="pause", target="archive", count=3, for_s=60)
        room.run(12)
        assert "log_full" in room.status.alarms and not {"keeper_disk", "gateway_disk"} & {*room.status.alarms}
