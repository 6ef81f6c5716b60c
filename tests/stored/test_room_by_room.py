"""A venue may be upgraded one named room at a time."""

import asyncio

import msgspec
import pytest

from micmesh.proxy.meetings.rooms import is_of_format_2
from micmesh.upgrade.format_2 import Meeting
from micmesh.upgrade.rooms import Upgrade
from tests.archive.tiered import BEGINS_AT, TieredServers, record


@pytest.mark.slow
@pytest.mark.parametrize("runs", [[["oak", "fir"]], [["oak"], ["fir"]]])
def test_the_proxy_may_start_once_every_room_is_upgraded(runs, tmp_path):
    (meetings := tmp_path / "proxy" / "meetings").mkdir(parents=True)
    for id, room in ("a1", "fir"), ("a2", "oak"):
        old = Meeting(id, room, "Board", BEGINS_AT - 1, 30, closed_at=BEGINS_AT + 10)
        (meetings / f"{id}.json").write_bytes(msgspec.json.encode(old))
    with TieredServers(tmp_path, "--rooms", "fir,oak") as servers:
        record(servers.urls, stream="7-a", seconds=3)
        for rooms in runs:
            asyncio.run(Upgrade(meetings.parent, servers.urls, servers.token, None).run(rooms, print))
    assert not is_of_format_2(meetings.parent)
