"""The live API over real sockets, through the proxy."""

import asyncio
import logging
import socket
import ssl
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from random import Random

import aiohttp
import msgspec
import pytest
import uvloop
from aiohttp import web
from prometheus_client.parser import text_string_to_metric_families

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.dsp.primitives.units import BLOCK
from micmesh.events import Event, Frame, labels
from micmesh.gateway.api import live
from micmesh.web.access import HISTORY_FROM, TOO_SLOW, Access
from micmesh.web.server import accept_websocket, http_protocol
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, until_connected, venue
from tests.ports import listening


async def everything(url: str, room: str = "aspen", token: str | None = None) -> list[Event]:
    """Without `late`, which depends on when each frame left."""
    events = [event async for event in Client(url, token).events(room, from_start=True)]
    return [msgspec.structs.replace(it, late=False) if isinstance(it, Frame) else it for it in events]


def frames(events: list[Event]) -> list[Frame]:
    return [event for event in events if isinstance(event, Frame)]


def short_meeting(name: str = "aspen") -> ScriptedRoom:
    room = ScriptedRoom(name)
    room.begin("1")
    room.advance(70)
    room.close()
    return room


@pytest.fixture
def only_servers_mark(monkeypatch: pytest.MonkeyPatch) -> None:
    """The client's own mark would hide a gateway's missing one."""
    monkeypatch.setattr("micmesh.client.lateness.LateMarker.marked", lambda _, event, *__: event)


@pytest.mark.usefixtures("only_servers_mark")
def test_a_frame_is_marked_late_for_the_client_that_gets_it_late_and_for_no_other() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        async with venue(room) as access:
            prompt = Client(access.url).frames("aspen", from_start=True)
            room.advance(1)
            first = await anext(prompt)
            room.advance(5)
            room.close()
            again, *_, newest = [frame async for frame in Client(access.url).frames("aspen", from_start=True)]
            await prompt.aclose()
        assert (first.late, again.late, newest.late) == (False, True, False)
        assert again.digest == first.digest and again.is_intact()

    uvloop.run(story())


def test_one_streams_pcm_has_no_sound_that_is_published_late_from_before_a_clients_time() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(1)
        async with room.serving(access := free_access()), aiohttp.ClientSession(access.url) as session:
            opened_at = room.now + 1
            socket = await session.ws_connect("/v1/rooms/aspen/streams/1/pcm", headers={HISTORY_FROM: str(opened_at)})
            await until_connected(room)
            room.advance(40)
            room.close()
            allowed = [it.pcm for it in frames(room.history) if it.captured_at >= opened_at]
            assert 10 < len(allowed) < 30 and [message.data async for message in socket] == allowed

    uvloop.run(story())


def test_a_listener_of_pcm_is_not_told_that_a_stream_is_gone_while_its_talker_goes_on() -> None:
    async def status_of(room: ScriptedRoom, stream: str) -> int:
        async with room.serving(access := free_access()), aiohttp.ClientSession(access.url) as session:
            try:
                await (await session.ws_connect(f"/v1/rooms/aspen/streams/{stream}/pcm")).close()
            except aiohttp.WSServerHandshakeError as refusal:
                return refusal.status
            return 101

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1-1")
        room.advance(8)
        room.restart()
        assert await status_of(room, "1-1") == 503
        room.archive_is_up = False
        room.advance(8)
        room.restart()
        room.advance(8)
        assert await status_of(room, "1-1") == 101
        room.advance(500)
        assert await status_of(room, "2-1") == 404
        room.end("1")
        assert await status_of(room, "1-1") == await status_of(room, "1-3") == 404

    uvloop.run(story())


@pytest.mark.slow
def test_the_client_rides_out_a_gateway_restart() -> None:
    async def story() -> None:
        room, inner, outer = ScriptedRoom(), free_access(), free_access()
        room.begin("1")
        async with proxy({"aspen": inner.url}, outer):
            async with room.serving(inner):
                following = asyncio.create_task(everything(outer.url))
                await until_connected(room)
                room.advance(30)
                await asyncio.sleep(0.02)
            room.begin("2")
            room.advance(31)
            room.restart()
            async with room.serving(inner):
                room.advance(10)
                room.close()
                received = await following
        assert frames(received) == frames(room.history)
        assert sorted(map(repr, received)) == sorted(map(repr, room.history))

    uvloop.run(story())


@pytest.mark.slow
def test_a_stuck_client_is_told_why_it_is_dropped_and_delays_nobody(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(live, "STUCK_S", 1.0)

    async def story() -> None:
        room = ScriptedRoom()
        for stream in "12345678":
            room.begin(stream)
        async with venue(room) as access, aiohttp.ClientSession() as session:
            stuck = await session.ws_connect(f"{access.url}/v1/rooms/aspen/live")
            following = asyncio.create_task(everything(access.url))
            await until_connected(room, 2)
            room.advance(600)
            room.close()
            assert frames(await following) == frames(room.history)
            while not room.monitor.totals.dropped_clients:
                await asyncio.sleep(0.05)
            await asyncio.sleep(2.5)  # the reason must outlast the gateway's patience with the closing handshake
            while (message := await stuck.receive()).type is not aiohttp.WSMsgType.CLOSE:
                assert message.type in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY)
            assert (message.data, "too slow" in str(message.extra)) == (TOO_SLOW, True)

    uvloop.run(story())


