"""What a kill does to a real folder."""

from contextlib import closing
from pathlib import Path

import pytest

from micmesh.lab.emulation.faults import DiskFate
from micmesh.lab.realtime.fork_server import ForkServer
from micmesh.lab.realtime.placement import on_one_machine
from micmesh.lab.realtime.stages import ArchiveStage
from micmesh.lab.realtime.supervisor import Supervisor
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
