"""How long live sound takes through one proxy that serves many rooms.

    python -m benchmarks.proxy_delay 100 [--listeners N] [--tls] [--venue] [--direct]

The proxy and three archive servers are real. Each room has an open meeting, a scripted gateway that exchanges the
orders, and one listener. A room sends 1 to 7 stamped pieces every 64 ms, each of a frame with sound, a silent frame and
two `saved`: on average what a lively room does. No sound is saved. Meanwhile the staff poll the venue and give orders.
With --direct the listeners bypass the proxy, which shows what this benchmark and the machine add by themselves.

--venue is as the manual sets one up: TLS to clients and to gateways, a standby for each room, and a second proxy, at
which each listener has a connection too. At its end every leader is killed, and every standby takes over at once.
`splice_ms` is from then until a listener has the standby's first piece.
"""

import argparse
import asyncio
import gc
import math
import multiprocessing
import os
import signal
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
from micmesh.gateway.api.term import TermApi
from micmesh.web.access import Access
from micmesh.web.connections import file_limit
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import ScriptedRoom
from tests.ports import reserved_port

_SECRET = "the secret of a venue that is only measured"
_SLOT_MS = 64
_STAMP = struct.Struct("dQ")  # when it was sent, on the monotonic clock, and its number
_FRAME = (
    b'{"type":"frame","room":"aspen","stream":"%s","seq":%d,"epoch":1886472018837321,"nodes":[7,9,6],"borrowed":[21,40],'
    b'"reference":7,"degraded":false,"lost":false,"samples":1024,"digest":"9f2c0b6d1e5a47c38b90d4e6f1a27c55",'
    b'"captured_at":%.3f,"emitted_at":%.3f,"active":0.97,"late":false,"date_unproved":false}\n'
)
_SAVED = (
    b'{"type":"saved","room":"aspen","stream":"%s","seq":%d,"digest":"9f2c0b6d1e5a47c38b90d4e6f1a27c55","on":[12,33]}'
)
_WARM_UP_S = 5.0
_ROOMS_A_PROCESS = 25  # of gateways
_OPENING = {"title": "Board", "retention_days": 30}
_UPGRADE = f"Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13"


def _piece(term: int, which: int, count: int) -> bytes:
    """All are as long as each other. The stamp is the end of the sound."""
    now, seq, messages = time.time(), 2_000_000 + count, []
    for talker, audio in (2 * which, b""), (2 * which + 1, _STAMP.pack(time.monotonic(), count).rjust(2048)):
        stream = b"5373952%02d-hk2x0a1bc%d-l1z141z3" % (talker, term)
        for kind, body in (0x81, _SAVED % (stream, seq - 8)), (0x82, _FRAME % (stream, seq, now - 0.14, now) + audio):
            messages.append(struct.pack("!BBH", kind, 126, len(body)) + body)
    return b"".join(messages)


_PIECE_BYTES = len(_piece(1, 0, 0))


class _Sender:
    """A piece that finds no room in the socket ends that room's sending, and its listener reports a break."""

    def __init__(self, term: int) -> None:
        self._term = term
        self._due: list[list[tuple[asyncio.Transport, int]]] = [[] for _ in range(_SLOT_MS)]
        self._counts: dict[asyncio.Transport, int] = {}

    async def serve(self, request: web.Request) -> None:
        await web.WebSocketResponse().prepare(request)
        listener = request.transport
        assert listener
        room, self._counts[listener] = request.match_info["room"], 0
        self._send(listener, 0)
        for which, at_ms in enumerate(Random(room).sample(range(_SLOT_MS), 1 + int(room[1:]) % 7)):
            self._due[at_ms].append((listener, which))
        await asyncio.Future()

    async def run(self) -> None:
        for now_ms in range(round(1000 * time.monotonic()), sys.maxsize):
            await asyncio.sleep(max(now_ms / 1000 - time.monotonic(), 0))
            for listener, which in self._due[now_ms % _SLOT_MS]:
                self._send(listener, which)

    def _send(self, listener: asyncio.Transport, which: int) -> None:
        if not (listener.is_closing() or listener.get_write_buffer_size() > 2**16):
            listener.write(_piece(self._term, which, self._counts[listener]))
            self._counts[listener] += 1


