"""Plays a room as real processes, stops its nodes and its gateway now and then, and prints what that costs it.

    taskset -c 0-2 python -m benchmarks.stalled_processes --speech SPEECH --stolen 0.2 700003

The rooms, the stalls and the columns are those of `stalled_rooms.py`. The kernel does not count a stopped process's
time as stolen, so the nodes read a stand-in for /proc/stat. It has this run's own processor time, and that share.
"""

import argparse
import heapq
import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from unittest.mock import patch

from benchmarks.busy_host import Host
from benchmarks.stalled_rooms import COLUMNS, line_of, toml_of, usual_step
from micmesh.commands.cli import main as micmesh
from micmesh.devices import hardware
from micmesh.lab.check.report import check_run
from micmesh.lab.realtime import launcher, programs  # noqa: F401 (the fork server loads them through this file)
from micmesh.lab.realtime.supervisor import Supervisor
from micmesh.lab.runs.run_folder import Manifest

_STAT = "STALLED_PROCESSES_STAT"
_COUNT_EVERY_S = 0.05


def stall(pids: list[int], host: Host, is_over: threading.Event) -> None:
    """Stops each process for its share of the time, until the run is over."""
    random, gap_s = Random(host.draw), host.stall_s * (1 - host.stolen) / host.stolen
    due = sorted((time.monotonic() + random.expovariate(1 / gap_s), pid, signal.SIGSTOP) for pid in pids)
    while not is_over.wait(due[0][0] - time.monotonic()):
        at_s, pid, number = heapq.heappop(due)
        with suppress(ProcessLookupError):
            os.kill(pid, number)
            mean_s, then = (host.stall_s, signal.SIGCONT) if number == signal.SIGSTOP else (gap_s, signal.SIGSTOP)
            heapq.heappush(due, (at_s + random.expovariate(1 / mean_s), pid, then))
        if not due:
            return
    for _, pid, _ in due:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def count(pids: list[int], stolen: float, stat: Path, is_over: threading.Event) -> None:
    """Writes what the kernel would count if those processes had the cores to themselves, less the stolen share.

    `pids` is empty until they have all started.
    """
    cores, began_s, ticks = os.sched_getaffinity(0), time.monotonic(), os.sysconf("SC_CLK_TCK")
    first_s: dict[int, float] = {}
    ran_s: dict[int, float] = {}
    while not is_over.wait(_COUNT_EVERY_S):
        for pid in pids:
            with suppress(OSError):
                clock_s = time.clock_gettime(~pid << 3 | 2)  # that process's clock
                ran_s[pid] = clock_s - first_s.setdefault(pid, clock_s)
        passed_s = time.monotonic() - began_s
        idle, taken = (1 - stolen) * passed_s - sum(ran_s.values()) / len(cores), stolen * passed_s
        rows = [f"cpu{core} 0 0 0 {round(idle * ticks)} 0 0 0 {round(taken * ticks)} 0 0\n" for core in cores]
        stat.with_suffix(".new").write_text("".join(rows))
        stat.with_suffix(".new").replace(stat)


@contextmanager
def stalling(host: Host, stat: Path) -> Iterator[None]:
    """A run that is launched meanwhile has those stalls."""
    start_metering, fork_server, is_over = Supervisor.start_metering, launcher.ForkServer, threading.Event()
    counted: list[int] = []
    threads = [threading.Thread(target=count, args=(counted, host.stolen, stat, is_over))]

    def start(supervisor: Supervisor) -> None:
        start_metering(supervisor)
        pids = {**supervisor._pids}
        stations = [pid for role, pid in pids.items() if role.kind in ("node", "gateway")]
        counted.extend(pids.values())
        if host.stolen:
            threads.append(threading.Thread(target=stall, args=(stations, host, is_over)))
            threads[-1].start()

    threads[0].start()
    with (
        patch.dict(os.environ, {_STAT: str(stat)}),
        patch.object(Supervisor, "start_metering", start),
        patch.object(launcher, "ForkServer", lambda _: fork_server("benchmarks.stalled_processes")),
    ):
        try:
            yield
        finally:
            is_over.set()
            for thread in threads:
                thread.join()


def main() -> None:
    usual, parser = Host(), argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--speech", required=True)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--stolen", type=float, default=usual.stolen, help="the share of the time; 0 is a calm room")
    parser.add_argument("--stall-ms", type=float, default=1000 * usual.stall_s, help="a stall's mean length")
    options = parser.parse_args()
    with TemporaryDirectory() as name:
        folder, run = Path(name), Path(name) / "run"
        (folder / "room.toml").write_text(toml_of(options.seed, options.seconds))
        with stalling(Host(options.stolen, options.stall_ms / 1000), folder / "stat"):
            micmesh(["run", str(folder / "room.toml"), "--out", str(run), "--speech", options.speech])
        ((kind, figures),) = check_run(run, html=False)["rooms"].items()
        step = usual_step(run, Manifest.load(run).started_at, options.seconds)
    print(f"{'room':16}", *COLUMNS, "step", "broken")
    print(line_of(f"{options.seed} {kind}", figures, step, *sorted(figures["broken"].keys() - {"never_worse"})))


if __name__ == "__main__":
    main()
elif _STAT in os.environ:
    hardware._TIMES = Path(os.environ[_STAT])
