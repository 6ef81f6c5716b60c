"""A room whose events follow a script, behind the real live API and proxy."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from aiohttp.web import RouteDef
from msgspec.structs import replace

from micmesh.archive.exchange import Original, Record, Request
from micmesh.archive.history import IsSpared, Page, pages_for_a_gateway, read_summary_at
from micmesh.archive.summary import Summary
from micmesh.archive.writer import Writer
from micmesh.devices.ledger_file import LedgerFile
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.events import End, Event, Frame, Groups, SameTalker, Saved, digest, to_audio
from micmesh.gateway.api.fleet import FleetApi
from micmesh.gateway.api.listening import MOST_TELLING_BYTES, listening_routes, take_telling
from micmesh.gateway.api.live import LiveApi
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.clear import ClearFrames
from micmesh.gateway.orders import Orders
from micmesh.gateway.registrar import Registrar
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.lab.emulation.keys import LabKeys
from micmesh.lab.emulation.memory_archive import MemoryArchive, at_once
from micmesh.orders.facts import FIRST, LAST, Ceiling, Erase, Fact, Floor, Placement, Why, bounded
from micmesh.orders.ledger import Ledger
from micmesh.orders.takes import UNLABELLED, take_for, take_of
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Muted
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.proxy.server import Venue, serve_proxy
from micmesh.web.access import Access
from micmesh.web.alarms import Alarms
from micmesh.web.server import http_protocol
from micmesh.web.status import ListeningReport, Telling
from tests.ports import listening, reserved_port


def talker(stream: str) -> int:
    return int(stream.partition("-")[0])


def _is_prompt(event: Event) -> bool:
    return isinstance(event, Frame | End) or (isinstance(event, SameTalker) and event.takeover)


def tone(stream: str, seq: int) -> bytes:
    """A pitch of its own for each stream, continuous from frame to frame; every fourth second is silent."""
    at = np.arange(seq * BLOCK, (seq + 1) * BLOCK) / 16_000
    return b"" if seq % 64 >= 48 else to_audio(0.05 * np.sin(2 * np.pi * (200 + 50 * (talker(stream) % 20)) * at))


class _PromptNodes(Orders):
    """All but the room's deaf nodes confirm a mute at once."""

    def __init__(self, room: "ScriptedRoom", link: Link) -> None:
        super().__init__(room.ledger, link, Timekeeper(link, Random(0)))
        self._room = room

    def follow(self, now_s: float) -> None:
        super().follow(now_s)
        if self._room.places_bare_streams:
            self._place_bare_streams()
        for node in self.announcer.unmuted_nodes().keys() - self._room.deaf_nodes:
            on_disk = tuple(stop.id for stop in self.announcer.held.to_hold)
            self.announcer.receive(Heard(node, Muted(self.announcer.state.revision, on_disk), now_s))

    def _place_bare_streams(self) -> None:
        """As the upgrade places streams that have no label: each frame is of the meeting in whose time it lies."""
        for listen, start, stop in self.spans:
            meeting = self.ledger.meeting(listen.meeting)
            placed = bounded(listen.date if start == -math.inf else start), bounded(stop), LAST
            own = [it for it in (*meeting.all(Floor), *meeting.all(Ceiling)) if it.term == self.term]
            if not any(
                it.take == UNLABELLED and it.listen == listen.label and it.stop < LAST for it in meeting.all(Placement)
            ):
                old = next(
                    (it for it in meeting.all(Placement) if (it.take, it.listen) == (UNLABELLED, listen.label)), None
                )
                if old is None or stop < math.inf:
                    self.ledger.add(Placement(meeting.id, UNLABELLED, listen.label, *placed, version=int(bool(old))))
            self.ledger.add(*(replace(it, term=0) for it in own))


