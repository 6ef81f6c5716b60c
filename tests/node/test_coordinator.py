"""A coordinator keeps the streams that it inherits, and follows a talker who moves."""

import json
import logging
from collections.abc import Callable, Collection
from copy import deepcopy
from random import Random
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.commands.stations import log_note
from micmesh.common import JsonLines
from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.identity.snapshot import Snapshot
from micmesh.dsp.identity.talkers import MOST_FILTERED, MOST_WAITING
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.dsp.tracking.sketch import SKETCH_BYTES, sketch
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    DeadReference,
    Heartbeat,
    Outdated,
    Sketches,
    SnapshotRequest,
    TalkerSnapshot,
    Topic,
    TrackSnapshot,
    VoiceReport,
    inbox_topic,
)
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.snapshots import Snapshots
from micmesh.protocol.station import Note
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.node.toy_room import ToyRoom, new_tracker
from tests.protocol.bare_link import BareLink, keys_of

ME, TRACK, STREAM, SEAT = 19, 1, 2, (1.0, 1.0)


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


def hear(coordinator: Coordinator, room: ToyRoom, slot: int, soundless: Collection[int] = ()) -> None:
    now_s = (slot + 1) * SLOT_S
    for node, sketched in enumerate(sketch(room.sound[:, slot * BLOCK :][:, :BLOCK].astype(np.float32))):
        coordinator.receive(Heard(node, Sketches(slot, () if node in soundless else (sketched,), ME, 0, 0), now_s))
    while coordinator.step(now_s) <= now_s:
        pass


def succeed(room: ToyRoom, reference: int, answer: Callable[[int], dict[int, bytes]]) -> set[frozenset[int]]:
    """The sets of streams in the plans of a successor that knows no snapshot. `answer` gives those of one inbox."""
    link, streams = BareLink(ME), set()
    plans, snapshots = PlanFollower(link), Snapshots(link)
    plans.adopt(Plan(3, 0, 0, (Group(STREAM, 0, (reference, 1), reference, track=TRACK),)))
    coordinator = Coordinator(link, plans, TrueTime(link), snapshots, 30 * SLOT_S)
    for slot in range(30, 140):
        hear(coordinator, room, slot)
        for topic, message in link.said():
            if isinstance(message, SnapshotRequest):
                snapshots.tracks.update(answer(topic))
        assert plans.newest
        streams.add(frozenset(group.stream for group in plans.newest.published))
    return streams


@pytest.mark.slow
def test_it_asks_round_for_the_snapshots_and_founds_nothing_meanwhile(room: ToyRoom) -> None:
    predecessor = new_tracker(TRACK)
    room.feed(predecessor, 0, 2)
    known = {TRACK: predecessor.snapshot(TRACK)}
    assert succeed(room, 0, lambda inbox: known if inbox == inbox_topic(17) else {}) == {frozenset({STREAM})}


def test_if_nobody_has_the_snapshot_the_stream_is_ended_before_its_talker_gets_another(room: ToyRoom) -> None:
    plans = succeed(room, room.nearest(SEAT), lambda _: {})
    (new,) = set[int]().union(*plans) - {STREAM}
    assert plans == {frozenset({STREAM}), frozenset(), frozenset({new})}


def test_a_successor_opens_no_stream_for_a_known_talker_who_is_silent(room: ToyRoom) -> None:
    """Their stream had ended. A new one would have whoever was speaking, under their name."""
    predecessor, link, later = new_tracker(TRACK), BareLink(ME), ToyRoom(9)
    room.feed(predecessor, 0, 2)
    later.talk(0.5, 9, (3, 2), voice=1)
    plans, snapshots = PlanFollower(link), Snapshots(link)
    talker = Snapshot(STREAM, STREAM, TRACK, Voiceprint.of(np.eye(DIMENSIONS)[0], 9))
    for snapshot in TrackSnapshot(TRACK, predecessor.snapshot(TRACK)), TalkerSnapshot(STREAM, talker.encode()):
        snapshots.receive(Heard(0, snapshot, 0))
    plans.adopt(Plan(3, 0, 0, ()))
    coordinator = Coordinator(link, plans, TrueTime(link), snapshots, 30 * SLOT_S)
    for slot in range(30, 50):
        hear(coordinator, later, slot)
        assert TRACK not in {group.track for group in plans.newest.published} and not plans.newest.links
    assert TRACK in coordinator._finder.places


