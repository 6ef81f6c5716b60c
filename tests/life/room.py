"""A room's gateway and nodes, with no radio and no signal processing.

The gateway's routes, memory, feed, listening state, calendar, archive writer, scrubber, expiry and orders to
erase are the real ones, and so is a keeper's log.
In place of its core stands a script that makes frames, and in place of the nodes one that holds the last order.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass
from random import Random
from unittest.mock import Mock

import numpy as np

from micmesh.archive.exchange import Known, Original, Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.summary import FRAME_S, Extent, Record, Summary
from micmesh.dsp.primitives.units import BLOCK
from micmesh.events import End, Event, Frame, Groups, SameTalker, Saved, digest, plan_id_of
from micmesh.gateway import archive_care
from micmesh.gateway.api.cursor import Cursor
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.listening import listening_routes
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.failover.calendar import correction_s, erased_until, overdue_s
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.gateway.replication.erasure import ErasureBroadcast
from micmesh.gateway.terms import next_term
from micmesh.lab.emulation.keys import LabKeys
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Erase, ListeningState, Muted, Progress
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.web.alarms import Alarm, Alarms
from tests.life.disks import Key
from tests.life.keeper import Keeper
from tests.life.ledger import Ledger
from tests.life.machines import ROOM, Api, Machines, end, on

_KEYS = LabKeys(bytes(32), ROOM, 4).of(GATEWAY_ID)
_TICK_S = 4 * FRAME_S
_IDLE_EXCHANGE_S = 1.0
_READS_FOR_S = 1.5


@dataclass
class _Stream:
    name: str
    seq: int = 0


class Gateway:
    """One start of it. Its clock is its machine's date at that moment, and does not step with that."""

    def __init__(self, room: "Room", offset_s: float, urls: list[str], random: Random) -> None:
        self.offset_s = offset_s  # its clock less the true time
        self.unstored: list[Record] = []
        self.known: Known | None = None
        self.recent = Recent(ROOM)
        self.alarms = Alarms()
        link = Link(GATEWAY_ID, _KEYS, random)
        self.listening = ListeningAnnouncer(link, Timekeeper(link, random))
        self.api = Api(listening_routes(ROOM, self.listening, self.recent, self.now))
        self.erasure = ErasureBroadcast(Mock(send=room.tell_the_keeper), Mock())
        self.term = self._epoch = 0
        self._room, self._urls = room, urls

    def now(self) -> float:
        return self._room.machines.true_s + self.offset_s

    async def look(self) -> None:
        """As a candidate does."""
        self._archive = RoomArchive(self._urls, ROOM, None, self.now)
        await self._exchange(Request(0))

    def lead(self, last_term: int) -> None:
        last_term = max(last_term, self.known.term if self.known else 0)
        self.term = self._epoch = next_term(last_term, self.listening.boot, self.now())
        self.recent.open(self.now())

    def name(self, plan: int) -> str:
        return f"{plan}-{np.base_repr(self.term, 36).lower()}"

    def publish(self, event: Event) -> None:
        """Plans and guessed links are published only when they are stored."""
        self.unstored.append((self.now(), event))
        if _is_prompt(event):
            self.recent.extend([event], self.now())

    def regroup(self, streams: list[str]) -> None:
        self._epoch += 1
        self.publish(Groups(ROOM, self._epoch, {it: (index,) for index, it in enumerate(streams)}))

    def frame(self, stream: _Stream, at_s: float) -> Frame:
        label = stream.name, stream.seq, self._epoch, (0,)
        its_digest, at = digest(*label, 0, False, bytes(2 * BLOCK)), at_s + self.offset_s
        return Frame(ROOM, *label, (), 0, False, False, BLOCK, its_digest, at, self.now())

    async def run(self) -> None:
        async with aclosing(self._archive), archive_care.caring(self._archive, self.alarms):
            while True:
                await self._store()
                for _ in range(round(_IDLE_EXCHANGE_S / _TICK_S)):
                    await asyncio.sleep(_TICK_S)
                    if self.unstored:
                        break

    async def read_everything(self) -> set[Key]:
        """What a client gets that asks for the whole history."""
        heard, cursor = set[Key](), Cursor.resuming({"from": "", "since": "0"})
        with suppress(TimeoutError):
            feed = Feed(self.recent, self._archive, cursor, self.now)
            async with asyncio.timeout(_READS_FOR_S), aclosing(feed.runs()) as runs:
                async for run in runs:
                    heard |= {(it.stream, it.seq) for it in run if isinstance(it, Frame)}
        return heard

    async def _store(self) -> None:
        """While a node is off, each frame is also stored early, as one is that waits for its keepers."""
        records = [*self.unstored]
        frames = [it for _, it in records if isinstance(it, Frame)]
        saves = [(self.now(), Saved(ROOM, it.stream, it.seq, it.digest, (1, 2))) for it in frames]
        early = tuple(it for it in records if isinstance(it[1], Frame) and self._room.has_a_node_off)
        originals = tuple(Original(it.stream, it.seq, b"coded") for it in frames if early)
        request = Request(
            self.term,
            (*records, *saves),
            early,
            originals,
            listens_under=self.listening.listened_under,
            overheard=self.listening.overheard,
        )
        if await self._exchange(request) and records:
            del self.unstored[: len(records)]
            rescued = [it for it in frames if it.stream not in self.recent.own_streams]
            late = [it for _, it in records if not _is_prompt(it)]
            self.recent.extend([*late, *rescued, *(it for _, it in saves)], self.now())
            for frame in frames:
                self._room.ledger.save(frame)

    async def _exchange(self, request: Request) -> bool:
        answer = await self._archive.writer.exchange(request)
        if answer.known and answer.known.stop:
            self.listening.learn_of(answer.known.stop, self.now())
        if answer.stored and answer.known:
            self.known = answer.known
            self.recent.learn(answer.known)
            self.erasure.update(answer.known.erasures)
        return answer.stored


