"""Tells proxies this gateway's term. They follow the gateway with the highest, and a standby's is 0.

A proxy keeps `/term` open as a WebSocket, its line. The gateway answers each `TermNews` there with the term, and also
says it the moment it changes. A plain GET takes the news in its query. See journal/splice.md.
"""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

import msgspec
from aiohttp import WSMsgType, web

from micmesh.common import MALFORMED
from micmesh.gateway.api.outlet import Outlet
from micmesh.web.server import accept_websocket, json_response
from micmesh.web.term_news import TermNews

_SILENT_S = 10.0  # a proxy speaks twice a second


class TermApi:
    def __init__(self, hear: Callable[[TermNews], None], give_way: Callable[[int], None]) -> None:
        self.on_pong: Callable[[], None] = lambda: None
        self._hear, self._give_way = hear, give_way
        self._term = 0
        self._lines: dict[web.WebSocketResponse, Outlet] = {}
        self._pinged: set[web.WebSocketResponse] = set()  # these have yet to answer
        self._sending: set[asyncio.Task[None]] = set()

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/rooms/{room}/term", self._tell),
            web.put("/v1/rooms/{room}/term/{term:[0-9]{1,19}}", self._take_a_higher_term),
        ]

    def announce(self, term: int) -> None:
        """It is written before this returns, so that the proxies move their clients while the gateway is at work.

        Those must be able to resume by the event loop's next turn.
        """
        if term != self._term:
            self._term = term
            for outlet in self._lines.values():
                outlet.add(str(term))
                with suppress(ConnectionError):
                    outlet.flush()

    def ping(self) -> None:
        """Asks whether any proxy reaches this gateway just now. Each that does causes a call of `on_pong`."""
        for line in self._lines.keys() - self._pinged:
            self._pinged.add(line)
            self._send(line.ping())

    async def _tell(self, request: web.Request) -> web.StreamResponse:
        if "Upgrade" not in request.headers:
            self._hear(TermNews.of_query(request.query))
            return json_response(self._term)
        line = await accept_websocket(request, autoping=False)
        if request.transport is None:
            return line
        self._lines[line] = Outlet(line, request.transport, request.writer)
        try:
            with suppress(ConnectionError, TimeoutError, *MALFORMED):
                await self._converse(line)
        finally:
            del self._lines[line]
            self._pinged.discard(line)
        return line

    async def _converse(self, line: web.WebSocketResponse) -> None:
        while True:
            message = await line.receive(_SILENT_S)
            if message.type is WSMsgType.PONG:
                self._pinged.discard(line)
                self.on_pong()
            elif message.type is WSMsgType.TEXT:
                self._hear(msgspec.json.decode(message.data, type=TermNews))
                await line.send_str(str(self._term))
            else:
                return

    async def _take_a_higher_term(self, request: web.Request) -> web.StreamResponse:
        self._give_way(int(request.match_info["term"]))
        return json_response(self._term)

    def _send(self, sending: Coroutine[Any, Any, None]) -> None:
        async def send() -> None:
            with suppress(ConnectionError):
                await sending

        self._sending.add(task := asyncio.create_task(send()))
        task.add_done_callback(self._sending.discard)
