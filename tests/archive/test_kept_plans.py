"""Keepers hold only frames. So gateways keep the last minutes' plans and links, in case every server is wiped."""

import asyncio
from types import SimpleNamespace

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.scrub import Scrubber
from micmesh.archive.writer import Writer
from micmesh.events import Groups, SameTalker
from micmesh.gateway import archive_care
from micmesh.lab.emulation.memory_archive import at_once
from tests.gateway.scripted_room import ScriptedRoom


def notices(room):
    return [it for page in room.pages for it in page.records if isinstance(it[1], Groups | SameTalker)]


def run_with_a_file(writer, path):
    async def briefly():
        task = asyncio.create_task(archive_care._keep_notices(SimpleNamespace(writer=writer), path))
        await asyncio.sleep(0)
        while not path.exists():
            await asyncio.sleep(0.01)
        task.cancel()

    asyncio.run(briefly())


@pytest.mark.parametrize("disks", ["empty", "kept"])
@pytest.mark.parametrize("successor", ["the standby", "the same gateway"])
def test_they_outlast_all_three_servers_and_the_leader(successor, disks, tmp_path):
    room = ScriptedRoom()
    writer = Writer(union := room.archive.open(room.name))
    for stream in "123":
        room.begin(stream)
        room.link(stream, "0")
        room.advance(100)
        if successor == "the standby":
            at_once(writer.exchange(Request(0)))
    if successor == "the same gateway":
        for it in room._writer, writer:
            run_with_a_file(it, tmp_path / "notices")
    before, scrubber = notices(room), Scrubber(union, writer)
    for server in room.archive.servers:
        server.lose_power(disks)
    at_once(writer.exchange(Request(2)))
    for _ in range(20):
        at_once(scrubber.step())
    assert notices(room) == before and len(before) == 6
