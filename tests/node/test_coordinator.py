"""A coordinator keeps the streams that it inherits, and follows a talker who moves."""

from collections.abc import Callable
from random import Random

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.dsp.tracking.sketch import sketch
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Heartbeat, Sketches, SnapshotRequest, inbox_topic
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.node.toy_room import ToyRoom, new_survey
from tests.protocol.bare_link import BareLink

ME, STREAM, SEAT = 19, 1, (1.0, 1.0)


class TrueTime(Timekeeper):
    def __init__(self, link: BareLink) -> None:
        super().__init__(link, Random(0))
        self.locked = True

    def room_s(self, local_s: float) -> float:
        return local_s


@pytest.fixture(scope="module")
def room() -> ToyRoom:
    room = ToyRoom(14)
    room.talk(0.5, 14, SEAT)
    return room


def hear(coordinator: Coordinator, room: ToyRoom, slot: int) -> None:
    now_s = (slot + 1) * SLOT_S
    for node, sketched in enumerate(sketch(room.sound[:, slot * BLOCK :][:, :BLOCK].astype(np.float32))):
        coordinator.receive(Heard(node, Sketches(slot, (sketched,), ME, 0, 0), now_s))
    while coordinator.step(now_s) <= now_s:
        pass


def succeed(room: ToyRoom, reference: int, answer: Callable[[int], dict[int, bytes]]) -> set[frozenset[int]]:
    """The sets of streams in the plans of a successor that knows no signature. `answer` gives those of one inbox."""
    link, streams = BareLink(ME), set()
    plans, signatures = PlanFollower(link), dict[int, bytes]()
    plans.adopt(Plan(2, 0, 0, (Group(STREAM, 0, (reference, 1), reference),)))
    coordinator = Coordinator(link, plans, TrueTime(link), signatures, 30 * SLOT_S)
    for slot in range(30, 215):
        hear(coordinator, room, slot)
        for topic, message in link.said():
            if isinstance(message, SnapshotRequest):
                signatures.update(answer(topic))
        assert plans.newest
        streams.add(frozenset(group.stream for group in plans.newest.groups))
    return streams


def test_it_asks_round_for_the_signatures_and_founds_nothing_meanwhile(room: ToyRoom) -> None:
    predecessor = new_survey(STREAM)
    room.feed(predecessor, 0, 2)
    known = {STREAM: predecessor.signature(STREAM)}
    assert succeed(room, 0, lambda inbox: known if inbox == inbox_topic(17) else {}) == {frozenset({STREAM})}


def test_if_nobody_has_the_signature_the_talker_at_the_reference_keeps_the_stream(room: ToyRoom) -> None:
    assert succeed(room, room.nearest(SEAT), lambda _: {}) == {frozenset({STREAM})}


def test_a_silent_walker_s_stream_is_in_doubt_until_the_plan_that_moves_it() -> None:
    room, there, link = ToyRoom(35), (3.0, 2.0), BareLink(ME)
    room.talk(0.5, 12, SEAT)
    room.talk(29, 35, there)
    coordinator, beats = Coordinator(link, PlanFollower(link), TrueTime(link), {}, 0), []
    for slot in range(545):
        hear(coordinator, room, slot)
        beats += [beat for _, beat in link.said() if isinstance(beat, Heartbeat) and slot * SLOT_S > 28]
    (before,), (after,) = beats[0].plan.groups, beats[-1].plan.groups
    assert (after.stream, after.reference, after.moves) == (before.stream, room.nearest(there), before.moves + 1)
    doubted = [beat.doubts == ((after.stream, None),) for beat in beats if beat.plan.groups[0].moves == before.moves]
    assert doubted == sorted(doubted)
    assert (doubted[0], doubted[-1]) == (False, True)
