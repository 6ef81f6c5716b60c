"""Encodes a room's outputs for the proxy, which has admitted the clients. Only the proxy can reach its socket."""

import asyncio
from contextlib import AbstractContextManager, closing
from pathlib import Path

from aiohttp import web

from micmesh import vital
from micmesh.client import Client
from micmesh.common import InputError, Samples
from micmesh.outputs import webrtc
from micmesh.outputs.desk import Desk, is_clear
from micmesh.outputs.ogg import OggEncoder


class _Desks:
    """The clear signal costs the room air, so its desk runs only while someone listens to it."""

    def __init__(self, client: Client, room: str) -> None:
        self._plain, self._clear = Desk(client, room), Desk(client, room, clear=True)

    async def run(self) -> None:
        async with vital.alongside(self._clear.run_while_tapped()):
            await self._plain.run()

    def tap(self, source: str) -> AbstractContextManager[asyncio.Queue[Samples]]:
        return (self._clear if is_clear(source) else self._plain).tap([source])


async def serve_outputs(client: Client, room: str, socket_path: Path) -> None:
    """Prints a line once it listens, and runs until the room closes."""
    desks = _Desks(client, room)

    async def ogg(request: web.Request) -> web.StreamResponse:
        await (response := web.StreamResponse()).prepare(request)
        with desks.tap(request.match_info["source"]) as blocks, closing(OggEncoder()) as encoder:
            while True:
                if pages := encoder.encode(await blocks.get()):
                    await response.write(pages)

    async def whep(request: web.Request) -> web.StreamResponse:
        """A WebSocket that carries the offer and the answer. The session lasts for as long as it is open."""
        await (socket := web.WebSocketResponse()).prepare(request)
        asked = await socket.receive_json()
        try:
            with desks.tap(request.match_info["source"]) as blocks:
                async with webrtc.session(asked["offer"], asked["address"], blocks) as (answer, ended):
                    await socket.send_json({"answer": answer})
                    await _first(asyncio.create_task(ended.wait()), asyncio.create_task(socket.receive()))
        except InputError as error:
            await socket.send_json({"error": str(error)})
        return socket

    app = web.Application()
    app.add_routes([web.get("/ogg/{source}", ogg), web.get("/whep/{source}", whep)])
    await (runner := web.AppRunner(app, access_log=None, handler_cancellation=True, shutdown_timeout=0.1)).setup()
    try:
        await web.UnixSite(runner, socket_path).start()
        print("listening", flush=True)
        await desks.run()
    finally:
        await runner.cleanup()


async def _first(*tasks: asyncio.Task[object]) -> None:
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
