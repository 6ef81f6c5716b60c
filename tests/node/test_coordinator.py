"""A coordinator keeps the streams that it inherits, and follows a talker who moves."""

from collections.abc import Callable
from copy import deepcopy
from random import Random

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.dsp.tracking.sketch import sketch
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Closed, Relabel, Sketches, SnapshotRequest, Topic, Verdict, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.node.toy_room import ToyRoom, new_tracker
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
    room = ToyRoom(9)
    room.talk(0.5, 9, SEAT)
    return room


def hear(coordinator: Coordinator, room: ToyRoom, slot: int) -> None:
    now_s = (slot + 1) * SLOT_S
    for node, sketched in enumerate(sketch(room.sound[:, slot * BLOCK :][:, :BLOCK].astype(np.float32))):
        coordinator.receive(Heard(node, Sketches(slot, (sketched,), ME, 0, 0), now_s))
    while coordinator.step(now_s) <= now_s:
        pass


def succeed(room: ToyRoom, reference: int, answer: Callable[[int], dict[int, bytes]]) -> set[frozenset[int]]:
    """The sets of streams in the plans of a successor that knows no snapshot. `answer` gives those of one inbox."""
    link, streams = BareLink(ME), set()
    plans, snapshots = PlanFollower(link), dict[int, bytes]()
    plans.adopt(Plan(2, 0, 0, (Group(STREAM, 0, (reference, 1), reference),)))
    coordinator = Coordinator(link, plans, TrueTime(link), snapshots, 30 * SLOT_S)
    for slot in range(30, 130):
        hear(coordinator, room, slot)
        for topic, message in link.said():
            if isinstance(message, SnapshotRequest):
                snapshots.update(answer(topic))
        assert plans.newest
        streams.add(frozenset(group.stream for group in plans.newest.groups))
    return streams


def test_it_asks_round_for_the_snapshots_and_founds_nothing_meanwhile(room: ToyRoom) -> None:
    predecessor = new_tracker(STREAM)
    room.feed(predecessor, 0, 2)
    known = {STREAM: predecessor.snapshot(STREAM)}
    assert succeed(room, 0, lambda inbox: known if inbox == inbox_topic(17) else {}) == {frozenset({STREAM})}


def test_if_nobody_has_the_snapshot_the_stream_is_ended_before_its_talker_gets_another(room: ToyRoom) -> None:
    plans = succeed(room, room.nearest(SEAT), lambda _: {})
    (new,) = set[int]().union(*plans) - {STREAM}
    assert plans == {frozenset({STREAM}), frozenset(), frozenset({new})}


def test_heads_get_fresh_paths_and_the_reference_keeps_up_with_a_walker() -> None:
    room, link = ToyRoom(9), BareLink(ME)
    room.talk(0.5, 3, SEAT)
    room.talk(3, 8, SEAT, to=(3, 2))
    room.talk(8, 9, (3, 2))
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), {}, 0)
    for slot in range(140):
        hear(coordinator, room, slot)
    assert sum(topic == Topic.PATHS for topic, _ in link.said()) > 3 * 6
    assert plans.newest
    assert [(group.reference, group.moves) for group in plans.newest.groups] == [(room.nearest((3, 2)), 0)]


def test_a_talker_whose_stream_the_gateway_closed_gets_another_at_once(room: ToyRoom) -> None:
    link = BareLink(ME)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), {}, 0)
    for slot in range(40):
        hear(coordinator, room, slot)
    assert plans.newest
    (before,) = plans.newest.groups
    coordinator.receive(Heard(GATEWAY_ID, Closed(before.stream), 40 * SLOT_S))
    hear(coordinator, room, 40)
    (after,) = plans.newest.groups
    assert (plans.newest.ended, after.reference) == ((before.stream,), before.reference)


@pytest.mark.parametrize("verdict", list(Verdict))
def test_it_acts_once_on_what_the_gateway_heard_in_a_stream(verdict: Verdict) -> None:
    room, link, other_seat = ToyRoom(9), BareLink(ME), (4.0, 3.0)
    room.talk(0.3, 4.5, SEAT)
    room.talk(0.3, 4.5, other_seat, voice=1)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), {}, 0)
    for slot in range(60):
        hear(coordinator, room, slot)
    assert plans.newest
    one, two = plans.newest.groups
    assert 0 < one.lead_slots <= one.born_slot + 8
    for slot in (60, 61):
        coordinator.receive(Heard(GATEWAY_ID, Relabel(5, verdict, one.stream, two.stream), slot * SLOT_S))
        hear(coordinator, room, slot)
    known = {one.stream: "one", two.stream: "two"}
    assert {known.get(group.stream, "new"): group.reference for group in plans.newest.groups} == {
        Verdict.STRANGER: {"new": one.reference, "two": two.reference},
        Verdict.SWAPPED: {"one": two.reference, "two": one.reference},
        Verdict.DUPLICATE: {"two": one.reference},
        Verdict.NOBODY: {"two": two.reference},
    }[verdict]


def test_a_borrowed_stream_that_proves_a_duplicate_shares_no_node_with_the_other() -> None:
    room, link = ToyRoom(9), BareLink(ME)
    room.talk(0.3, 4.5, SEAT)
    room.talk(0.3, 4.5, (4.0, 3.0), voice=1)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), {}, 0)
    for slot in range(60):
        hear(coordinator, room, slot)
    assert plans.newest
    one, two = plans.newest.groups
    tracker = coordinator._tracker.tracker
    lender = tracker.talkers[one.stream]
    tracker._borrowers[lender] = borrower = deepcopy(lender)
    borrower.stream = None
    tracker.tracks.append(borrower)
    coordinator.receive(Heard(GATEWAY_ID, Relabel(5, Verdict.DUPLICATE, one.stream, two.stream), 60 * SLOT_S))
    coordinator.step(60 * SLOT_S)
    first, second = plans.newest.groups
    assert second.reference == one.reference and not {*first.nodes} & {*second.nodes}
