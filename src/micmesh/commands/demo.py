"""One simulated room as real processes, with a live page, then a report. It sizes itself to this machine.

At a terminal the room then plays again and again, until Ctrl-C.

examples:
  micmesh demo
  micmesh demo --speech LibriSpeech/test-clean --seconds 120
"""

import argparse
import itertools
import multiprocessing
import os
import signal
import sys
from contextlib import redirect_stdout, suppress
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from micmesh.commands.folders import require_unused
from micmesh.commands.run import DEFAULT_PORT, summarise
from micmesh.commands.stations import add_heads_argument
from micmesh.lab import scenario as scenarios
from micmesh.lab.check.report import check_run
from micmesh.lab.check.summary import headlines, verdict
from micmesh.lab.realtime.launcher import run_real
from micmesh.lab.realtime.placement import LOOPBACK, is_free, on_one_machine, require_free
from micmesh.lab.rooms import render
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.runs.shortage import first_stop_s, shortage_warning
from micmesh.lab.scenario import Scenario
from micmesh.node.settings import NodeSettings
from micmesh.orphans import die_with_parent

# By the cores that each needs, with room to spare for a browser.
_ROOMS: dict[int, dict[str, object]] = {
    8: {"nodes": 60, "talkers": 8, "at_once": 2.5, "size_m": [15, 11, 3.4]},
    4: {"nodes": 24, "talkers": 4, "at_once": 2, "size_m": [10, 8, 3]},
    1: {"nodes": 10, "talkers": 2, "at_once": 1.5, "size_m": [7, 6, 3]},
}
_REAL = {"restless": 0.5, "mic_spread": 0.3, "clatter_per_min": 6, "mics_per_node": 2}  # two microphones: DANSE runs
_HOT_S = 3600  # so that no sound moves to the archive's store while the room is judged


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--out", type=Path, metavar="RUN", help="a new or empty folder (default: runs/demo-1, runs/demo-2, ...)")
    add("--speech", type=Path, metavar="DIR", help="speech in LibriSpeech layout (default: synthetic voices)")
    add("--port", type=int, help=f"of the page (default: {DEFAULT_PORT}, or any that is free)")
    add("--seconds", type=float, default=60, help="for how long the room talks (default: 60)")
    add_heads_argument(parser)
    stays = "go on after the report (default: only at a terminal, so that a script does not wait for ever)"
    add("--stay", action=argparse.BooleanOptionalAction, default=sys.stdin.isatty(), help=stays)


def run(arguments: argparse.Namespace) -> int:
    cores = job_limit()
    scenario = sized_for(cores, arguments.seconds)
    folders = (Path("runs") / f"demo-{number}" for number in itertools.count(1))
    folder = arguments.out or next(folder for folder in folders if not folder.exists())
    require_unused(folder)
    require_free(arguments.port)
    (room,) = scenario.rooms
    print(
        f"With {cores} cores here, the room has {room.nodes} nodes and {room.talkers} talkers (a full one: 60 and 8)."
    )
    print("Halfway through, the node that is filtering the loudest talker will be killed.", flush=True)
    job = Job(scenario, render(scenario, arguments.speech), NodeSettings(heads=arguments.heads), folder)
    placement = on_one_machine(scenario, arguments.port or (DEFAULT_PORT if is_free(LOOPBACK, DEFAULT_PORT) else None))
    if failure := summarise(run_real(job, placement), folder):
        return failure
    print("Checking the recording against the simulator's truth ...", flush=True)
    if not arguments.stay:
        _report(folder)
        return 0
    multiprocessing.get_context("spawn").Process(target=_report_aside, args=(folder, os.getpid()), daemon=True).start()
    print(f"Meanwhile the room plays again, at {placement.proxy_urls[0]}/, until Ctrl-C.", flush=True)
    with suppress(KeyboardInterrupt), Path(os.devnull).open("w") as nowhere, redirect_stdout(nowhere):
        while True:
            with TemporaryDirectory(prefix="micmesh-demo-") as scratch:
                run_real(replace(job, folder=Path(scratch, "run")), on_one_machine(scenario, placement.here.door_port))
    return 0


def _report_aside(folder: Path, parent_pid: int) -> None:
    die_with_parent(parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.nice(19)  # the live room comes first
    _report(folder)


def _report(folder: Path) -> None:
    if (stopped_s := first_stop_s(folder)) is not None:
        why = "it compares the streams with all that was said"
        print(f"\nThe room was muted or closed after {stopped_s:.0f} s. So there is no report: {why}.", flush=True)
        return
    report = check_run(folder)
    print(f"\nHear the best microphone and our stream, side by side:\n{(folder / 'report.html').resolve().as_uri()}\n")
    print("\n".join(f"{value:>10}  {meaning}" for value, meaning in headlines(report)))
    print(f"\n{verdict(report)} The report has the details.", flush=True)
    if warning := shortage_warning(folder):
        print(warning, flush=True)


def sized_for(cores: int, seconds: float) -> Scenario:
    room = next(room for needed, room in _ROOMS.items() if cores >= needed) | _REAL
    fault = {"at_s": seconds / 2, "do": "kill", "target": "head", "for_s": 8}
    return scenarios.parse({"duration_s": seconds, "archive_hot_s": _HOT_S, "room": [room], "fault": [fault]})
