"""The captioners that have offered a proxy their cores, and the messages on each one's WebSocket."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count

import msgspec
from aiohttp import WSMsgType, web
from msgspec import Struct

from micmesh import vital
from micmesh.common import MALFORMED
from micmesh.proxy.access.admission import ATTEMPT
from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.captions.jobs import Job
from micmesh.web.access import RefusalError
from micmesh.web.chatter import Chatter
from micmesh.web.server import accept_websocket, json_response

BEAT_S = 0.5  # each side sends something so often,
SILENT_S = 3.0  # and gives the other up after so long with nothing
_LONGEST_MESSAGE_BYTES = 2**17
_AT_ONCE_BYTES, _BYTES_PER_S = 2**22, 2**20  # a busy room takes about 5 kB a second
# After one of its recognisers has failed. The first rest is short, so that the next can still go back to what was cut.
_SHUNNED_S, _SHUNNED_AGAIN_S, _FORGIVEN_S = 5.0, 30.0, 300.0

_log = logging.getLogger(__name__)


class Jobs(Struct):
    """From the proxy. A captioner ends any other that it has from that proxy."""

    running: list[int]
    new: dict[int, Job]


class Load(Struct, tag=True):
    """From a captioner, as are the next two."""

    most: int  # rooms
    others: int  # those that it has from other proxies


class Output(Struct, tag=True):
    job: int
    line: bytes


class Ended(Struct, tag=True):
    job: int
    problem: str


@dataclass(eq=False)
class Captioner:
    address: str
    grant: Grant | None
    load: Load = field(default_factory=lambda: Load(0, 0))
    rooms: set[str] = field(default_factory=set)  # for which this proxy has chosen it
    shunned_until_s: float = -math.inf
    _jobs: dict[int, tuple[Callable[[bytes], None], asyncio.Future[str]]] = field(default_factory=dict)
    _unsent: dict[int, Job] = field(default_factory=dict)
    _has_news: asyncio.Event = field(default_factory=asyncio.Event)
    _numbers: "count[int]" = field(default_factory=count)

    async def recognise(self, job: Job, take: Callable[[bytes], None]) -> str:
        """As `jobs.recognise`."""
        number, ended = next(self._numbers), asyncio.Future[str]()
        self._jobs[number], self._unsent[number] = (take, ended), job
        self._has_news.set()
        try:
            return await ended
        finally:
            self._jobs.pop(number, None)
            self._unsent.pop(number, None)
            self._has_news.set()

    async def keep_telling(self, socket: web.WebSocketResponse, is_cleared: Callable[[], bool]) -> None:
        """A new job has its meeting's words, and so waits until the captioner `is_cleared`."""
        while True:
            self._has_news.clear()
            new, self._unsent = (self._unsent, {}) if is_cleared() else ({}, self._unsent)
            await socket.send_bytes(msgspec.msgpack.encode(Jobs([*self._jobs], new)))
            with suppress(TimeoutError):
                await vital.within(self._has_news.wait(), BEAT_S)

    def receive(self, message: Load | Output | Ended) -> None:
        match message:
            case Load():
                self.load = message
            case Output(number, line) if number in self._jobs:
                self._jobs[number][0](line)
            case Ended(number, problem) if number in self._jobs and not self._jobs[number][1].done():
                if problem:
                    now_s = asyncio.get_running_loop().time()
                    is_again = now_s < self.shunned_until_s + _FORGIVEN_S
                    self.shunned_until_s = now_s + (_SHUNNED_AGAIN_S if is_again else _SHUNNED_S)
                self._jobs[number][1].set_result(problem and f"at {self.address}: {problem[:200]}")


class Captioners:
    def __init__(self) -> None:
        self._connected: list[Captioner] = []

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/captioners", self._list), web.get("/v1/captioners/jobs", self._serve)]

    def best_for(self, room: str) -> Captioner | None:
        """The one that has it, or else the least loaded that has space."""
        now_s = asyncio.get_running_loop().time()
        able = [it for it in self._connected if now_s >= it.shunned_until_s and (not it.grant or it.grant.covers(room))]
        free = [it for it in able if room in it.rooms or len(it.rooms) + it.load.others < it.load.most]

        def share(it: Captioner) -> float:
            return -1 if room in it.rooms else (len(it.rooms) + it.load.others + 1) / max(it.load.most, 1)

        return min(free, key=share, default=None)

    async def _list(self, _: web.Request) -> web.StreamResponse:
        listed = [
            {"address": it.address, "most": it.load.most, "rooms": sorted(it.rooms), "others": it.load.others}
            for it in self._connected
        ]
        return json_response({"captioners": listed})

    async def _serve(self, request: web.Request) -> web.StreamResponse:
        request[ATTEMPT].connection.chatter = Chatter(_AT_ONCE_BYTES, _BYTES_PER_S)
        socket = await accept_websocket(request, longest_bytes=_LONGEST_MESSAGE_BYTES)
        self._connected.append(captioner := Captioner(request[ATTEMPT].connection.address, request[ATTEMPT].grant))
        try:
            async with vital.alongside(captioner.keep_telling(socket, request[ATTEMPT].is_cleared)):
                while (message := await socket.receive(SILENT_S)).type is WSMsgType.BINARY:
                    request[ATTEMPT].require_current()
                    captioner.receive(msgspec.msgpack.decode(message.data, type=Load | Output | Ended))
        except (OSError, RefusalError, *MALFORMED) as error:
            _log.warning("a captioner is lost", extra={"address": captioner.address, "problem": repr(error)})
        finally:
            self._connected.remove(captioner)
        return socket
