"""How long live sound takes through one proxy that serves many rooms.

    python -m benchmarks.proxy_delay 100 [--listeners N] [--tls] [--direct]

The proxy and three archive servers are real. Each room has an open meeting, a scripted gateway that exchanges the
orders, and one listener. In place of frames, a room sends 1 to 7 stamped pieces of 2,600 bytes every 64 ms: on average
as many bytes and writes as a lively room. No sound is saved. Meanwhile the staff poll the venue and give orders.
With --direct the listeners bypass the proxy, which shows what this benchmark and the machine add by themselves.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import socket
import ssl
import struct
import sys
import tempfile
import time
from array import array
from collections.abc import Callable
from contextlib import AsyncExitStack, ExitStack, suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

import aiohttp
import numpy as np
import psutil
import uvloop
from aiohttp import web

from micmesh.gateway.api.live import LiveApi
from micmesh.web.access import Access
from micmesh.web.connections import file_limit
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom
from tests.ports import reserved_port

_SECRET = "the secret of a venue that is only measured"
_PIECE_BYTES, _SLOT_MS = 2600, 64
_STAMP = struct.Struct("dQ")  # when it was sent, on the monotonic clock, and its number
_WARM_UP_S = 5.0
_OPENING = {"title": "Board", "retention_days": 30}
_UPGRADE = f"Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13"


async def _serve_gateways(ports: dict[str, int], to_sender: socket.socket) -> None:
    async def hand_over(_: LiveApi, request: web.Request) -> None:
        await web.WebSocketResponse().prepare(request)
        socket.send_fds(to_sender, [request.match_info["room"].encode()], [request.get_extra_info("socket").fileno()])
        await asyncio.Future()

    async with AsyncExitStack() as stack:
        stack.enter_context(patch.object(LiveApi, "_live", hand_over))
        for room, port in ports.items():
            gateway = ScriptedRoom(room, time.time())
            gateway.clock = gateway.steady_s = time.time
            await stack.enter_async_context(gateway.serving(Access(port=port, token=_SECRET)))
        gc.freeze()
        await asyncio.Future()


def _send(from_gateways: socket.socket) -> None:
    """A piece that finds no room in the socket ends that room's sending, and its listener reports a break."""
    due: list[list[socket.socket]] = [[] for _ in range(_SLOT_MS)]
    counts: dict[socket.socket, int] = {}
    from_gateways.setblocking(False)
    for now_ms in range(round(1000 * time.monotonic()), sys.maxsize):
        time.sleep(max(now_ms / 1000 - time.monotonic(), 0))
        with suppress(BlockingIOError):
            room, (file,), *_ = socket.recv_fds(from_gateways, 64, 1)
            counts[listener := socket.socket(fileno=file)], random = 0, Random(room)
            for at_ms in random.sample(range(_SLOT_MS), 1 + int(room[1:]) % 7):
                due[at_ms].append(listener)
        for listener in (it for it in due[now_ms % _SLOT_MS] if it in counts):
            count = counts.pop(listener)
            with suppress(OSError):
                if listener.send(_STAMP.pack(time.monotonic(), count).ljust(_PIECE_BYTES)) == _PIECE_BYTES:
                    counts[listener] = count + 1


class _Listener(asyncio.Protocol):
    def __init__(self, delays_s: "array[float]") -> None:
        self.count = self.wrong = 0
        self.heard_at_s = 0.0
        self.is_served = asyncio.get_running_loop().create_future()
        self._delays_s, self._held = delays_s, b""

    def data_received(self, data: bytes) -> None:
        if not self.is_served.done():
            self.is_served.set_result(data.startswith(b"HTTP/1.1 101"))
            data = data.partition(b"\r\n\r\n")[2]
        self.heard_at_s, held = time.monotonic(), self._held + data
        whole = len(held) - len(held) % _PIECE_BYTES
        for at in range(0, whole, _PIECE_BYTES):
            sent_at_s, count = _STAMP.unpack_from(held, at)
            self._delays_s.append(self.heard_at_s - sent_at_s)
            self.wrong, self.count = self.wrong + (count != self.count), count + 1
        self._held = held[whole:]


async def _listen(
    ports: dict[str, int], tls: ssl.SSLContext | None, arguments: argparse.Namespace, parent: Connection
) -> None:
    loop, delays_s, listeners = asyncio.get_running_loop(), array("d"), list[_Listener]()

    async def join(room: str, port: int) -> None:
        while True:
            transport, listener = await loop.create_connection(partial(_Listener, delays_s), "127.0.0.1", port, ssl=tls)
            head = f"GET /v1/rooms/{room}/live HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {_SECRET}"
            transport.write(f"{head}\r\n{_UPGRADE}\r\n\r\n".encode())
            if await listener.is_served:
                return listeners.append(listener)

    await asyncio.gather(*(join(*it) for it in [*ports.items()] * arguments.listeners))
    gc.disable()
    await asyncio.sleep(_WARM_UP_S)
    del delays_s[:]
    parent.send("measuring")
    await asyncio.sleep(seconds := arguments.seconds)
    broken = sum(bool(it.wrong) or it.heard_at_s < time.monotonic() - 2 for it in listeners)
    parent.send((1000 * np.percentile(delays_s or [np.nan], [50, 99, 99.9, 100]), len(delays_s) / seconds, broken))


