"""The folder disk."""

import os
import select
from pathlib import Path
from unittest.mock import Mock

from micmesh.devices.disk import FolderDisk
from micmesh.orders.takes import take_of
from micmesh.protocol import wal_records
from micmesh.protocol.messages import ErasedSpan
from micmesh.protocol.station import Append, Remove, Synced
from micmesh.protocol.wal import WriteAheadLog
from tests.archive.test_supervisor import small_disk, take_room
from tests.node.test_keeper import record


def wait_for(disk: FolderDisk, count: int) -> list[Synced]:
    finished: list[Synced] = []
    while len(finished) < count:
        select.select([disk], [], [])
        finished += disk.finished()
    return finished


def test_appends_and_removals_happen_in_order(tmp_path: Path) -> None:
    shown: list[bytes] = []
    disk = FolderDisk(tmp_path, shown.append)
    disk.append(Append("a", b"gone", 1))
    disk.remove("a")
    disk.append(Append("a", b"one", 2))
    disk.append(Append("a", b"two", 3))
    assert wait_for(disk, 3) == [Synced(1, True), Synced(2, True), Synced(3, True)]
    assert shown == [b"gone", b"one", b"two"]
    assert FolderDisk(tmp_path).load() == {"a": b"onetwo"}


def test_a_failed_write_is_reported_and_is_not_shown_as_synced(tmp_path: Path) -> None:
    shown: list[bytes] = []
    (tmp_path / "a").mkdir()
    disk = FolderDisk(tmp_path, shown.append)
    disk.append(Append("a", b"lost", 1))
    assert wait_for(disk, 1) == [Synced(1, False)]
    assert shown == []


def test_a_result_may_be_taken_before_its_wake_up_has_been_written(tmp_path: Path) -> None:
    """An event loop makes the pipe non-blocking, and reading it then crashed the gateway."""
    disk = FolderDisk(tmp_path)
    disk.append(Append("a", b"one", 1))
    select.select([disk], [], [])
    os.set_blocking(disk.fileno(), False)
    os.read(disk.fileno(), 1)
    assert disk.finished() == [Synced(1, True)]


def test_erased_frames_leave_a_disk_that_stays_full(tmp_path: Path) -> None:
    """Another program takes all the room that it finds. There are more files than the reserve could hold."""
    with small_disk(tmp_path / "disk") as (_, folder):
        disk, effects = FolderDisk(folder / "node"), list[Append | Remove]()
        wal = WriteAheadLog(Mock(emit=effects.append), {}, 0.1)

        def step(now_s: float) -> None:
            wal.step(now_s)
            while effects:
                if isinstance(effect := effects.pop(0), Append):
                    disk.append(effect)
                    wal.synced(*wait_for(disk, 1))
                else:
                    disk.remove(effect.file)
                    disk.await_writes(60)
                if now_s >= 100:
                    take_room(folder / "ballast", 0)

        records = [record(seq, bytes(40_000)) for seq in range(56)]
        for one in records:
            wal.put(one)
            step(one.seq)
        take_room(folder / "ballast", 0)
        wal.erase(ErasedSpan(it.captured_at, it.captured_at + 0.1, take_of(it.stream)) for it in records[::7])
        for now_s in range(100, 160):
            step(now_s)
        kept = {it.seq for data in disk.load().values() for it in wal_records.parse(data)}
        assert kept == {seq for seq in range(56) if seq % 7}
