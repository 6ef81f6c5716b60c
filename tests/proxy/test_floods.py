"""Strangers with no token can neither shut anyone out nor take a server's loop from the sound.

These count work, and never time. `benchmarks/floods.py` measures the delays.
"""

import asyncio
import os
import resource
import selectors
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import Mock
from urllib.parse import quote

import aiohttp
import psutil
import pytest
import uvloop

from micmesh import vital
from micmesh.client import Client
from micmesh.proxy.access import tokens
from micmesh.proxy.copier.__main__ import _Copier
from micmesh.web import connections
from micmesh.web.access import Access
from micmesh.web.connections import file_limit
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, venue
from tests.ports import reserved_radio_port
from tests.proxy.knowledge import with_an_archive
from tests.proxy.test_access import SECRET, token

DEEP_PATH = b"GET " + b"/a" * 16_000 + b" HTTP/1.1\r\nHost: x\r\n\r\n"
CHUNKED_HEAD = b"POST /v1/tokens HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"
LOOPS = pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
Runner = Callable[[Coroutine[Any, Any, object]], object]


def tls_greeting() -> bytes:
    tls = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent := ssl.MemoryBIO(), server_hostname="x")
    with suppress(ssl.SSLWantReadError):
        tls.do_handshake()
    return sent.read()


@contextmanager
def real_gateway(folder: Path) -> Iterator[Access]:
    """It may open 1,024 files, and cannot raise that limit."""
    access = free_access(SECRET)
    words = ["gateway", "aspen", "--archive", "nats://127.0.0.1:1", "--key", folder / "key", "--port", access.port]
    words += ["--interface", "lo", "--radio-port", reserved_radio_port()]
    with subprocess.Popen(
        [sys.executable, "-m", "micmesh", *map(str, words)],
        env=os.environ | {"MICMESH_TOKEN": SECRET},
        stderr=subprocess.PIPE,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
    ) as process:
        try:
            assert process.stderr and any(access.url.encode() in line for line in process.stderr)
            yield access
        finally:
            process.kill()


@pytest.mark.slow
def test_idle_connections_do_not_shut_the_proxy_out_of_a_gateway(tmp_path: Path) -> None:
    file_limit()
    with real_gateway(tmp_path) as access, ExitStack() as held:
        for _ in range(1100):
            with suppress(OSError):
                held.enter_context(socket.create_connection((access.host, access.port), 0.2))
        assert asyncio.run(Client(access.url, SECRET).request("GET", "rooms", "aspen", "listening"))


@pytest.mark.slow
def test_a_gateway_refuses_a_deep_path_before_it_is_routed(tmp_path: Path) -> None:
    with real_gateway(tmp_path) as access, socket.create_connection((access.host, access.port), 60) as stranger:
        stranger.sendall(DEEP_PATH)
        assert stranger.recv(99).startswith(b"HTTP/1.1 400")


def test_a_body_in_chunks_is_refused_before_it_is_read() -> None:
    async def story() -> bytes:
        async with proxy({}, outer := free_access(SECRET)):
            reader, writer = await asyncio.open_connection(outer.host, outer.port)
            writer.write(CHUNKED_HEAD)
            line = await reader.readline()
            writer.close()
            return line

    assert asyncio.run(story()).startswith(b"HTTP/1.1 411")


def test_bodies_that_all_end_at_once_are_handled_one_to_a_round_of_the_loop(monkeypatch: pytest.MonkeyPatch) -> None:
    handed, hand_to = list[object](), connections.Connection.hand_to
    monkeypatch.setattr(connections.Connection, "hand_to", lambda *words: handed.append(hand_to(*words)))

    async def story() -> int:
        async with proxy({}, outer := free_access(SECRET)):
            with ExitStack() as held:
                strangers = [held.enter_context(socket.create_connection((outer.host, outer.port))) for _ in range(100)]
                for stranger in strangers:
                    stranger.sendall(b"POST /v1/tokens HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n")
                await asyncio.sleep(0.5)
                assert not handed
                for stranger in strangers:
                    stranger.sendall(b"{}")
                most = 0
                while (before := len(handed)) < len(strangers):
                    await asyncio.sleep(0)
                    most = max(most, len(handed) - before)
                return most

    assert asyncio.run(asyncio.wait_for(story(), 60)) == 1


