"""What all tests share."""

import asyncio
import gc
import logging
import os
import signal
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import chain, zip_longest
from pathlib import Path

import pytest

import micmesh.commands  # noqa: F401  # before any test imports numpy, which would spin a BLAS thread on every core
from tests.archive.servers import Servers
from tests.isolation import isolated, keep_to_own_cores

_WAIT_FOR_EACH_SECOND = 5
_LONGEST = tuple(filter(None, (Path(__file__).parents[1] / ".ci/longest.txt").read_text().splitlines()))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--own-cores", action="store_true", help="give each parallel worker cores that no other uses")


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        config.add_cleanup((stack := ExitStack()).close)
        stack.enter_context(isolated())
        if config.getoption("--own-cores"):
            workers = config.workerinput["workercount"]
            keep_to_own_cores(int(config.workerinput["workerid"].removeprefix("gw")) % workers, workers)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers() -> int | None:
    """The cores that this process may use. xdist by itself counts the machine's, even under `taskset`."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else None


@pytest.hookimpl(optionalhook=True)
def pytest_timeout_set_timer(item, settings):
    """A test on virtual time may wait long for a core, so its time limit counts processor time.

    One that waits for ever takes none, and is ended by the clock, later.
    """
    if not item.get_closest_marker("virtual") or hasattr(item, "has_a_processor_limit"):
        return None

    def fail(*_):
        pytest.fail(f"it has taken over {settings.timeout} s of processor time")

    signal.signal(signal.SIGPROF, fail)
    signal.setitimer(signal.ITIMER_PROF, settings.timeout)
    item.has_a_processor_limit = True
    by_the_clock = settings._replace(timeout=_WAIT_FOR_EACH_SECOND * settings.timeout)
    return item.config.hook.pytest_timeout_set_timer(item=item, settings=by_the_clock)


@pytest.hookimpl(optionalhook=True)
def pytest_timeout_cancel_timer():
    signal.setitimer(signal.ITIMER_PROF, 0)


def pytest_collection_finish() -> None:
    """Simulated rooms make millions of objects, and each full collection would walk every imported module too."""
    gc.freeze()
    gc.set_threshold(20_000)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The longest tests go first: those with a time limit of their own, and those that .ci/longest.txt names.

    xdist deals each worker two tests at the start, so each long one is followed by another kind.
    """
    long = [it for it in items if it.get_closest_marker("timeout") or it.name.startswith(_LONGEST)]
    others = [it for it in items if it not in long]
    items[:] = filter(None, chain(*zip_longest(long, others)))


@pytest.fixture(scope="session", autouse=True)
def _own_environment(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Rooms are rendered afresh, once for the whole test run, and the user's cache is left alone.

    Programs that tests kill cannot remove their temporary files, so those go in a folder that is removed for them.
    """
    folder = tmp_path_factory.getbasetemp()
    with pytest.MonkeyPatch.context() as patch, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        patch.setenv("TMPDIR", scratch)
        patch.setenv("MICMESH_CACHE", str(folder.parent if "PYTEST_XDIST_WORKER" in os.environ else folder))
        patch.setenv("MICMESH_JOBS", "1")
        patch.setenv("MICMESH_RECOGNISER", "moonshine")  # Whisper is a large download
        patch.setattr(os, "setpriority", lambda *_: None)  # on a busy machine, a child that gives way gets no time
        patch.delenv("PYTHONUNBUFFERED", raising=False)  # it would hide a program's failure to flush
        yield


@pytest.fixture(autouse=True)
def _own_logging() -> Iterator[None]:
    """A command run in this process logs to its test's captured stream, which is closed by the next test."""
    root = logging.getLogger()
    handlers, level = root.handlers[:], root.level
    yield
    root.handlers[:] = handlers
    root.setLevel(level)


@pytest.fixture
def servers(tmp_path: Path) -> Iterator[Servers]:
    """Three fresh archive servers, listening."""
    servers = Servers(tmp_path / "servers")
    try:
        asyncio.run(servers.restart(0, 1, 2))
        yield servers
    finally:
        for index in list(servers.processes):
            servers.kill(index)
