"""The simpler designs that the front door and the recorder were measured against.

python -m benchmarks.alternatives {proxy,direct,inline} [options of benchmarks.front_door]
"""

import asyncio
import contextlib
import gc
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import aiohttp
from aiohttp import web

from benchmarks import front_door
from micmesh.client import Client
from micmesh.client.run_writer import RunWriter
from micmesh.gateway.access import Access
from micmesh.gateway.web import accept_websocket, http_protocol, listening


async def serve(handler: Callable[..., object], access: Access) -> None:
    routes = [web.get("/v1/rooms/{room}/live", handler)]  # type: ignore[arg-type]
    async with http_protocol(routes, access) as protocol, listening(protocol, access):
        gc.freeze()
        await asyncio.Future()


async def proxy(gateways: Mapping[str, str], access: Access) -> None:
    """A door that ends each WebSocket, and passes the messages on one by one."""

    async def live(request: web.Request) -> web.StreamResponse:
        upstream = await session.ws_connect(gateways[request.match_info["room"]] + request.path_qs)
        socket = await accept_websocket(request)
        async for message in upstream:
            await (socket.send_str if isinstance(message.data, str) else socket.send_bytes)(message.data)
        return socket

    async with aiohttp.ClientSession() as session:
        await serve(live, access)


async def direct(gateways: Mapping[str, str], access: Access) -> None:
    """A door that only redirects, which a browser's WebSocket will not follow."""

    async def live(request: web.Request) -> web.StreamResponse:
        return web.Response(status=307, headers={"Location": gateways[request.match_info["room"]] + request.path_qs})

    await serve(live, access)


async def inline(
    url: str, rooms: Sequence[str], folder: Path, *, token: None, deadline_at: float, unix_s: Callable[[], float]
) -> None:
    """A recorder that writes each event as it comes, with no thread."""

    async def follow(room: str) -> None:
        async for event in Client(url, token).events(room, from_start=True):
            writer.write(event, unix_s())

    gc.freeze()
    with RunWriter(folder) as writer, contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*map(follow, rooms)), deadline_at - unix_s())


if __name__ == "__main__":
    choice = sys.argv.pop(1)
    setattr(front_door, "record" if choice == "inline" else "serve_door", globals()[choice])
    front_door.main()
