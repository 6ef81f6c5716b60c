"""What a full bridge costs, and what one device or stranger can do to the others.

    python -m benchmarks.device_floods --devices 23

C clients send one simulated room to a real `micmesh host`. Each flood then runs for 10 s, from a process
of its own. A WebSocket times the bridge's answers. Run it as root, for a network of its own.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import socket
import tempfile
import time
from contextlib import AsyncExitStack, suppress

import aiohttp
import numpy as np
import psutil

from micmesh.common import to_pcm16
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.phones.wire import Report, Sound, Token, batched, encode
from tests.field import hosts
from tests.phones.bench import by_c
from tests.phones.browsers import host

_BRIDGE, _FLOOD_S, _STALE = ("127.0.0.1", 8720), 10, Report(1, 16_000, 0, 0)
_FLOODS = "none", "datagrams", "sealed datagrams", "messages", "posts", "handshakes"


def _session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession("https://127.0.0.1:8720", connector=aiohttp.TCPConnector(ssl=False))


def _flood(kind: str, token: str) -> None:
    async def by_https() -> None:
        async with _session() as http:
            while True:
                with suppress(aiohttp.ClientError, OSError):
                    if kind == "messages":
                        async with http.ws_connect(f"/v1/sound?token={token}") as connection:
                            for _ in range(100_000):
                                await connection.send_bytes(encode(_STALE))
                    else:
                        path = f"/v1/sound?token={token}" if kind == "posts" else "/v1/join"
                        await (await http.post(path, data=batched([_STALE]))).read()

    async def many() -> None:
        await asyncio.gather(*(by_https() for _ in range(30)))

    logging.disable()
    if "datagrams" in kind:
        datagram = Token.parse(token).seal(Sound(1, 0, bytes(1280)), bytes(12)) if "sealed" in kind else os.urandom(99)
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            while True:
                udp.sendto(datagram, _BRIDGE)
    elif kind != "none":
        asyncio.run(many())


async def _round_trips_ms(connection: aiohttp.ClientWebSocketResponse) -> list[float]:
    trips, until_s = [], time.monotonic() + _FLOOD_S
    while (began_s := time.monotonic()) < until_s:
        await connection.send_bytes(encode(_STALE))
        await connection.receive_bytes()
        trips.append(1000 * (time.monotonic() - began_s))
        await asyncio.sleep(0.02)
    return trips


def _dropped_from_devices() -> int:
    """By the kernel, at the bridge's connected sockets."""
    with open("/proc/thread-self/net/udp") as table:  # noqa: PTH123
        rows = [line.split() for line in table][1:]
    return sum(int(it[-1]) for it in rows if it[1].endswith(f":{_BRIDGE[1]:04X}") and not it[2].endswith(":0000"))


async def _measure(scene: Scene, disk: str) -> None:
    async with host(disk, "--microphone=none") as room, AsyncExitStack() as stack:
        await room.link("join")
        tokens = [(await room.ask("POST", "devices", body={"name": "a"}))["token"] for _ in range(scene.room.nodes + 1)]
        began_s = time.monotonic()
        for node, token in enumerate(tokens[:-1]):
            sound = np.roll(to_pcm16(scene.mic(node, 0, scene.samples)), -round(16_000 * (time.monotonic() - began_s)))
            await stack.enter_async_context(by_c(_BRIDGE[1], token, lambda at, sound=sound: sound[at % len(sound)]))
            await asyncio.sleep(0)
        await room.shows("devices", lambda it: all(each["state"] == "ready" for each in it["devices"][:-1]))
        print(f"All were ready after {time.monotonic() - began_s:.0f} s.")
        await room.ask("POST", "meetings", body={"title": "Floods", "retention_days": 1})
        await asyncio.sleep(15)
        bridge = next(it for it in psutil.Process(room.process.pid).children() if "bridge" in it.cmdline())
        http = await stack.enter_async_context(_session())
        probe = await http.ws_connect(f"/v1/sound?token={tokens[0]}")
        print("| Flood | Bridge, cores | Answers at 50%, 99% and worst, ms | Devices' datagrams dropped | In step |")
        for kind in _FLOODS:
            (flood := multiprocessing.get_context("spawn").Process(target=_flood, args=(kind, tokens[-1]))).start()
            try:
                await asyncio.sleep(3)
                cpu_s, dropped = sum(bridge.cpu_times()[:2]), _dropped_from_devices()
                trips = ", ".join(f"{it:.1f}" for it in np.percentile(await _round_trips_ms(probe), [50, 99, 100]))
                cores = (sum(bridge.cpu_times()[:2]) - cpu_s) / _FLOOD_S
                in_step = sum(it["state"] == "in_step" for it in (await room.ask("GET", "devices"))["devices"])
            finally:
                flood.kill()
            print(f"| {kind} | {cores:.2f} | {trips} | {_dropped_from_devices() - dropped} | {in_step} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--devices", type=int, default=23)
    room = {"nodes": parser.parse_args().devices, "talkers": 4, "size_m": [9, 6, 3], "layout": "boardroom"}
    if reason := hosts.why_no_namespaces():
        parser.error(reason)
    with tempfile.TemporaryDirectory() as disk:
        asyncio.run(_measure(Scene.load(render(parse({"duration_s": 30, "room": [room]}))["aspen"]), disk))


if __name__ == "__main__":
    main()
