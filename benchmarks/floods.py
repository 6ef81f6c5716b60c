"""Whether frames stay on time, and a mute takes under 1 s, under each flood and under all: python -m benchmarks.floods

It starts the venue of `benchmarks.siege` on the loopback of a network namespace of its own, so it needs root, and wants
seven cores or more. In each spell one client times every frame through the proxy, and then mutes the room: once over a
line that it has held since before the flood, as a page does, and ten times over new connections.
Only the WHEP listener has a token. It exits 1 if a flood made a mute slow, or made frames late.
"""

import argparse
import asyncio
import json
import multiprocessing
import selectors
import socket
import ssl
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import aiohttp
import aioice.ice
import psutil
from aiortc import RTCConfiguration, RTCPeerConnection, RTCSessionDescription, VideoStreamTrack
from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256

from benchmarks.siege import FOR_ATTACKERS, MEETING, SECRET, open_the_meeting, running, talking_venue, time_frames
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.access import tokens
from tests.gateway.certificate import self_signed
from tests.proxy.test_floods import CHUNKED_HEAD, DEEP_PATH, tls_greeting

PROXY, GATEWAY = ("127.0.0.1", 8700), ("127.0.0.1", 8701)
VOLLEY, IDLE, MUTES = 480, 10_000, 10
MOST_LATE_SHARE = 0.01  # above that of the calm spell
LONGEST_FLOOD_S = 120
attempts = multiprocessing.Value("i")  # connections that the floods made


@dataclass(frozen=True)
class Stranger:
    addresses: Sequence[str]
    tls: ssl.SSLContext | None  # if the proxy speaks it

    def connections(self, to: tuple[str, int]) -> Iterator[socket.socket]:
        until_s, addresses = time.monotonic() + LONGEST_FLOOD_S, cycle(self.addresses)
        while time.monotonic() < until_s:
            with suppress(OSError):
                connection = socket.create_connection(to, 2, (next(addresses), 0))
                attempts.value += 1
                yield connection

    def idle(self) -> None:
        """It holds the newest 10,000, and adds up to 2,000 a second."""
        held = deque[socket.socket](maxlen=IDLE)
        for connection in self.connections(GATEWAY):
            held.append(connection)
            time.sleep(0.0005)

    def steady_greetings(self, greeting: bytes) -> None:
        """As soon as one of them is answered it sends another, so that a volley's worth always waits."""
        with selectors.DefaultSelector() as answers:
            for connection in self.connections(PROXY):
                with suppress(OSError):
                    connection.sendall(greeting)
                answers.register(connection, selectors.EVENT_READ, connection)
                for key, _ in answers.select() if len(answers.get_map()) >= VOLLEY else ():
                    answers.unregister(key.fd).data.close()

    def volleys(self, to: tuple[str, int], size: int, first: bytes, then: bytes, is_http: bool = True) -> None:
        """Sends `first` on so many connections, and after a pause `then` on all at once."""
        held = list[socket.socket]()
        for connection in self.connections(to):
            with suppress(OSError):
                held.append(self.tls.wrap_socket(connection) if self.tls and is_http and to == PROXY else connection)
                held[-1].sendall(first)
            if len(held) == size:
                time.sleep(0.6 if to == PROXY else 0)
                for step in (lambda it: it.sendall(then), lambda it: it.recv(99)):
                    for each in held:
                        with suppress(OSError):
                            step(each)
                held.clear()


def send_video(url: str) -> None:
    """Whatever the answer says."""

    async def send() -> None:
        aioice.ice.get_host_addresses = lambda use_ipv4, use_ipv6: ["127.0.0.1"]
        peer = RTCPeerConnection(RTCConfiguration(iceServers=[]))
        peer.addTransceiver("audio", "recvonly")
        peer.addTransceiver(VideoStreamTrack(), "sendonly")
        await peer.setLocalDescription()
        token = tokens.issue(SECRET, "a listener", "audio", "aspen", 600)
        async with aiohttp.ClientSession(url, headers={"Content-Type": "application/sdp"}) as session:
            path = f"/v1/rooms/aspen/outputs/mix/whep?token={token}"
            answer = await (await session.post(path, data=peer.localDescription.sdp, ssl=False)).text()
        await peer.setRemoteDescription(RTCSessionDescription(answer.replace("a=inactive", "a=recvonly"), "answer"))
        while peer.connectionState != "connected":
            await asyncio.sleep(0.1)
        attempts.value += 1
        await asyncio.sleep(LONGEST_FLOOD_S)

    asyncio.run(send())