def test_the_client_leaves_a_connection_that_has_frozen(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("micmesh.client.live._QUIET_S", 0.2)

    async def freeze_once(request: web.Request) -> web.StreamResponse:
        asked.append(request.query["from"])
        socket = await accept_websocket(request)
        if len(asked) == 1:
            await socket.send_bytes(labels(first) + b"\n")
            await asyncio.Future()
        return socket

    async def story() -> None:
        access = free_access()
        routes = [web.get("/v1/rooms/aspen/live", freeze_once)]
        async with http_protocol(routes, access) as protocol, listening(protocol, access):
            assert len(await everything(access.url)) == 1

    first, asked = frames(short_meeting().history)[0], list[str]()
    uvloop.run(story())
    assert asked[:2] == ["", "1:1"]


@pytest.mark.slow
def test_a_frozen_gateway_is_reported_and_holds_up_no_other_room() -> None:
    async def story() -> None:
        frozen = await asyncio.start_server(lambda *connection: held.append(connection), "127.0.0.1", 0)
        room, inner, outer = short_meeting(), free_access(), free_access()
        room.clock = time.time
        gateways = {"aspen": inner.url, "birch": f"http://127.0.0.1:{frozen.sockets[0].getsockname()[1]}"}
        async with room.serving(inner), proxy(gateways, outer), aiohttp.ClientSession(outer.url) as session:
            waiting = asyncio.create_task(everything(outer.url, "birch"))
            assert len(frames(await everything(outer.url))) == 70
            assert await Client(outer.url).rooms() == ["birch", "aspen"]
            health = {"rooms": 2, "gateways_up": 1, "rooms_in_trouble": 1, "alarms": {"gateway_down": 1}}
            assert await (await session.get("/health")).json() == health
            families = text_string_to_metric_families(await (await session.get("/metrics")).text())
            metrics = {(s.name, s.labels["room"]): s.value for family in families for s in family.samples}
            assert metrics["micmesh_gateway_up", "birch"] == 0
            assert metrics["micmesh_frames_total", "aspen"] == 70
            waiting.cancel()
        frozen.close()

    held: list[object] = []
    uvloop.run(story())


@pytest.mark.parametrize(
    ("room", "token", "complaint"),
    [("oak", "sesame", "no room 'oak'; the rooms are aspen"), ("aspen", "guess", "token"), ("aspen", None, "token")],
)
def test_an_unknown_room_or_a_wrong_token_is_a_clear_error(room: str, token: str | None, complaint: str) -> None:
    async def story() -> None:
        async with venue(short_meeting(), "sesame") as access:
            with pytest.raises(InputError, match=complaint):
                await everything(access.url, room, token)
            with pytest.raises(InputError, match=complaint):
                await Client(access.url, token).status(room)
            assert len(frames(await everything(access.url, "aspen", "sesame"))) == 70

    uvloop.run(story())


def test_listening_beyond_loopback_needs_a_token() -> None:
    with pytest.raises(InputError, match="needs a token"):
        Access(host="0.0.0.0")


@pytest.mark.slow
@pytest.mark.parametrize(
    "header",
    [
        {"Origin": "https://example.org"},
        {"Host": "rebound.example.org"},
        {"Origin": "http://127.0.0.1:3000"},
        {"Sec-Fetch-Site": "cross-site"},
    ],
    ids=["another site", "a rebound name", "another port of this machine", "another site's audio element"],
)
@pytest.mark.parametrize("path", ["/v1/rooms", "/v1/rooms/aspen/status"])
def test_another_web_site_cannot_listen_through_a_browser(header: dict[str, str], path: str) -> None:
    async def story() -> None:
        async with venue(short_meeting()) as access, aiohttp.ClientSession(access.url) as session:
            assert (await session.get(path, headers=header)).status == 403

    uvloop.run(story())


def test_the_proxy_speaks_tls_when_given_a_certificate(tmp_path: Path) -> None:
    async def story() -> None:
        pem, inner = self_signed(tmp_path / "proxy.pem"), free_access()
        outer = replace(free_access(), tls_cert=pem)
        trusting = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=pem))
        async with (
            short_meeting().serving(inner),
            proxy({"aspen": inner.url}, outer),
            aiohttp.ClientSession(outer.url, connector=trusting) as session,
        ):
            assert (await session.get("/health")).status == 200
            socket = await session.ws_connect("/v1/rooms/aspen/live?from=")
            assert sum([message.type is aiohttp.WSMsgType.BINARY async for message in socket]) == 70

    uvloop.run(story())