@pytest.fixture
def _copier_on_this_loop(monkeypatch: pytest.MonkeyPatch) -> None:
    """It shakes the hands. Here its rounds can be counted, and a whole volley arrives between two of them."""

    @asynccontextmanager
    async def child(command, *_, pass_fds, **__):
        channel, sockets = (socket.socket(fileno=os.dup(it)) for it in pass_fds[:2])
        with sockets:
            async with vital.alongside(_Copier(sockets, Access.of_the_parent(*command[-3:]).tls()).run(channel)):
                yield Mock(wait=asyncio.Future)

    monkeypatch.setattr("micmesh.proxy.copier.process.child", child)


@pytest.mark.slow
@pytest.mark.usefixtures("_copier_on_this_loop")
@LOOPS
def test_a_volley_of_tls_greetings_is_answered_one_to_a_round_of_the_loop(tmp_path: Path, run: Runner) -> None:
    async def story() -> int:
        async with proxy({}, outer := replace(free_access(SECRET), tls_cert=self_signed(tmp_path / "venue.pem"))):
            with ExitStack() as held, selectors.DefaultSelector() as answers:
                strangers = [held.enter_context(socket.create_connection((outer.host, outer.port))) for _ in range(300)]
                await asyncio.sleep(0.3)
                for stranger in strangers:
                    answers.register(stranger, selectors.EVENT_READ)
                    with suppress(OSError):
                        stranger.sendall(greeting)
                most = 0
                while (before := len(answers.select(0))) < len(strangers):  # each is answered or cut off
                    await asyncio.sleep(0)
                    most = max(most, len(answers.select(0)) - before)
                return most

    greeting = tls_greeting()
    assert run(asyncio.wait_for(story(), 60)) == 1


@LOOPS
def test_a_burst_of_honest_tls_clients_do_not_cut_each_other_off(tmp_path: Path, run: Runner) -> None:
    """As when every listener comes back after a takeover."""

    async def visit(outer: Access) -> int:
        reader, writer = await asyncio.open_connection(outer.host, outer.port)
        await asyncio.sleep(0.05)  # a round trip over Wi-Fi
        await writer.start_tls(trusting, server_hostname=outer.host)
        writer.write(b"GET /page/api.js HTTP/1.1\r\nHost: localhost\r\n\r\n")
        status = int((await reader.read()).split()[1])
        writer.close()
        return status

    async def story() -> list[int]:
        async with proxy({}, outer := replace(free_access(), tls_cert=pem)):
            return await asyncio.gather(*(visit(outer) for _ in range(100)))

    trusting = ssl.create_default_context(cafile=(pem := self_signed(tmp_path / "venue.pem")))
    assert run(story()) == [200] * 100


@pytest.mark.slow
@LOOPS
@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
def test_a_request_is_served_whole_whether_it_comes_with_the_handshakes_end_or_after_it(
    version: ssl.TLSVersion, tmp_path: Path, run: Runner
) -> None:
    body = b'{"who": "Ada", "role": "audio", "room": "aspen", "days": 1}' + b" " * 15_000
    head = f"POST /v1/tokens?token={quote(SECRET)} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n".encode()

    def visit(outer: Access, pause_s: float) -> bytes:
        with trusting.wrap_socket(
            socket.create_connection((outer.host, outer.port), 60), server_hostname=outer.host
        ) as it:
            it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for part in (head, body[:9], body[9:]):
                time.sleep(pause_s)
                it.sendall(part)
            return it.recv(12)

    async def story() -> set[bytes]:
        async with proxy({"aspen": "http://127.0.0.1:1"}, outer := replace(free_access(SECRET), tls_cert=pem)):
            pauses_s = [0, 0.0001, 0.001, 0.02] * 15
            with ThreadPoolExecutor(4) as clients:  # the proxy needs the loop's own threads
                visits = [asyncio.wrap_future(clients.submit(visit, outer, it)) for it in pauses_s]
                return set(await asyncio.gather(*visits))

    trusting = ssl.create_default_context(cafile=(pem := self_signed(tmp_path / "venue.pem")))
    trusting.maximum_version = version
    assert run(story()) == {b"HTTP/1.1 201"}


AMID_THE_FLOOD = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="S2: a client waits while a flood from its own address goes on connecting",
)


