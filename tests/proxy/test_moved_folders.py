"""A proxy counts only the time that has surely passed since its folder was last written."""

import shutil
import time

import pytest

from micmesh.orders.facts import Clock
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.proxy.meetings.room_file import RoomFile

TERM = 7


@pytest.mark.parametrize(("is_moved", "passed_s"), [(False, 5), (True, 0)], ids=["rebooted", "moved"])
def test_a_folder_that_is_moved_to_a_running_machine_is_not_taken_for_a_reboot(
    tmp_path, monkeypatch, is_moved, passed_s
):
    ledger = Ledger(lambda: 0.0)
    file = RoomFile(tmp_path / "first" / "aspen.sqlite", ledger)
    opening = Giver(ledger, "proxy", time.time).open(None, None)
    ledger.add(Clock(opening.meeting, TERM, 1000.0, 0.0))
    file.save_now()
    folder = shutil.copytree(tmp_path / "first", tmp_path / "second") if is_moved else tmp_path / "first"
    monkeypatch.setattr("micmesh.proxy.meetings.stamps.clock_id", lambda: "another boot")
    reached = RoomFile(folder / "aspen.sqlite", Ledger(lambda: 0.0)).reached
    assert reached[TERM] == pytest.approx(1000 + passed_s, abs=0.01)
