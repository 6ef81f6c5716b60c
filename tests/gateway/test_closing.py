"""A client is told that the room has closed, whatever the archive does."""

import asyncio

import pytest

from micmesh.archive.union import ArchiveUnreachableError
from micmesh.gateway.api.cursor import Cursor
from micmesh.gateway.api.feed import Feed
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_resuming import drain, live, no_waiting  # noqa: F401


@pytest.mark.parametrize("trouble", ["away", "unsure", "stuck"])
@pytest.mark.parametrize(("next_seq", "closes"), [(44, True), (42, False)])
def test_only_a_client_that_lacks_frames_waits_for_the_archive_after_the_room_has_closed(trouble, next_seq, closes):
    async def pages_since(*_):
        if trouble == "unsure":
            raise ArchiveUnreachableError("a server is silent")
        yield await asyncio.Future()

    async def story():
        room = ScriptedRoom()
        room.begin("1")
        room.advance(40)
        room.store()
        room.archive_is_up = room.recovers = False
        room.advance(4)
        room.archive_is_up = True
        room.restart()

        async def follow():
            cursor = Cursor.resuming({"from": f"1:{next_seq}", "saved": "1:40"})
            return [[*run] async for run in Feed(room.recent, room, cursor, lambda: room.now).runs()]

        following = asyncio.create_task(follow())
        await live(room, 8)
        room.close()
        room.archive_is_up, room.pages_since = trouble != "away", pages_since
        await drain()
        assert not following.done(), "it searches first"
        room.now += 10
        await drain()
        assert bool(following.done() and following.result()) == closes
        following.cancel()

    asyncio.run(story())
