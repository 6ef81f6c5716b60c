"""What a command has done stays done if the power goes a moment later: only what was synced is on the disk."""

import asyncio
import errno
import os
import shutil
import stat
from argparse import Namespace
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO
from unittest.mock import AsyncMock, Mock, patch
from zipfile import ZipFile

import pytest

from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Span
from micmesh.commands import host, meeting
from micmesh.devices.disk import FolderDisk
from micmesh.devices.keys import RosterFile
from micmesh.events import Saved, Talkers
from micmesh.protocol.station import Append
from tests.devices.test_disk import wait_for
from tests.speech import STARTED_AT, frames_of, voice


class Platter:
    """Each file's content and each folder's names, by inode, as they last were synced."""

    def __init__(self) -> None:
        self._contents: dict[int, bytes] = {}
        self._names: dict[int, dict[str, int]] = {}

    def sync(self, descriptor: int) -> None:
        status, path = os.fstat(descriptor), Path(f"/proc/self/fd/{descriptor}")
        if stat.S_ISDIR(status.st_mode):
            self._names[status.st_ino] = {it.name: it.stat().st_ino for it in path.iterdir()}
        else:
            self._contents[status.st_ino] = path.read_bytes()

    def read(self, folder: Path, *names: str) -> bytes | None:
        inode = folder.stat().st_ino
        for name in names:
            inode = self._names.get(inode, {}).get(name, -1)
        return self._contents.get(inode)


@pytest.fixture
def platter(monkeypatch: pytest.MonkeyPatch) -> Platter:
    monkeypatch.setattr(os, "fsync", (platter := Platter()).sync)
    return platter


def export_to(out: Path) -> None:
    async def saved() -> AsyncIterator[Kept]:
        for frame in frames_of("1", voice(2)):
            yield Kept(frame, Saved("aspen", frame.stream, frame.seq, frame.digest, (1, 2)))

    asyncio.run(export("aspen", Span(STARTED_AT, STARTED_AT + 3), saved(), out, {}, Talkers()))


@pytest.mark.parametrize("folders", [["out"], ["exports", "june", "out"]])
def test_an_export_is_on_the_disk_before_anyone_could_delete_its_meeting(
    folders: list[str], platter: Platter, tmp_path: Path
) -> None:
    export_to(out := tmp_path.joinpath(*folders))
    files = {it.name: it.read_bytes() for it in out.iterdir()}
    assert "mixdown.flac" in files and {name: platter.read(tmp_path, *folders, name) for name in files} == files


def test_an_export_can_go_to_a_file_system_that_syncs_no_folders(tmp_path: Path) -> None:
    def fsync(descriptor: int) -> None:
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(errno.EINVAL, "Invalid argument")

    with patch.object(os, "fsync", fsync):
        export_to(tmp_path / "out")
    assert (tmp_path / "out/mixdown.flac").exists()


def test_a_downloaded_export_is_on_the_disk_when_the_command_ends(platter: Platter, tmp_path: Path) -> None:
    async def download(file: BinaryIO, *_: str, gate: str) -> None:
        with ZipFile(file, "w") as packed:
            packed.writestr("board/export.json", "{}")

    asyncio.run(meeting._export(Mock(download=download), (), tmp_path / "board.zip", gated=True))
    assert platter.read(tmp_path, "board.zip") == (tmp_path / "board.zip").read_bytes()


def test_a_download_that_is_ended_at_any_moment_leaves_nothing_under_the_exports_name(tmp_path: Path) -> None:
    async def download(file: BinaryIO, *_: str, **__: str) -> None:
        with ZipFile(file, "w") as packed:
            packed.writestr("board/export.json", "{}")
        assert not out.exists()

    asyncio.run(meeting._export(Mock(download=download), (), out := tmp_path / "board.zip", gated=True))
    assert list(tmp_path.iterdir()) == [out]


def test_the_roster_that_revokes_a_node_is_not_taken_back(platter: Platter, tmp_path: Path) -> None:
    (roster := RosterFile(tmp_path / "aspen.key")).keep(b"without the stolen node")
    assert platter.read(tmp_path, roster.path.name) == b"without the stolen node"


def test_sound_that_a_node_has_erased_does_not_come_back(platter: Platter, tmp_path: Path) -> None:
    disk = FolderDisk(tmp_path)
    disk.append(Append("erased", b"sound", 1))
    disk.append(Append("kept", b"sound", 2))
    disk.remove("erased")
    disk.append(Append("kept", b" and more", 3))
    wait_for(disk, 3)
    assert (platter.read(tmp_path, "erased"), platter.read(tmp_path, "kept")) == (None, b"sound and more")


def test_a_host_remembers_where_its_archive_went_before_it_removes_its_own_copies(
    platter: Platter, tmp_path: Path
) -> None:
    (tmp_path / "archive-1").mkdir()
    arguments = Namespace(room="main", disk=tmp_path, interface="lo", heads="auto", hosts="alder,birch,cedar")
    remembered: list[bytes | None] = []
    with (
        patch.multiple(host._Host, _archive_server=lambda *_: asyncio.sleep(9), _copy_among=AsyncMock()),
        patch.object(host._Host, "_require_all", AsyncMock()),
        patch.object(shutil, "rmtree", lambda _: remembered.append(platter.read(tmp_path, "hosts"))),
    ):
        asyncio.run(host._Host(arguments)._spread_the_archive(""))
    assert remembered == [b"alder,birch,cedar"]
