"""A run of WebSocket messages in one write."""

import asyncio
from unittest.mock import patch

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from micmesh.gateway.api.outlet import Outlet

_MESSAGES = [kind * size for size in (0, 62, 63, 125, 126, 65_535, 65_536) for kind in (b"x", "é")]


def test_a_client_reads_messages_of_every_length_from_one_write() -> None:
    async def serve(request: web.Request) -> web.WebSocketResponse:
        await (socket := web.WebSocketResponse(compress=False)).prepare(request)
        outlet = Outlet(socket, request.transport, request.writer)
        with patch.object(request.transport, "write", wraps=request.transport.write) as write:
            for message in _MESSAGES:
                outlet.add(message)
            await outlet.drain(60)
        served.append((outlet, write.call_count))
        await socket.close()
        return socket

    async def read() -> list[bytes | str]:
        (app := web.Application()).router.add_get("/", serve)
        async with TestClient(TestServer(app)) as client, client.ws_connect("/") as socket:
            return [message.data async for message in socket]

    served = []
    assert asyncio.run(read()) == _MESSAGES
    [(outlet, writes)] = served
    assert writes == 1
    outlet.add("too late")
    with pytest.raises(ConnectionError):
        outlet.flush()
