"""A close ends a meeting's sound, and not the captions of it."""

import asyncio
from contextlib import suppress

import aiohttp
import pytest

from micmesh import vital
from micmesh.client import Client
from micmesh.proxy.captions import captioning
from tests.gateway.scripted_room import free_access
from tests.proxy.talking_venue import SECRET, eventually, hall, servers

__all__ = ["hall", "servers"]


async def read(url, messages):
    with suppress(aiohttp.WSServerHandshakeError):
        async with aiohttp.ClientSession() as session, session.ws_connect(url) as feed:
            async for message in feed:
                messages.append(message.json())


def words_in(messages):
    return [line[2] for message in messages for line in message.get("lines", []) if line[2]]


@pytest.mark.slow
def test_readers_get_the_line_of_a_phrase_that_ended_just_before_the_close_and_newcomers_do_not(
    hall, monkeypatch, tmp_path
):
    monkeypatch.setenv("GO", str(go := tmp_path / "go"))
    monkeypatch.setattr(captioning, "_LAST_WORDS_S", 100, raising=False)  # a busy machine may take that long

    async def story():
        port = free_access().port
        async with hall.running(), hall.proxy(attendee_port=port, recogniser="tests.proxy.recognisers:Held") as url:
            await hall.open(client := Client(url, SECRET))
            code = (await client.request("GET", *hall.meeting, "invitation"))["code"]
            path = f"/v1/rooms/{hall.name}/captions?token="
            urls = url + path + SECRET, f"http://127.0.0.1:{port}{path}{code}"
            staff, attendee, late = [], [], []
            async with vital.alongside(read(urls[0], staff), read(urls[1], attendee)):
                hall.room.begin(hall.room.id_for("701"))
                await eventually(lambda: all(any(it.get("drafts") for it in feed) for feed in (staff, attendee)))
                hall.room.end("701")
                await hall.wait(8)
                await hall.close(client)
                assert not words_in(staff)
                async with vital.alongside(read(urls[0], late)):
                    await asyncio.sleep(1)
                    go.touch()
                    await eventually(lambda: late and any(it.get("meeting", 0) is None for it in staff))
                await eventually(lambda: words_in(attendee) == words_in(staff))
        assert words_in(staff) == ["the final words"]
        assert not words_in(late) and late[0]["meeting"] is None

    asyncio.run(story())
