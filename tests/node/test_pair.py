"""Two heads filter for the whole room, and each sends the other's frames when those do not come."""

import math
from dataclasses import replace
from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from micmesh.dsp import codec
from micmesh.dsp.codec.framing import decode_frame, pair
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.versions import Version
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.grouping import Limits, improve, mend
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Frame, FrameRequest, Signal, inbox_topic
from micmesh.protocol.pairing import serving
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import RateController
from micmesh.protocol.send_schedule import signal_offsets_s
from tests.dsp.toy_room import room
from tests.node.test_head import NODES, TALKERS, TrueTime
from tests.protocol.bare_link import BareLink
from tests.protocol.test_grouping import along_a_table, founded

GROUPS = tuple(Group(100 + it, 0, tuple(range(it, NODES, TALKERS)), min(it, 1), track=it) for it in range(TALKERS))
PLAN = Plan(1, 0, 11, GROUPS, pair=(0, 1))


def paired(seats, dead=()):
    return replace(along_a_table(dict(enumerate(seats, 1)), dead), limits=Limits(heads=2))


@given(st.lists(st.floats(0, 39), min_size=1, max_size=12), st.sets(st.integers(0, 39)))
def test_whoever_dies_every_group_has_one_of_two_living_senders_as_its_head(seats, dead) -> None:
    groups = mend(founded(paired(seats)), paired(seats, dead))
    assert len(serving(groups)) <= 2
    assert {*serving(groups)} <= {node for group in groups for node in group.nodes} - dead
    assert all(group.head is not None for group in groups if group.nodes)


def test_the_pair_stays_when_its_talkers_leave_and_others_speak_far_away() -> None:
    groups = founded(paired([0, 3, 36, 39]))
    assert {*serving(improve(groups[2:], paired([0, 3, 36, 39])))} == {*serving(groups)} == {0, 3}


@pytest.mark.parametrize(("named", "trusted"), [((0, 1), {0, 1}), ((), {1}), ((0, 2), {1})])
def test_only_a_named_partner_is_trusted_with_a_heads_frames(named, trusted) -> None:
    plans = PlanFollower(BareLink(0))
    plans.adopt(structs.replace(PLAN, pair=named))
    assert {node for node in range(NODES) if plans.authorises(node, Frame(102, 5, 1, 2, (2,), (), b""))} == trusted


