"""The stories take most of an hour, so their files are not called test_*.py, and only `make audit` plays them."""

import os

import pytest


@pytest.fixture(scope="session", autouse=True)
def _own_cores() -> None:
    """A venue that starts takes all the cores that it can, and the nodes of another would then drop sound."""
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        cores, workers = sorted(os.sched_getaffinity(0)), int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
        os.sched_setaffinity(0, cores[int(worker.removeprefix("gw")) :: workers] or cores)