UPGRADE = (
    b"Host: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
)
REQUESTS = [
    b"GET /v1/rooms/aspen/live?from=1:5,2:0&saved=1:2&epoch=1 HTTP/1.1\r\n" + UPGRADE + b"\x89\x80\0\0\0\0",
    b"GET /v1/rooms/aspen/streams/1/pcm?token=x HTTP/1.1\r\n" + UPGRADE,
    b"GET /v1/rooms/aspen/nodes/1/pcm HTTP/1.1\r\n" + UPGRADE,
    b"GET /v1/rooms/aspen/status HTTP/1.1\r\nHost: localhost\r\nOrigin: http://[::1]:1\r\n\r\n",
    b"PATCH /v1/rooms/aspen/meetings/current/talkers/1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 14\r\n\r\n"
    b'{"name":"Ada"}',
    b"POST /v1/lab/faults HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
    b"GET /v1/rooms/oak/captions HTTP/1.1\r\n" + UPGRADE,
    b"GET /page/index.html HTTP/1.1\r\nHost: localhost\r\nRange: bytes=0-5\r\n\r\n",
]
SPLINTERS = [b"%", b"%00", b"%ff", b"/../", b":", b",", b"-1", b"9" * 30, b"\r\n", b"\xff", b"[", b"A" * 40_000]


def mangle(random: Random) -> bytes:
    request = bytearray(random.choice(REQUESTS))
    for _ in range(random.randrange(1, 4)):
        at = random.randrange(random.choice([min(60, len(request)), len(request)]))
        request[at : at + random.randrange(3)] = random.choice([*SPLINTERS, random.randbytes(random.randrange(1, 9))])
    return bytes(request)


async def fuzz(requests: int, seed: int) -> None:
    async def attack(port: int, request: bytes) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(request)
        try:
            assert b" 500 " not in await asyncio.wait_for(reader.read(16), 0.2), request
        except (TimeoutError, ConnectionError):
            pass
        finally:
            writer.transport.abort()

    random, room, inner, outer = Random(seed), ScriptedRoom(), free_access(), free_access()
    room.begin("1")
    async with room.serving(inner), proxy({"aspen": inner.url}, outer):
        following = asyncio.create_task(everything(outer.url))
        await until_connected(room)
        for _ in range(requests // 200):
            room.advance()
            await asyncio.gather(*(attack(port, mangle(random)) for port in [inner.port, outer.port] * 100))
        room.close()
        assert frames(await following) == frames(room.history)


@pytest.mark.slow
def test_malformed_requests_crash_nothing_and_change_no_output(caplog: pytest.LogCaptureFixture) -> None:
    uvloop.run(fuzz(3000, seed=1))
    assert [record.getMessage() for record in caplog.records if record.levelno >= logging.ERROR] == []


@pytest.mark.usefixtures("only_servers_mark")
def test_a_frame_that_waits_behind_unread_history_is_marked_late() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(60)
        async with venue(room) as access:
            frames = Client(access.url).frames("aspen", from_start=True)
            await anext(frames)
            await asyncio.sleep(0.05)  # all that the gateway has written lies in buffers
            room.now += 0.5
            assert all([(await anext(frames)).late for _ in range(59)])
            room.advance()
            assert not (await anext(frames)).late
            await frames.aclose()

    uvloop.run(story())


_UPGRADE = (
    b"GET /v1/rooms/aspen/live?from= HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)


def test_a_slow_reader_gets_no_erased_sound_from_the_buffers_on_its_way() -> None:
    """What has reached its own machine cannot be taken back, so it has little room there."""

    async def story() -> int:
        room, access, count = ScriptedRoom(), free_access(), 0
        room.begin("1")
        room.advance(900)
        own = socket.socket()
        own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        async with room.serving(access):
            own.connect((access.host, access.port))
            reader, writer = await asyncio.open_connection(sock=own, limit=1024)
            writer.write(_UPGRADE)
            await reader.readexactly(65_536)
            writer.transport.pause_reading()
            room.learn(*room.erasures())
            room.close()
            writer.transport.resume_reading()
            with suppress(ConnectionResetError):
                while (data := await reader.read(4096)) and count < 65_536:
                    count += len(data)
            writer.close()
        return count

    assert uvloop.run(story()) < 16 * 2 * BLOCK > asyncio.run(story())


def test_a_client_that_is_behind_at_the_end_of_a_feed_can_still_answer_its_pings(monkeypatch) -> None:
    async def story() -> None:
        async with short_meeting().serving(access := free_access()), aiohttp.ClientSession(access.url) as session:
            socket = await session.ws_connect("/v1/rooms/aspen/live?from=")
            frames = 0
            while frames < 70:
                frames += (await socket.receive()).type is aiohttp.WSMsgType.BINARY
                assert not socket.closed
            await asyncio.sleep(0.2)
            await socket.pong()
            assert [message async for message in socket] and socket.close_code == 1000

    monkeypatch.setattr("micmesh.gateway.api.live.CLOSING_S", 30)
    monkeypatch.setattr("micmesh.web.server.accept_websocket.__defaults__", (True, 30))
    uvloop.run(story())
