"""A room's gateways and nodes. The calendar is the real one, and so is a keeper's log.

In place of a gateway's core stands a script that makes frames, and in place of the nodes one that holds the last order.
"""

import asyncio
import math
from collections.abc import Callable
from random import Random
from unittest.mock import Mock

from micmesh.archive.summary import FRAME_S, Extent, Record, Summary
from micmesh.events import End, Frame, Groups, SameTalker, plan_id_of
from micmesh.gateway.failover.calendar import correction_s, erased_until, overdue_s
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Erase, ListeningState, Muted, Progress
from micmesh.web.alarms import Alarm
from tests.life.gateway import TICK_S, Gateway, Stream
from tests.life.keeper import Keeper
from tests.life.ledger import Ledger
from tests.life.machines import ROOM, Machines, end, on

_TAKEOVER_S = 1.3


class Room:
    def __init__(self, machines: Machines, ledger: Ledger, urls: list[str], random: Random) -> None:
        self.machines, self.ledger = machines, ledger
        self.has_a_node_off = False  # it confirms no stop, and keeps back what a dead gateway left with it
        self.keeper = Keeper()
        self.plans = 0
        self.sides = [Side(self, machines.gateways[0])]
        self.standby: Gateway | None = None
        self._urls, self._random = urls, random

    @property
    def meeting(self) -> str:
        return self.sides[0].meeting

    @property
    def leaders(self) -> list[Gateway]:
        return [it.gateway for it in self.sides if it.gateway]

    @property
    def has_an_alarm(self) -> bool:
        """Of sound that the room's retention has passed by the date."""
        return any(Alarm.ERASURE_HELD in it.alarms.current(it.now()) for it in self.leaders)

    def gateway_on(self, machine: str) -> Gateway | None:
        return next((it for it in (*self.leaders, self.standby) if it and it.machine == machine), None)

    def boot(self, machine: str, offset_s: float | None = None) -> Gateway:
        offset_s = offset_s or self.machines.date(machine) - self.machines.true_s
        return Gateway(self, machine, offset_s, self._urls, self._random)

    def talk(self, seconds: float, voices: list[Callable[[int], str | None]]) -> None:
        for side in self.sides:
            side.talk(seconds, voices)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            for side in self.sides:
                await side.step()

    def tell_the_keeper(self, _: int, order: Erase) -> None:
        if not self.has_a_node_off:
            self.keeper.hear(order)

    def pass_on_the_orders(self) -> None:
        """A standby and its leader overhear each other."""
        if (standby := self.standby) and (leader := self.sides[0].gateway):
            for one, other in (standby, leader), (leader, standby):
                one.listening.overhear(other.listening.state, one.now())
        for side in self.sides:
            side.pass_on_the_order()

    async def start_the_gateways(self) -> None:
        """Those that are off."""
        for side in [it for it in self.sides if not it.gateway]:
            await side.start_a_gateway()
        idle = [it for it in self.machines.gateways if it not in (side.machine for side in self.sides)]
        self.standby = self.standby or (self.boot(idle[0]) if idle else None)

    async def take_a_gateway_away(self) -> None:
        """A leader, with its disk."""
        side = self._random.choice(self.sides) if len(self.sides) > 1 else self.sides[0]
        await side.take_the_gateway_away()
        if standby := self.standby:
            self.standby = None
            await asyncio.sleep(_TAKEOVER_S)
            await side.start_a_gateway(standby=standby)

    async def split(self) -> None:
        if standby := self.standby:
            self.standby = None
            await asyncio.sleep(_TAKEOVER_S)
            self.sides = [*self.sides, await self.sides[0].part(standby)]

    async def rejoin(self) -> None:
        """The gateway with the higher term goes on, and the other starts again as its standby."""
        if len(self.sides) > 1:
            other, side = sorted(self.sides, key=lambda it: it.gateway.term if it.gateway else 0)
            self.sides, had_a_gateway = [side], other.gateway is not None
            await side.join(other)
            self.standby = self.boot(other.machine) if had_a_gateway else None

    async def switch_off(self) -> None:
        self.standby = None
        for side in self.sides:
            await side.switch_off()


