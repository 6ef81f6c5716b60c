"""What all tests share."""

import os
from collections.abc import Iterator

import pytest

import micmesh  # noqa: F401  # before any test imports numpy, which would otherwise spin a BLAS thread on every core


@pytest.fixture(scope="session", autouse=True)
def _own_room_cache(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Rooms are rendered afresh, once for the whole test run, and the user's cache is left alone."""
    folder = tmp_path_factory.getbasetemp()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("MICMESH_CACHE", str(folder.parent if "PYTEST_XDIST_WORKER" in os.environ else folder))
        patch.setenv("MICMESH_JOBS", "1")
        yield
