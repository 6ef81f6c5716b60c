"""A client is told that the room has closed, whatever the archive does."""

import asyncio

import pytest

from micmesh.archive.union import ArchiveUnreachableError
from micmesh.events import End, SameTalker
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.query import Query
from micmesh.lab.emulation.equipment import CLOSING_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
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
            parsed = Query.parse({"from": f"1:{next_seq}", "saved": "1:40"})
            return [[*run] async for run in Feed(room.recent, room, parsed, lambda: room.now).runs()]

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


@pytest.mark.slow
def test_a_room_that_has_closed_waits_for_no_silent_server_to_end_its_wiped_gateways_streams() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(2)
        room.strike(do="kill", target="archive", count=2, for_s=2)
        room.run(1)
        stream = room.frames[-1][0].stream
        room.strike(do="kill", target="archive")
        room.strike(do="kill", target="gateway", for_s=3, disk="empty")
        room.strike(do="kill", target="any", count=4, for_s=1, disk="empty")
        room.run(8)
        room.gateway.close(room.now)
        room.run(CLOSING_S)
        assert room.gateway.finished
        notices = [it for it, _ in room.notices]
        (successor,) = {it.stream for it in notices if isinstance(it, SameTalker) and it.earlier == stream}
        assert any(isinstance(it, End) and it.stream == successor for it in notices)
