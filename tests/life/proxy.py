"""A proxy's real ledger and its file, liaison, custodian, search and endpoints."""

import asyncio
import json
import math
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import Mock

import aiohttp
from yarl import URL

from micmesh import vital
from micmesh.archive import spans
from micmesh.archive.moments import Speech
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.orders.doubts import Doubt
from micmesh.proxy.meetings import archive_reader
from micmesh.proxy.meetings.api import MeetingApi
from micmesh.proxy.meetings.erasing_api import ErasingApi
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import RefusalError
from tests.archive.servers import TOKEN
from tests.life.disks import Key
from tests.life.ledger import TOLD_WITHIN_S, Ledger, Order
from tests.life.lines import HOP_S, Cables
from tests.life.machines import HERE, ROOM, Api, Attempt, end, on
from tests.life.rivals import LedgerOfRivals
from tests.life.room import Room

WATCHED_EVERY_S = 0.25


class Backup(NamedTuple):
    at_s: float
    files: dict[Path, bytes]
    orders: frozenset[Order]


LOST = Backup(0, {}, frozenset())


class _Gateways(Gateways):
    def __init__(self, room: Room) -> None:
        super().__init__(
            {ROOM: ",".join(f"http://{it}" for it in room.machines.gateways)}, None, Mock(connector=Cables(room))
        )
        self._room = room

    async def _exchange(
        self, method: str, room: str, url: URL, data: bytes | None, within_s: float, key: str = ""
    ) -> tuple[int, bytes]:
        await asyncio.sleep(HOP_S)
        if (HERE.get(), url.host) in self._room.machines.cut:
            await asyncio.sleep(within_s)
            raise TimeoutError
        if not (gateway := self._room.gateway_on(url.host)):
            raise aiohttp.ClientConnectionError
        answer = await gateway.api.ask(method, url, data)
        if url.name == "orders":
            self._room.pass_on_the_orders()
        return answer


class _Reader(archive_reader.ArchiveReader):
    """The child's search for a talker's speech, in this process."""

    def __init__(self, urls: list[str]) -> None:
        self._urls = urls

    async def speech(self, *arguments: Any) -> Speech:
        return await archive_reader.find_speech(Servers(self._urls, TOKEN), *arguments)


