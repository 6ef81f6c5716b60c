"""Open bugs of a gateway's sockets, feeds and memory. Each has a page in journal/bugs."""

import asyncio
import gc
import socket
import time
import weakref
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import asynccontextmanager
from unittest.mock import patch

import aiohttp
import pytest
from msgspec.structs import replace
from yarl import URL

from micmesh import names, vital
from micmesh.events import Event, Frame
from micmesh.gateway.api.feed import _with_empty_runs
from micmesh.gateway.process import keep_serving
from micmesh.gateway.twin.sealing import GREETING
from micmesh.gateway.twin.wire import Wire
from micmesh.web.access import Access
from micmesh.web.connections import Guest, guarded
from tests.gateway.scripted_room import ScriptedRoom, free_access, meeting, until_connected, venue
from tests.gateway.test_twin_wire import End
from tests.open_bugs import BugError, demand
from tests.ports import reserved_port

UPGRADE = {
    "Upgrade": "websocket",
    "Connection": "Upgrade",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
}


@pytest.mark.xfail(strict=True, raises=BugError, reason="LT4, TN5: aiohttp's cache of handlers holds the old gateway")
def test_a_deposed_gateways_sound_leaves_its_memory() -> None:
    terms = list[weakref.ref]()

    async def serve_one_term() -> float | None:
        if terms:
            return None
        room = meeting()
        terms.append(weakref.ref(room.recent))
        async with room.serving(access := free_access()), aiohttp.ClientSession(access.url) as session:
            assert (await session.get("/v1/rooms/aspen/status")).ok
        return 0.0

    with patch.object(gc, "unfreeze"):
        keep_serving(serve_one_term, lambda _: None)
    demand(terms[0]() is None)


@pytest.mark.xfail(strict=True, raises=BugError, reason="LT6: the proxy takes a longer request than the gateway")
def test_a_resume_that_names_420_streams_is_served_or_told_what_to_do() -> None:
    streams = ",".join(f"{5_368_709_100_000_000 + number}-1800000000001-lotkd0p:1" for number in range(420))

    async def story() -> None:
        async with venue(ScriptedRoom()) as access, aiohttp.ClientSession() as session:
            url = URL(f"{access.url}/v1/rooms/aspen/live?from={streams}&saved={streams}", encoded=True)
            try:
                async with session.get(url, headers=UPGRADE) as answer:
                    demand(answer.status == 101 or "forgot=" in await answer.text(), answer.status)
            except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError) as error:
                raise BugError from error

    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=BugError, reason="DN7: a generator is closed while another task steps it")
def test_a_feed_that_is_cancelled_while_it_closes_raises_no_error() -> None:
    async def runs() -> AsyncGenerator[list[Event], None]:
        try:
            await asyncio.Future()
            yield []
        finally:
            await asyncio.sleep(0)  # as the feed's own waits for its steps

    async def story() -> object:
        await anext(feed := _with_empty_runs(runs(), lambda: True))
        closing = asyncio.ensure_future(feed.aclose())  # a write has failed
        await asyncio.sleep(0)
        closing.cancel()  # and the server cancels the handler
        return (await asyncio.gather(closing, return_exceptions=True))[0]

    outcome = asyncio.run(story())
    demand(not isinstance(outcome, Exception), outcome)


@asynccontextmanager
async def listening(end: End) -> AsyncIterator[int]:
    """Yields the port on which that gateway takes its twin."""
    access, guest = Access(port=reserved_port(), token="t"), Guest(GREETING, end.wire.accept)
    async with guarded(asyncio.Protocol, access, "a", guest=guest), vital.alongside(end.wire.run(end)):
        yield access.port


@pytest.mark.xfail(strict=True, raises=BugError, reason="AX9: one side says nothing, and the other sees only a reset")
def test_a_standby_with_another_key_is_named_in_a_log(caplog: pytest.LogCaptureFixture) -> None:
    async def story() -> None:
        async with listening(leader := End()) as port:
            await Wire(bytes(32), time.time)._dial(f"http://127.0.0.1:{port}")
            assert not leader.is_connected

    asyncio.run(story())
    demand(any(record.name.startswith("micmesh") for record in caplog.records))


@pytest.mark.xfail(strict=True, raises=BugError, reason="DN6: the wire keeps no name's last address")
def test_a_twin_dials_the_last_address_of_a_name_that_can_no_longer_be_looked_up() -> None:
    look_up = socket.getaddrinfo

    async def story() -> None:
        async with listening(End()) as port:
            with patch.object(socket, "getaddrinfo", lambda _, *rest, **more: look_up("127.0.0.1", *rest, **more)):
                await names.addresses_of("leader.invalid")
            with patch.object(socket, "getaddrinfo", side_effect=socket.gaierror):
                async with listening(standby := End()):
                    await standby.wire._dial(f"http://leader.invalid:{port}")
                    demand(standby.is_connected)

    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=BugError, reason="WD8: plain PCM has neither `active` nor a gate")
def test_plain_pcm_is_silent_while_its_talker_is(monkeypatch: pytest.MonkeyPatch) -> None:
    def of_others(room: ScriptedRoom, stream: str, degraded: bool, make=ScriptedRoom._next_frame) -> Frame:
        return replace(make(room, stream, degraded), active=0.0)

    async def story() -> list[bytes]:
        (room := ScriptedRoom()).begin("1")
        room.advance(1)
        async with room.serving(access := free_access()), aiohttp.ClientSession(access.url) as session:
            pcm = await session.ws_connect("/v1/rooms/aspen/streams/1/pcm")
            await until_connected(room)
            room.advance(40)
            room.close()
            return [message.data async for message in pcm]

    monkeypatch.setattr(ScriptedRoom, "_next_frame", of_others)
    demand(not any(asyncio.run(story())[-1]))
