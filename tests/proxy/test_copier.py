"""Live sound does not depend on the proxy's own process running, but the proxy stays in charge of it."""

import asyncio
import socket
import ssl
import time
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import replace
from unittest.mock import patch

import aiohttp
import psutil
import pytest

from micmesh.client import Client
from micmesh.events import from_message
from micmesh.proxy.copier.process import Copier
from micmesh.proxy.copier.transport import CopiedTransport
from micmesh.proxy.meetings.archivist_api import ArchivistApi
from micmesh.proxy.meetings.venue import WORD_LASTS_S
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom, free_access, live_room, meeting, proxy, until_connected, venue
from tests.gateway.test_live_api import UPGRADE
from tests.proxy.knowledge import with_an_archive
from tests.proxy.test_access import SECRET, token
from tests.proxy.test_hostile_clients import proxy_process

LIVE = "/v1/rooms/aspen/live"


def copier_of(proxy_process=None):
    return next(it for it in (proxy_process or psutil.Process()).children() if "micmesh.proxy.copier" in _words(it))


def _words(process):
    with suppress(psutil.Error):
        return process.cmdline()
    return ()


@contextmanager
def paused(process):
    process.suspend()
    while process.status() != psutil.STATUS_STOPPED:
        pass
    try:
        yield
    finally:
        with suppress(psutil.NoSuchProcess):
            process.resume()


@asynccontextmanager
async def behind_tls(room, tmp_path):
    """Both the gateway and the proxy speak it."""
    pem = self_signed(tmp_path / "venue.pem")
    inner, outer = (replace(free_access(), tls_cert=pem) for _ in range(2))
    with patch.dict("os.environ", SSL_CERT_FILE=str(pem)):
        async with room.serving(inner), proxy({"aspen": inner.url}, outer):
            yield outer, ssl.create_default_context()


@pytest.mark.parametrize("has_tls", [False, True])
def test_sound_is_copied_while_the_proxys_loop_stands_still(has_tls, tmp_path):
    async def as_a_gateway(reader, writer):
        if LIVE.encode() in await reader.readuntil(b"\r\n\r\n"):
            feeds.put_nowait(writer)
        else:
            writer.close()

    def connect():
        client = socket.create_connection((outer.host, outer.port), 60)
        if has_tls:
            client = ssl.create_default_context(cafile=outer.tls_cert).wrap_socket(client, server_hostname=outer.host)
        client.sendall(f"GET {LIVE} HTTP/1.1\r\n".encode() + UPGRADE)
        return client

    async def story():
        async with await asyncio.start_server(as_a_gateway, inner.host, inner.port), proxy({"aspen": inner.url}, outer):
            with await asyncio.to_thread(connect) as client, client.makefile("rb") as lines:
                (feed := await feeds.get()).write(b"HTTP/1.1 101 Switching\r\n\r\nsound\n")
                assert b"sound\n" in lines  # which blocks the loop that this test shares with the proxy
                feed.close()

    inner, feeds = free_access(), asyncio.Queue()
    outer = replace(free_access(), tls_cert=self_signed(tmp_path / "venue.pem") if has_tls else None)
    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_a_revoked_listener_is_cut_off_though_the_copier_hangs(monkeypatch):
    async def story():
        async with venue(room := ScriptedRoom(), SECRET) as access, aiohttp.ClientSession(access.url) as session:
            owner = Client(access.url, SECRET)
            link = await owner.request("POST", "tokens", body={"who": "Ada", "role": "archive"})
            listener = await session.ws_connect(LIVE, params={"token": link["token"]})
            await until_connected(room)
            with paused(copier_of()):
                await owner.request("DELETE", "tokens", link["id"])
                while room.monitor.clients:
                    await asyncio.sleep(0.05)
            async for _ in listener:
                pass

    monkeypatch.setattr("micmesh.proxy.copier.process._STUCK_S", 1000)
    asyncio.run(asyncio.wait_for(story(), 60))


