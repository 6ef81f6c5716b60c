"""The ways to gateways and to the archive: none waits for a name server, or on a machine that has vanished."""

import asyncio
import contextlib
import socket
import ssl
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import patch

import aiohttp
import pytest

from micmesh import names
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.nats_replica import NatsReplica
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.passes import showing_passes
from micmesh.web.certificate import server_context
from tests.archive.servers import TOKEN, Servers
from tests.cable import cable
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom, free_access, meeting, proxy, until_connected
from tests.ports import reserved_port


class NameServer:
    """It knows the names that it has given out, and sends nothing to any real one."""

    def __init__(self) -> None:
        self.addresses: dict[str, list[str]] = {}
        self.silent: set[str] = set()
        self.is_over = threading.Event()
        self._numeric = socket.getaddrinfo

    def name(self, *addresses: str) -> str:
        self.addresses[name := f"{uuid.uuid4().hex}.invalid"] = [*addresses]
        return name

    def look_up(self, name: str, *words: Any, **options: Any) -> list[Any]:
        if name in self.silent:
            self.is_over.wait(60)
        return [found for it in self.addresses.get(name, [name]) for found in self._numeric(it, *words, **options)]


@pytest.fixture
def name_server(monkeypatch: pytest.MonkeyPatch) -> Iterator[NameServer]:
    monkeypatch.setattr(socket, "getaddrinfo", (server := NameServer()).look_up)
    monkeypatch.setattr(names, "_FRESH_FOR_S", 0.0)
    yield server
    server.is_over.set()


async def gets_in(url: str) -> bool:
    for _ in range(5):
        with contextlib.suppress(InputError, aiohttp.WSServerHandshakeError):
            async with aiohttp.ClientSession(url) as session, session.ws_connect("/v1/rooms/aspen/live"):
                return bool(await Client(url).status("aspen"))
    return False


@pytest.mark.slow
def test_clients_get_in_though_the_name_server_has_fallen_silent(name_server: NameServer) -> None:
    async def story() -> None:
        name, inner, outer = name_server.name("127.0.0.1"), free_access(), free_access()
        async with ScriptedRoom().serving(inner), proxy({"aspen": f"http://{name}:{inner.port}"}, outer):
            assert await gets_in(outer.url)
            name_server.silent.add(name)
            assert await gets_in(outer.url)

    asyncio.run(story())


def test_a_gateway_with_no_token_takes_a_mute_under_any_name_of_this_machine(name_server: NameServer) -> None:
    async def story() -> None:
        name, inner, outer = name_server.name("127.0.0.1"), free_access(), free_access()
        async with (room := ScriptedRoom()).serving(inner), proxy({"aspen": f"http://{name}:{inner.port}"}, outer):
            while room.listening.state.stop is None:
                with contextlib.suppress(InputError):
                    await Client(outer.url).request("POST", "rooms", "aspen", "meetings", "current", "mute")

    asyncio.run(asyncio.wait_for(story(), 30))


def test_a_name_that_nobody_answers_for_keeps_no_other_server_from_being_reached(
    name_server: NameServer, tmp_path: Path
) -> None:
    async def story() -> None:
        off = NatsReplica(f"nats://{name_server.name()}:4222", "aspen", TOKEN)
        name_server.silent |= name_server.addresses.keys()
        on = NatsReplica(servers.urls[0].replace("127.0.0.1", name_server.name("127.0.0.1")), "aspen", TOKEN)
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        await servers.restart(0)
        off.dial()
        await asyncio.sleep(0.1)
        try:
            async with asyncio.timeout(30):
                while not await on.put_note("any", b""):
                    on.dial()
                    await asyncio.sleep(0.1)
        finally:
            await asyncio.gather(on.close(), off.close())

    servers = Servers(tmp_path)
    try:
        asyncio.run(story())
    finally:
        servers.kill(0)