def covered_slots(partner_dies_at=math.inf, asked=None, later=PLAN, is_starved=False, congestion_level=0) -> list[int]:
    """For which node 0 sends a frame of node 1's. `asked` has the slot that the gateway asks for, after each block."""
    link, mics = BareLink(0), room(TALKERS, NODES).mics
    plans = PlanFollower(link)
    plans.adopt(PLAN)
    plans.starvation.is_starved, plans.congestion_level = is_starved, congestion_level
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(), codec.NoiseFloor())
    for slot in range(16):
        if slot == later.from_slot - 3:
            plans.adopt(later)
        now_s = (slot + 1) * SLOT_S + 0.01
        for node in range(1 + (slot >= partner_dies_at), NODES):
            head.receive(Heard(node, Signal(slot, codec.encode(mics[node, slot], 2e-4), fine=True), now_s))
        head.hear(slot, mics[:1, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
        if asked and slot in asked:
            head.receive(Heard(1023, FrameRequest(102, asked[slot]), (slot + 1.9) * SLOT_S))
    return [frame.slot for _, frame in link.said() if isinstance(frame, Frame) and frame.stream == 102]


def test_a_head_sends_its_partners_frames_once_that_has_fallen_silent() -> None:
    assert covered_slots(partner_dies_at=10) == [10, 11, 12, 13, 14]


def test_or_at_once_where_stations_stall_if_there_is_air_to_spare() -> None:
    assert covered_slots(is_starved=True)[:6] == [1, 2, 3, 4, 5, 6]
    assert covered_slots() == covered_slots(is_starved=True, congestion_level=1) == []


def test_or_when_the_gateway_asks_whether_before_or_after_it_has_made_them() -> None:
    assert covered_slots(asked={6: 5, 9: 9, 13: 11, 15: 12}) == [5, 9, 11]  # the last is too old


@pytest.mark.parametrize("groups", [GROUPS[:2], tuple(structs.replace(it, head=1) for it in GROUPS)])
def test_a_head_is_asked_for_a_partners_frame_just_after_a_plan_has_taken_that_stream_from_it(groups) -> None:
    later = structs.replace(PLAN, epoch=2, from_slot=8, groups=groups, pair=tuple(sorted(serving(groups))))
    assert covered_slots(asked={9: 7}, later=later) == [7]


@pytest.mark.slow
def test_the_gateway_asks_the_partner_for_a_frame_that_its_head_has_not_made() -> None:
    with StubbedRoom(loss=0) as stubbed:
        stubbed.run(3)
        head = stubbed.node(stubbed.node(0)._plans.newest.pair[0])._head
        emit, before = head._emit, len(stubbed.frames)
        head._emit = lambda slot: emit(slot) if slot % 8 else None
        stubbed.run(3)
        assert sum(frame.degraded for frame, _ in stubbed.frames[before:]) <= 1 < len(stubbed.frames) - before


def test_two_fine_signals_make_a_fallback_that_fits_a_datagram() -> None:
    received, noise = ReceiveBuffer(), np.random.default_rng(0).normal(0, 0.1, (2, BLOCK)).astype(np.float32)
    blocks = [codec.encode(block, 3e-3) for block in noise]
    for slot, coded in enumerate(blocks):
        received.receive(Heard(2, Signal(slot, coded, fine=True), 0))
    version = Version(0, 0.0, 1, 2, 100).of_signal(2, received.slots[0].signals[2], overheard=True)
    assert len(version.coded) <= codec.MAX_BYTES < len(pair(*blocks))
    assert version.overheard  # keepers code it anew in the same way: see test_keeper.py
    assert (decode_frame(version.coded) - decode_frame(pair(*blocks))).std() < 1e-3


@pytest.mark.parametrize("is_starved", [False, True])
def test_a_head_that_lacks_a_reference_asks_its_partner_unless_everybody_is_late(is_starved) -> None:
    link, mics = BareLink(1), room(TALKERS, NODES).mics
    plans = PlanFollower(link)
    plans.adopt(PLAN)
    plans.starvation.is_starved = is_starved
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(), codec.NoiseFloor())
    for slot in range(9):
        now_s = (slot + 1) * SLOT_S + 0.01
        for node in {*range(NODES)} - {1, 1 + (slot == 8)}:
            head.receive(Heard(node, Signal(slot, codec.encode(mics[node, slot], 2e-4)), now_s))
        head.hear(slot, mics[1:2, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    asked = [said for said in link.said() if isinstance(said[1], FrameRequest)]
    assert asked == ([] if is_starved else [(inbox_topic(0), FrameRequest(102, 7))])


@pytest.mark.parametrize(("coded_bytes", "is_congested"), [(1100, False), (320, True)])
def test_a_queue_that_fine_signals_explain_is_no_congestion(coded_bytes, is_congested) -> None:
    plan = Plan(1, 0, 30, tuple(Group(100 + it, 0, (it, it + 6, it + 12), 0, track=it) for it in range(6)))
    control = RateController(0)
    control.follow(plan)
    for slot in range(100):
        for node, offset_s in signal_offsets_s(plan).items():
            at_s = (slot + 1) * SLOT_S + offset_s + 0.004 + 0.0015 * min(node, 6)
            control.note(Heard(node, Signal(slot, bytes(coded_bytes if node < 6 else 320), fine=node < 6), at_s), at_s)
        control.update(at_s)
    assert bool(control.level) == is_congested