class ScriptedRoom:
    """Stands in for the core: frames and ends are published at once, and all else only when it is in the archive."""

    def __init__(self, name: str = "aspen", now: float = 1_700_000_000.0) -> None:
        self.name = name
        self.keys = LabKeys(bytes(32), name, 6).of(GATEWAY_ID)
        self.now = now
        self.clock: Callable[[], float] = self._scripts_time  # by which it places orders
        self.steady_s: Callable[[], float] = lambda: self.clock()  # by which it counts their ages
        self.ledger = Ledger(lambda: self.steady_s())  # it outlasts a restart, as on a gateway's disk
        self.archive = MemoryArchive(Random(0), lambda: self.now)
        self.requests: list[Request] = []  # all that the archive has taken
        self.places_bare_streams = False
        self.deaf_nodes: set[int] = set()
        self.history: list[Event] = []
        self.pages_read = 0
        self.recovers = True  # keepers offer what a gateway left unsaved
        self._next_seq: dict[str, int] = {}
        self._epoch = self._term = 0
        self._unstored: list[Record] = []
        self._unrecovered: list[Record] = []
        link = Link(GATEWAY_ID, self.keys, Random(0))
        self.clear = ClearFrames(link, Timekeeper(link, Random(0)), PlanFollower(link), RepairBudget())
        self.restart()

    @property
    def archive_is_up(self) -> bool:
        return self.archive.servers[0].answers

    @archive_is_up.setter
    def archive_is_up(self, is_up: bool) -> None:
        for server in self.archive.servers:
            server.answers_from_s = -math.inf if is_up else math.inf

    def restart(
        self, after_s: float = 0.001, repeated: int = 0, *, forgets: bool = False, is_in_step: bool | None = None
    ) -> None:
        """A new gateway takes every stream over, under the id TALKER-TERM, and says that it repeats so many frames.

        The successor of a stream from `id_for` has a label too. A gateway that `forgets` has an empty disk. By
        default its clock `is_in_step` with its predecessor's unless it forgets.
        """
        self.ledger = Ledger(lambda: self.steady_s()) if forgets else self.ledger
        is_in_step = not forgets if is_in_step is None else is_in_step
        self.orders = _PromptNodes(self, Link(GATEWAY_ID, self.keys, Random(f"{self.now} {self._term}")))
        self.recent, self._union = (
            Recent(self.name, self.orders.verdicts),
            self.archive.open(self.name, orders=self.ledger),
        )
        self._writer, self._term = Writer(self._union), self._term + 1
        self.listening = self.orders.announcer
        link = Link(GATEWAY_ID, self.keys, Random(0))
        self.monitor = Monitor(self.name, link, self.recent, Alarms(), off=self.listening.off)
        self.now += after_s
        self.orders.lead(self._term, self._term - 1 if is_in_step else 0, self.clock())
        self.recent.open(self.now, self._term - 1)
        self.recent.term = self._term
        self._exchange([])
        untold = [event for _, event in self._unstored if isinstance(event, Groups)]
        self._unrecovered += [record for record in self._unstored if not isinstance(record[1], Groups)]
        self.history = [event for event in self.history if not (isinstance(event, Groups) and event in untold)]
        earlier, self._next_seq, self._unstored = self._next_seq, {}, []
        for stream, seq in earlier.items():
            successor = self.id_for(talker(stream)) if take_of(stream) else f"{talker(stream)}-{self._term}"
            self._next_seq[successor] = 0
            self._note(SameTalker(self.name, successor, stream, takeover=True, from_seq=seq - repeated))
        if earlier:
            self.regroup()

    @property
    def has_heard_a_proxy(self) -> bool:
        return self.recent._proxies_ahead[0] < math.inf

    def _scripts_time(self) -> float:
        return self.now

    def on_the_wall_clock(self) -> "ScriptedRoom":
        """As a real proxy needs it, unless a test has given it another. Bare streams then belong to meetings too."""
        self.places_bare_streams = True
        if self.clock == self._scripts_time:
            ahead_s = self.steady_s() - time.monotonic()
            self.clock, self.steady_s = lambda: time.time(), lambda: time.monotonic() + ahead_s
        return self

    def id_for(self, plan: int | str) -> str:
        """What a real gateway would call that talker's stream now. Any other id is of no meeting."""
        self.orders.follow(self.clock())
        return f"{plan}-{take_for(self._term, self.listening.label)}"

    def take(self, telling: Telling) -> ListeningReport:
        return take_telling(telling, self.orders, self.recent, self.clock())

    def stream_of(self, stream: str) -> str:
        """The live stream that goes on from one that `begin` opened."""
        return next(live for live in self._next_seq if talker(live) == talker(stream))

    def begin(self, stream: str) -> None:
        self._next_seq[stream] = 0
        self.regroup()

    def end(self, stream: str) -> None:
        stream = self.stream_of(stream)
        self._note(End(self.name, stream, self._next_seq.pop(stream) - 1))
        self.regroup()

    def link(self, stream: str, earlier: str) -> None:
        self._note(SameTalker(self.name, stream, earlier))

    def regroup(self) -> None:
        self._epoch += 1
        self._note(Groups(self.name, self._epoch, {stream: (talker(stream),) for stream in self._next_seq}))

    def close(self) -> None:
        for stream in list(self._next_seq):
            self.end(stream)
        self.store()
        self.recent.close()

    def advance(self, slots: int = 1, *, degraded: bool = False) -> None:
        for _ in range(slots):
            self.now += SLOT_S
            frames = [self._next_frame(stream, degraded) for stream in self._next_seq]
            self.history += frames
            self._unstored += [(self.now, frame) for frame in frames]
            self._publish([*frames])
            if round(self.now / SLOT_S) % 4 == 0:
                self.store()

    def store(self) -> None:
        recovered = self._unrecovered if self.recovers else []
        if not self._exchange([]):
            return
        records = [(at if _is_prompt(event) else self.now, event) for at, event in (*recovered, *self._unstored)]
        saves = [
            (at, Saved(self.name, it.stream, it.seq, it.digest, (1, 2))) for at, it in records if isinstance(it, Frame)
        ]
        self._exchange([*records, *saves])
        self.history += [event for _, event in saves]
        late = [event for _, event in recovered] + [event for _, event in self._unstored if not _is_prompt(event)]
        self._unstored, self._unrecovered = [], self._unrecovered[len(recovered) :]
        self._publish([*late, *(event for _, event in saves)])

    def store_early(self, stream: str, slots: int) -> Request:
        """A stream that only the archive learns of, and that is never saved."""
        self._next_seq[stream], early = 0, list[Record]()
        for _ in range(slots):
            self.now += SLOT_S
            early.append((self.now, self._next_frame(stream, degraded=False)))
        del self._next_seq[stream]
        self.orders.note([event for _, event in early], self.clock())
        originals = tuple(Original(stream, seq, b"coded") for seq in range(slots))
        at_once(self._writer.exchange(request := Request(self._term, early=tuple(early), originals=originals)))
        return request

    def erasures(
        self, start: float = FIRST, stop: float | None = None, only: str = "", why: Why = "deleted"
    ) -> list[Erase]:
        """Of every take that it has published, by default up to now."""
        takes = sorted({take_of(it.stream) for it in self.history if isinstance(it, Frame)})
        span = start, self.now if stop is None else stop
        return [Erase(self.ledger.document_for(it), it, (span,), only, why) for it in takes]

    def learn(self, *facts: Fact) -> None:
        """As from a proxy. The archive has them after the gateway's next exchange with it."""
        self.ledger.add(*facts)
        self.orders.follow(self.clock())
        self.recent.follow_the_orders()

    def delete(self, start: float = FIRST, stop: float | None = None, only: str = "", why: Why = "deleted") -> None:
        """As `micmesh archive delete` does."""
        self.archive.order(self.name, *self.erasures(start, stop, only, why))
        at_once(self._union.look())
        self._exchange([])

    @property
    def pages(self) -> list[Page]:
        return self.archive.history(self.name)

    @property
    def steady_since(self) -> float:
        return self._union.returned_at if self.archive_is_up else math.inf

    async def pages_since(self, since: float, is_spared: IsSpared | None = None) -> AsyncGenerator[Page, None]:
        async for page in pages_for_a_gateway(self._union, self.name, since, is_spared):
            self.pages_read += 1
            yield page

    async def summary_at(self, at: float) -> Summary:
        return await read_summary_at(self._union, at)

    @asynccontextmanager
    async def serving(self, access: Access, *more: RouteDef) -> AsyncIterator[None]:
        api = LiveApi(self.name, self.recent, self.monitor, self, lambda: self.now, self.clear)
        routes = [*api.routes(), *listening_routes(self.name, self.orders, self.recent, lambda: self.clock())]
        routes += FleetApi(Registrar(self.keys, Random(0)), None, self.monitor, lambda: self.now).routes()
        async with (
            http_protocol([*routes, *more], access, most_body_bytes=MOST_TELLING_BYTES, may_keep_open=True) as protocol,
            listening(protocol, access),
        ):
            yield

    def _next_frame(self, stream: str, degraded: bool) -> Frame:
        seq, node, audio = self._next_seq[stream], talker(stream), tone(stream, self._next_seq[stream])
        self._next_seq[stream] += 1
        audio_hash = digest(stream, seq, self._epoch, (node,), node, degraded, audio or bytes(2 * BLOCK))
        times = self.now - 0.18, self.now
        return Frame(
            self.name, stream, seq, self._epoch, (node,), (), node, degraded, False, BLOCK, audio_hash, *times, audio
        )

    def _note(self, event: Event) -> None:
        self.history.append(event)
        self._unstored.append((self.now, event))
        if _is_prompt(event):
            self._publish([event])

    def _exchange(self, records: list[Record]) -> bool:
        request = Request(self._term, tuple(records))
        answer = at_once(self._writer.exchange(request))
        self.requests += [request] if records and answer.stored else []
        self.orders.follow(self.clock())
        if answer.known:
            self.recent.learn(answer.known)
        return answer.stored

    def _publish(self, events: list[Event]) -> None:
        self.orders.note(events, self.clock())
        self.recent.follow_the_orders()
        self.recent.extend(events, self.now)
        self.monitor.count(events)


