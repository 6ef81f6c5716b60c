"""What the lab does so that a starved run stays a test of the mesh, and says that it was starved."""

import json
import os

from micmesh.lab.runs import run_folder
from micmesh.lab.runs.logs import RoomLogs
from micmesh.lab.runs.run_folder import Manifest, gather_logs, own_logs
from micmesh.lab.runs.shortage import shortage_warning
from micmesh.protocol.station import Note

STARTED_AT = 1000.0


def run_with(folder, monkeypatch, notes):
    """Each note is a process's id, its room, a time and a shortage."""
    run_folder.create(folder)
    Manifest(STARTED_AT, False, {"duration_s": 60}, 1.0, {}).save(folder)
    for pid, room, at_s, shortage in notes:
        with monkeypatch.context() as patch:
            patch.setattr(os, "getpid", lambda pid=pid: pid)
            logs = RoomLogs(own_logs(folder, room), room, STARTED_AT)
        logs.note(pid, Note("processors", {"shortage": shortage}), None, at_s)
        logs.close()
    return folder


def times_in(folder):
    return [json.loads(line)["at"] - STARTED_AT for line in (folder / "notes.jsonl").read_text().splitlines()]


def test_no_two_processes_share_a_log_and_the_run_has_all_in_order(tmp_path, monkeypatch):
    run_with(
        tmp_path, monkeypatch, [(1, "a", 2, "none"), (2, "a", 1, "none"), (1, "a", 4, "none"), (3, "b", 3, "none")]
    )
    assert len(run_folder.ungathered(tmp_path, "notes")) == 3
    gather_logs(tmp_path)
    assert times_in(tmp_path) == [1, 2, 3, 4]
    assert not run_folder.ungathered(tmp_path, "notes")


def test_a_merge_has_the_logs_of_a_machine_that_failed(tmp_path, monkeypatch):
    part = run_with(tmp_path / "part", monkeypatch, [(1, "a", 2, "none"), (2, "a", 1, "none")])
    with run_folder.ungathered(part, "notes")[0].open("a") as log:
        log.write('{"room":"a","at":10')
    run_folder.merge([part], tmp_path / "whole")
    assert times_in(tmp_path / "whole") == [1, 2]


def test_a_starved_run_says_so(tmp_path, monkeypatch):
    notes = [(1, "a", 10, "starved"), (1, "a", 20, "severe"), (2, "a", 35, "none"), (3, "b", 58, "starved")]
    gather_logs(run_with(tmp_path, monkeypatch, notes))
    assert "Room a lacked processor time for 25 s or more of 60" in shortage_warning(tmp_path)


def test_a_run_that_was_short_of_time_only_as_it_booted_says_nothing(tmp_path, monkeypatch):
    gather_logs(run_with(tmp_path, monkeypatch, [(1, "a", -2, "starved"), (1, "a", 4, "none")]))
    assert shortage_warning(tmp_path) is None