async def _serve_gateways(places: dict[str, Access], leads: bool) -> None:
    """Standbys take over at SIGUSR1."""
    sender, terms = _Sender(1 if leads else 2), {room: TermApi(lambda _: None, lambda _: None) for room in places}

    def announce(term: int) -> None:
        for each in terms.values():
            each.announce(term)

    announce(int(leads))
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, announce, 2)
    async with AsyncExitStack() as stack:
        stack.enter_context(patch.object(LiveApi, "_live", sender.serve))
        for room, access in places.items():
            gateway = ScriptedRoom(room, time.time())
            gateway.clock = gateway.steady_s = time.time
            await stack.enter_async_context(gateway.serving(access, *terms[room].routes()))
        gc.freeze()
        await sender.run()


class _Listener(asyncio.Protocol):
    def __init__(self, delays_s: "array[float]") -> None:
        self.count = self.wrong = 0
        self.heard_at_s = 0.0
        self.spliced_at_s = math.inf
        self.is_served = asyncio.get_running_loop().create_future()
        self._delays_s, self._held = delays_s, b""

    def data_received(self, data: bytes) -> None:
        if not self.is_served.done():
            self.is_served.set_result(data.startswith(b"HTTP/1.1 101"))
            data = data.partition(b"\r\n\r\n")[2]
        self.heard_at_s, held = time.monotonic(), self._held + data
        whole = len(held) - len(held) % _PIECE_BYTES
        for end in range(_PIECE_BYTES, whole + 1, _PIECE_BYTES):
            sent_at_s, count = _STAMP.unpack_from(held, end - _STAMP.size)
            self._delays_s.append(self.heard_at_s - sent_at_s)
            if count == 0 < self.count:
                self.spliced_at_s = self.heard_at_s
            self.wrong, self.count = self.wrong + (count != self.count), count + 1
        self._held = held[whole:]


