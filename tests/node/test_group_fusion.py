"""DANSE between groups: three heads that hear their own members, and one fused signal from each other."""

from functools import cache
from random import Random

import numpy as np
from msgspec.structs import replace

from micmesh.dsp import codec
from micmesh.dsp.danse import GROUP_APERTURE
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.head.assignment import assignment_of
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    Frame,
    GroupSignal,
    Heartbeat,
    Message,
    Signal,
    Topic,
    group_source,
    inbox_topic,
    signal_topic,
)
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.station import Arrival, Send
from tests.dsp.toy_room import LATE, SLOTS, frames_of, room
from tests.node.test_head import TrueTime
from tests.protocol.bare_link import BareLink, keys_of

NODES, TALKERS = 9, 3
GROUPS = tuple(Group(100 + it, 0, tuple(range(it, NODES, TALKERS)), it, track=it) for it in range(TALKERS))
PLAN = Plan(1, 0, 1, GROUPS)
LOST_SLOT, DEAD_NODE, DEATH_SLOT = 140, 4, 185


def is_lost(sender: int, receiver: int, message: Message) -> bool:
    """Head 0 misses one fused block until it asks again, and later a member of group 1 dies."""
    if isinstance(message, GroupSignal):
        return (sender, receiver, message.slot, message.repeated) == (2, 0, LOST_SLOT, False)
    return isinstance(message, Signal) and sender == DEAD_NODE and message.slot >= DEATH_SLOT


@cache
def said() -> list[tuple[int, Message]]:
    """Each head and what it sent, unguarded."""
    links, mics, settings = [*map(BareLink, range(TALKERS))], room(TALKERS, NODES).mics, NodeSettings(0, danse=True)
    heads, sent = [], list[tuple[int, Message]]()
    for link in links:
        (plans := PlanFollower(link)).adopt(PLAN)
        heads.append(Head(link, plans, TrueTime(link, Random(0)), {}, settings, codec.NoiseFloor()))
    for slot in range(SLOTS):
        signals = (Signal(slot, codec.encode(mic[slot], 2e-4)) for mic in mics)
        on_air: list[tuple[int, int, Message]] = [(it, signal_topic(it), signal) for it, signal in enumerate(signals)]
        for me, head in enumerate(heads):
            head.hear(slot, mics[me : me + 1, slot])
        for now_s in (slot + 1) * SLOT_S + np.arange(0.006, 0.06, 0.003):
            for me, head in enumerate(heads):
                elsewhere = {inbox_topic(it) for it in range(NODES) if it != me}
                for sender, topic, message in on_air:
                    if sender != me and topic not in elsewhere and not is_lost(sender, me, message):
                        head.receive(Heard(sender, message, now_s))
                while head.step(now_s) <= now_s:
                    pass
            on_air = [(link.me, *each) for link in links for each in link.said()]
            sent += [(sender, message) for sender, _, message in on_air]
    return sent


def frames() -> dict[int, Frame]:
    return {frame.slot: frame for head, frame in said() if isinstance(frame, Frame) and head == 0}


def fused(head: int) -> list[GroupSignal]:
    return [signal for sender, signal in said() if isinstance(signal, GroupSignal) and sender == head]


def test_a_head_listens_to_its_own_group_and_to_one_signal_of_each_other() -> None:
    assert assignment_of(0, PLAN, danse=True).nodes == (group_source(1), group_source(2), 3, 6)
    stands_in = Plan(1, 0, 1, (GROUPS[0], Group(101, 0, (1, 4, 7), 0, track=1), Group(102, 0, (2, 5, 8), 5, track=2)))
    assert {*assignment_of(0, stands_in, danse=True).nodes} == {3, 6, 1, 4, 7, 2}


def test_a_group_with_a_mixing_desk_fuses_nothing() -> None:
    plan = Plan(1, 0, 1, (*GROUPS[:2], replace(GROUPS[2], has_desk=True)))
    assert {*assignment_of(0, plan, danse=True).nodes} == {group_source(1), 2, 5, 3, 6}


def test_it_separates_its_talker_with_those_signals() -> None:
    scene = room(TALKERS, NODES)
    output = np.array([codec.decode(frames()[slot].coded) for slot in range(SLOTS)[LATE]])
    assert (output - scene.voice[LATE]).var() < 0.1 * (frames_of(scene.mics[0]) - scene.voice)[LATE].var()


def test_a_fused_signal_has_less_of_the_other_talkers_than_its_reference() -> None:
    scene, late = room(TALKERS, NODES), slice(LATE.start + 30, SLOTS - 2)
    signal = np.concatenate([codec.decode(each.coded) for each in fused(0) if not each.repeated])
    errors = [
        frames_of(each)[late] - scene.voice[late] for each in (np.roll(signal, -GROUP_APERTURE.delay), scene.mics[0])
    ]
    assert errors[0].var() < 0.8 * errors[1].var()


def test_frames_name_the_members_behind_a_fused_signal_for_as_long_as_they_are_in_it() -> None:
    assert (frames()[DEATH_SLOT].nodes, frames()[DEATH_SLOT].borrowed) == ((0, 3, 6), (1, 2, 4, 5, 7, 8))
    assert frames()[DEATH_SLOT + 1].borrowed == (1, 2, 5, 8)


def test_a_lost_fused_block_is_sent_again_once() -> None:
    assert [signal.slot for signal in fused(2) if signal.repeated] == [LOST_SLOT]
    assert [signal.slot for signal in fused(2) if not signal.repeated] == [*range(SLOTS)]


def test_only_its_reference_can_send_a_group_s_fused_signal() -> None:
    def is_heard(keys_of_node: int) -> bool:
        sender, head = Link(1, keys_of(keys_of_node), Random(1)), Link(0, keys_of(0), Random(0))
        sender.send(Topic.HEARTBEATS, Heartbeat(PLAN, NODES))
        sender.send(signal_topic(group_source(1)), GroupSignal(7, b"", (4,)))
        *_, heard = (head.open(Arrival(send.datagram, 0.0)) for send in sender.flush() if isinstance(send, Send))
        return heard is not None

    assert is_heard(keys_of_node=1)
    assert not is_heard(keys_of_node=2)
