"""Somebody has one node's key, and so the room key. They can pose as nobody, and leave no lasting harm."""

from collections.abc import Callable, Iterator
from random import Random
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh import events
from micmesh.dsp import codec
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.events import Groups, Saved
from micmesh.gateway.vetting import is_credible
from micmesh.lab.emulation.channel import Channel, Reception
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    BackfillFrame,
    Beacon,
    Frame,
    Heartbeat,
    Message,
    Outdated,
    RateCorrection,
    ReplicaSet,
    Signal,
    SignalsRequest,
    Superseded,
    TakeoverReply,
    TimeRequest,
    Topic,
    inbox_topic,
    signal_topic,
)
from micmesh.protocol.plan import GATEWAY_ID, Plan, next_serial
from micmesh.protocol.security.vetting import FREE_COUNTER
from micmesh.protocol.station import Arrival, Send
from tests.trust.watched_room import WatchedRoom

pytestmark = pytest.mark.virtual

TOP = 2**53 - 1
TONE = codec.encode((0.9 * np.sin(np.arange(BLOCK) * 0.4)).astype(np.float32), 1e-2)


class Thief:
    def __init__(self, room: WatchedRoom) -> None:
        self.room, self.plan = room, room.plan
        (self.group,) = self.plan.groups
        self.me = next(node for node in self.group.nodes[1:] if node != self.plan.coordinator)
        self.node = room.node(self.me)

    @property
    def slot(self) -> int:
        world = self.room.world
        return int(self.node._time.room_s(world.processes[self.me].clock.local_s(world.now_s)) / SLOT_S)

    def sealed(self, topic: int, message: Message, name: int | None = None, count: int = 2**20) -> Send:
        """Under any name, and with all that the thief's key can prove."""
        own = self.node._link
        name = self.me if name is None else name
        link = Link(name, own.keys, Random(0))
        if name != GATEWAY_ID and not isinstance(message, Beacon):  # or it would be taken for a second machine
            link._boot = self.room.node(name)._link._boot
        link._sent, link._authenticator = count + own._sent, own._authenticator
        link.keep_time(own._time_base, own._tick / 8)
        own._sent += 1
        link.send(topic, message)
        (send,) = link.flush()
        assert isinstance(send, Send)
        return send

    def say(self, topic: int, message: Message, name: int | None = None, count: int = 2**20) -> None:
        self.node._link.emit(self.sealed(topic, message, name, count))
        self.room.world.wake(self.me)

    def claim(self, **changes: object) -> None:
        plan = replace(self.plan, coordinator=self.me, from_slot=self.slot + 1)
        self.say(Topic.NEWS, Heartbeat(replace(plan, **changes), 1024))


@pytest.fixture
def thief() -> Iterator[Thief]:
    with WatchedRoom() as room:
        room.run(1)
        yield Thief(room)


def test_a_nodes_key_cannot_act_as_a_gateway(thief: Thief) -> None:
    room, since, victim = thief.room, thief.room.now, thief.group.reference
    link, slot = room.node(victim).link, thief.slot
    for name in (GATEWAY_ID, thief.me):
        thief.say(Topic.NEWS, ReplicaSet(2**52, 1, (), (), (), 0.0), name)
        thief.say(inbox_topic(victim), SignalsRequest(tuple(range(thief.slot - 30, thief.slot - 20))), name)
    with patch.object(link, "send", wraps=link.send) as send:
        room.run(2)
    answers = [message for (topic, message), _ in send.call_args_list if topic == inbox_topic(GATEWAY_ID)]
    assert all(type(it) is BackfillFrame and it.slot >= slot - 2 for it in answers), "but the true gateway's live ones"
    assert len(frames := room.frames_since(since)) > 25 and not any(frame.degraded for frame in frames)
    assert room.status.troubles == ["someone with the room key poses as a gateway"]


def test_frames_come_only_from_the_plans_head(thief: Thief) -> None:
    room, since, group = thief.room, thief.room.now, thief.group
    for slot in range(thief.slot + 2, thief.slot + 8):
        forged = Frame(group.stream, slot, thief.plan.epoch, group.reference, group.nodes, (), TONE)
        thief.say(Topic.FRAMES, forged, group.head if slot % 2 else thief.me)
    room.run(1)
    assert len(frames := room.frames_since(since)) > 10 and max(abs(frame.waveform).max() for frame in frames) < 0.5


def test_neither_a_head_nor_the_gateway_takes_a_signal_in_another_nodes_name(thief: Thief) -> None:
    victim, head = thief.group.nodes[-1], thief.group.head
    assert head is not None and victim not in (head, thief.me)
    for link in (thief.room.node(head)._link, thief.room.gateway.link):
        for name in (victim, thief.me):
            heard = link.open(Arrival(thief.sealed(signal_topic(name), Signal(thief.slot, TONE), name).datagram, 0))
            assert (heard is not None) == (name == thief.me)


def run_and_find_drowned_slots(room: WatchedRoom, for_s: float) -> set[int]:
    """Those of the second half whose frame its head sent more than once, while the radio let no copy through."""
    head = room.plan.groups[0].head
    assert head is not None
    link, transmit, arrived = room.node(head).link, Channel.transmit, list[bool]()

    def watch(channel: Channel, sender: int, topic: int, size: int, at_s: float) -> list[Reception]:
        receptions = transmit(channel, sender, topic, size, at_s)
        if topic == Topic.FRAMES:
            arrived.append(any(receiver == GATEWAY_ID for receiver, *_ in receptions))
        return receptions

    room.run(for_s / 2)
    with patch.object(link, "send", wraps=link.send) as send, patch.object(Channel, "transmit", watch):
        room.run(for_s / 2)
    slots = [message.slot for (topic, message), _ in send.call_args_list if topic == Topic.FRAMES]
    heard = {slot for slot, has_arrived in zip(slots, arrived, strict=True) if has_arrived}
    return {slot for slot in slots if slots.count(slot) > 1} - heard


