"""A stream that can be neither silent nor open ends, and only a voice links another to it."""

import math
from dataclasses import replace

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.identity.doubts import NO_TRACK
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Signal, Unsure
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.snapshots import Snapshots
from tests.dsp import toy_room
from tests.dsp.test_guard import after_a_turn, another_voice
from tests.dsp.test_talkers import ANN, BOB, CAT, FIRST, SECOND, THIRD, Room
from tests.node.test_coordinator import ME, SEAT, TrueTime, hear
from tests.node.toy_room import ToyRoom
from tests.protocol.bare_link import BareLink


@pytest.mark.parametrize("is_amplified", [False, True])
def test_a_doubted_frame_is_either_heard_or_asks_for_its_streams_end(is_amplified: bool) -> None:
    guard, own_voice = after_a_turn(is_amplified), replace(another_voice(0.25, 0.03), active=0.01)
    outcomes = {(guard.decide(own_voice, elsewhere=True).is_silent, guard.is_unsure) for _ in range(40)}
    assert outcomes == {(False, False), (True, True)}


@pytest.mark.parametrize("level", [0.2, 0.3, 1])
@pytest.mark.parametrize(("risk", "elsewhere"), [(0.03, True), (0.4, False)], ids=["in doubt", "a risky rest"])
def test_a_stream_asks_to_end_before_a_louder_neighbour_outweighs_it(level: float, risk: float, elsewhere: bool):
    guard = after_a_turn(others_are_amplified=False)
    for _ in range(40):
        assert guard.decide(another_voice(level, risk), elsewhere).is_silent == guard.is_unsure
    assert guard.is_unsure and not guard.is_mixed


def test_a_loud_frame_goes_out_if_the_head_hears_its_talker_in_it_or_has_yet_to_hear_them() -> None:
    guard, loud = after_a_turn(others_are_amplified=False), another_voice(1, 0.4)
    assert not guard.decide(replace(loud, active=0.6)).is_silent
    guard.begin_a_stream()
    assert not any(guard.decide(loud, elsewhere=True).is_silent for _ in range(40))


@pytest.mark.parametrize("is_amplified", [False, True])
@pytest.mark.parametrize("is_young", [False, True])
@pytest.mark.parametrize("risk", [0.001, 0.03])
def test_only_a_young_stream_under_loudspeakers_ends_for_a_risky_rest(is_amplified: bool, is_young: bool, risk: float):
    guard = after_a_turn(is_amplified)
    if is_young:
        guard.begin_a_stream()
    assert guard.decide(another_voice(0.2, risk)).is_silent
    assert guard.is_unsure == (is_amplified and is_young and risk > 0.01)


@pytest.mark.parametrize(("is_amplified", "gain"), [(False, 1), (False, 4), (True, 4)])
def test_a_head_reports_a_doubted_stream_that_a_loud_voice_would_fill(is_amplified: bool, gain: int, monkeypatch):
    monkeypatch.setattr("micmesh.node.head.head.is_of_a_holder", lambda _: is_amplified)
    link, room = BareLink(0), toy_room.room(3, 12)
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, 1, tuple(Group(100 + it, 0, tuple(range(it, 12, 3)), 0, track=10 + it) for it in range(3))))
    plans.doubts = ((100, NO_TRACK),)
    head = Head(link, plans, TrueTime(link), {}, NodeSettings(), codec.NoiseFloor())
    for slot in range(100):
        now_s, blocks = (slot + 1) * SLOT_S + 0.01, room.mics[:, slot] * np.float32(gain if slot > 44 else 1)
        for node in range(1, 12):
            head.receive(Heard(node, Signal(slot, codec.encode(blocks[node], 2e-3)), now_s))
        head.hear(slot, blocks[:1])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    assert any(isinstance(it, Unsure) and it.stream == 100 for it in head.take_voice_reports()) == (gain > 1)


@pytest.mark.parametrize(("slots", "is_its_head", "ends"), [(70, True, False), (110, False, False), (110, True, True)])
def test_the_coordinator_ends_a_silent_talkers_stream_at_its_heads_word(slots: int, is_its_head: bool, ends: bool):
    link, room = BareLink(ME), ToyRoom(9)
    room.talk(0.5, 5.5, SEAT)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(slots):
        hear(coordinator, room, slot)
    (group,) = plans.newest.published
    coordinator.receive(Heard(group.head + (not is_its_head), Unsure(group.track, group.stream, False), slots * SLOT_S))
    hear(coordinator, room, slots)
    assert (group.stream in plans.newest.ended) == ends


def after_anns_stream_has_ended(is_mixed: bool = False) -> Room:
    room = Room()
    room.holders = frozenset({1, 2})
    room.talk({1: ANN})
    room.talk({2: BOB})
    room.talkers.end(1, FIRST, is_mixed)
    room.talk({2: BOB}, 2, pauses=False)
    assert room.streams == {2: SECOND}
    return room


@pytest.mark.parametrize("is_mixed", [False, True])
def test_their_next_turn_is_linked_to_it_unless_it_was_mostly_other_sound(is_mixed: bool) -> None:
    room = after_anns_stream_has_ended(is_mixed)
    room.talk({1: ANN})
    assert (room.streams, [*room.talkers.links]) == ({1: THIRD, 2: SECOND}, [(THIRD, FIRST)] * (not is_mixed))


def test_under_loudspeakers_the_place_alone_links_nobody() -> None:
    room = after_anns_stream_has_ended()
    room.talk({1: CAT}, 1, reported=False)
    assert room.streams[1] == THIRD
    room.talk({1: CAT}, pauses=False)
    assert not room.talkers.links
