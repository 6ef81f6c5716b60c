"""A search says that it may lack something: of a room that is out of touch (QL3), or of unsaved sound (QL4)."""

import asyncio
from unittest.mock import Mock

import pytest

from micmesh.client import Client
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.transcripts.index import Index
from tests.proxy.talking_venue import SECRET, eventually, hall, servers
from tests.proxy.virtual_venue import ROOM, VirtualVenue

__all__ = ["hall", "servers"]


@pytest.mark.slow
def test_a_search_has_no_hit_in_a_room_whose_erasures_the_proxy_may_have_missed(hall, monkeypatch):
    async def story():
        async def search():
            answer = await Client(url, token).request("GET", "transcripts", q="seconds")
            return len(answer["meetings"]), answer["whole"]

        async def finds_it():
            return await search() == (1, True)

        async with hall.running(), hall.proxy() as url:
            await hall.open(owner := Client(url, SECRET))
            await hall.say("701")
            await hall.close(owner)
            await hall.transcript(owner)
            token = (await owner.request("POST", "tokens", body={"who": "Ada", "role": "archive"}))["token"]
            await eventually(finds_it)
            monkeypatch.setattr(Meetings, "is_in_touch_with", lambda *_: False)  # another room vouches for the token
            assert await eventually(search) == (0, False)

    asyncio.run(story())


def test_a_meeting_with_no_talker_yet_is_owed_to_a_search_until_it_is_saved(tmp_path):
    async def owed():
        await index._drop_the_stale(venue.orders)
        return index.owed

    async def story():
        nonlocal index
        await venue.start_the_proxy()
        index = Index(tmp_path / "words", b"key", venue.meetings, Mock())
        index._execute = lambda *_: asyncio.sleep(0, [])  # it has no row, and a thread would not keep virtual time
        meeting, venue.gateway_answers = await venue.open(), False
        await venue.switch("close")
        assert await owed() == {(ROOM, meeting)}
        venue.gateway_answers = True
        await asyncio.sleep(30)
        assert not venue.view(meeting).is_saving and not await owed()

    index = None
    (venue := VirtualVenue(tmp_path)).play(story)