@pytest.mark.slow
@pytest.mark.parametrize("fate", ["kill", "suspend"])
def test_a_copier_that_dies_or_hangs_is_replaced(fate):
    async def story():
        async with venue(meeting()) as access:
            before = [it async for it in Client(access.url).frames("aspen", from_start=True)]
            getattr(copier := copier_of(), fate)()
            while copier.is_running():
                await asyncio.sleep(0.05)
            after = [it async for it in Client(access.url).frames("aspen", from_start=True)]
            assert len(after) == len(before) > 0

    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_a_tokens_sound_waits_while_its_proxy_could_not_hear_of_a_revocation():
    async def story():
        room, inner, outer = live_room(), free_access(SECRET), free_access(SECRET)
        async with room.serving(inner), proxy({"aspen": inner.url}, outer), aiohttp.ClientSession(outer.url) as session:
            listener = await session.ws_connect(LIVE, params={"token": token("audio")})
            frames = (from_message(it.data) async for it in listener if it.type is aiohttp.WSMsgType.BINARY)
            await until_connected(room)
            with patch.object(CopiedTransport, "allow", create=True):  # the copier hears no more of it
                await asyncio.sleep(WORD_LASTS_S)
                room.now = time.time()
                room.begin("1")
                room.advance(3)
                first = asyncio.ensure_future(anext(frames))
                assert not (await asyncio.wait([first], timeout=1))[0]
            assert [it.seq for it in (await first, await anext(frames), await anext(frames))] == [0, 1, 2]

    asyncio.run(asyncio.wait_for(story(), 120))


@pytest.mark.slow
def test_the_copier_of_a_proxy_that_hangs_lets_its_listeners_go(tmp_path):
    async def story():
        async with proxy_process(tmp_path, files=256) as (owner, process), aiohttp.ClientSession() as session:
            listener = await session.ws_connect(f"{owner.urls[0]}{LIVE}", params={"token": SECRET})
            with paused(process):
                async for _ in listener:
                    pass
            assert listener.close_code == aiohttp.WSCloseCode.ABNORMAL_CLOSURE

    asyncio.run(asyncio.wait_for(story(), 120))


@pytest.mark.slow
@pytest.mark.parametrize("has_tls", [False, True])
def test_a_large_venues_listeners_are_shared_among_several_copiers(has_tls, tmp_path, monkeypatch):
    async def story():
        (room := ScriptedRoom()).begin("1")
        inner = free_access()
        outer = replace(free_access(), tls_cert=self_signed(tmp_path / "venue.pem") if has_tls else None)
        tls = ssl.create_default_context(cafile=outer.tls_cert) if has_tls else True
        async with room.serving(inner), proxy({"aspen": inner.url}, outer), aiohttp.ClientSession(outer.url) as session:
            while len(copiers) < 2 or not all(it.is_up.is_set() and not it.connections for it in copiers):
                await asyncio.sleep(0.01)
            listeners = [await session.ws_connect(LIVE, ssl=tls) for _ in range(4)]
            await until_connected(room, clients=4)
            room.advance(1)
            for listener in listeners:
                while (await listener.receive()).type is aiohttp.WSMsgType.TEXT:
                    pass
                assert not listener.closed
            assert [it.connections for it in copiers] == [4, 4]

    copiers, run = [], Copier.run
    monkeypatch.setattr(Copier, "run", lambda copier: copiers.append(copier) or run(copier))
    monkeypatch.setattr("micmesh.proxy.copier.pool._ROOMS_EACH", 0.5)
    asyncio.run(asyncio.wait_for(story(), 120))


@pytest.mark.slow
@with_an_archive
def test_history_a_long_answer_and_a_link_are_right_with_tls_on_both_sides(tmp_path, monkeypatch):
    async def clip(*_):
        return aiohttp.web.Response(body=sound)

    async def story():
        async with behind_tls(room, tmp_path) as (outer, tls), aiohttp.ClientSession(outer.url) as session:
            listener = await session.ws_connect(f"{LIVE}?from=&since=0", ssl=tls)
            frames = (from_message(it.data) async for it in listener if it.type is aiohttp.WSMsgType.BINARY)
            assert [(await anext(frames)).seq for _ in range(300)] == [*range(300)]
            (meeting,) = (await (await session.get("/v1/meetings", ssl=tls)).json())["meetings"]
            current = f"/v1/rooms/aspen/meetings/{meeting['id']}"
            assert await (await session.get(f"{current}/talkers/1/audio", ssl=tls)).read() == sound
            assert (await (await session.get(f"{current}/invitation", ssl=tls)).json())["url"].startswith("https://")

    (room := ScriptedRoom()).begin("1")
    room.advance(320)
    sound = bytes(range(251)) * 20_000
    monkeypatch.setattr(ArchivistApi, "_audio", clip)
    asyncio.run(story())
