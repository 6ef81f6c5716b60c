"""Keeps a client connected to a room by two of a venue's proxies at once, so that losing one costs nothing."""

import asyncio
import logging
import math
import time
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, aclosing
from dataclasses import dataclass

import aiohttp

from micmesh.client.failover import NO_ANSWER, Server
from micmesh.client.lateness import LateMarker
from micmesh.client.merge import Merge, OutOfStepError, Path
from micmesh.common import InputError
from micmesh.events import Event, Frame, from_message

Socket = aiohttp.ClientWebSocketResponse[bool]

_EVENTS = aiohttp.WSMsgType.BINARY, aiohttp.WSMsgType.TEXT
_RETRY_S = 0.1
_SPARE_RETRY_S = 1.0  # while another path serves
_REFUSED_RETRY_S = 10.0  # likewise, since each refusal is a line in that proxy's log
_HEAD_START_S = 0.25  # of the first path, and after its last late frame, so that history is read only once
_MOST_WAITING = 32  # events. With more, a pong would tell the gateway that the client had read further than it has

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Reach:
    """How a room is reached."""

    room: str
    servers: Callable[[], Awaitable[list[Server]]]
    connected: Callable[[Server, Mapping[str, str], bool], AbstractAsyncContextManager[Socket]]
    first_contact_s: float
    patience_s: float  # with no path open, after that


class Paths:
    def __init__(self, reach: Reach, merge: Merge, *, present: bool) -> None:
        """With `present`, it skips what it has missed while no path was open."""
        self._reach, self._merge, self._present = reach, merge, present
        self._clock = asyncio.get_running_loop().time
        self._in_use: set[Server] = set()
        self._open: set[Server] = set()
        self._left_at_s = defaultdict[Server, float](lambda: -math.inf)
        self._late_at_s = -math.inf
        self._give_up_at_s = self._clock() + (reach.patience_s if present else reach.first_contact_s)
        self._waits = present

    async def events(self) -> AsyncGenerator[Event, None]:
        """Until the room closes. Raises InputError if it is refused, or one of `NO_ANSWER` when its patience ends."""
        has_several = len(await self._reach.servers()) > 1
        marker = LateMarker()
        async with aclosing(self._both_paths() if has_several else self._one_path()) as events:
            async for event in events:
                yield marker.marked(event, self._clock(), time.time())

    async def _both_paths(self) -> AsyncGenerator[Event, None]:
        waiting, has_news, has_room = deque[Event](), asyncio.Event(), asyncio.Event()

        async def pump(after_s: float) -> None:
            await asyncio.sleep(after_s)
            async with aclosing(self._one_path()) as events:
                async for event in events:
                    waiting.append(event)  # at once, or the other path's next event could overtake it
                    has_news.set()
                    while len(waiting) >= _MOST_WAITING:
                        has_room.clear()
                        await has_room.wait()

        pumps = [asyncio.create_task(pump(after_s)) for after_s in (0, _HEAD_START_S)]
        for task in pumps:
            task.add_done_callback(lambda _: has_news.set())
        try:
            while True:
                while waiting:
                    has_room.set()
                    yield waiting.popleft()
                if ended := [task for task in pumps if task.done()]:
                    ended[0].result()
                    return
                has_news.clear()
                await has_news.wait()
        finally:
            for task in pumps:
                task.cancel()
            await asyncio.gather(*pumps, return_exceptions=True)

    async def _one_path(self) -> AsyncGenerator[Event, None]:
        """The events that come first by it."""
        while True:
            server = await self._next_server()
            try:
                path = Path(self._merge)
                async with self._reach.connected(server, path.query(), self._waits) as socket:
                    self._open.add(server)
                    self._give_up_at_s, self._waits = math.inf, True
                    while (message := await socket.receive()).type in _EVENTS:
                        if new := self._take(path, message.data):
                            yield new
                    if socket.close_code == aiohttp.WSCloseCode.OK:
                        return
                    _log.warning("connection lost", extra={"room": self._reach.room, "code": socket.close_code})
                self._note_a_failure(server)
            except OutOfStepError:
                self._leave(server)
            except InputError:
                if not self._open:
                    raise
                self._leave(server, for_s=_REFUSED_RETRY_S)
            except NO_ANSWER as error:
                # A refusal with 503 comes from a proxy that is up, and is waiting for the room's gateway.
                if isinstance(error, aiohttp.WSServerHandshakeError) and self._reach.patience_s == math.inf:
                    self._give_up_at_s = math.inf
                self._note_a_failure(server)
                if self._clock() >= self._give_up_at_s:
                    raise

    def _take(self, path: Path, message: bytes | str) -> Event | None:
        event = from_message(message)
        if isinstance(event, Frame) and event.late:
            self._late_at_s = self._clock()
        return path.take(event)

    async def _next_server(self) -> Server:
        """Waits for one that no path uses. It takes the one that was left longest ago, or else the first."""
        while True:
            servers, taken = await self._reach.servers(), {*map(_machine_of, self._in_use)}
            free = [server for server in servers if _machine_of(server) not in taken]
            server = min(free, key=self._left_at_s.__getitem__, default=None)
            pause_s = _SPARE_RETRY_S if self._open else _RETRY_S
            due_at_s = self._left_at_s[server] + pause_s if server else math.inf
            if self._open:
                due_at_s = max(due_at_s, self._late_at_s + _HEAD_START_S)
            if server and self._clock() >= due_at_s:
                self._in_use.add(server)
                return server
            await asyncio.sleep(min(due_at_s - self._clock(), pause_s))

    def _note_a_failure(self, server: Server) -> None:
        if self._present and self._open == {server}:
            self._merge.skip_to_the_present()
        self._leave(server)

    def _leave(self, server: Server, for_s: float = 0.0) -> None:
        self._in_use.discard(server)
        self._open.discard(server)
        self._left_at_s[server] = self._clock() + for_s
        if not self._open:
            self._give_up_at_s = min(self._give_up_at_s, self._clock() + self._reach.patience_s)


def _machine_of(server: Server) -> tuple[str | None, int | None]:
    """A venue has a name for each proxy, and one for them all."""
    return server.address or server.url.host, server.url.port
