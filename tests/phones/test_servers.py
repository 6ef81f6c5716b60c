"""Devices against the bridge's real servers, by WebSocket and, with the C client, by UDP."""

import asyncio
import os
import socket
from contextlib import suppress

import aiohttp
import numpy as np
import pytest

from micmesh import vital
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.phones import table, wire
from micmesh.phones.wire import Order, Resend, Sound, State, Token
from tests.phones.bench import asynchronous, bench, by_c, by_websocket, c_client, eventually, ramp


class Wire(asyncio.DatagramProtocol):
    """Between a device and the bridge. It notes what passes, and loses every fifth piece of sound once."""

    def __init__(self, token, port):
        self.token, self.bridge, self.lost, self.passed = Token.parse(token), ("127.0.0.1", port), set(), []

    async def open(self):
        self.socket, _ = await asyncio.get_running_loop().create_datagram_endpoint(lambda: self, ("127.0.0.1", 0))
        return self.socket.get_extra_info("sockname")[1]

    def datagram_received(self, datagram, sender):
        self.passed.append(message := self.token.open(datagram))
        if sender == self.bridge:
            self.socket.sendto(datagram, self.device)
        elif isinstance(message, Sound) and message.first % 1600 < 320 and message.first not in self.lost:
            self.lost.add(message.first)
        else:
            self.device = sender
            self.socket.sendto(datagram, self.bridge)

    def forge(self, message):
        self.socket.sendto(self.token.seal(message, os.urandom(12)), self.device)

    def all(self, kind):
        return [it for it in self.passed if isinstance(it, kind)]

    async def reports(self, count):
        wanted = len(self.all(wire.Report)) + count
        await eventually(lambda: len(self.all(wire.Report)) >= wanted)
        return self.all(wire.Report)[-1].position


@asynchronous
async def test_the_c_client_sends_exactly_resends_what_is_lost_and_keeps_a_mute_to_itself(tmp_path):
    c_client()
    async with bench(tmp_path) as it:
        added = await it.operate("POST", body={"name": "Lectern"})
        cable = Wire(token := added["token"], it.port)
        async with by_c(await cable.open(), token) as process:
            await eventually(lambda: len(cable.lost & it.of(token).keys()) > 2)
            listen = [order for order in cable.all(Order) if order.state == State.LISTENING][-1]
            it.is_listening = False
            await eventually(lambda: cable.all(Order)[-1].state == State.STOPPED)
            muted_from = await cable.reports(2)
            cable.forge(listen)
            muted_to = await cable.reports(1)
            it.is_listening = True
            await it.hears(token, 5)
            cable.forge(Resend(listen.run, 0, 2**63))
            await it.hears(token, 10)
            await it.operate("DELETE", added["id"])
            assert await process.wait() == 1 and b"has removed" in await process.stderr.read()
        cable.socket.close()
    assert not [sound.first for sound in cable.all(Sound) if muted_from <= sound.first < muted_to]
    assert all((piece == ramp(first + np.arange(len(piece)))).all() for first, piece in it.of(token).items())


@asynchronous
async def test_the_25th_is_refused_until_one_has_left(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "_YIELDS_AFTER_S", 1000)
    async with bench(tmp_path) as it:
        assert len({(await it.scan())["node"] for _ in range(24)}) == 24
        assert await it.scan() == {"status": 409, "error": table.FULL}
        token = (await it.operate("POST", body={"name": "Lectern"}))["token"]
        async with by_websocket(it, token) as orders:
            await eventually(lambda: orders and orders[-1].text.decode() == table.FULL)
            assert not it.of(token)
            monkeypatch.setattr(table, "_YIELDS_AFTER_S", 0)
            await it.hears(token)
        assert len((await it.operate("GET"))["devices"]) == 24


