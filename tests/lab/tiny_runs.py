"""A room small enough to run as real processes on two busy cores, and ways to look at what it leaves."""

import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psutil

ROOM = "nodes = 6\ntalkers = 1\nsize_m = [6, 5, 3]\nrt60_s = 0.3\n"


def write_scenario(folder: Path, head: str, room: str = "") -> str:
    path = folder / "scenario.toml"
    path.write_text(f"{head}\n[[room]]\n{ROOM}{room}")
    return str(path)


def log(run: Path, name: str) -> list[dict[str, Any]]:
    path = run / f"{name}.jsonl"
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def manifest(run: Path) -> dict[str, Any]:
    return dict(json.loads((run / "run.json").read_text()))


@contextmanager
def launched(*words: str | Path, booted_at: float | None = None) -> Iterator[subprocess.Popen[str]]:
    """With `booted_at`, its wall clock is the monotonic one plus that, and no step of this host's can move it."""
    skew = "pass" if booted_at is None else f"import time; time.time = lambda: time.monotonic() + {booted_at}"
    # A shell starts a background job with SIGINT ignored, and children inherit that.
    at_a_terminal = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
    command = [
        sys.executable,
        "-c",
        f"{skew}; {at_a_terminal}; from micmesh.commands.cli import main; exit(main())",
        "run",
        *map(str, words),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            yield launcher
        finally:
            launcher.kill()


def wait_for_line(launcher: subprocess.Popen[str], text: str) -> str:
    assert launcher.stdout is not None
    return next(line for line in launcher.stdout if text in line)


def wait_until(holds: Callable[[], object]) -> None:
    """The test runner's own timeout is the limit."""
    while not holds():
        time.sleep(0.05)


def is_gone(process: psutil.Process) -> bool:
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def is_paused(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False
