"""A station tells and takes rosters while its disk is still syncing the last one, and new files share a sync."""

import asyncio
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from random import Random
from select import select
from unittest.mock import Mock

import pytest

from micmesh import durable, vital
from micmesh.commands import node
from micmesh.devices.disk import FolderDisk
from micmesh.devices.keys import RosterFile
from micmesh.gateway.api.fleet import FleetApi, Lobby
from micmesh.gateway.registrar import Registrar
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.identity import fingerprint
from micmesh.protocol.security.roster import parts_of
from micmesh.protocol.station import Append, Synced
from tests.protocol.bare_link import keys_of

PATIENCE_S = 20  # only a failure waits so long


class StalledDisk:
    def __init__(self) -> None:
        self.is_syncing, self.may_end, self.has_synced_the_folder = (threading.Event() for _ in range(3))

    def sync(self, path: Path) -> None:
        self.is_syncing.set()
        self.may_end.wait()
        if path.is_dir():
            self.has_synced_the_folder.set()


@pytest.fixture
def disk(monkeypatch: pytest.MonkeyPatch) -> Iterator[StalledDisk]:
    monkeypatch.setattr(durable, "sync", (stalled := StalledDisk()).sync)
    yield stalled
    stalled.may_end.set()


def test_a_node_goes_on_enrolling_while_its_disk_syncs_the_roster(
    disk: StalledDisk, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def select(*_: object) -> None:
        if disk.has_synced_the_folder.wait(0.01):
            raise EOFError
        if disk.is_syncing.is_set():
            has_gone_on.set()

    def attend() -> None:
        with suppress(EOFError):
            node._attend(Mock(), Mock(signed_roster=b"a new roster", **{"step.return_value": []}), file)

    file, has_gone_on = RosterFile(tmp_path / "node.key"), threading.Event()
    monkeypatch.setattr(node, "select", Mock(select=select))
    lobby = vital.start_thread("lobby", attend)
    went_on = has_gone_on.wait(PATIENCE_S)
    disk.may_end.set()
    lobby.join()
    assert went_on and file.path.read_bytes() == b"a new roster"


def test_a_gateway_hands_out_its_roster_while_its_disk_syncs_it(disk: StalledDisk, tmp_path: Path) -> None:
    registrar, radio = Registrar(keys_of(GATEWAY_ID), Random(0)), Mock(**{"receive.return_value": []})
    registrar.remove(fingerprint(registrar.roster.members[0].public_key), 0)
    parts = len(parts_of(registrar.signed_roster))

    async def story() -> int:
        async with FleetApi(registrar, Lobby(radio, RosterFile(tmp_path / "key")), Mock(), lambda: 0).enrolling():
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    while radio.send.call_count < parts or not disk.is_syncing.is_set():
                        await asyncio.sleep(0.01)
            disk.may_end.set()
            return int(radio.send.call_count)

    assert asyncio.run(story()) == parts > 1


def test_new_files_that_wait_behind_a_slow_sync_share_one_sync_of_their_folder(
    disk: StalledDisk, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(durable, "sync", sync := Mock(side_effect=disk.sync))
    (folder := FolderDisk(tmp_path)).append(Append("first", b"", 0))
    assert disk.is_syncing.wait(PATIENCE_S)
    for token in (1, 2, 3):
        folder.append(Append(f"new-{token}", b"", token))
    folder.await_writes(PATIENCE_S)
    disk.may_end.set()
    finished: list[Synced] = []
    while len(finished) < 4 and select([folder], [], [], PATIENCE_S)[0]:
        finished += folder.finished()
    assert finished == [Synced(token, True) for token in range(4)] and sync.call_count == 2