@pytest.mark.slow
def test_a_node_cannot_make_up_what_the_last_gateway_left_with_it(thief: Thief) -> None:
    room, keeper = thief.room, thief.node._keeper
    genuine, gateway = keeper._replica_set, thief.room.gateway.link.keys
    assert genuine
    wal = room.node(genuine.keepers[0])._keeper._wal
    last = next(wal.get(stream, max(seqs)) for stream, seqs in wal.held().items())
    assert last
    for ahead in range(1, 16):
        place = {"seq": last.seq + ahead, "slot": last.slot + ahead, "captured_at": last.captured_at + ahead * SLOT_S}
        keeper._wal.put(replace(last, **place, coded=TONE))
    room.strike(do="kill", target="gateway", for_s=0.1)
    drowned = run_and_find_drowned_slots(room, 3)
    for at, (frame, received_at) in enumerate(room.frames):
        if frame.degraded and last.slot + round((frame.captured_at - last.captured_at) / SLOT_S) in drowned:
            room.frames[at] = replace(frame, degraded=False), received_at
            drowned.clear()  # one is excused at most, and it must still be on time
    assert room.recovery_s(room.now - 1.5) < 0.5 and max(abs(frame.waveform).max() for frame, _ in room.frames) < 0.5
    assert max(abs(it.waveform).max() for it in room.archived() if isinstance(it, events.Frame)) < 0.5
    for replica_set in (genuine, replace(genuine, keepers=(thief.me,))):
        reply = Heard(thief.me, TakeoverReply(1, True, replica_set), 0)
        assert is_credible(reply, thief.node._plans, gateway) == (replica_set is genuine)


def set_the_clock_to(count_s: float) -> Callable[[Thief], None]:
    return lambda thief: thief.node._time._begin_time_base(thief.node._time._stepped_s, count_s)


def shut_everyone_out(thief: Thief) -> None:
    for name in range(6):
        thief.say(Topic.TIME, TimeRequest(1), name, count=2**32 - 2**20)


def answer_every_takeover(thief: Thief) -> None:
    thief.room.strike(do="kill", target="gateway", for_s=0.1)
    for _ in range(30):
        thief.room.run(0.05)
        if GATEWAY_ID in thief.room.world.processes:
            thief.say(inbox_topic(GATEWAY_ID), Superseded(TOP, bytes(4)))


def correct_the_rate(thief: Thief) -> None:
    """One beacon, in the name of a time master that has just died."""
    thief.room.run(4)
    time = thief.node._time
    assert time._held and time._correction
    thief.room.strike(do="kill", target=time._held.claim.station, for_s=3)
    thief.room.run(0.05)
    count_s = time._clock.count_s(thief.room.world.processes[thief.me].clock.local_s(thief.room.world.now_s))
    thief.say(
        Topic.TIME,
        Beacon(count_s, time._held.claim.time_base, 0, 3000, RateCorrection(1000, 2000)),
        time._held.claim.station,
    )


LIES: dict[str, Callable[[Thief], None]] = {
    "the last epoch": lambda thief: thief.claim(epoch=TOP),
    "the last epoch, as hearsay": lambda it: it.say(inbox_topic(it.plan.coordinator), Outdated(Plan(TOP, 0, it.me))),
    "the highest epoch allowed": lambda thief: thief.claim(epoch=next_serial(FREE_COUNTER - 1 << 29, thief.me, 0)),
    "the last term": answer_every_takeover,
    "a node in two groups": lambda it: it.claim(epoch=2**40, groups=(it.group, replace(it.group, stream=7))),
    "every stream has ended": lambda thief: thief.claim(epoch=2**40, groups=(), ended=(thief.group.stream,)),
    "the end of time": set_the_clock_to(1e10 - 3),
    "the last time allowed": set_the_clock_to(1e9 - 3),
    "a false rate": correct_the_rate,
    "the last count, in every name": shut_everyone_out,
}


@pytest.mark.slow
@pytest.mark.parametrize("lie", LIES)
def test_no_lie_outlasts_the_liar(thief: Thief, lie: str) -> None:
    """The wiped nodes must then be able to join whatever the lie has left."""
    room = thief.room
    LIES[lie](thief)
    room.run(1)
    room.strike(do="kill", target=thief.me)
    room.run(3)
    room.strike(do="kill", target="any", count=3, disk="empty", for_s=0.5)
    room.run(7)
    assert room.recovery_s(room.now - 2) < 0.5
    nodes = [room.node(me) for me in room.world.processes if me != GATEWAY_ID]
    assert {node._plans.newest for node in nodes} == {room.plan}
    assert any(isinstance(event, Saved) and at > room.now - 1 for event, at in room.notices)
    assert all(abs((it._time._correction or RateCorrection(0, 0)).ppm) < 100 for it in nodes)
    for groups in (event.groups for event, _ in room.notices if isinstance(event, Groups)):
        assert len({node for group in groups.values() for node in group}) == sum(map(len, groups.values()))