def test_when_two_sides_of_a_partition_meet_no_node_is_in_both_of_their_groups() -> None:
    link = BareLink(ME)
    plans = PlanFollower(link)
    plans.adopt(Plan(3, 0, 0, (Group(STREAM, 0, (0, 1), 0, track=TRACK),)))
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    other_side = Plan(9, 0, 5, (Group(STREAM + 5, 0, (1, 2), 2, track=TRACK + 5),))
    coordinator.receive(Heard(2, Outdated(other_side), 0))
    coordinator.step(0.1)
    assert plans.newest and {group.stream for group in plans.newest.groups} == {STREAM, STREAM + 5}
    nodes = [node for group in plans.newest.groups for node in group.nodes]
    assert len(nodes) == len({*nodes})


def test_heads_get_fresh_paths_and_the_reference_keeps_up_with_a_walker() -> None:
    room, link = ToyRoom(9), BareLink(ME)
    room.talk(0.5, 3, SEAT)
    room.talk(3, 8, SEAT, to=(3, 2))
    room.talk(8, 9, (3, 2))
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(140):
        hear(coordinator, room, slot)
        for group in plans.newest.groups if plans.newest and slot % 8 == 0 else ():
            if group.track not in coordinator._finder.news.heard or group.head is None:
                continue
            segment = Segment(slot - 7, slot, 8, False, 9.0, np.ones(DIMENSIONS, np.float32))
            coordinator.receive(Heard(group.head, VoiceReport(group.track, (segment.encode(),)), slot * SLOT_S))
    assert sum(topic == Topic.PATHS for topic, _ in link.said()) > 3 * 6
    assert plans.newest
    assert [(group.reference, group.moves) for group in plans.newest.published] == [(room.nearest((3, 2)), 0)]


@pytest.mark.parametrize("seat", [(0.0, 3.0), (4.0, 3.0)])
def test_a_talkers_nearest_microphone_is_in_their_group_whoever_coordinates(seat: tuple[float, float]) -> None:
    room, link = ToyRoom(5), BareLink(ME)
    room.talk(0.5, 5, seat)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(75):
        hear(coordinator, room, slot)
    assert plans.newest and [room.nearest(seat) in group.nodes for group in plans.newest.groups] == [True]
    assert ME not in plans.newest.filterers


def test_the_heartbeat_of_the_fullest_room_fits_a_datagram() -> None:
    link, serial = Link(ME, keys_of(ME), Random(0)), 2**52
    groups = tuple(Group(serial + n, 2**35, (n,), n, n, 255, 255, serial) for n in range(MOST_FILTERED))
    groups = (*groups[MOST_WAITING:], *(replace(it, waits_at=serial) for it in groups[:MOST_WAITING]))
    plan = Plan(serial, 2**35, ME, groups, (serial,) * 12, ((serial, serial),) * 8)
    link.send(Topic.NEWS, Heartbeat(plan, 1000, 5))
    assert link.sent_bytes


def test_the_log_line_of_a_change_of_congestion_keeps_its_own_level(caplog: pytest.LogCaptureFixture) -> None:
    link = BareLink(ME)
    (plans := PlanFollower(link)).adopt(plan := Plan(3, 0, 0, ()))
    plans.obey(Heartbeat(plan, 0, 2), 0)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    with patch.object(link, "emit") as emit:
        coordinator.step(1)
    (note,) = [it for (it,), _ in emit.call_args_list if isinstance(it, Note) and it.kind == "congestion"]
    with caplog.at_level(logging.INFO):
        log_note(note)
    line = json.loads(JsonLines().format(caplog.records[-1]))
    assert (line["level"], line["congestion_level"]) == ("info", 1)


@pytest.mark.parametrize("is_muted", [False, True])
def test_a_reference_whose_card_stops_is_replaced_unless_the_whole_room_is_silent(
    room: ToyRoom, is_muted: bool
) -> None:
    link, stopped = BareLink(ME), room.nearest(SEAT)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(70):
        hear(coordinator, room, slot)
    assert plans.newest and [group.reference for group in plans.newest.published] == [stopped]
    for slot in range(70, 73):
        hear(coordinator, room, slot, range(20) if is_muted else [stopped])
    assert (plans.newest.published[0].reference == stopped) == is_muted


def test_in_a_jam_a_node_that_gives_only_its_level_has_sound_and_one_that_gives_nothing_has_none() -> None:
    """Node 1 is the first to hear that sketches are to be shed, and node 2's card stops after all have."""
    members, sketched = Membership(0), Sketches(0, (b"",), ME, 0, 0, True)
    level = replace(sketched, sketches=(), level_db=10)
    for node, report in [*((node, sketched) for node in range(6)), (1, level), (1, level)]:
        members.note(Heard(node, report, 0))
    assert not members.soundless
    for node, report in [*((node, level) for node in range(6)), *[(2, replace(level, level_db=None))] * 2]:
        members.note(Heard(node, report, 1))
    assert members.soundless == {2}