@pytest.mark.parametrize(
    ("addresses", "is_known", "later"),
    [
        pytest.param(1, True, 200, id="one address"),
        pytest.param(200, True, 200, id="200 addresses"),
        pytest.param(200, False, 0, id="200 addresses and a new operator"),
        pytest.param(0, True, 0, id="the operator's own"),
        pytest.param(0, True, 200, id="the operator's own and goes on", marks=AMID_THE_FLOOD),
    ],
)
@pytest.mark.usefixtures("_copier_on_this_loop")
def test_an_operator_does_not_wait_for_a_volley_of_tls_greetings(
    addresses: int, is_known: bool, later: int, tmp_path: Path
) -> None:
    """Of the flood's 400 connections, so many are made `later` than the operator's."""

    async def ask(outer: Access, connection: socket.socket) -> None:
        reader, writer = await asyncio.open_connection(sock=connection, ssl=trusting, server_hostname=outer.host)
        writer.write(f"GET /v1/tokens?token={quote(SECRET)} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        await reader.readuntil(b"200 OK")
        writer.transport.abort()

    async def story() -> int:
        async with proxy({}, outer := replace(free_access(SECRET), tls_cert=pem)):
            connect = partial(socket.create_connection, (outer.host, outer.port), 60)
            if is_known:
                await ask(outer, connect())  # as an open page does every second
            sources = [f"127.0.1.{1 + number % addresses}" if addresses else outer.host for number in range(400)]
            sources.insert(place := len(sources) - later, outer.host)
            with ExitStack() as held, selectors.DefaultSelector() as answers:
                strangers = [held.enter_context(connect((source, 0))) for source in sources]
                operator = strangers.pop(place)
                await asyncio.sleep(0.3)
                for stranger in strangers:
                    answers.register(stranger, selectors.EVENT_READ)
                    stranger.sendall(greeting)
                await ask(outer, operator)
                return len(answers.select(0))

    file_limit()
    greeting, trusting = tls_greeting(), ssl.create_default_context(cafile=(pem := self_signed(tmp_path / "venue.pem")))
    assert asyncio.run(story()) < 200, "greetings that were answered first"


@pytest.mark.slow
@pytest.mark.usefixtures("_copier_on_this_loop")
def test_a_mute_over_a_line_that_is_held_waits_for_no_greeting_from_its_own_address(tmp_path: Path) -> None:
    """The flood has more connections than strangers have seats."""

    async def story() -> int:
        room, inner, outer = ScriptedRoom(), free_access(SECRET), replace(free_access(SECRET), tls_cert=pem)
        async with (
            room.serving(inner),
            proxy({"aspen": inner.url}, outer, state=tmp_path),
            aiohttp.ClientSession(outer.url) as session,
            session.ws_connect(f"/v1/rooms/aspen/mute?token={token('operate')}", ssl=trusting) as line,
        ):
            with ExitStack() as held, selectors.DefaultSelector() as answers:
                strangers = [held.enter_context(socket.create_connection((outer.host, outer.port))) for _ in range(600)]
                await asyncio.sleep(0.3)
                for stranger in strangers[200:]:
                    answers.register(stranger, selectors.EVENT_READ)
                    stranger.sendall(greeting)
                await line.send_str("mute")
                while room.listening.state.stop is None:
                    await asyncio.sleep(0)
                answered = len(answers.select(0))
            while not (answer := await line.receive_json()):
                pass
            assert answer == {"confirmed": True}
            return answered

    file_limit()
    greeting, trusting = tls_greeting(), ssl.create_default_context(cafile=(pem := self_signed(tmp_path / "venue.pem")))
    assert asyncio.run(asyncio.wait_for(story(), 90)) < 200, "greetings that were answered first"
    assert '"who": "Ada", "did": "mute", "status": 200' in (tmp_path / "access.jsonl").read_text()


@pytest.mark.parametrize(("addresses", "is_known"), [(1, True), (200, True), (200, False)])
@pytest.mark.slow
def test_the_copiers_own_process_greets_an_operator_before_most_of_a_volley_and_passes_on_a_mute(
    addresses: int, is_known: bool, tmp_path: Path
) -> None:
    """It is stopped while the volley is sent. epoll lists sockets in the order in which they were answered."""

    async def story() -> int:
        room, inner, outer = ScriptedRoom(), free_access(SECRET), replace(free_access(SECRET), tls_cert=pem)
        async with (
            room.serving(inner),
            proxy({"aspen": inner.url}, outer),
            aiohttp.ClientSession(outer.url) as session,
            session.ws_connect(f"/v1/rooms/aspen/mute?token={token('operate')}", ssl=trusting) as line,
        ):
            (copier,) = (it for it in psutil.process_iter(["cmdline"]) if str(pem) in (it.info["cmdline"] or ()))
            connect = partial(socket.create_connection, (outer.host, outer.port), 60)
            sources = [f"127.0.1.{1 + number % addresses}" for number in range(400)]
            sources.insert(place := 200 if is_known else 400, outer.host if is_known else "127.0.2.1")
            with ExitStack() as held, selectors.EpollSelector() as answers:
                callers = [held.enter_context(connect((source, 0))) for source in sources]
                for caller in callers:
                    answers.register(caller, selectors.EVENT_READ)
                while {it.getsockname() for it in callers} - {it.raddr for it in copier.net_connections()}:
                    await asyncio.sleep(0.1)
                copier.suspend()
                try:
                    for caller in (*callers[:place], *callers[place + 1 :], callers[place]):
                        caller.sendall(greeting)
                    await line.send_str("mute")
                finally:
                    copier.resume()
                while not (answer := await line.receive_json()):
                    pass
                assert answer == {"confirmed": True}
                while callers[place] not in (answered := [key.fileobj for key, _ in answers.select(0)]):
                    await asyncio.sleep(0.01)
                assert callers[place].recv(1) == greeting[:1], "a handshake, and not a refusal"
                return answered.index(callers[place])

    file_limit()
    greeting, trusting = tls_greeting(), ssl.create_default_context(cafile=(pem := self_signed(tmp_path / "venue.pem")))
    assert asyncio.run(asyncio.wait_for(story(), 90)) < 200, "greetings that were answered first"


@with_an_archive
def test_pings_do_not_keep_a_line_open_once_its_token_is_revoked() -> None:
    async def story() -> None:
        operator = token("operate")
        async with (
            venue(ScriptedRoom(), SECRET) as access,
            aiohttp.ClientSession(access.url) as session,
            session.ws_connect(f"/v1/rooms/aspen/mute?token={operator}", autoping=False) as line,
        ):
            await line.ping()
            while (await line.receive()).type is not aiohttp.WSMsgType.PONG:
                pass
            await Client(access.url, SECRET).request("DELETE", "tokens", str(tokens.id_in(operator)))
            with suppress(ConnectionError):
                while not line.closed:
                    await line.ping(b"?")
                    with suppress(TimeoutError):
                        while not line.closed:
                            await line.receive(0.1)

    asyncio.run(asyncio.wait_for(story(), 30))


@pytest.mark.slow
def test_a_line_confirms_no_mute_that_an_unmute_has_overtaken() -> None:
    async def story() -> object:
        room = ScriptedRoom()
        room.deaf_nodes = {0}
        async with (
            venue(room) as access,
            aiohttp.ClientSession(access.url) as session,
            session.ws_connect("/v1/rooms/aspen/mute") as line,
        ):
            await line.send_str("mute")
            while room.listening.state.stop is None:
                await asyncio.sleep(0.01)
            await Client(access.url).request("POST", "rooms", "aspen", "meetings", "current", "unmute")
            while not (answer := await line.receive_json()):
                pass
            return answer.get("confirmed")

    assert not asyncio.run(asyncio.wait_for(story(), 60))


@pytest.mark.slow
@with_an_archive
def test_a_line_that_is_held_mutes_nothing_once_its_token_is_revoked() -> None:
    async def story() -> None:
        operator = token("operate")
        async with (
            venue(ScriptedRoom(), SECRET) as access,
            aiohttp.ClientSession(access.url) as session,
            session.ws_connect(f"/v1/rooms/aspen/mute?token={operator}") as line,
        ):
            await (owner := Client(access.url, SECRET)).request("DELETE", "tokens", str(tokens.id_in(operator)))
            with suppress(ConnectionError):
                await line.send_str("mute")
            assert not any([it.json() async for it in line])
            assert (await owner.request("GET", "rooms", "aspen", "meetings", "current"))["state"] == "open"

    asyncio.run(asyncio.wait_for(story(), 60))
