"""A proxy looks after every room that the archive has, whatever its own folder knows."""

import asyncio

import pytest

from micmesh.archive import spans
from micmesh.archive.stores import Servers
from tests.archive.tiered import BEGINS_AT, TieredServers, record
from tests.gateway import scripted_room
from tests.proxy.earlier import Meeting, kept_on_disk, room_of
from tests.proxy.virtual_venue import VirtualVenue

LOOKS = 100


@pytest.mark.slow
@pytest.mark.parametrize("has_its_folder", [True, False])
def test_a_dropped_rooms_meeting_expires(has_its_folder, tmp_path):
    due = Meeting("a1", "fir", "Board", BEGINS_AT - 1, 1, closed_at=BEGINS_AT + 10, age_s=2 * 86_400)
    (state := tmp_path / "proxy").mkdir()
    if has_its_folder:
        kept_on_disk(state, due)

    async def expires(servers):
        archive = Servers(servers.urls, servers.token)
        archive.sight = "all"
        archive.hold("fir", room_of(due).ledger)
        await archive.share("fir")
        assert await spans.held(archive, "fir")
        settings = {"state": state, "archive_urls": servers.urls, "archive_token": servers.token, "lab_opens_at": None}
        async with scripted_room.venue(scripted_room.ScriptedRoom(), **settings):
            for _ in range(LOOKS):
                if not await spans.held(archive, "fir"):
                    return True
                await asyncio.sleep(0.3)
        return False

    with TieredServers(tmp_path, "--rooms", "fir,aspen") as servers:
        record(servers.urls, stream="7-a", seconds=3)
        assert asyncio.run(expires(servers))


def test_a_proxy_that_lacks_a_rooms_gateway_confirms_nothing_that_hides(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting, venue.rooms = await venue.open(), []
        await venue.start_the_proxy()
        assert await venue.order("PATCH", "/{meeting}", {"private": True}, meeting=meeting) == 503
        assert venue.answer["stands"] and venue.view(meeting).is_private

    venue.play(story)
