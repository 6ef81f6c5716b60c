"""One room's meetings on virtual time: the proxy's real logic, a scripted gateway and three servers in memory."""

import asyncio
import json
import selectors
import shutil
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from unittest.mock import Mock, patch

import msgspec
from aiohttp import web
from yarl import URL

from micmesh.archive.moments import Speech
from micmesh.common import IDEMPOTENCY_KEY
from micmesh.devices import ledger_file
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Event, Frame
from micmesh.gateway.api.listening import listening_routes
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.orders.verdict import Verdict
from micmesh.proxy.meetings.api import MeetingApi
from micmesh.proxy.meetings.archive_reader import find_speech
from micmesh.proxy.meetings.archivist_api import ArchivistApi
from micmesh.proxy.meetings.erasing_api import ErasingApi
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import RefusalError
from tests.gateway.scripted_room import ScriptedRoom

T = TypeVar("T")

HOUR_S, DAY_S, YEAR_S = 3600, 86_400, 365 * 86_400
ROOM = "aspen"
_BEGINS_AT = 1_800_000_000.0


async def _call(routes: Sequence[web.RouteDef], method: str, path: str, body: object, **names: str) -> bytes:
    """Gives a request to its handler, with no socket. `path` ends the route's pattern; `names` are also the query.

    The name `key` is its Idempotency-Key.
    """
    headers = {IDEMPOTENCY_KEY: names.pop("key")} if "key" in names else {}
    route = next(it for it in routes if it.method == method and it.path.endswith(path))
    request = Mock(match_info={"room": ROOM, **names}, query=names, rel_url=URL(path), body=msgspec.json.encode(body))
    request.__getitem__, request.headers = Mock(return_value=Mock(grant=None, arrived_s=time.monotonic())), headers
    handler: Callable[[Any], Awaitable[Any]] = route.handler
    return bytes((await handler(request)).body)


async def _read_json(request: Mock, kind: type[T]) -> T:
    return msgspec.json.decode(request.body, type=kind)


async def _at_once(work: Callable[[], T]) -> T:
    return work()


def _places(events: Iterable[Event]) -> set[tuple[str, int]]:
    return {(it.stream, it.seq) for it in events if isinstance(it, Frame)}


class _Gateways(Gateways):
    def __init__(self, venue: "VirtualVenue") -> None:
        super().__init__(dict.fromkeys(venue.rooms, "http://gateway"), None, Mock())
        self._venue = venue

    async def _ask(self, method: str, room: str, url: URL, kind: type[T], body: object = None) -> T | None:
        await asyncio.sleep(self._venue.request_s)
        gateway = self._venue.room
        if not self._venue.gateway_answers:
            return None
        self._venue.follow_the_gateways_date()
        routes = listening_routes(ROOM, gateway.orders, gateway.recent, gateway.clock)
        answer = await _call(routes, method, f"/{url.name}", body, **url.query)
        with suppress(msgspec.ValidationError):
            return msgspec.json.decode(answer, type=kind)
        return None


