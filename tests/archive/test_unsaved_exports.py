"""`micmesh archive export` does not take the archive's newest frame for the end of a meeting."""

import asyncio
import json

import pytest

from micmesh.archive.spans import stamp
from micmesh.archive.stores import Servers
from tests.archive.fir import archive_command
from tests.archive.tiered import BEGINS_AT, TieredServers, record
from tests.proxy.earlier import Meeting, room_of


@pytest.mark.slow
def test_a_span_that_is_still_being_saved_is_not_whole(tmp_path):
    with TieredServers(tmp_path) as servers:
        record(servers.urls, stream="7-a", seconds=3)
        archive = Servers(servers.urls, servers.token)
        archive.hold("fir", room_of(Meeting("a1", "fir", "Still open", BEGINS_AT - 1, None)).ledger)
        asyncio.run(archive.share("fir"))
        status = archive_command("export", servers, "--stop", stamp(BEGINS_AT + 60), "--out", str(tmp_path / "out"))
    assert (status, json.loads((tmp_path / "out" / "export.json").read_text())["whole"]) == (1, False)
