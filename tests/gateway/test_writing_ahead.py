"""A frame is in the gateway's journal before a client has it, so it outlives a kill that keeps the disk."""

import asyncio
import os
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from micmesh.devices import driver
from micmesh.devices.disk import FolderDisk
from micmesh.devices.protocols import Devices
from micmesh.events import Event, Frame
from micmesh.gateway.host import Host
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol import wal_records
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Send
from tests.devices.test_disk import wait_for


@pytest.fixture
def stuck_syncs(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    is_over = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: is_over.wait())
    yield
    is_over.set()


@pytest.mark.usefixtures("stuck_syncs")
def test_a_frame_is_written_before_it_is_published_though_no_sync_has_finished(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(driver, "_WRITTEN_WITHIN_S", 30, raising=False)
    is_written: list[bool] = []

    def publish(events: Sequence[Event], _: float) -> None:
        files = (room.world.keys.read_disk(GATEWAY_ID, it.read_bytes()) for it in tmp_path.iterdir())
        written = {record.key for data in files for record in wal_records.parse(data)}
        is_written.extend((it.stream, it.seq) in written for it in events if isinstance(it, Frame))

    async def host_it() -> None:
        core, devices = room.gateway, Devices(Mock(now_s=lambda: room.now), Mock(), FolderDisk(tmp_path), Mock())
        host = Host(core, devices, Mock(), Mock(extend=publish), Mock(), Mock())
        host._timer.cancel()
        for _ in range(5):
            with patch.object(core, "collect", return_value=Mock(events=[], request=None)):
                room.run(0.07)
            host._publish()

    with StubbedRoom(loss=0) as room:
        room.run(2)
        asyncio.run(host_it())
    assert len(is_written) >= 5 and all(is_written)


def test_a_datagram_that_is_sent_ahead_does_not_stay_in_the_radios_queue() -> None:
    """A radio may keep it until its station rests."""
    devices = Devices(Mock(now_s=float), radio := Mock(), Mock(), Mock())
    driver.Driver(Mock(wake_at_s=1.0), devices).write_ahead([Send(0, b"frames")])
    assert [it[0] for it in radio.method_calls][-2:] == ["send", "rest"]


def test_a_disk_whose_writes_are_stuck_is_waited_for_only_once(tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "stuck")  # opening it waits for a reader
    disk = FolderDisk(tmp_path)
    disk.append(Append("stuck", b"one", 1))
    disk.await_writes(0.01)
    (again := threading.Thread(target=disk.await_writes, args=[3600], daemon=True)).start()
    again.join(60)
    assert not again.is_alive() and (tmp_path / "stuck").read_bytes() == b"one"
    wait_for(disk, 1)