@asynchronous
async def test_a_removed_phone_stays_out_and_the_others_stay_in_also_after_a_restart(tmp_path):
    async with bench(tmp_path) as it:
        link, stays, goes = it.table.invitation, await it.scan(), (await it.scan())["token"]
        async with by_websocket(it, goes) as orders:
            await it.hears(goes, 1)
            await it.operate("DELETE", goes[:16])
            await eventually(lambda: orders[-1].state == State.DISMISSED)
    async with bench(tmp_path) as it:
        assert (await it.scan(link, token=goes))["status"] == 401
        with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
            await it.http.ws_connect(f"/v1/sound?token={goes}")
        assert await it.scan(link, token=stays["token"]) == stays


@asynchronous
async def test_neither_the_link_nor_a_token_opens_anything_else(tmp_path):
    async with bench(tmp_path) as it:
        token = (await it.scan(name="\x1b[2J<b>Ada\u202e"))["token"]
        assert (await it.operate("GET"))["devices"][0]["name"] == "[2J<b>Ada"
        for secret in (token, it.table.invitation):
            assert (await it.http.get(f"/v1/rooms/main/devices?token={secret}")).status == 404
            with pytest.raises(InputError, match="token"):
                await Client(f"http://127.0.0.1:{it.operator_port}", secret).request("GET", "rooms", "main", "devices")
        for wrong in (token[:16] + 64 * "0", token[:16], "é"):
            assert (await it.scan(token, token=wrong))["status"] == 401


@asynchronous
async def test_a_rate_that_the_bridge_cannot_use_is_refused_in_words(tmp_path):
    async with bench(tmp_path) as it, by_websocket(it, (await it.scan())["token"], rate_hz=12_345) as orders:
        await eventually(lambda: orders and orders[-1].state == State.REFUSED)
        assert b"Hz" in orders[-1].text and not it.heard


@pytest.mark.parametrize("rubbish", [b"?", bytes(5000), wire.encode(wire.Report(1, 16_000, 0, 0))], ids=len)
@asynchronous
async def test_a_device_that_floods_is_shut_out_and_another_is_heard_meanwhile(tmp_path, rubbish):
    async def flood():
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            while True:
                with suppress(aiohttp.ClientError, ConnectionError):
                    async with it.http.ws_connect(f"/v1/sound?token={bad}") as connection:
                        for _ in range(3000):
                            await connection.send_bytes(rubbish)
                for size in range(200):
                    udp.sendto(bytes.fromhex(good[:16]) + os.urandom(size), ("127.0.0.1", it.port))
                await asyncio.sleep(0.02)

    async def is_shut_out():
        return (await it.operate("GET"))["devices"][1]["state"] == "refused"

    async with bench(tmp_path) as it:
        good, bad = (await it.scan())["token"], (await it.scan())["token"]
        async with by_websocket(it, good), vital.alongside(flood()):
            await eventually(is_shut_out)
            await it.hears(good)


@pytest.mark.parametrize(
    "content", [b"", b"[", b'{"invitation":"a","devices":[{"token":"0","name":"","kind":"added"}]}']
)
@asynchronous
async def test_a_damaged_list_of_devices_gives_a_new_link(tmp_path, content):
    (tmp_path / "devices.json").write_bytes(content)
    async with bench(tmp_path) as it:
        assert [(await it.scan("a"))["status"], (await it.scan())["status"]] == [401, 200]


@asynchronous
async def test_a_backlog_reaches_the_bridge_in_one_piece(tmp_path):
    async def post(*messages):
        answer = await it.http.post(f"/v1/sound?token={token}", data=wire.batched(messages))
        return [*map(wire.decode, wire.unbatched(await answer.read()))]

    async with bench(tmp_path) as it:
        token, order = (await it.scan())["token"], Order(1, State.STARTING, 0, 0, 0)
        while order.state != State.LISTENING:
            *_, order = await post(wire.Report(1, 16_000, 160, order.challenge))
        await post(*(Sound(1, first, bytes(320)) for first in range(160, 1760, 160)))
        assert [len(piece) for piece in (await eventually(lambda: it.of(token))).values()] == [1600]
