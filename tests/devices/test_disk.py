"""The folder disk."""

import os
import select
from pathlib import Path

from micmesh.devices.disk import FolderDisk
from micmesh.protocol.station import Append, Synced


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