def meeting(name: str = "aspen", now: float = 1_700_000_000.0) -> ScriptedRoom:
    """Stream 1 lasts 12.8 s. Stream 2 begins 3.2 s later, and lasts 6.4 s."""
    room = ScriptedRoom(name, now)
    room.begin("1")
    room.advance(50)
    room.begin("2")
    room.advance(100)
    room.end("2")
    room.advance(50)
    room.close()
    return room


def live_room(name: str = "aspen") -> ScriptedRoom:
    return ScriptedRoom(name, time.time()).on_the_wall_clock()


def free_access(token: str | None = None) -> Access:
    return Access(port=reserved_port(), token=token)


async def until_written() -> None:
    """Returns when no thread is writing a ledger. Until the next `await`, its file can be copied or replaced."""
    name = LedgerFile._save.__qualname__
    while saves := [task for task in asyncio.all_tasks() if getattr(task.get_coro(), "__qualname__", "") == name]:
        await asyncio.wait(saves)


@asynccontextmanager
async def proxy(gateways: dict[str, str], access: Access, **settings: Any) -> AsyncIterator[None]:
    """Unless `settings` for the `Venue` say otherwise, each room has a meeting open, as in the lab."""
    state = TemporaryDirectory(ignore_cleanup_errors=True)  # a thread may still be writing its index
    defaults: dict[str, Any] = {"state": Path(state.name), "archive_urls": ["nats://127.0.0.1:1"], "lab_opens_at": 1.0}
    task = asyncio.create_task(serve_proxy(Venue(gateways, **defaults | settings), access))
    while not task.done():
        try:
            _, writer = await asyncio.open_connection(access.host, access.port)
            writer.close()
            break
        except OSError:
            await asyncio.sleep(0.01)
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])
        await until_written()  # as a process does before it exits
        state.cleanup()
        if not task.cancelled():
            task.result()


@asynccontextmanager
async def venue(room: ScriptedRoom, token: str | None = None, **settings: Any) -> AsyncIterator[Access]:
    """The room behind a proxy, whose address this gives."""
    inner, outer = free_access(token), free_access(token)
    async with room.on_the_wall_clock().serving(inner), proxy({room.name: inner.url}, outer, **settings):
        yield outer


async def until_connected(room: ScriptedRoom, clients: int = 1) -> None:
    while room.monitor.clients < clients:
        await asyncio.sleep(0.005)
    await asyncio.sleep(0)