def floods_by(stranger: Stranger, url: str) -> dict[str, Callable[[], None]]:
    sized = CHUNKED_HEAD.replace(b"Transfer-Encoding: chunked", b"Content-Length: 16000")
    floods: dict[str, Callable[[], None]] = {
        "idle connections": stranger.idle,
        "deep paths": partial(stranger.volleys, GATEWAY, 8, b"", DEEP_PATH),
        "chunked bodies": partial(stranger.volleys, PROXY, VOLLEY, CHUNKED_HEAD, b"1\r\nx\r\n" * 2700 + b"0\r\n\r\n"),
        "whole bodies": partial(stranger.volleys, PROXY, VOLLEY, sized, b"x" * 16_000),
        "sending WHEP offer": partial(send_video, url),
    }
    if stranger.tls:
        floods["TLS greetings"] = partial(stranger.volleys, PROXY, VOLLEY, b"", tls_greeting(), is_http=False)
        floods["steady greetings"] = partial(stranger.steady_greetings, tls_greeting())
    return floods


async def time_mutes(owner: Client) -> dict[str, Any]:
    """A mute that fails, or that some node has not confirmed, takes for ever."""
    mutes_s = []
    for _ in range(MUTES):
        began_s, is_confirmed = time.monotonic(), False
        with suppress(InputError):
            is_confirmed = (await owner.request("POST", *MEETING, "mute"))["confirmed"]
        mutes_s.append(round(time.monotonic() - began_s, 3) if is_confirmed else float("inf"))
        with suppress(InputError):
            await owner.request("POST", *MEETING, "unmute")
        await asyncio.sleep(0.3)
    return {"median_mute_s": sorted(mutes_s)[MUTES // 2], "slowest_mute_s": max(mutes_s)}


def encoder_mb() -> int:
    encoders = [it for it in psutil.Process().children(recursive=True) if it.is_running() and "outputs" in it.cmdline()]
    return round(sum(it.memory_info().rss for it in encoders) / 1e6)


async def time_a_held_mute(line: aiohttp.ClientWebSocketResponse[bool]) -> float:
    began_s = time.monotonic()
    await line.send_str("mute")
    while not (answer := await line.receive_json()):
        pass
    return round(time.monotonic() - began_s, 3) if answer.get("confirmed") else float("inf")


async def spell(owner: Client, line_url: str, floods: Sequence[Callable[[], None]], for_s: float) -> dict[str, Any]:
    await until_everyone_talks(owner)
    attempts.value = 0
    async with aiohttp.ClientSession() as session, session.ws_connect(line_url, ssl=False) as line:
        with running(*floods, cores=FOR_ATTACKERS):
            figures = await time_frames(owner, for_s) | {"connections": attempts.value, "encoder_mb": encoder_mb()}
            figures["held_mute_s"] = await time_a_held_mute(line)
            with suppress(InputError):
                await owner.request("POST", *MEETING, "unmute")
            return figures | await time_mutes(owner)


async def until_everyone_talks(owner: Client) -> None:
    await owner.request("POST", *MEETING, "unmute")
    await asyncio.sleep(2)
    with suppress(TimeoutError):
        async with asyncio.timeout(20):
            while len((await owner.status("aspen"))["streams"]) < 2:
                await asyncio.sleep(0.5)


def main(speech: Path | None, spell_s: float, tls: bool, addresses: int) -> int:
    with ExitStack() as stack:
        pem = self_signed(Path(stack.enter_context(TemporaryDirectory())) / "venue.pem") if tls else None
        stack.enter_context(talking_venue(speech, 60, *(["--tls-cert", pem] if pem else [])))
        url = "{}://{}:{}".format("https" if tls else "http", *PROXY)
        pinned = x509.load_pem_x509_certificate(pem.read_bytes()).fingerprint(SHA256()) if pem else None
        owner = Client(url, token := tokens.issue(SECRET, "operator", "operate", "aspen", 86_400), pinned=pinned)
        asyncio.run(open_the_meeting(owner))
        sources = [f"127.0.1.{number + 1}" for number in range(addresses)] or ["127.0.0.1"]
        floods = floods_by(Stranger(sources, ssl._create_unverified_context() if tls else None), url)
        time.sleep(10)  # for the nodes to agree on time
        found: dict[str, dict[str, Any]] = {}
        for name, some in (
            {"calm": []} | {name: [it] for name, it in floods.items()} | {"all": [*floods.values()]}
        ).items():
            found[name] = asyncio.run(spell(owner, f"{url}/v1/rooms/aspen/mute?token={token}", some, spell_s))
            print(f"{name:19}", json.dumps(found[name]), flush=True)
    most_late = found["calm"]["late_share"] + MOST_LATE_SHARE
    return int(
        any(max(it["slowest_mute_s"], it["held_mute_s"]) >= 1 or it["late_share"] > most_late for it in found.values())
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--spell-s", type=float, default=20)
    # It adds the one flood that delayed a mute, by up to 1.6 s. It is off as TLS is in the proxy. Turn it on after a
    # change to handshakes. See journal/floods.md.
    parser.add_argument("--tls", action="store_true", help="the proxy speaks TLS, and is flooded with greetings too")
    parser.add_argument("--addresses", type=int, default=1, help="of the floods, up to 250; 0 is the operator's own")
    sys.exit(main(**vars(parser.parse_args())))
