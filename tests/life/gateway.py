"""A gateway with no signal processing.

Its ledger and file, recorder, announcer, routes, memory, door, feed, archive writer, scrubber and orders to erase
are the real ones. It has only a gateway's token for the archive.
"""

import asyncio
from collections.abc import Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from micmesh import vital
from micmesh.archive.exchange import Known, Original, Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.servers import gateway_token
from micmesh.archive.summary import FRAME_S, Record
from micmesh.devices.ledger_file import LedgerFile
from micmesh.dsp.primitives.units import BLOCK
from micmesh.events import End, Event, Frame, Groups, SameTalker, Saved, digest
from micmesh.gateway import archive_care
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.listening import listening_routes
from micmesh.gateway.api.query import Query
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.api.term import TermApi
from micmesh.gateway.orders import Orders
from micmesh.gateway.replication.erasure import ErasureBroadcast
from micmesh.gateway.terms import next_term
from micmesh.orders.ledger import Ledger
from micmesh.orders.takes import take_for, take_of
from micmesh.web.access import DropError
from micmesh.web.alarms import Alarms
from tests.archive.servers import TOKEN
from tests.life.disks import Key
from tests.life.machines import ROOM, Api, Machines
from tests.life.nodes import Nodes, Radio

TICK_S = 4 * FRAME_S
_IDLE_EXCHANGE_S = _SAVE_EVERY_S = 1.0
_READS_FOR_S = 1.5
_RESUMED = 4  # streams


@dataclass
class Stream:
    name: str
    seq: int = 0


@dataclass
class Site:
    """What all of a room's gateways have around them."""

    machines: Machines
    nodes: Nodes
    folder: Path
    urls: list[str]
    on_saved: Callable[[Frame], None]

    def disk_of(self, machine: str) -> Path:
        return self.folder / f"{machine}.sqlite"


class RoomTime:
    """Stands for a `Timekeeper`. Room time is the true time, and begins anew when the nodes are switched on."""

    locked, time_base = True, 1

    def __init__(self, offset_s: float, nodes: Nodes) -> None:
        self._offset_s, self.began_at_s = offset_s, nodes.on_since_s + offset_s

    def room_s(self, local_s: float) -> float:
        return local_s - self._offset_s

    def local_s(self, room_s: float) -> float:
        return room_s + self._offset_s