class Side:
    """The nodes that hear each other, and the gateway that leads them. A room that is not split has one."""

    def __init__(self, room: "Room", machine: str) -> None:
        self.machine = machine  # of its gateway
        self.gateway: Gateway | None = None
        self.machines, self.ledger, self._room = room.machines, room.ledger, room
        self._running: asyncio.Task[None] | None = None
        self._turn = asyncio.Lock()
        self._order = ListeningState()  # as the nodes hold it
        self._listens = False
        self._last = Progress()  # as the last gateway announced it to the nodes
        self.nodes = range(4)
        self._journal = Summary()  # of the last frames on the gateway's own disk
        self._kept: list[Record] = []  # on the keepers' disks, and not yet in the archive
        self._kept_back: list[Record] = []
        self._streams: list[Stream] = []
        self._voices: list[Callable[[int], str | None]] = []
        self._talks_until_s = self._framed_s = -math.inf

    @property
    def meeting(self) -> str:
        """The one that the nodes were last told of."""
        return self._order.meeting

    def talk(self, seconds: float, voices: list[Callable[[int], str | None]]) -> None:
        """As its stream begins and ends, each voice is told the plan id, and may name a stream that it is taken for."""
        if not self._streams:
            self._voices, self._talks_until_s = voices, self.machines.true_s + seconds

    async def step(self) -> None:
        if (gateway := self.gateway) and not self._turn.locked():
            self._room.pass_on_the_orders()
            self._make_frames(gateway)
            gateway.erasure.step(gateway.now())
            self._room.keeper.step(self.machines.true_s)
            if not self._room.has_a_node_off:
                self._kept, self._kept_back = self._kept + self._kept_back, []
            gateway.unstored, self._kept = gateway.unstored + self._kept, []
            is_idle = not (self._streams or any(isinstance(it, Frame) for _, it in gateway.unstored))
            if is_idle and (by_s := overdue_s(gateway.listening.not_before, gateway.known, gateway.now())):
                await self.start_a_gateway(gateway.offset_s + by_s)
            elif gateway.must_give_way:
                await self.start_a_gateway(gateway.offset_s)

    async def part(self, standby: Gateway) -> "Side":
        """Half of the nodes lose the rest, and the standby takes them over."""
        far = Side(self._room, standby.machine)
        self.nodes, far.nodes, far._order, far._listens = range(2), range(2, 4), self._order, self._listens
        far._last = (self.gateway and self._progress(self.gateway, ())) or self._last
        await far.start_a_gateway(standby=standby)
        return far

    async def join(self, other: "Side") -> None:
        """The other's gateway gives way, and its keepers hand over what it has left with them."""
        async with other._turn:
            if other.gateway:
                other._talks_until_s = -math.inf
                other._make_frames(other.gateway)
            await other.stop_the_gateway()
        self.nodes = range(4)
        self._kept += other._kept
        self._kept_back += other._kept_back
        if other._order.revision > self._order.revision:
            self._order, self._listens = other._order, other._listens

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
            in_reach = {announcer.members[it].node for it in self.nodes if it or not self._room.has_a_node_off}
            for node in announcer.unmuted_nodes().keys() & in_reach:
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
            self._last = self._progress(gateway, frontiers)
            (self._kept_back if self._room.has_a_node_off else self._kept).extend(left)

    async def switch_off(self) -> None:
        """The nodes forget all but what is on their disks."""
        async with self._turn:
            await self.stop_the_gateway()
            self._order, self._listens, self._last = ListeningState(), False, Progress()
            self._room.keeper.boot()

    async def start_a_gateway(self, offset_s: float | None = None, standby: Gateway | None = None) -> None:
        """In place of the one that runs, if one does."""
        async with self._turn:
            await self.stop_the_gateway()
            gateway = standby or self._room.boot(self.machine, offset_s)
            self.machine = gateway.machine
            await on(self.machine, gateway.look())
            gateway.offset_s += self._correction_s(gateway)
            gateway.lead(self._last.epoch)
            self.gateway, self._running = gateway, on(self.machine, gateway.run())
            self.pass_on_the_order()
            self._take_over(gateway)

    def _progress(self, gateway: Gateway, frontiers: tuple[Mock, ...]) -> Progress:
        return Progress(gateway.now(), 1, frontiers, epoch=gateway.term, room_s=self.machines.true_s)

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
                self._streams.append(new := Stream(gateway.name(plan_id_of(old.name))))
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
                self._room.keeper.put(frame)
                stream.seq += 1
                self._journal = Summary({stream.name: Extent.up_to(frame.seq, frame.captured_at)})
            self._framed_s += FRAME_S
        if is_heard and not self._streams and true_s + 1 < self._talks_until_s:
            self._framed_s = true_s
            for voice in self._voices:
                self._room.plans += 1
                self._streams.append(stream := Stream(gateway.name(self._room.plans)))
                if earlier := voice(self._room.plans):
                    gateway.publish(SameTalker(ROOM, stream.name, earlier))
            gateway.regroup([it.name for it in self._streams])
