"""A deleted meeting's title leaves the disks of real servers, as its sound does."""

import asyncio

import pytest

from micmesh.archive.stores import Servers
from micmesh.orders.facts import Note
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.meetings.view import TITLE
from tests.stored.venue import ARCHIVE_SECRET, ASPEN, SECRET, Venue


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R201: a server does not overwrite an old document")
def test_a_deleted_meetings_sealed_title_is_on_no_servers_disk(tmp_path):
    room = Rooms(tmp_path / "proxy", [ASPEN], SECRET)[ASPEN]
    meeting = room.open("Ada's dismissal", 30, None)
    (sealed,) = (it.sealed for it in meeting.facts.all(Note) if it.key == TITLE)

    def holders():
        return [it for it in tmp_path.glob("archive-*/jetstream/**/*") if it.is_file() and sealed in it.read_bytes()]

    async def store_and_delete(servers):
        servers.hold(ASPEN, room.ledger)
        await servers.share(ASPEN)
        if not holders():
            pytest.fail("the search does not find even a title that is kept")
        room.delete(room.fresh(meeting))
        await servers.share(ASPEN)
        await servers.sweep(ASPEN)

    with Venue(tmp_path, tmp_path / "logs") as venue:
        venue.start_the_archive()
        asyncio.run(store_and_delete(Servers(venue.archive.split(","), ARCHIVE_SECRET)))
        assert not holders()
