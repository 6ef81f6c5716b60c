"""A WebSocket to one of a room's two gateways, on which it says its term the moment that changes.

It costs one TLS handshake for the gateway's life. The other end is `gateway/api/term.py`.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager, suppress
from http import HTTPStatus

import aiohttp
import msgspec
from yarl import URL

from micmesh import vital
from micmesh.common import MALFORMED
from micmesh.http_sessions import new_session
from micmesh.web.chatter import Chatter
from micmesh.web.term_news import TermNews

ANSWER_WITHIN_S = 0.8
_MOST_MISSES = 3  # in a row. To close at the first would add a handshake to the work of a gateway that is late
_LONGEST_BYTES = 64
_MESSAGES_AT_ONCE, _MESSAGES_PER_S = 400, 200  # a stolen gateway must not take the time that all rooms share


class NoLineError(Exception):
    """The gateway answers, but not with a WebSocket."""


class TermLine:
    def __init__(self, socket: aiohttp.ClientWebSocketResponse[bool], on_change: Callable[[], None]) -> None:
        self.term: int | None = None  # as last said
        self.is_open = True
        self._socket, self._on_change = socket, on_change
        self._has_spoken = asyncio.Event()
        self._misses = 0

    async def ask(self, news: TermNews) -> int | None:
        """Returns the term, or None if the gateway does not answer in time."""
        self._has_spoken.clear()
        try:
            async with asyncio.timeout(ANSWER_WITHIN_S):
                await self._socket.send_str(msgspec.json.encode(news).decode())
                await self._has_spoken.wait()
        except (OSError, aiohttp.ClientError):
            self._misses += 1
            self.is_open &= self._misses < _MOST_MISSES
            return None
        self._misses = 0
        return self.term if self.is_open else None

    async def listen(self) -> None:
        """Runs until it is cancelled. It answers pings, by which a standby knows that it could serve."""
        allowance = Chatter(_MESSAGES_AT_ONCE, _MESSAGES_PER_S)
        with suppress(OSError, aiohttp.ClientError, *MALFORMED):
            while allowance.allows(1):
                message = await self._socket.receive()
                if message.type is aiohttp.WSMsgType.PING:
                    await self._socket.pong(message.data)
                elif message.type is aiohttp.WSMsgType.TEXT:
                    self._hear(msgspec.json.decode(message.data, type=int))
                else:
                    break
        self.is_open = False
        self._has_spoken.set()
        self._on_change()
        await asyncio.Future()

    def _hear(self, term: int) -> None:
        before, self.term = self.term, term
        self._has_spoken.set()
        if term != before:
            self._on_change()


@asynccontextmanager
async def term_line(
    connector: aiohttp.BaseConnector | None, url: URL, headers: Mapping[str, str], on_change: Callable[[], None]
) -> AsyncIterator[TermLine]:
    """`on_change` is called for a new term, and when the line breaks. Raises NoLineError, ClientError or OSError."""
    async with new_session(connector, [_only_switch], connector_owner=False) as session:
        async with asyncio.timeout(ANSWER_WITHIN_S):
            at_once = aiohttp.ClientWSTimeout(ws_close=0.01)
            socket = await session.ws_connect(
                url, headers=headers, autoping=False, max_msg_size=_LONGEST_BYTES, timeout=at_once
            )
        line = TermLine(socket, on_change)
        async with socket, vital.alongside(line.listen()):
            yield line


async def _only_switch(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
    """Or a stolen gateway could redirect the proxy."""
    answer = await send(request)
    if answer.status != HTTPStatus.SWITCHING_PROTOCOLS:
        answer.close()
        raise NoLineError
    return answer
