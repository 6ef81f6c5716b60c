"""Runs a command, and freezes all its processes now and then, as the busy host of a virtual machine does.

    python -m tests.stalls --stall-s 0.2 1.2 --every-s 3 -- .venv/bin/pytest -n 4 -m "slow and whole_room"

Clocks run on during a stall. A test that then fails has found a wrong answer, or asserts speed by accident.
It needs root and Linux's cgroup freezer, which does not wake a process that a test has stopped by a signal.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil


def _own_cgroup() -> Path:
    mounts = [it.mountpoint for it in psutil.disk_partitions(all=True) if it.fstype == "cgroup2"]
    paths = [it.removeprefix("0::/") for it in Path("/proc/self/cgroup").read_text().splitlines() if it[:3] == "0::"]
    if not mounts or not paths:
        raise OSError("there is no cgroup of version 2")
    return Path(mounts[0], paths[0])


@contextmanager
def _new_cgroup() -> Iterator[Path]:
    """It lies inside this process's own, so the same limits hold. What still runs in it at the end is killed."""
    (cgroup := _own_cgroup() / f"stalls-{os.getpid()}").mkdir()
    try:
        yield cgroup
    finally:
        (cgroup / "cgroup.kill").write_text("1")
        while "populated 1" in (cgroup / "cgroup.events").read_text():
            time.sleep(0.05)
        cgroup.rmdir()


def run_with_stalls(command: Sequence[str], stall_s: Sequence[float], every_s: float, seed: int) -> int:
    """Returns the command's exit status."""
    draw, stalls_s, began_s = random.Random(seed), [], time.monotonic()
    with _new_cgroup() as cgroup:
        process = subprocess.Popen(command, preexec_fn=lambda: (cgroup / "cgroup.procs").write_text("0"))
        while True:
            with suppress(subprocess.TimeoutExpired):
                status = process.wait(draw.uniform(0.5, 1.5) * every_s)
                break
            stalls_s.append(draw.uniform(*stall_s))
            (cgroup / "cgroup.freeze").write_text("1")
            time.sleep(stalls_s[-1])
            (cgroup / "cgroup.freeze").write_text("0")
    print(f"{len(stalls_s)} stalls took {sum(stalls_s) / (time.monotonic() - began_s):.0%} of the time")
    return status


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # or the command might stay frozen
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stall-s", type=float, nargs=2, default=(0.2, 1.2), metavar=("SHORTEST", "LONGEST"))
    parser.add_argument("--every-s", type=float, default=3, help="the mean time that it runs between two stalls")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    return run_with_stalls(options.command, options.stall_s, options.every_s, options.seed)


if __name__ == "__main__":
    sys.exit(main())
