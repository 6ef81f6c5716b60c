"""The children of a killed process die a moment after it."""

import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress

import psutil

_ENDS_WITHIN_S = 10.0  # one that outlives its parent is for the test to find


def children_of(process: subprocess.Popen[bytes]) -> list[psutil.Process]:
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(process.pid).children()
    return []


def await_the_end_of(orphans: Iterable[psutil.Process]) -> None:
    """Until its last thread has gone, a NATS server still listens, and so looks like the one that replaces it."""
    give_up_at_s = time.monotonic() + _ENDS_WITHIN_S
    for orphan in orphans:
        while _has_threads(orphan) and time.monotonic() < give_up_at_s:
            time.sleep(0.01)


def _has_threads(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess, ProcessLookupError):
        return process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    return False
