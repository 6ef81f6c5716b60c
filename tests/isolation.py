"""Keeps pytest's parallel workers from disturbing each other. journal/ci-lanes.md says how they did."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from tests.field import hosts

_machines_network: int | None = None


@contextmanager
def isolated() -> Iterator[None]:
    """Gives this process its own ports, if it may, and its own share of the processors.

    Linux shares those out by session, and only then by process. So in the session of all the other workers, a test's
    programs would give way to each program that has one to itself. A worker of idle priority is meant to give way.
    """
    global _machines_network
    if not hasattr(os, "SCHED_IDLE"):  # not Linux
        yield
        return
    if os.sched_getscheduler(0) != os.SCHED_IDLE:
        with suppress(PermissionError):  # it has one already
            os.setsid()
    _machines_network = hosts.current()
    with hosts.loopback():
        yield


def keep_to_own_cores(worker: int, workers: int) -> None:
    """Confines this process, and all that it starts, to one worker's share of the cores."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[worker * len(cores) // workers : (worker + 1) * len(cores) // workers] or cores)


@contextmanager
def online() -> Iterator[None]:
    """For a test that must reach another machine."""
    if _machines_network is None:
        yield
    else:
        with hosts.inside(_machines_network):
            yield
