"""What a kill does to a real folder, and what a crash leaves."""

import signal
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from micmesh.lab.emulation.faults import DiskFate
from micmesh.lab.realtime.fork_server import ForkServer
from micmesh.lab.realtime.placement import on_one_machine
from micmesh.lab.realtime.stages import ArchiveStage
from micmesh.lab.realtime.supervisor import Role, Supervisor
from micmesh.lab.scenario import Scenario


@pytest.mark.parametrize(
    ("fate", "left"), [("kept", {"grown": "early, late", "new": ""}), ("old", {"grown": "early"}), ("empty", {})]
)
def test_only_the_victims_disk_meets_its_fate(tmp_path: Path, fate: DiskFate, left: dict[str, str]) -> None:
    victim, bystander = disks = tmp_path / "archive/0", tmp_path / "archive/1"
    with closing(ForkServer("gc")) as fork_server:
        stage = ArchiveStage(
            Supervisor(fork_server, tmp_path, 0), Scenario(), on_one_machine(Scenario(), None), tmp_path
        )
        for disk in disks:
            disk.mkdir(parents=True)
            (disk / "grown").write_text("early")
        stage.copy_disks(30)
        for disk in disks:
            (disk / "grown").write_text("early, late")
            (disk / "new").touch()
        stage.kill(0, fate)
    assert {path.name: path.read_text() for path in victim.glob("*")} == left
    assert (bystander / "grown").read_text() == "early, late"


def test_a_fault_in_native_code_leaves_its_signal_and_a_traceback(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)  # for a core file
    (tmp_path / "logs").mkdir()
    with closing(ForkServer("gc")) as fork_server:
        supervisor = Supervisor(fork_server, tmp_path, 0)
        supervisor.start(Role("node", "aspen", 3), lambda: partial(signal.raise_signal, signal.SIGSEGV))
        while not (exits := supervisor.reap()):
            time.sleep(0.01)
    lines = supervisor.last_lines(*exits[0])
    assert "fork_server.py" in lines and "node 3 of aspen was ended by signal 11" in lines
