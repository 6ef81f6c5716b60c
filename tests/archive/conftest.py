"""Each test that asks for them gets three fresh archive servers."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.archive.servers import Servers


@pytest.fixture
def servers(tmp_path: Path) -> Iterator[Servers]:
    servers = Servers(tmp_path)
    for index in range(3):
        servers.start(index)
    yield servers
    for index in list(servers.processes):
        servers.kill(index)
