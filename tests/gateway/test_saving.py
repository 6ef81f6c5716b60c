"""Each story also passes all of the explorer's checks: live, synced and archived frames are the same."""

import math
from functools import partial

import pytest

from micmesh.archive.log import LogHead
from micmesh.events import Groups, Saved
from micmesh.gateway.replication import archive_writer
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.gateway.replication.replica_set import KEEPERS
from micmesh.gateway.versions import Entry, Position
from micmesh.lab.fuzz.schedule import ScheduledFault
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.keeper import wal
from micmesh.protocol import wal_records
from micmesh.protocol.messages import FrameVersion, ReplicaSet
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from tests.gateway.stories import delay_s, fault_at, frames_of, trial


def test_the_live_stream_does_not_wait_for_the_archive() -> None:
    frames = frames_of(trial(fault_at(0.5, "pause", "archive", 1, count=3), loss=0), 0.5)
    assert max(map(delay_s, frames)) < 0.25


def test_a_copy_lost_while_the_archive_is_away_is_made_again() -> None:
    played = trial(
        fault_at(0.5, "pause", "archive", 1, count=3), fault_at(2, "kill", "keepers", 9, count=2, disk="empty")
    )
    frames_of(played)
    dead = played.world.faults.struck[0].victims
    batches = [batch for batch in played.promises.archive if 3 < batch.at - STARTED_AT < 11]
    holders = {node for batch in batches for event in batch.events if isinstance(event, Saved) for node in event.on}
    assert len(dead) == 2 and holders and holders.isdisjoint(dead)


def test_keepers_with_full_disks_are_replaced() -> None:
    played = trial(ScheduledFault(3, "flipped bits"), nodes=8)

    def fill_disks() -> None:
        for disk in played.world.disks.values():
            disk.capacity_bytes = 0 if disk.files else math.inf

    played.world.at(1, fill_disks)
    frames_of(played)


def test_full_keepers_hold_on_to_their_frames_while_others_take_over(monkeypatch: pytest.MonkeyPatch) -> None:
    """Their copies once counted as lost, and making them again filled the next keepers at once, and so on."""
    monkeypatch.setattr(wal, "CAPACITY_BYTES", 45_000)
    played = trial(fault_at(0, "pause", "archive", 0.1, count=3), nodes=16, loss=0)
    frames = frames_of(played)
    stored = [
        len(list(wal_records.parse(played.world.keys.read_disk(node, bytes(data)))))
        for node, disk in played.world.disks.items()
        for data in disk.files.values()
        if node != GATEWAY_ID
    ]
    assert len(stored) > KEEPERS and sum(stored) < 1.15 * KEEPERS * len(frames)


def test_keepers_release_what_two_servers_have_while_the_third_is_dead(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(archive_writer, "_KEEPERS_HOLD_S", 1.0)
    monkeypatch.setattr(wal, "_SEGMENT_BYTES", 4000)
    monkeypatch.setattr(wal, "CAPACITY_BYTES", 45_000)  # all six nodes together hold 6 s
    frames = frames_of(trial(fault_at(0, "kill", "archive", 15), loss=0), 0.5)
    assert max(map(delay_s, frames)) < 0.25


def test_an_archive_that_loses_everything_is_refilled_by_the_gateway() -> None:
    frames_of(trial(fault_at(1, "kill", "archive", 0.1, count=3, disk="empty")))


def test_or_by_the_keepers_if_the_gateway_is_lost_with_it() -> None:
    played = trial(fault_at(1, "kill", "gateway", 0.5, disk="empty"))
    played.world.at(1.2, partial(setattr, played.promises, "may_save_anew", True))
    for server in played.archive.memory.servers:
        played.world.at(1.2, partial(server.lose_power, "empty"))
    frames_of(played)


def test_plans_that_waited_for_the_archive_are_told_with_frames_between_them() -> None:
    played = trial(
        fault_at(0.5, "pause", "archive", 0.1, count=3), fault_at(1, "kill", "head", 1), fault_at(3, "kill", "head", 9)
    )
    frames_of(played)
    told = [[event for event in batch.events if isinstance(event, Groups)] for batch in played.promises.archive]
    assert sum(map(len, told)) >= 3 and max(map(len, told)) == 1


def test_so_are_plans_that_were_made_while_no_frame_could_be_published() -> None:
    """A client that says only which frames it has could not be told which of them it had missed."""
    unheard = fault_at(0.5, "partition", "gateway", 5, one_way=True)
    played = trial(unheard, fault_at(2, "kill", "head", 1), fault_at(3.5, "kill", "head", 1))
    frames_of(played)
    told = "".join(
        "G" if isinstance(event, Groups) else "s"
        for batch in played.promises.archive
        for event in sorted(batch.events, key=lambda event: isinstance(event, Groups))
        if isinstance(event, Groups | Saved)
    ).strip("G")
    assert told.count("G") >= 2 and "GG" not in told


def test_plans_that_come_while_no_stream_is_open_wait_for_a_frame_so_that_a_resuming_client_misses_none() -> None:
    """`from=` cannot say which of two `groups` with no frame between them a client has had."""
    head = LogHead(1, Checkpoint(positions={6: Position(9, 9, 0, 1, ended=True)}).batch(0.0))
    writer, replica_set = ArchiveWriter("aspen", head), ReplicaSet(1, 1, (1, 2), (), (), 0.0)

    def told(now_s: float) -> list[int]:
        nonlocal head
        if batch := writer.request(now_s, replica_set, ()).batch:
            head = LogHead(head.position + 1, batch)
        return [it.epoch for it in writer.answered(head, now_s) if isinstance(it, Groups)]

    epochs, talker = [], (Group(7, 0, (1,), None),)
    for epoch, groups in enumerate([talker, (), (), talker, talker], start=1):
        writer.regroup(Plan(epoch, 0, 1, groups))
        epochs += told(epoch)
    assert epochs == [2] and writer.idle
    writer.add(Entry(FrameVersion(7, 0, 0, 5, 1, (1,), (), False, 5.8, 6.0, b"", b""), synced_by={1, 2}))
    assert told(6.1) == [5]