def test_a_names_other_address_is_tried_and_a_new_one_is_learned(name_server: NameServer) -> None:
    async def story() -> None:
        name = name_server.name("127.0.0.2", "127.0.0.1")
        with pytest.raises(ConnectionRefusedError):
            async with names.reaching(name):
                raise ConnectionRefusedError
        async with names.reaching(name) as address:
            assert address == "127.0.0.1"
        name_server.addresses[name] = ["127.0.0.3"]
        while await names.addresses_of(name) != ["127.0.0.3"]:
            await asyncio.sleep(0.01)

    asyncio.run(story())


def test_the_authorities_are_not_read_again_for_each_connection(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def ask_for_tls(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            writer.write(b'INFO {"tls_required": true, "max_payload": 1024}\r\n')
            hellos.put_nowait(await reader.read(1))

    async def story() -> None:
        async with await asyncio.start_server(ask_for_tls, "127.0.0.1", port := reserved_port()):
            for _ in range(3):
                (replica := NatsReplica(f"tls://127.0.0.1:{port}", "aspen", TOKEN)).dial()
                await hellos.get()
                await replica.close()

    hellos = asyncio.Queue[bytes]()
    monkeypatch.setenv("SSL_CERT_FILE", str(self_signed(tmp_path / "authority.pem")))
    with patch.object(ssl.SSLContext, "load_default_certs") as reading:
        asyncio.run(story())
    assert reading.call_count == 1


@pytest.mark.parametrize("client", [names.authorities, lambda: showing_passes("token")])
def test_a_certificate_that_is_added_to_the_trusted_file_needs_no_restart(client, tmp_path, monkeypatch):
    async def connect():
        async with await asyncio.start_server(lambda _, it: it.close(), "127.0.0.1", port, ssl=renewed):
            (await asyncio.open_connection("127.0.0.1", port, ssl=context))[1].close()

    monkeypatch.setenv("SSL_CERT_FILE", str(trusted := self_signed(tmp_path / "trusted.pem")))
    context, port, renewed = client(), reserved_port(), server_context(new := self_signed(tmp_path / "new.pem"), None)
    with pytest.raises(ssl.SSLCertVerificationError):
        asyncio.run(connect())
    trusted.write_bytes(trusted.read_bytes() + new.read_bytes())
    asyncio.run(connect())


@pytest.mark.parametrize("in_days", [-2, 2])
def test_a_server_keeps_its_certificate_while_the_new_one_is_not_valid(in_days, tmp_path):
    async def connect():
        async with await asyncio.start_server(lambda _, it: it.close(), "127.0.0.1", port, ssl=served):
            (await asyncio.open_connection("127.0.0.1", port, ssl=trusting))[1].close()

    served, port = server_context(path := self_signed(tmp_path / "own.pem"), None), reserved_port()
    trusting = ssl.create_default_context(cafile=path)
    self_signed(path, in_days=in_days)
    asyncio.run(connect())


@pytest.mark.slow
def test_a_client_that_cannot_ping_is_let_go_when_its_gateway_has_lost_power() -> None:
    async def story() -> None:
        room, inner, outer = ScriptedRoom(), free_access(), free_access()
        async with room.serving(inner), cable(inner.port) as link, proxy({"aspen": link.url}, outer):
            assert await gets_in(outer.url)
            async with aiohttp.ClientSession(outer.url) as browser, browser.ws_connect("/v1/rooms/aspen/live") as feed:
                await until_connected(room)
                link.lose_power()
                link.mend()
                async with asyncio.timeout(30):
                    async for _ in feed:
                        pass

    asyncio.run(story())


def test_an_archive_server_that_has_three_names_saves_nothing_as_if_it_were_three(
    name_server: NameServer, servers: Servers
) -> None:
    urls = [servers.urls[0].replace("127.0.0.1", name_server.name("127.0.0.1")) for _ in range(3)]

    async def story() -> list[bool]:
        async with contextlib.aclosing(RoomArchive(urls, "aspen", TOKEN)) as archive:
            while not any(it.is_connected for it in archive.replicas) or any(
                not (it.is_connected or it.problem) for it in archive.replicas
            ):
                await asyncio.gather(*filter(None, (it.dial() for it in archive.replicas)), asyncio.sleep(0.1))
            return [(await archive.writer.exchange(request)).stored for request in meeting().requests[:4]]

    assert not any(asyncio.run(asyncio.wait_for(story(), 60)))