class Room:
    def __init__(self, machines: Machines, ledger: Ledger, urls: list[str], random: Random) -> None:
        self.machines, self.ledger = machines, ledger
        self.gateway: Gateway | None = None
        self.has_a_node_off = False  # it confirms no stop, and keeps back what a dead gateway left with it
        self.keeper = Keeper()
        self._urls, self._random = urls, random
        self._running: asyncio.Task[None] | None = None
        self._turn = asyncio.Lock()
        self._order = ListeningState()  # as the nodes hold it
        self._listens = False
        self._last = Progress()  # as the last gateway announced it to the nodes
        self._journal = Summary()  # of the last frames on the gateway's own disk
        self._kept: list[Record] = []  # on the keepers' disks, and not yet in the archive
        self._kept_back: list[Record] = []
        self._streams: list[_Stream] = []
        self._voices: list[Callable[[int], str | None]] = []
        self._talks_until_s = self._framed_s = -math.inf
        self._plans = 0

    @property
    def meeting(self) -> str:
        """The one that the nodes were last told of."""
        return self._order.meeting

    @property
    def has_an_alarm(self) -> bool:
        """Of sound that the room's retention has passed by the date."""
        return self.gateway is not None and Alarm.ERASURE_HELD in self.gateway.alarms.current(self.gateway.now())

    def talk(self, seconds: float, voices: list[Callable[[int], str | None]]) -> None:
        """As its stream begins and ends, each voice is told the plan id, and may name a stream that it is taken for."""
        if not self._streams:
            self._voices, self._talks_until_s = voices, self.machines.true_s + seconds

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_TICK_S)
            if (gateway := self.gateway) and not self._turn.locked():
                self.pass_on_the_order()
                self._make_frames(gateway)
                gateway.erasure.step(gateway.now())
                self.keeper.step(self.machines.true_s)
                if not self.has_a_node_off:
                    self._kept, self._kept_back = self._kept + self._kept_back, []
                gateway.unstored, self._kept = gateway.unstored + self._kept, []
                is_idle = not (self._streams or any(isinstance(it, Frame) for _, it in gateway.unstored))
                if is_idle and (by_s := overdue_s(gateway.listening.not_before, gateway.known, gateway.now())):
                    await self.start_a_gateway(gateway.offset_s + by_s)

    def tell_the_keeper(self, _: int, order: Erase) -> None:
        if not self.has_a_node_off:
            self.keeper.hear(order)

    def pass_on_the_order(self) -> None:
        """The nodes stop on any word, and begin to listen only on a fresh one."""
        if gateway := self.gateway:
            announcer, now = gateway.listening, gateway.now()
            if announcer.state.revision >= self._order.revision:
                if announcer.state.revision > self._order.revision and announcer.state.stop is None:
                    self.ledger.reach_the_nodes()
                self._order = announcer.state
                self._listens = self._order.stop is None and (self._listens or announcer.hears_the_proxy(now))
            else:
                announcer.overhear(self._order, now)
            for node in announcer.unmuted_nodes().keys() - (
                {announcer.members[0].node} if self.has_a_node_off else set()
            ):
                announcer.receive(Heard(node, Muted(announcer.state.revision), now))

    async def take_the_gateway_away(self) -> None:
        await self.stop_the_gateway()
        self._journal = Summary()

    async def stop_the_gateway(self) -> None:
        gateway, running, self.gateway, self._running = self.gateway, self._running, None, None
        await end(running)
        if gateway:
            left = [it for it in gateway.unstored if not isinstance(it[1], Groups)]
            frontiers = (Mock(),) * bool(self._streams or any(isinstance(it, Frame) for _, it in left))
            self._last = Progress(gateway.now(), 1, frontiers, epoch=gateway.term, room_s=self.machines.true_s)
            (self._kept_back if self.has_a_node_off else self._kept).extend(left)

    async def switch_off(self) -> None:
        """The nodes forget all but what is on their disks."""
        async with self._turn:
            await self.stop_the_gateway()
            self._order, self._listens, self._last = ListeningState(), False, Progress()
            self.keeper.boot()

    async def start_a_gateway(self, offset_s: float | None = None) -> None:
        """In place of the one that runs, if one does."""
        async with self._turn:
            await self.stop_the_gateway()
            offset_s = offset_s or self.machines.date("gateway") - self.machines.true_s
            gateway = Gateway(self, offset_s, self._urls, self._random)
            await on("gateway", gateway.look())
            gateway.offset_s += self._correction_s(gateway)
            gateway.lead(self._last.epoch)
            self.gateway, self._running = gateway, on("gateway", gateway.run())
            self.pass_on_the_order()
            self._take_over(gateway)

    def _correction_s(self, gateway: Gateway) -> float:
        """Room time is the true time, and the nodes bear it out."""
        context = Mock(listening=Mock(state=self._order), time=Mock(time_base=1, room_s=lambda _: self.machines.true_s))
        context.clock_witnesses.least_behind_s = 0.0  # each power cut wipes the date on their disks
        stored = self._journal.merged(gateway.known.summary) if gateway.known else self._journal
        return correction_s(self._last, stored, context, gateway.now(), erased_until(gateway.known))

    def _take_over(self, gateway: Gateway) -> None:
        earlier, self._streams = self._streams, []
        for old in earlier:
            gateway.publish(End(ROOM, old.name, old.seq - 1))
            if self._listens and self.machines.true_s < self._framed_s + 1:
                self._streams.append(new := _Stream(gateway.name(plan_id_of(old.name))))
                gateway.publish(SameTalker(ROOM, new.name, old.name, takeover=True, from_seq=old.seq))
        if earlier:
            gateway.regroup([it.name for it in self._streams])

    def _make_frames(self, gateway: Gateway) -> None:
        true_s, state = self.machines.true_s, gateway.listening.state
        is_heard = self._listens and true_s < self._talks_until_s
        is_same_span = self._framed_s + gateway.offset_s >= state.start or state.start > gateway.now()
        if self._streams and not (is_heard and is_same_span):
            for stream, voice in zip(self._streams, self._voices, strict=True):
                if earlier := voice(plan_id_of(stream.name)):
                    gateway.publish(SameTalker(ROOM, stream.name, earlier))
                gateway.publish(End(ROOM, stream.name, stream.seq - 1))
            self._streams = []
            gateway.regroup([])
        while self._streams and self._framed_s + FRAME_S <= true_s:
            for stream in self._streams:
                gateway.publish(frame := gateway.frame(stream, self._framed_s))
                self.ledger.hear(frame, self._framed_s, self.meeting)
                self.keeper.put(frame)
                stream.seq += 1
                self._journal = Summary({stream.name: Extent.up_to(frame.seq, frame.captured_at)})
            self._framed_s += FRAME_S
        if is_heard and not self._streams and true_s + 1 < self._talks_until_s:
            self._framed_s = true_s
            for voice in self._voices:
                self._plans += 1
                self._streams.append(stream := _Stream(gateway.name(self._plans)))
                if earlier := voice(self._plans):
                    gateway.publish(SameTalker(ROOM, stream.name, earlier))
            gateway.regroup([it.name for it in self._streams])


def _is_prompt(event: Event) -> bool:
    return isinstance(event, Frame | End) or (isinstance(event, SameTalker) and event.takeover)