def test_a_reference_that_its_head_reports_dead_is_replaced_at_once(room: ToyRoom) -> None:
    link, dead = BareLink(ME), room.nearest(SEAT)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(70):
        hear(coordinator, room, slot)
    assert plans.newest and plans.newest.published[0].reference == dead
    coordinator.receive(Heard(dead, DeadReference(dead), 70 * SLOT_S))
    hear(coordinator, room, 70)
    assert dead not in plans.newest.published[0].nodes


def test_a_microphone_that_was_reported_dead_is_left_to_the_tracker_after_twelve_seconds() -> None:
    members = Membership(0)
    members.note(Heard(1, DeadReference(2), 5))
    assert (members.reported_dead(16.9), members.reported_dead(17.1)) == ({2}, set())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="U52: a dead microphone is found only by its sketches")
def test_a_reference_whose_microphone_dies_in_mid_speech_is_replaced_at_once(room: ToyRoom) -> None:
    link, room = BareLink(ME), deepcopy(room)
    room.sound[dead := room.nearest(SEAT), 70 * BLOCK :] = np.random.default_rng(0).normal(
        0, 1e-5, 9 * RATE_HZ - 70 * BLOCK
    )
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(78):
        hear(coordinator, room, slot)
    assert plans.newest and plans.newest.published[0].reference != dead


@pytest.mark.parametrize(("has_the_gateway", "has_heard_the_rest"), [(True, True), (False, True), (True, False)])
def test_a_few_nodes_that_have_outlived_the_rest_find_a_talker_if_they_have_the_gateway(
    room: ToyRoom, has_the_gateway: bool, has_heard_the_rest: bool
) -> None:
    """All but seven nodes fall silent at 1 s. A talker speaks at 2 s, and again at 34 s."""
    link, nodes, again = BareLink(ME), len(room.sound), round(32 / SLOT_S)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0.0)
    quiet = sketch(room.sound[:, :BLOCK].astype(np.float32))
    for slot in range(again + 90):
        now_s, few = (slot + 1) * SLOT_S, range(7)
        plans.gateway_heard_at_s = now_s if has_the_gateway else None
        is_spoken = 30 <= slot % again < 90
        sound = room.sound[:, slot % again * BLOCK :][:, :BLOCK]
        sketches = sketch(sound.astype(np.float32)) if is_spoken else quiet
        for node in range(20, 20 + 2 * nodes) if slot < 16 else ():
            if has_heard_the_rest:
                coordinator.receive(Heard(node, Sketches(slot, (quiet[node % nodes],), ME, 0, 0), now_s))
            else:  # only its tracker knows of them, as from a snapshot
                coordinator._finder.add(node, slot, quiet[node % nodes])
        for node in few:
            coordinator.receive(Heard(node, Sketches(slot, (sketches[node],), ME, 0, 0), now_s))
        while coordinator.step(now_s) <= now_s:
            pass
        assert plans.newest and not (plans.newest.groups and slot < again - 40)
    assert plans.newest and bool(plans.newest.groups) == has_the_gateway
    assert all(group.born_slot < 30 for group in plans.newest.published)


def test_a_coordinator_that_sends_tracks_only_once_its_signal_has_left() -> None:
    link, began_s = BareLink(ME), 8 * SLOT_S + 0.001
    coordinator = Coordinator(link, PlanFollower(link), TrueTime(link), Snapshots(link), began_s)
    with patch.object(coordinator, "_refresh") as refresh:
        assert [coordinator.step(began_s, began_s + 0.005) for _ in range(2)] == [began_s, began_s + 0.005]
        assert not refresh.called
        coordinator.step(began_s + 0.005, began_s + 0.005 + SLOT_S)
        assert refresh.called


def test_a_successor_that_knows_no_place_goes_back_to_the_inherited_reference_once_it_hears_it() -> None:
    """As when every node has rebooted into a jam, and some are heard later than others."""
    link, references = BareLink(ME), list[int]()
    (plans := PlanFollower(link)).adopt(Plan(3, 0, 0, (Group(STREAM, 0, (5, 6), 5, track=TRACK),)))
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(30):
        for node in range(4 if slot < 20 else 7):
            coordinator.receive(Heard(node, Sketches(slot, (bytes(SKETCH_BYTES),), ME, 0, 0), slot * SLOT_S))
        coordinator.step(slot * SLOT_S)
        references += plans.newest.groups[0].nodes[:1] if plans.newest else ()
    assert references[19] != 5 and references[-1] == 5
