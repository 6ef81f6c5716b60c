"""A transcript that is refused costs a search only its own lines."""

import asyncio

import pytest

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.transcripts.library import Library
from tests.proxy.talking_venue import SECRET, eventually, hall, servers

__all__ = ["hall", "servers"]


@pytest.mark.slow
def test_a_search_gives_the_other_meetings_and_says_that_it_is_not_whole(hall, monkeypatch):
    async def story():
        async def search():
            answer = await client.request("GET", "transcripts", q="seconds")
            return [it["id"] for it in answer["meetings"]], answer["whole"]

        async def finds_both():
            found, is_whole = await search()
            return len(found) == 2 and is_whole

        async def refusing(library, meeting, read=Library.read, **named):
            if meeting.id == refused:
                raise InputError("no server has a good copy")
            return await read(library, meeting, **named)

        async with hall.running(), hall.proxy() as url:
            client = Client(url, SECRET)
            for stream in "701", "702":
                await hall.open(client)
                await hall.say(stream)
                await hall.close(client)
                await hall.transcript(client)
            await eventually(finds_both)
            (refused, other), _ = await search()
            monkeypatch.setattr(Library, "read", refusing)
            assert await search() == ([other], False)

    asyncio.run(story())