class Gateway:
    """One start of it. Its clock is its machine's date at that moment, and does not step with that."""

    def __init__(self, site: Site, machine: str, offset_s: float, boot: int) -> None:
        self.machine, self.offset_s = machine, offset_s  # its clock less the true time
        self.must_give_way = False
        self.unstored: list[Record] = []
        self.known: Known | None = None
        self.alarms = Alarms()
        self.radio: Any = Radio(boot=boot)
        self.time: Any = RoomTime(offset_s, site.nodes)
        ledger = Ledger(lambda: site.machines.true_s)
        self.file = LedgerFile(site.disk_of(machine), ledger)
        self.orders = Orders(ledger, self.radio, self.time)
        self.listening = self.orders.announcer
        self.recent = Recent(ROOM, self.orders.verdicts)
        self.erasure = ErasureBroadcast(self.radio, SimpleNamespace(erase=lambda _: None), self.orders)
        self.term_api = TermApi(lambda _: None, self._give_way)
        routes = listening_routes(ROOM, self.orders, self.recent, self.now, self.file.save)
        self.api = Api([*self.term_api.routes(), *routes])
        self.term = self._epoch = 0
        self._site = site

    def now(self) -> float:
        return self._site.machines.true_s + self.offset_s

    async def look(self) -> None:
        """As a candidate does."""
        self._archive = RoomArchive(self._site.urls, ROOM, gateway_token(TOKEN, ROOM), self.now, self.orders.ledger)
        await self._exchange(Request(0))

    def lead(self, last_term: int, in_step_with: int) -> None:
        last_term = max(last_term, self.known.term if self.known else 0)
        self.term = self._epoch = next_term(last_term, self.listening.boot, self.now())
        self.orders.lead(self.term, in_step_with, self.now())
        self.recent.open(self.now())
        self.term_api.announce(self.term)

    def step(self) -> None:
        self.orders.follow(now := self.now())
        self.recent.follow_the_orders()
        self.listening.step(now)
        if self.term:
            self.erasure.step(now)

    def name(self, plan: int, label: str) -> str:
        return f"{plan}-{take_for(self.term, label)}"

    def publish(self, event: Event) -> None:
        """Plans and guessed links are published only when they are stored."""
        self.unstored.append((self.now(), event))
        if _is_prompt(event):
            self.orders.note([event], self.now())
            self.recent.extend([event], self.now())

    def rescue(self, records: list[Record]) -> None:
        """From the keepers."""
        self.unstored += records
        for frame in (it for _, it in records if isinstance(it, Frame)):
            self.orders.note_frame(frame.stream, frame.captured_at)
            self.erasure.note(take_of(frame.stream))

    def regroup(self, streams: list[str]) -> None:
        self._epoch += 1
        self.publish(Groups(ROOM, self._epoch, {it: (index,) for index, it in enumerate(streams)}))

    def frame(self, stream: Stream, at_s: float) -> Frame:
        label = stream.name, stream.seq, self._epoch, (0,)
        its_digest, at = digest(*label, 0, False, bytes(2 * BLOCK)), at_s + self.offset_s
        return Frame(ROOM, *label, (), 0, False, False, BLOCK, its_digest, at, self.now())

    async def run(self) -> None:
        async with (
            aclosing(self._archive),
            archive_care.caring(self._archive, self.alarms),
            vital.alongside(self._keep_saving()),
        ):
            while True:
                await self._store()
                for _ in range(round(_IDLE_EXCHANGE_S / TICK_S)):
                    await asyncio.sleep(TICK_S)
                    if self.unstored:
                        break

    async def read_everything(self) -> set[Key]:
        """What two clients get. One asks for the whole history. The other resumes, and so may need no archive."""
        starts = ",".join(f"{it}:0" for it in list(self.recent.own_streams)[-_RESUMED:])
        queries = map(Query.parse, [{"from": "", "since": "0"}, *[{"from": starts}] * bool(starts)])
        return set[Key]().union(*await asyncio.gather(*(self._read(it, _READS_FOR_S) for it in queries)))

    async def read_the_present(self, seconds: float) -> set[Key]:
        return await self._read(None, seconds)

    async def _read(self, query: Query | None, seconds: float) -> set[Key]:
        heard = set[Key]()
        with suppress(TimeoutError, DropError):
            feed = Feed(self.recent, self._archive, query, self.now)
            async with asyncio.timeout(seconds), aclosing(feed.runs()) as runs:
                async for run in runs:
                    heard.update((it.stream, it.seq) for it in run if isinstance(it, Frame))
        return heard

    def _give_way(self, term: int) -> None:
        self.must_give_way |= 0 < self.term < term

    async def _keep_saving(self) -> None:
        while True:
            await asyncio.sleep(_SAVE_EVERY_S)
            await self.file.save()

    async def _store(self) -> None:
        """While a node is off, each frame is also stored early, as one is that waits for its keepers."""
        records = [*self.unstored]
        frames = [it for _, it in records if isinstance(it, Frame)]
        saves = [(self.now(), Saved(ROOM, it.stream, it.seq, it.digest, (1, 2))) for it in frames]
        early = tuple(it for it in records if isinstance(it[1], Frame) and self._site.nodes.has_one_off)
        originals = tuple(Original(it.stream, it.seq, b"coded") for it in frames if early)
        if await self._exchange(Request(self.term, (*records, *saves), early, originals)) and records:
            del self.unstored[: len(records)]
            rescued = [it for it in frames if it.stream not in self.recent.own_streams]
            late = [it for _, it in records if not _is_prompt(it)]
            self.orders.note([*late, *rescued], self.now())
            self.recent.extend([*late, *rescued, *(it for _, it in saves)], self.now())
            for frame in frames:
                self._site.on_saved(frame)

    async def _exchange(self, request: Request) -> bool:
        answer = await self._archive.writer.exchange(request)
        self.orders.follow(self.now())
        if answer.stored and answer.known:
            self.known = answer.known
            self.recent.learn(answer.known)
        return answer.stored


def _is_prompt(event: Event) -> bool:
    return isinstance(event, Frame | End) or (isinstance(event, SameTalker) and event.takeover)
