"""The bridge's real servers in this process, with stand-ins for the nodes, and devices to try them with."""

import asyncio
import functools
import itertools
import math
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import aiohttp
import numpy as np
import pytest
from yarl import URL

from micmesh import vital
from micmesh.bridge.bridge import Bridge
from micmesh.children import child
from micmesh.client import Client
from micmesh.phones import wire
from micmesh.phones.certificate import keep_certificate
from micmesh.phones.sender import Sender
from micmesh.phones.server import serving
from micmesh.phones.table import Table
from micmesh.web.access import Access
from tests.field import hosts
from tests.ports import reserved_port

SECRET, RATE_HZ, GIVE_UP_S = "the room's secret", 16_000, 150


async def eventually(condition):
    """Its first true value. It may be a coroutine function."""
    async with asyncio.timeout(GIVE_UP_S):
        while not (value := await it if asyncio.iscoroutine(it := condition()) else it):
            await asyncio.sleep(0.05)
    return value


class _Node:
    pipe, is_revoked, needed_from_s = os.open(os.devnull, os.O_WRONLY), False, math.inf
    gateway_ahead_s = None
    label = ""

    def __init__(self, name, bench):
        self.name, self.folder, self._bench = name, Path(name), bench
        self._span = -math.inf, -math.inf

    def listening(self, now_s):
        if self._bench.is_listening != (self._span[1] == math.inf):
            self._span = (now_s, math.inf) if self._bench.is_listening else (self._span[0], now_s)
        return self._span


class Bench(Bridge):
    """It is the pool of nodes too, and notes all that reaches the bridge's deciding part."""

    def __init__(self, folder):
        super().__init__()
        self.is_listening, self.heard, self._names = (
            True,
            defaultdict(dict),
            map("device-{}".format, itertools.count(1)),
        )
        self.table, self.port = Table(folder / "devices.json", self, self), reserved_port()
        self.site, self.operator_port = URL(f"https://127.0.0.1:{self.port}/"), reserved_port()

    def take(self, wanted=""):
        return _Node(wanted or next(self._names), self)

    def release(self, node):
        pass

    def hear(self, device, first, samples, *times):
        self.heard[device][first] = np.rint(32768 * samples).astype(int)
        return super().hear(device, first, samples, *times)

    def of(self, token):
        """By the number of its first sample, each piece."""
        return self.heard[token[: 2 * wire.ID_BYTES]]

    async def hears(self, token, pieces=20):
        wanted = len(self.of(token)) + pieces
        await eventually(lambda: len(self.of(token)) >= wanted)

    async def operate(self, method, *path, body=None):
        operator = Client(f"http://127.0.0.1:{self.operator_port}", SECRET)
        return await operator.request(method, "rooms", "main", "devices", *path, body=body)

    async def scan(self, invitation=None, **body):
        headers = {"Authorization": f"Bearer {invitation or self.table.invitation}"}
        async with self.http.post("/v1/join", json=body, headers=headers) as answer:
            return {"status": answer.status, **await answer.json()}


@asynccontextmanager
async def bench(folder):
    with hosts.loopback():
        it = Bench(folder)
        keep_certificate(folder / "devices.pem", "127.0.0.1")
        ports = Access(port=it.port, tls_cert=folder / "devices.pem"), Access(port=it.operator_port, token=SECRET)
        session = aiohttp.ClientSession(it.site, connector=aiohttp.TCPConnector(ssl=False))
        async with serving(it.table, "main", *ports, lambda: it.site), session as it.http:
            yield it


async def live(block_at):
    """Gives each 10 ms as it ends."""
    began_s = time.monotonic()
    for first in itertools.count(0, RATE_HZ // 100):
        await asyncio.sleep(began_s + first / RATE_HZ + 0.01 - time.monotonic())
        yield np.asarray(block_at(first + np.arange(RATE_HZ // 100)), "<i2").tobytes()


def ramp(numbers):
    return numbers % 20_000 - 10_000


@asynccontextmanager
async def by_websocket(it, token, rate_hz=RATE_HZ):
    """Gives the orders that it gets."""
    sender, orders = Sender(int.from_bytes(os.urandom(8)), rate_hz), []

    async def send():
        with suppress(ConnectionError):
            async for pcm in live(ramp):
                for message in sender.capture(pcm, time.monotonic()):
                    await socket.send_bytes(wire.encode(message))

    async def receive():
        async for message in socket:
            orders.extend([order := wire.decode(message.data)] * isinstance(order, wire.Order))
            with suppress(ConnectionError):
                for sound in sender.receive(order):
                    await socket.send_bytes(wire.encode(sound))

    async with it.http.ws_connect(f"/v1/sound?token={token}") as socket, vital.alongside(send(), receive()):
        yield orders


@functools.cache
def c_client():
    if subprocess.run(["cc", "-E", "-"], input=b"#include <sodium.h>", capture_output=True).returncode:
        pytest.skip("libsodium's headers are not installed")
    source, program = Path(__file__).parents[2] / "deploy/device.c", f"{tempfile.mkdtemp()}/device"
    subprocess.run(["cc", "-std=c99", "-pedantic", "-Wall", "-Werror", source, "-lsodium", "-o", program], check=True)
    return program


@asynccontextmanager
async def by_c(port, token, block_at=ramp):
    async def play():
        async for pcm in live(block_at):
            if not process.stdin.is_closing():
                process.stdin.write(pcm)

    words, pipes = (
        [c_client(), "127.0.0.1", str(port), str(RATE_HZ)],
        dict.fromkeys(["stdin", "stderr"], subprocess.PIPE),
    )
    async with child(words, {"MICMESH_DEVICE_TOKEN": token}, 0, **pipes) as process, vital.alongside(play()):
        yield process


def asynchronous(test):
    @functools.wraps(test)
    def run(*arguments, **fixtures):
        asyncio.run(test(*arguments, **fixtures))

    return run
