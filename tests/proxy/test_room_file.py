"""A proxy's file of orders, on a slow disk."""

import sqlite3
import threading
import time

import pytest

from micmesh.common import InputError
from micmesh.devices import ledger_file
from micmesh.gateway.process import _open_ledger
from micmesh.orders.facts import Voice
from micmesh.orders.ledger import Ledger
from micmesh.proxy.meetings.room_file import RoomFile


def test_a_start_waits_for_the_last_write_of_the_proxy_before(tmp_path):
    file = RoomFile(path := tmp_path / "aspen.sqlite", ledger := Ledger(time.monotonic))
    ledger.add(voice := Voice("b0a2d", "701", 1.0, 1))
    file.save_now()
    (writer := sqlite3.connect(path, check_same_thread=False)).execute("BEGIN EXCLUSIVE")
    threading.Timer(6, writer.close).start()  # by default, SQLite waits for 5 s
    RoomFile(path, ledger := Ledger(time.monotonic))
    assert [*ledger.meeting("b0a2d").all(Voice)] == [voice]


@pytest.mark.parametrize("opened", [RoomFile, _open_ledger])
def test_a_file_that_stays_locked_is_neither_set_aside_nor_said_to_be_damaged(tmp_path, monkeypatch, opened):
    monkeypatch.setattr(ledger_file, "_WRITTEN_WITHIN_S", 0.01)
    file = opened(path := tmp_path / "aspen.sqlite", ledger := Ledger(time.monotonic))
    ledger.add(voice := Voice("b0a2d", "701", 1.0, 1))
    file.save_now()
    (writer := sqlite3.connect(path)).execute("BEGIN EXCLUSIVE")
    with pytest.raises(InputError, match="keep the file, stop the other program"):
        opened(path, Ledger(time.monotonic))
    writer.close()
    opened(path, ledger := Ledger(time.monotonic))
    assert [*ledger.meeting("b0a2d").all(Voice)] == [voice]
