"""Runs `micmesh run`, and keeps the kernel's counters for the machine and each process in RUN/readings.jsonl."""

import os
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import msgspec
import psutil

from micmesh.commands.cli import main
from micmesh.lab.realtime.supervisor import Role, Supervisor

READINGS = "readings.jsonl"
_EVERY_S = 4.0


class Process(msgspec.Struct, array_like=True):
    pid: int
    kind: str
    room: str | None
    number: int | None
    user_s: float
    kernel_s: float
    running_s: float
    queued_s: float  # ready to run, with no core
    wakes: int
    is_on_disk: bool  # at this moment, its main thread waits for a disk


class Reading(msgspec.Struct):
    at: float
    cores: int
    machine_s: dict[str, float]  # of all cores, by the kernel's names for their states
    processes: list[Process]


def _read_process(role: Role, pid: int) -> Process:
    state, *fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_s, kernel_s = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[10:12])
    threads = [(thread / "schedstat").read_text() for thread in Path(f"/proc/{pid}/task").iterdir()]
    _, queued_ns, wakes = (sum(map(int, column)) for column in zip(*map(str.split, threads), strict=True))
    running_s = time.clock_gettime(~pid << 3 | 2)  # that process's clock, which counts threads that have ended too
    return Process(pid, *role, user_s, kernel_s, running_s, queued_ns / 1e9, wakes, state == "D")


def _read_processes(pids: dict[Role, int]) -> Iterator[Process]:
    for role, pid in pids.items():
        with suppress(OSError, ValueError, psutil.NoSuchProcess):  # it has just been killed
            yield _read_process(role, pid)
            if role.kind in ("door", "archive"):
                yield from (_read_process(role, child.pid) for child in psutil.Process(pid).children())


def _keep_readings(supervisor: Supervisor, folder: Path) -> None:
    with (folder / READINGS).open("wb", buffering=0) as log:
        while True:
            began_at, machine_s = time.time(), psutil.cpu_times()._asdict()
            processes = list(_read_processes(supervisor._pids.copy()))
            log.write(msgspec.json.encode(Reading(began_at, os.cpu_count() or 1, machine_s, processes)) + b"\n")
            time.sleep(_EVERY_S)


def run(arguments: list[str]) -> None:
    folder = Path(arguments[arguments.index("--out") + 1])
    start_metering = Supervisor.start_metering

    def start(supervisor: Supervisor) -> None:
        start_metering(supervisor)
        threading.Thread(target=_keep_readings, args=(supervisor, folder), daemon=True).start()

    with patch.object(Supervisor, "start_metering", start):
        main(["run", *arguments])


if __name__ == "__main__":
    run(sys.argv[1:])