class Proxy:
    def __init__(self, name: str, folder: Path, room: Room, urls: list[str]) -> None:
        self.name = name
        self.backups: list[Backup] = []  # of its folder, at each change
        self.restores = 0
        self.orders = frozenset[Order]()  # that its folder has been given, up to when the operator last left it
        self.noted_s = -math.inf  # it has had the chance to tell the archive of every order before this
        self.well_since_s = math.inf  # it has reached a gateway, and could write to the archive
        self._folder, self._room, self._urls = folder, room, urls
        self._running: asyncio.Task[None] | None = None
        self._watched, self._could_since_s = self._running, math.inf

    @property
    def is_up(self) -> bool:
        return self._running is not None

    def note_whether(self, *, could_write: bool) -> bool:
        """Returns whether it could, and has been up since the last call."""
        now_s, could = self._room.machines.true_s, could_write and self.is_up and self._watched is self._running
        self._could_since_s, self._watched = min(self._could_since_s, now_s) if could else math.inf, self._running
        self.well_since_s = min(self.well_since_s, now_s) if could and self._room.leaders else math.inf
        if now_s > self._could_since_s + TOLD_WITHIN_S:
            self.noted_s = now_s - TOLD_WITHIN_S
        self._note_what_it_holds()
        return could

    def _note_what_it_holds(self) -> None:
        if isinstance(ledger := self._room.ledger, LedgerOfRivals) and self.is_up:
            room = self.meetings.of(ROOM).room
            for meeting in filter(None, map(room.view, sorted(ledger.unclosed))):
                if meeting.state == "closed":
                    ledger.see_closed(meeting.id, ledger.now_s() - WATCHED_EVERY_S)
            if room.current:
                ledger.see_held(room.current.id)

    async def start(self) -> None:
        async def start() -> None:
            rooms, self._gateways = Rooms(self._folder, [ROOM], None), _Gateways(self._room)
            self.meetings = Meetings(rooms, self._gateways, Servers(self._urls, TOKEN), _Reader(self._urls), Mock())
            self._meeting_api = MeetingApi(self.meetings, 0)
            self._api = Api([*self._meeting_api.routes(), *ErasingApi(self.meetings, self._meeting_api).routes()])

        async def run() -> None:
            following = [self._gateways.follow_the_leaders()] if self._room.machines.is_redundant else []
            async with vital.alongside(*following):
                await self.meetings.run()

        await self.stop()
        await on(self.name, start())
        self._running = on(self.name, run())

    async def stop(self) -> None:
        running, self._running, self.well_since_s = self._running, None, math.inf
        await end(running)

    def back_up(self, orders: frozenset[Order]) -> None:
        files = {it: it.read_bytes() for it in self._folder.rglob("*") if it.is_file()}
        self.backups.append(Backup(self._room.machines.true_s, files, orders))

    async def restore(self, backup: Backup) -> None:
        await self.stop()
        self.restores += 1
        shutil.rmtree(self._folder, ignore_errors=True)
        (self._folder / "orders").mkdir(parents=True)
        for path, content in backup.files.items():
            path.write_bytes(content)

    async def ask(
        self, method: str, path: str, body: object = None, on_bound: Callable[[str], object] | None = None
    ) -> tuple[int, Any]:
        """The status, and the JSON. See `Attempt` for `on_bound`."""
        await on(self.name, self.meetings.await_first_reading())
        self._note_what_it_holds()
        status, answer = await on(
            self.name, self._api.ask(method, URL(path), json.dumps(body).encode(), Attempt(on_bound))
        )
        return status, json.loads(answer)

    async def catch_up(self) -> None:
        """So that the operator sees what the proxy will go by."""
        await on(self.name, self.meetings.of(ROOM).liaison.catch_up())

    @property
    def troubles(self) -> str:
        return "; ".join(self.meetings.of(ROOM).custodian.troubles())

    def is_saving(self, meeting: str) -> bool:
        return self.meetings.find(ROOM, meeting).is_saving

    def doubted(self, meeting: str, doubt: str) -> Doubt | None:
        """What a person must hear in order to settle it. The API has that in words."""
        return self.meetings.of(ROOM).custodian.doubts.get(meeting, {}).get(doubt)

    async def read_live(self) -> set[Key]:
        """As the router serves a client: it connects, and then has the gateway told what to withhold."""
        gateway = self._room.gateway_on(self._gateways.url(ROOM).host) if self.is_up else None
        if not (gateway and gateway.term) or (self.name, gateway.machine) in self._room.machines.cut:
            return set()
        is_briefed = await on(self.name, self.meetings.brief(ROOM)) and gateway in self._room.leaders
        return await on(gateway.machine, gateway.read_everything()) if is_briefed else set()

    async def read_export(self, meeting: str) -> set[Key]:
        """The frames from which it would have its export made."""
        with suppress(RefusalError):
            found = await on(self.name, self._meeting_api.settle_for_reading(self.meetings.find(ROOM, meeting)))
            span = spans.Span(found.span[0], math.inf if found.state == "open" else found.span[1])
            return await on(self.name, read_archive(self._urls, self._room.ledger, span, meeting))
        return set()


async def read_archive(urls: list[str], ledger: Ledger, span: spans.Span, meeting: str | None = None) -> set[Key]:
    """With the archive's own token."""
    servers, read = Servers(urls, TOKEN, 0), list[Frame]()
    servers.meeting = meeting
    with suppress(InputError):
        async for frame, _ in spans.frames_of(servers, ROOM, span, spans.Missing()):
            read.append(frame)
    return {(it.stream, it.seq) for it in read if it == ledger.sounds[it.stream, it.seq].frame}