async def _staff(url: str, tls: ssl.SSLContext | None, rooms: list[str], is_over: Callable[[], bool] | None) -> float:
    """Opens the meetings or, until it `is_over`, works. Returns the seconds that its slowest order took."""
    headers, connector = {"Authorization": f"Bearer {_SECRET}"}, aiohttp.TCPConnector(ssl=tls or True)
    slowest_s, random = 0.0, Random(0)
    async with aiohttp.ClientSession(url, headers=headers, connector=connector) as session:

        async def open_in(room: str) -> None:
            while True:
                with suppress(aiohttp.ClientError):
                    async with session.post(f"/v1/rooms/{room}/meetings", json=_OPENING) as answer:
                        if answer.status in (201, 409):
                            return
                await asyncio.sleep(0.5)

        await asyncio.gather(*map(open_in, () if is_over else rooms))
        while is_over and not is_over():
            await (await session.get("/v1/rooms")).read()
            asked_at_s = time.monotonic()
            await (await session.post(f"/v1/rooms/{random.choice(rooms)}/meetings/current/invitation")).read()
            slowest_s = max(slowest_s, time.monotonic() - asked_at_s)
            await asyncio.sleep(1)
    return slowest_s


def _family(pid: int) -> list[psutil.Process]:
    return [process := psutil.Process(pid), *process.children(recursive=True)]


def _kill(pid: int) -> None:
    with suppress(psutil.NoSuchProcess):
        for process in _family(pid):
            process.kill()


def _measure(arguments: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
    def fork(work: Callable[[], Any]) -> None:
        (process := multiprocessing.get_context("fork").Process(target=work)).start()
        stack.callback(process.kill)

    def start(*words: object) -> int:
        secrets = dict.fromkeys(("MICMESH_TOKEN", "MICMESH_ARCHIVE_TOKEN"), _SECRET)
        log = stack.enter_context((folder / "log").open("a"))
        pid = psutil.Popen(
            [sys.executable, "-m", "micmesh", *map(str, words)], env=os.environ | secrets, stderr=log
        ).pid
        stack.callback(_kill, pid)
        return pid

    ports, door = {f"r{it}": reserved_port() for it in range(arguments.rooms)}, reserved_port()
    servers = [f"127.0.0.1:{reserved_port()}" for _ in range(3)]
    for index in range(3):
        start("archive-server", index, "--servers", ",".join(servers), "--rooms", ",".join(ports), "--disk", folder)
    to_sender, from_gateways = socket.socketpair(type=socket.SOCK_DGRAM)
    fork(lambda: uvloop.run(_serve_gateways(ports, to_sender)))
    fork(lambda: _send(from_gateways))
    words: list[object] = [f"{room}=http://127.0.0.1:{port}" for room, port in ports.items()]
    words += ["--archive", ",".join(f"nats://{it}" for it in servers), "--port", door, "--attendee-port", 0]
    pem = self_signed(folder / "venue.pem") if arguments.tls else None
    proxy = start("door", *words, "--state", folder / "proxy", *(["--tls-cert", pem] if pem else []))
    tls = ssl.create_default_context(cafile=pem) if pem else None
    staff = partial(_staff, Access(port=door, tls_cert=pem).url, tls, [*ports])
    uvloop.run(asyncio.wait_for(staff(None), 120))
    print("The meetings are open.", file=sys.stderr)

    results, to_parent = multiprocessing.Pipe()
    way = (ports, None) if arguments.direct else (dict.fromkeys(ports, door), tls)
    fork(lambda: uvloop.run(_listen(*way, arguments, to_parent)))
    if not results.poll(120):
        sys.exit("the listeners were not all served within two minutes")
    results.recv()
    began_at_s, before_s = time.monotonic(), {it: sum(it.cpu_times()[:2]) for it in _family(proxy)}
    order_s = uvloop.run(staff(results.poll))
    cores = [(sum(it.cpu_times()[:2]) - used_s) / (time.monotonic() - began_at_s) for it, used_s in before_s.items()]
    (p50, p99, p999, worst), pieces, broken = results.recv()
    print(
        f"rooms={len(ports)} pieces_a_s={pieces:.0f} broken={broken} cores={'+'.join(f'{it:.2f}' for it in cores)}",
        f"slowest_order_s={order_s:.2f} p50_ms={p50:.2f} p99_ms={p99:.2f} p99.9_ms={p999:.1f} worst_ms={worst:.0f}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rooms", type=int)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--listeners", type=int, default=1, help="of each room")
    parser.add_argument("--tls", action="store_true", help="between the proxy and its clients")
    parser.add_argument("--direct", action="store_true")
    arguments = parser.parse_args()
    file_limit()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, ExitStack() as stack:
        _measure(arguments, Path(folder), stack)


if __name__ == "__main__":
    main()