async def _listen(
    ways: list[tuple[str, int]], tls: ssl.SSLContext | None, arguments: argparse.Namespace, parent: Connection
) -> None:
    loop, delays_s, listeners = asyncio.get_running_loop(), array("d"), list[_Listener]()

    async def join(room: str, port: int) -> None:
        while True:
            transport, listener = await loop.create_connection(partial(_Listener, delays_s), "127.0.0.1", port, ssl=tls)
            head = f"GET /v1/rooms/{room}/live HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {_SECRET}"
            transport.write(f"{head}\r\n{_UPGRADE}\r\n\r\n".encode())
            if await listener.is_served:
                return listeners.append(listener)

    await asyncio.gather(*(join(*it) for it in ways * arguments.listeners))
    gc.disable()
    await asyncio.sleep(_WARM_UP_S)
    del delays_s[:]
    parent.send("measuring")
    await asyncio.sleep(seconds := arguments.seconds)
    broken = sum(bool(it.wrong) or it.heard_at_s < time.monotonic() - 2 for it in listeners)
    parent.send((1000 * np.percentile(delays_s or [np.nan], [50, 99, 99.9, 100]), len(delays_s) / seconds, broken))
    taken_over_at_s = await asyncio.to_thread(parent.recv)
    await asyncio.sleep(5)
    parent.send([1000 * (it.spliced_at_s - taken_over_at_s) for it in listeners])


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
    def fork(work: Callable[[], Any]) -> psutil.Process:
        (process := multiprocessing.get_context("fork").Process(target=work)).start()
        stack.callback(process.kill)
        return psutil.Process(process.pid)

    def fork_gateways(places: dict[str, Access], *, leads: bool) -> list[psutil.Process]:
        pairs = [*places.items()]
        shares = (dict(pairs[at : at + _ROOMS_A_PROCESS]) for at in range(0, len(pairs), _ROOMS_A_PROCESS))
        return [fork(lambda: uvloop.run(_serve_gateways(share, leads))) for share in shares]  # noqa: B023

    def start(*words: object) -> int:
        secrets = dict.fromkeys(("MICMESH_TOKEN", "MICMESH_ARCHIVE_TOKEN"), _SECRET)
        log = stack.enter_context((folder / "log").open("a"))
        pid = psutil.Popen(
            [sys.executable, "-m", "micmesh", *map(str, words)], env=os.environ | secrets, stderr=log
        ).pid
        stack.callback(_kill, pid)
        return pid

    rooms, doors = [f"r{it}" for it in range(arguments.rooms)], [reserved_port() for _ in range(1 + arguments.venue)]
    pem = self_signed(folder / "venue.pem") if arguments.tls or arguments.venue else None
    os.environ |= {"SSL_CERT_FILE": str(pem)} if pem else {}
    tls, inner_pem = ssl.create_default_context(cafile=pem) if pem else None, pem if arguments.venue else None
    servers = [f"127.0.0.1:{reserved_port()}" for _ in range(3)]
    for index in range(3):
        start("archive-server", index, "--servers", ",".join(servers), "--rooms", ",".join(rooms), "--disk", folder)
    seats = [{room: Access(port=reserved_port(), token=_SECRET, tls_cert=inner_pem) for room in rooms} for _ in doors]
    leaders, *standbys = [fork_gateways(places, leads=places is seats[0]) for places in seats]
    words: list[object] = [f"{room}={','.join(places[room].url for places in seats)}" for room in rooms]
    words += ["--archive", ",".join(f"nats://{it}" for it in servers), "--attendee-port", 0]
    words += ["--tls-cert", pem] if pem else []
    proxy, *_ = [start("door", *words, "--port", door, "--state", folder / f"proxy-{door}") for door in doors]
    staff = partial(_staff, Access(port=doors[0], tls_cert=pem).url, tls, rooms)
    uvloop.run(asyncio.wait_for(staff(None), 120))
    print("The meetings are open.", file=sys.stderr)

    results, to_parent = multiprocessing.Pipe()
    ways = [(room, seats[0][room].port if arguments.direct else door) for room in rooms for door in doors]
    fork(lambda: uvloop.run(_listen(ways, None if arguments.direct and not inner_pem else tls, arguments, to_parent)))
    if not results.poll(120):
        sys.exit("the listeners were not all served within two minutes")
    results.recv()
    began_at_s, before_s = time.monotonic(), {it: sum(it.cpu_times()[:2]) for it in _family(proxy)}
    order_s = uvloop.run(staff(results.poll))
    cores = [(sum(it.cpu_times()[:2]) - used_s) / (time.monotonic() - began_at_s) for it, used_s in before_s.items()]
    (p50, p99, p999, worst), pieces, broken = results.recv()
    print(
        f"rooms={len(rooms)} pieces_a_s={pieces:.0f} broken={broken} cores={'+'.join(f'{it:.2f}' for it in cores)}",
        f"slowest_order_s={order_s:.2f} p50_ms={p50:.2f} p99_ms={p99:.2f} p99.9_ms={p999:.1f} worst_ms={worst:.0f}",
    )
    if standbys and not arguments.direct:
        results.send(time.monotonic())
        for leader, standby in zip(leaders, standbys[0], strict=True):
            leader.kill()
            standby.send_signal(signal.SIGUSR1)
        splices_ms = sorted(results.recv())
        print(f"splice_ms: median {splices_ms[len(splices_ms) // 2]:.0f}, worst {splices_ms[-1]:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rooms", type=int)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--listeners", type=int, default=1, help="of each room")
    parser.add_argument("--tls", action="store_true", help="between the proxy and its clients")
    parser.add_argument("--venue", action="store_true")
    parser.add_argument("--direct", action="store_true")
    arguments = parser.parse_args()
    file_limit()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, ExitStack() as stack:
        _measure(arguments, Path(folder), stack)


if __name__ == "__main__":
    main()
