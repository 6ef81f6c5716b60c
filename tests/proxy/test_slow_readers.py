"""What waits in the buffers for a slow reader is taken back at an erasure."""

import asyncio
import socket
import ssl
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import aiohttp
import pytest
import uvloop
from aiohttp import web

from micmesh.events import Frame, from_message
from micmesh.proxy.meetings.archivist_api import ArchivistApi
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, until_connected
from tests.proxy.knowledge import blindly

_ROOM = "/v1/rooms/aspen"
_REQUEST = (
    f"GET {_ROOM}/live?from= HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
).encode()
_OWN_BUFFER_BYTES = 4096


def _stalled_reader(port: int, trusting: ssl.SSLContext | None, request: bytes = _REQUEST) -> socket.socket:
    """It stops reading once sound has begun to come."""
    reader = socket.socket()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _OWN_BUFFER_BYTES)
    reader.settimeout(60)
    reader.connect(("127.0.0.1", port))
    reader = trusting.wrap_socket(reader, server_hostname="127.0.0.1") if trusting else reader
    reader.sendall(request)
    assert _read(reader, 65_536) >= 65_536
    return reader


def _read(reader: socket.socket, most_bytes: int) -> int:
    count = 0
    with suppress(ConnectionResetError):
        while count < most_bytes and (data := reader.recv(4096)):
            count += len(data)
    return count


@pytest.mark.slow
@pytest.mark.parametrize("has_tls", [False, True])
@blindly
def test_an_erasure_takes_back_a_slow_readers_backlog_and_leaves_a_live_listener_alone(
    tmp_path: Path, has_tls: bool
) -> None:
    async def story() -> None:
        room, inner, outer, trusting = (
            ScriptedRoom(now=time.time() - 60).on_the_wall_clock(),
            free_access(),
            free_access(),
            None,
        )
        if has_tls:
            outer = replace(outer, tls_cert=(pem := self_signed(tmp_path / "venue.pem")))
            trusting = ssl.create_default_context(cafile=pem)
        room.begin("1")
        room.advance(900)
        session = aiohttp.ClientSession(outer.url, connector=aiohttp.TCPConnector(ssl=trusting or True))
        async with session, room.serving(inner), proxy({"aspen": inner.url}, outer):
            while not (await (await session.get(f"{_ROOM}/meetings/current")).json())["talkers"]:
                await asyncio.sleep(0.05)
            listener = await session.ws_connect(f"{_ROOM}/live")
            await until_connected(room)
            with await asyncio.to_thread(_stalled_reader, outer.port, trusting) as reader:
                await session.delete(f"{_ROOM}/meetings/current/talkers/1")
                assert await asyncio.to_thread(_read, reader, 65_536) <= 4 * _OWN_BUFFER_BYTES
            room.end("1")
            room.now = time.time() + 0.3
            room.begin("2")
            room.advance(20)
            while not isinstance(event := from_message((await listener.receive(60)).data), Frame):
                pass
            assert event.stream == "2"

    uvloop.run(story())


@blindly
def test_an_erasure_takes_back_a_clip_that_is_being_downloaded(monkeypatch: pytest.MonkeyPatch) -> None:
    async def clip(*_: object) -> web.Response:
        return web.Response(body=bytes(1_900_000), content_type="audio/wav")

    async def story() -> None:
        room, inner, outer = ScriptedRoom(now=time.time() - 60).on_the_wall_clock(), free_access(), free_access()
        room.begin("1")
        room.advance(100)
        request = f"GET {_ROOM}/meetings/current/talkers/1/audio HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
        async with aiohttp.ClientSession(outer.url) as session, room.serving(inner), proxy({"aspen": inner.url}, outer):
            while not (await (await session.get(f"{_ROOM}/meetings/current")).json())["talkers"]:
                await asyncio.sleep(0.05)
            with await asyncio.to_thread(_stalled_reader, outer.port, None, request) as reader:
                await session.delete(f"{_ROOM}/meetings/current/talkers/1")
                assert await asyncio.to_thread(_read, reader, 65_536) <= 4 * _OWN_BUFFER_BYTES

    monkeypatch.setattr(ArchivistApi, "_audio", clip)
    uvloop.run(story())
