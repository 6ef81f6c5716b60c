"""The nodes that hear each other, and the gateway that leads them. A script makes their frames."""

import asyncio
import math
from collections.abc import Callable
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

from micmesh.archive.summary import FRAME_S, Extent, Record, Summary
from micmesh.events import End, Frame, Groups, SameTalker, plan_id_of
from micmesh.gateway.failover.calendar import correction_s, is_in_step
from micmesh.orders.spans import Moments
from micmesh.orders.takes import label_of, take_of
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Progress, Takeover
from micmesh.protocol.plan import GATEWAY_ID
from tests.life.gateway import TICK_S, Gateway, Stream
from tests.life.machines import ROOM, end, on
from tests.life.nodes import EVERY_NODE

if TYPE_CHECKING:
    from tests.life.room import Room

Voice: TypeAlias = Callable[[int], str | None]  # is told a stream's plan id, and may name one that it is taken for

_FETCHES_AFTER_S = 2.0  # of its takeover


class Spooled(NamedTuple):
    """A frame's worth of talk that no gateway has heard."""

    at_s: float
    meeting: str
    voice: Voice


class Side:
    def __init__(self, room: "Room", machine: str) -> None:
        self.machine = machine  # of its gateway
        self.gateway: Gateway | None = None
        self.numbers = EVERY_NODE
        self._machines, self._ledger, self._nodes, self._room = room.machines, room.ledger, room.nodes, room
        self._running: asyncio.Task[None] | None = None
        self._turn = asyncio.Lock()
        self._label = ""  # by which the nodes last listened
        self._last = Progress()  # as the last gateway announced it to the nodes
        self._journal = Summary()  # of the last frames on the gateway's own disk
        self._kept: list[Record] = []  # on the keepers' disks, and not yet in the archive
        self._kept_back: list[Record] = []
        self._spool: list[Spooled] = []
        self._streams: list[Stream] = []
        self._voices: list[Voice] = []
        self._talks_until_s = self._framed_s = self._spooled_s = -math.inf

    @property
    def meeting(self) -> str:
        """The last that its gateway or its nodes were told of."""
        told = self.gateway.listening.state.meeting if self.gateway else ""
        return told or self._nodes.among(self.numbers)[-1].gate.meeting or ""

    @property
    def listens(self) -> bool:
        return self._nodes.among(self.numbers)[-1].gate.listens_since_s is not None

    def talk(self, seconds: float, voices: list[Voice]) -> None:
        """Each voice is called as its stream begins, and again as it ends."""
        if not self._streams:
            self._voices, self._talks_until_s = voices, self._machines.true_s + seconds

    async def step(self) -> None:
        if not (gateway := self.gateway) or self._turn.locked():
            return self._spool_the_talk()
        self._make_frames(gateway)
        self._fetch_the_spool(gateway)
        if not self._nodes.has_one_off:
            self._kept, self._kept_back = self._kept + self._kept_back, []
        gateway.rescue(self._kept)
        self._kept = []
        return await self.start_a_gateway(gateway.offset_s) if gateway.must_give_way else None

    def carry(self, gateways: list[Gateway]) -> None:
        """Steps them, and delivers all that they and the nodes then say to each other."""
        for gateway in gateways:
            gateway.step()
        nodes = self._nodes.among(self.numbers)
        while sent := [(it.radio, one) for it in (*gateways, *nodes) for one in it.radio.flush()]:
            for radio, message in sent:
                if radio.me == GATEWAY_ID:
                    self._nodes.hear(self.numbers, message)
                for gateway in (it for it in gateways if it.radio is not radio):
                    gateway.listening.receive(Heard(radio.me, message, gateway.now()))
                    gateway.step()
        if self.listens and nodes[-1].gate.label != self._label:
            self._label = nodes[-1].gate.label
            self._ledger.reach_the_nodes()
        if self._spool and (erased := Moments(nodes[-1].erased)):
            self._room.unspooled += [it for it in self._spool if it.at_s in erased]
            self._spool = [it for it in self._spool if it.at_s not in erased]
        for node in nodes:
            node.erased.clear()

    async def part(self, standby: Gateway) -> "Side":
        """Half of the nodes lose the rest, and the standby takes them over."""
        far = Side(self._room, standby.machine)
        self.numbers, far.numbers, far._label = EVERY_NODE[:2], EVERY_NODE[2:], self._label
        far._last = self._progress(self.gateway, is_open=bool(self._streams)) if self.gateway else self._last
        await far.start_a_gateway(standby=standby)
        return far

    async def join(self, other: "Side") -> None:
        """The other's gateway gives way, and its keepers hand over what it has left with them."""
        async with other._turn:
            if other.gateway:
                other._end_the_streams(other.gateway)
            await other._stop_the_gateway()
        self.numbers = EVERY_NODE
        self._kept += other._kept
        self._kept_back += other._kept_back

    async def take_the_gateway_away(self, *, wipes: bool) -> None:
        async with self._turn:
            await self._stop_the_gateway()
        if wipes:
            self._journal = Summary()
            self._room.site.disk_of(self.machine).unlink(missing_ok=True)

    async def switch_off(self) -> None:
        """Real nodes keep their spools. These do not, since nothing here counts back across a power cut."""
        async with self._turn:
            await self._stop_the_gateway()
            self._last, self._spool = Progress(), []

    async def start_a_gateway(self, offset_s: float | None = None, standby: Gateway | None = None) -> None:
        """In place of the one that runs, if one does. One whose clock is not the room's starts again."""
        async with self._turn:
            await self._stop_the_gateway()
            gateway = standby or self._room.boot(self.machine, offset_s)
            self.machine = gateway.machine
            if by_s := correction_s(*await self._stand(gateway)):
                await gateway.file.save()
                gateway = self._room.boot(self.machine, gateway.offset_s + by_s)
                await self._stand(gateway)
            gateway.lead(self._last.epoch, self._last.epoch * is_in_step(*self._calendar(gateway)))
            self.gateway, self._running = gateway, on(self.machine, gateway.run())
            self.carry([gateway])
            self._take_over(gateway)

    async def _stand(self, gateway: Gateway) -> Any:
        """As a candidate, it asks the archive and the nodes."""
        await on(self.machine, gateway.look())
        gateway.radio.send(0, Takeover(0, b"", 0, (0, 0), gateway.listening.state.revision))
        self.carry([gateway])
        return self._calendar(gateway)

    def _calendar(self, gateway: Gateway) -> Any:
        """The nodes bear room time out, and each power cut wipes the date on their disks."""
        witnesses = SimpleNamespace(least_behind_s=0.0, confirm=lambda *_: True)
        context = SimpleNamespace(listening=gateway.listening, time=gateway.time, clock_witnesses=witnesses)
        stored = self._journal.merged(gateway.known.summary) if gateway.known else self._journal
        return self._last, stored, context, gateway.now()

    async def _stop_the_gateway(self) -> None:
        gateway, running, self.gateway, self._running = self.gateway, self._running, None, None
        await end(running)
        if gateway:
            left = [it for it in gateway.unstored if not isinstance(it[1], Groups)]
            is_open = bool(self._streams) or any(isinstance(it, Frame) for _, it in left)
            self._last = self._progress(gateway, is_open=is_open)
            (self._kept_back if self._nodes.has_one_off else self._kept).extend(left)

    def _progress(self, gateway: Gateway, *, is_open: bool) -> Progress:
        frontiers: Any = (None,) * is_open
        return Progress(gateway.now(), 1, frontiers, epoch=gateway.term, room_s=self._machines.true_s)

    def _label_for(self, gateway: Gateway, at_s: float) -> str:
        """Of a frame that begins then, or nothing if the gateway would make none."""
        announcer, slot = gateway.listening, math.floor(at_s / FRAME_S)
        if not announcer.state.label or at_s + gateway.offset_s + FRAME_S > announcer.stopped_at_s:
            return ""
        is_admitted = slot >= announcer.first_slot or any(slot in it for it in announcer.earlier_spans)
        return announcer.label_at(slot) * is_admitted

    def _take_over(self, gateway: Gateway) -> None:
        earlier, self._streams = self._streams, []
        is_prompt = self.listens and self._machines.true_s < self._framed_s + 2
        for old in earlier:
            gateway.publish(End(ROOM, old.name, old.seq - 1))
            if is_prompt and (label := self._label_for(gateway, self._framed_s)) == label_of(take_of(old.name)):
                self._streams.append(new := Stream(gateway.name(plan_id_of(old.name), label)))
                gateway.publish(SameTalker(ROOM, new.name, old.name, takeover=True, from_seq=old.seq))
                self._spool = [it for it in self._spool if it.at_s < self._framed_s]
        if earlier:
            gateway.regroup([it.name for it in self._streams])

    def _make_frames(self, gateway: Gateway) -> None:
        true_s = self._machines.true_s
        is_heard = self.listens and true_s < self._talks_until_s
        while self._streams and self._framed_s + FRAME_S <= true_s:
            if not (is_heard and self._label_for(gateway, self._framed_s) == label_of(take_of(self._streams[0].name))):
                self._end_the_streams(gateway)
            for stream in self._streams:
                self._publish_a_frame(gateway, stream, self._framed_s, self.meeting)
            self._framed_s += FRAME_S
        begins = is_heard and not self._streams and true_s + 1 < self._talks_until_s
        if begins and (label := self._label_for(gateway, true_s)):
            self._framed_s, self._streams = true_s, [self._begin(gateway, it, label) for it in self._voices]
            gateway.regroup([it.name for it in self._streams])

    def _begin(self, gateway: Gateway, voice: Voice, label: str) -> Stream:
        self._room.plans += 1
        self._link(gateway, stream := Stream(gateway.name(self._room.plans, label)), voice)
        return stream

    def _link(self, gateway: Gateway, stream: Stream, voice: Voice) -> None:
        if earlier := voice(plan_id_of(stream.name)):
            gateway.publish(SameTalker(ROOM, stream.name, earlier))

    def _end_the_streams(self, gateway: Gateway) -> None:
        for stream, voice in zip(self._streams, self._voices, strict=False):
            self._link(gateway, stream, voice)
            gateway.publish(End(ROOM, stream.name, stream.seq - 1))
        self._streams = []
        gateway.regroup([])

    def _publish_a_frame(self, gateway: Gateway, stream: Stream, at_s: float, meeting: str) -> None:
        gateway.publish(frame := gateway.frame(stream, at_s))
        self._ledger.hear(frame, at_s, meeting)
        self._nodes.keeper.put(frame)
        self._journal = self._journal.merged(Summary({stream.name: Extent.up_to(frame.seq, frame.captured_at)}))
        stream.seq += 1

    def _spool_the_talk(self) -> None:
        true_s = self._machines.true_s
        self._spooled_s = max(self._spooled_s, self._framed_s, true_s - 2 * TICK_S)
        while self._spooled_s + FRAME_S <= true_s:
            if self.listens and true_s < self._talks_until_s:
                since_s = self._nodes.among(self.numbers)[-1].gate.listens_since_s
                self._spool += [Spooled(self._spooled_s, self.meeting, self._voices[0])] * (self._spooled_s > since_s)
            self._spooled_s += FRAME_S

    def _fetch_the_spool(self, gateway: Gateway) -> None:
        """A gateway makes up for an outage, wherever it believes the room to have listened."""
        if not self._spool or gateway.now() < gateway.recent.opened_at + _FETCHES_AFTER_S:
            return
        runs, last = list[tuple[str, list[Spooled]]](), None
        for it in self._spool:
            at = it.at_s + gateway.offset_s
            label = self._label_for(gateway, it.at_s) * (not gateway.erasure.silenced.overlap(at, at + FRAME_S))
            if not (last and runs[-1][0] == label and it.at_s < last.at_s + 1.5 * FRAME_S):
                runs.append((label, []))
            runs[-1][1].append(last := it)
        self._spool = []
        for label, run in (it for it in runs if it[0]):
            stream = self._begin(gateway, run[0].voice, label)
            for it in run:
                self._publish_a_frame(gateway, stream, it.at_s, it.meeting)
            gateway.publish(End(ROOM, stream.name, stream.seq - 1))