class VirtualVenue:
    """Each machine's clock is the true time and its `ahead_s`. With `one_machine`, all are the proxy's.

    A gateway's clock never steps within its term, so a new one takes over when its machine's date has changed.
    A stream goes by its plan id here, with any word after a dash if that has several.
    """

    def __init__(self, folder: Path, *, one_machine: bool = False) -> None:
        self.elapsed_s = 0.0
        self.ahead_s = {"proxy": 0.0, "gateway": 0.0, "servers": 0.0}
        self.gateway_answers = True
        self.request_s = 0.002  # until the gateway has a request, or the proxy gives it up
        self.folder = folder / "state"
        self.room = ScriptedRoom(ROOM, _BEGINS_AT - 10)
        self.rooms = [ROOM]  # on the proxy's command line
        self._gateway_ahead_s = 0.0
        self._ids: dict[str, str] = {}
        self.room.clock = lambda: _BEGINS_AT + self.elapsed_s + self._gateway_ahead_s
        self.room.steady_s = lambda: self.elapsed_s
        self.room.restart(forgets=True)
        self._is_one_machine = one_machine
        self.archive = self._servers()
        self._running: asyncio.Task[None] | None = None
        for server in self.room.archive.servers:
            server.now_s = partial(self.clock, "servers")

    def clock(self, machine: str) -> float:
        return _BEGINS_AT + self.elapsed_s + self.ahead_s["proxy" if self._is_one_machine else machine]

    def follow_the_gateways_date(self) -> None:
        if abs(self.clock("gateway") - self.room.clock()) > 1e-3:
            self.replace_the_gateway(forgets=False)

    def play(self, story: Callable[[], Coroutine[Any, Any, T]]) -> T:
        def select(timeout: float | None) -> list[Any]:
            assert timeout is not None, "the story waits for nothing"
            self.elapsed_s += timeout and timeout + 1e-6
            return []

        def make_loop() -> asyncio.AbstractEventLoop:
            selector = selectors.SelectSelector()
            selector.select = select  # type: ignore[method-assign, assignment]
            return asyncio.SelectorEventLoop(selector)

        async def told() -> T:
            try:
                return await story()
            finally:
                await self.stop_the_proxy()

        with (
            patch("time.time", partial(self.clock, "proxy")),
            patch("time.monotonic", lambda: self.elapsed_s),
            patch("micmesh.devices.ledger_file.in_a_thread", _at_once),
            patch("micmesh.devices.ledger_file._SCHEMA", ledger_file._SCHEMA.replace("EXTRA", "OFF")),
            patch("micmesh.proxy.meetings.api.read_json", _read_json),
            patch("micmesh.proxy.meetings.erasing_api.read_json", _read_json),
            patch("micmesh.gateway.api.listening.read_json", _read_json),
            asyncio.Runner(loop_factory=make_loop) as runner,
        ):
            return runner.run(told())

    async def start_the_proxy(self, backup: Path | None = None, *, empties: bool = True) -> None:
        """Or starts it again, and gives it a few seconds. A backup replaces its folder, or is only copied over it."""
        await self.stop_the_proxy()
        if backup:
            if empties:
                shutil.rmtree(self.folder)
            shutil.copytree(backup, self.folder, dirs_exist_ok=True)
        rooms, reader = Rooms(self.folder, self.rooms, None), Mock(speech=self._speech)
        self.meetings = Meetings(rooms, _Gateways(self), self._servers(), reader, Mock())
        self.orders, self.liaison, self.custodian = self.meetings.of(ROOM)
        self.api = MeetingApi(self.meetings, 0)
        archivist = ArchivistApi(self.meetings, self.api, Mock(), reader, Mock(), Mock())
        self._routes = [*self.api.routes(), *ErasingApi(self.meetings, self.api).routes(), *archivist.routes()]
        self._running = asyncio.create_task(self.meetings.run())
        await asyncio.sleep(4)

    async def change_the_rooms(self) -> None:
        """The proxy then begins all its loops anew."""
        await self.stop_the_proxy()
        self._running = asyncio.create_task(self.meetings.run())

    async def stop_the_proxy(self) -> None:
        if running := self._running:
            self._running = None
            running.cancel()
            with suppress(asyncio.CancelledError):
                await running

    async def switch_off_for(self, seconds: float) -> None:
        """Everything but the archive's disks forgets. The proxy is not started again."""
        await self.stop_the_proxy()
        await asyncio.sleep(seconds)
        self.replace_the_gateway()

    def replace_the_gateway(self, *, forgets: bool = True) -> None:
        """If it `forgets`, its disk is empty and its nodes have rebooted too, so it knows of no order."""
        is_in_step = abs(self.clock("gateway") - self.room.clock()) < 1e-3
        self._gateway_ahead_s = self.clock("gateway") - _BEGINS_AT - self.elapsed_s
        self.room.now = self.room.clock()
        self.room.restart(forgets=forgets, is_in_step=is_in_step)

    def back_up(self) -> Path:
        backup = self.folder.with_name(f"backup-{self.elapsed_s}")
        shutil.copytree(self.folder, backup)
        return backup

    async def order(self, method: str, path: str, body: object = None, **names: str) -> int:
        """The status of the answer, which is 200 for any success."""
        try:
            self.answer = json.loads(await _call(self._routes, method, path, body, **names))
        except RefusalError as refusal:
            self.answer = refusal.body
            return refusal.status
        return 200

    async def open(self, days: float = 3650, hours: float = 12) -> str:
        await self.order("POST", "/meetings", {"title": "Board", "retention_days": days, "hours": hours})
        return self.orders.latest.id

    async def switch(self, action: str) -> int:
        return await self.order("POST", f"/{action}", meeting="current")

    async def delete(self, meeting: str) -> int:
        return await self.order("DELETE", "/{meeting}", meeting=meeting)

    async def erase(self, meeting: str, talker: str, streams: str = "") -> int:
        named, talker = ",".join(self._ids.get(it, it) for it in streams.split(",")), self._ids.get(talker, talker)
        return await self.order("DELETE", "/{talker}", meeting=meeting, talker=talker, streams=named)

    async def preview(self, meeting: str, talker: str, streams: str = "") -> dict[str, Any]:
        """Of the order that `erase` gives with the same arguments."""
        named, talker = ",".join(self._ids.get(it, it) for it in streams.split(",")), self._ids.get(talker, talker)
        assert await self.order("GET", "/erasure", meeting=meeting, talker=talker, streams=named) == 200, self.answer
        return self.answer

    async def settle(self, meeting: str, *, erase: bool, doubts: Sequence[str] | None = None, key: str = "") -> int:
        """All of its doubts, unless some are named."""
        named = self.doubts(meeting) if doubts is None else doubts
        return await self.order("POST", "/settle", {"erase": erase, "doubts": named}, meeting=meeting, key=key)

    def left_a_doubt(self, status: int) -> bool:
        """Whether the last answer says that its erasure stands, and that some sound waits for a person."""
        return status == 503 and self.answer.get("stands") and "some is only withheld" in self.answer["error"]

    def doubts(self, meeting: str) -> list[str]:
        return list(self.custodian.doubts.get(meeting, ()))

    def view(self, meeting: str) -> MeetingView:
        return self.orders.view(meeting)

    @property
    def listed(self) -> list[str]:
        return [it.id for it in self.orders if self.meetings.is_listed(it)]

    def names(self, meeting: str) -> dict[str, str]:
        return {self.short(stream): name for stream, name in self.view(meeting).names.items()}

    async def change(self, meeting: str, talker: str, **change: object) -> int:
        return await self.order("PATCH", "/{talker}", change, meeting=meeting, talker=self._ids.get(talker, talker))

    def id_of(self, stream: str) -> str:
        """In the take of the moment at which it is first asked for."""
        plan, dash, _ = stream.partition("-")
        return self._ids.setdefault(stream, self.room.id_for(plan) + f"-{len(self._ids) + 2}" * bool(dash))

    def short(self, id: str) -> str:
        return next((short for short, it in self._ids.items() if it == id), id.partition("-")[0])

    def link(self, stream: str, earlier: str) -> None:
        self.room.link(self.id_of(stream), self.id_of(earlier))

    def frames_on_disk(self, stream: str) -> int:
        places = {it for server in self.room.archive.servers for it in _places(server.events(ROOM))}
        return sum(self.short(it) == stream for it, _ in places)

    def frames_of(self, stream: str) -> int:
        """That the archive serves."""
        events = (it for page in self.room.pages for it in page.events)
        return sum(isinstance(it, Frame) and self.short(it.stream) == stream for it in events)

    async def speak(self, *streams: str) -> None:
        """Each has 16 frames, and ends. It takes 3.5 s."""
        await asyncio.sleep(0.5)
        self.follow_the_gateways_date()
        self.room.now = self.room.clock()
        for stream in streams:
            self.room.begin(self.id_of(stream))
        for _ in range(16):
            await asyncio.sleep(SLOT_S)
            self.room.advance()
        for stream in streams:
            self.room.end(stream)
        self.room.store()
        await asyncio.sleep(3 - 16 * SLOT_S)

    async def hold(self, stream: str, days: float = 3650) -> str:
        """A whole meeting with one talker. Returns its id."""
        meeting = await self.open(days)
        await self.speak(stream)
        await self.switch("close")
        await asyncio.sleep(2)
        return meeting

    @property
    def on_disk(self) -> set[str]:
        """The streams of which any server has sound."""
        return {
            self.short(it.stream)
            for server in self.room.archive.servers
            for it in server.events(ROOM)
            if isinstance(it, Frame)
        }

    @property
    def whole(self) -> set[str]:
        """The streams whose every frame can be read from the archive, or is on its disks and withheld."""
        kept = {(it.stream, it.seq) for page in self.room.pages for it in page.events if isinstance(it, Frame)}
        stored = {it for server in self.room.archive.servers for it in _places(server.events(ROOM))}
        kept |= stored & {(frame.stream, frame.seq) for frame, it in self._verdicts() if it and not it.is_gone}
        spoken = _places(self.room.history)
        return {self.short(it) for it, _ in spoken} - {self.short(it) for it, _ in spoken - kept}

    @property
    def withheld(self) -> set[str]:
        """The streams of which the gateway keeps some frame from its clients, though that is not gone."""
        return {self.short(frame.stream) for frame, it in self._verdicts() if it and not it.is_gone}

    @property
    def served(self) -> set[str]:
        """The streams of which the gateway would give its clients some frame."""
        return {self.short(frame.stream) for frame, it in self._verdicts() if it is None}

    @property
    def troubles(self) -> str:
        return "; ".join(self.custodian.troubles())

    def _verdicts(self) -> list[tuple[Frame, Verdict | None]]:
        frames, verdicts = (it for it in self.room.history if isinstance(it, Frame)), self.room.orders.verdicts
        return [(it, verdicts.of(it.stream, it.captured_at, self.room.recent.date(self.room.clock()))) for it in frames]

    def _servers(self) -> MemoryServers:
        return MemoryServers(self.room.archive, have_own_clocks=not self._is_one_machine)

    async def _speech(self, *what: Any) -> Speech:
        return await find_speech(self._servers(), *what)
