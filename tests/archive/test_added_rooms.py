"""An edit of the rooms' file that only adds a room (QC3), and one that the proxy would refuse (QL7)."""

import asyncio
from contextlib import aclosing

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.servers import gateway_token
from micmesh.archive.tiers.requests import Status
from micmesh.commands.rooms_file import RoomsFile
from tests.archive.servers import TOKEN
from tests.archive.tiered import TieredServers, eventually


@pytest.mark.slow
def test_a_room_that_is_only_added_gets_the_archive(tmp_path):
    async def takes(room):
        async with aclosing(RoomArchive(servers.urls, room, gateway_token(TOKEN, room))) as archive:
            is_stored = (await archive.writer.exchange(Request(1))).stored
            return is_stored and len(await archive.union.movers.ask(range(3), Status())) == 3

    (file := tmp_path / "rooms").write_text("fir\n")
    (servers := TieredServers(tmp_path)).options[:] = "--rooms-file", file
    with servers:
        assert eventually(lambda: asyncio.run(takes("fir")))
        file.write_text("fir\noak\n")
        assert eventually(lambda: asyncio.run(takes("oak")))


@pytest.mark.parametrize("between", [" ", ",", ";"])
def test_two_rooms_on_one_line_leave_the_rooms_as_they_were(tmp_path, between):
    lines = "aspen=https://alder:8700,https://elm:8700", "birch = https://cedar:8700"
    (path := tmp_path / "rooms").write_text("\n".join(lines))
    file = RoomsFile(path)
    path.write_text(between.join(lines))
    assert not any(file.has_changed() for _ in range(3))
    assert [*file.rooms] == ["aspen", "birch"]
