"""On a busy machine a killed process takes long to exit. What the lab reports of the kill must still be true."""

import asyncio
import os
import signal
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from micmesh.lab.emulation.faults import InjectedFault
from micmesh.lab.realtime.fault_injector import FaultInjector
from micmesh.lab.realtime.fork_server import Exit
from micmesh.lab.realtime.placement import on_one_machine
from micmesh.lab.realtime.stages import ArchiveStage
from micmesh.lab.realtime.supervisor import Supervisor
from micmesh.lab.scenario import Fault, Scenario

EXIT_S = 2.0


class SlowExits:
    """Stands in for the fork server and the clock. Time passes only while a killed process is waited for."""

    def __init__(self) -> None:
        self.process = SimpleNamespace(pid=0)
        self.started_s: list[float] = []
        self.signalled_s: dict[int, float] = {}
        self._now_s = 0.0

    def now_s(self) -> float:
        return self._now_s

    def start(self, *_: object) -> int:
        self.started_s.append(self._now_s)
        return len(self.started_s)

    def signal(self, pid: int, number: int) -> None:
        if number == signal.SIGKILL:
            self.signalled_s.setdefault(pid, self._now_s)

    def kill(self, pid: int) -> Exit:
        self.signal(pid, signal.SIGKILL)
        self._now_s += EXIT_S
        return Exit(pid, -signal.SIGKILL, 0.0)


def kill_three_for_a_second(folder: Path, monkeypatch: pytest.MonkeyPatch) -> tuple[SlowExits, dict[str, Any]]:
    """What became of the processes, and the entry in run.json."""
    machine: Any = SlowExits()
    monkeypatch.setattr(os, "kill", machine.signal)
    scenario = Scenario(faults=(Fault(0, "kill", "archive", count=3, for_s=1),))
    placement = on_one_machine(scenario, None)
    stage = ArchiveStage(Supervisor(machine, folder, 0), scenario, placement, folder)
    stage.restore()
    (folder / "plans.jsonl").touch()
    site: Any = SimpleNamespace(
        time=machine, placement=placement, job=SimpleNamespace(scenario=scenario, folder=folder)
    )
    no_peers: Any = None
    reported: list[InjectedFault] = []

    async def strike() -> None:
        injector = FaultInjector(site, [stage], no_peers, reported.append)
        async with injector.injecting(), asyncio.timeout(60):
            while len(machine.started_s) < 6:
                await asyncio.sleep(0.01)
        assert reported == injector.struck  # which other machines copy, so that a merge has the fault once

    asyncio.run(strike())
    return machine, reported[0].record(started_at=0)


def test_run_json_excuses_no_time_after_a_kill_and_says_when_its_victims_came_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    machine, entry = kill_three_for_a_second(tmp_path, monkeypatch)
    assert not entry.get("landing_s")  # the judges excuse what a victim publishes in that time
    assert machine.started_s[3:] == [entry["until"]] * 3


def test_no_victim_of_a_kill_lives_on_while_another_exits(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    machine, entry = kill_three_for_a_second(tmp_path, monkeypatch)
    assert list(machine.signalled_s.values()) == [entry["at"]] * 3
