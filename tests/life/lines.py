"""A proxy's line to a gateway, with aiohttp's WebSocket and the shipped code at both ends, and no socket between."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any

import aiohttp
from aiohttp import web
from aiohttp.client_proto import ResponseHandler

from tests.life.machines import HERE
from tests.life.room import Room

HOP_S = 0.002
_SENT_AGAIN_S = 0.4  # by TCP, while the cable is cut


class _End(asyncio.Transport):
    """What it writes reaches the other end in order. A cut holds that back, and the gateway's end resets the line."""

    def __init__(self, protocol: Any, is_cut: Callable[[], bool], is_reset: Callable[[], bool]) -> None:
        super().__init__()
        self.other, self._protocol = self, protocol
        self._is_cut, self._is_reset = is_cut, is_reset
        self._unsent: list[bytes] = []
        self._is_closed = False

    def write(self, data: Any) -> None:
        if not self._unsent:
            asyncio.get_running_loop().call_later(HOP_S / 2, self._deliver)
        self._unsent.append(bytes(data))

    def is_closing(self) -> bool:
        return self._is_closed

    def close(self) -> None:
        for end in self, self.other:
            if not end._is_closed:
                end._is_closed = True
                asyncio.get_running_loop().call_soon(end._protocol.connection_lost, None)

    abort = close

    def pause_reading(self) -> None:
        """No message is long enough to need it."""

    resume_reading = pause_reading

    def _deliver(self) -> None:
        if self._is_closed:
            return
        if self._is_cut():
            asyncio.get_running_loop().call_later(_SENT_AGAIN_S, self._deliver)
        elif self._is_reset():
            self.close()
        else:
            data, self._unsent = b"".join(self._unsent), []
            self.other._protocol.data_received(data)


class Cables(aiohttp.BaseConnector):
    """From the machine on which it is used, to the room's gateways."""

    def __init__(self, room: Room) -> None:
        super().__init__(force_close=True)
        self._room = room

    async def _create_connection(self, req: aiohttp.ClientRequest, *_: object, **__: object) -> ResponseHandler:
        room, cable = self._room, (HERE.get(), req.url.host)
        while cable in room.machines.cut:
            await asyncio.sleep(_SENT_AGAIN_S)
        if not (gateway := room.gateway_on(req.url.host)):
            raise aiohttp.ClientConnectionError
        (app := web.Application()).add_routes(gateway.term_api.routes())
        await (runner := web.AppRunner(app, access_log=None)).setup()
        client, server = ResponseHandler(asyncio.get_running_loop()), runner.server()
        end = partial(
            _End, is_cut=lambda: cable in room.machines.cut, is_reset=lambda: room.gateway_on(cable[1]) is not gateway
        )
        near, far = end(client), end(server)
        near.other, far.other = far, near
        client.connection_made(near)
        server.connection_made(far)
        return client
