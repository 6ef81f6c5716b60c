"""A search that comes between a change of a transcript and the index's next turn."""

import asyncio

import pytest

from micmesh.client import Client
from tests.proxy.talking_venue import SECRET, eventually, hall, servers

__all__ = ["hall", "servers"]


@pytest.mark.slow
def test_a_search_finds_a_correction_or_says_that_it_is_not_whole(hall, monkeypatch):
    async def story():
        async def search(word):
            answer = await client.request("GET", "transcripts", q=word)
            return bool(answer["meetings"]), answer["whole"]

        async def is_indexed():
            return all(await search("seconds"))

        async def rest(*_):
            is_resting.set()
            await asyncio.Future()

        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            line, is_resting = (await hall.transcript(client))[0]["id"], asyncio.Event()
            await eventually(is_indexed)
            monkeypatch.setattr("micmesh.proxy.transcripts.index.Index._drop_the_stale", rest)
            await eventually(is_resting.is_set)
            await client.request("PATCH", *hall.meeting, "transcript", line, body={"text": "budget"})
            return await search("budget")

    is_found, is_whole = asyncio.run(story())
    assert is_found or not is_whole


@pytest.mark.slow
def test_a_search_just_after_a_correction_waits_for_the_index(hall, monkeypatch):
    monkeypatch.setattr("micmesh.proxy.transcripts.index._CATCH_UP_S", 30)  # so that a busy machine does not matter

    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            line = (await hall.transcript(client))[0]["id"]
            for word in ("budget", "zebra", "walnut"):
                await client.request("PATCH", *hall.meeting, "transcript", line, body={"text": word})
                answer = await client.request("GET", "transcripts", q=word)
                assert answer["meetings"] and answer["whole"]

    asyncio.run(story())
