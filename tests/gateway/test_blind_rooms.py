"""What is said while the room can find nobody is in the stream of whoever is found afterwards."""

import math
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from itertools import count, pairwise
from multiprocessing import get_context
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder, Speech, TrackNews
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.events import is_nameless, plan_id_of
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator import second_look
from micmesh.node.coordinator.blindness import Blindness
from micmesh.node.coordinator.election import Election
from micmesh.node.sender import sketcher
from micmesh.protocol.messages.groups import NO_SOUND
from micmesh.protocol.plan_follower import PlanFollower
from tests.gateway.second_tracker import second_look_hears
from tests.gateway.test_failover import assert_all_is_saved, leader_of
from tests.gateway.test_outages import spooled
from tests.gateway.test_owed_sound import heard_s, holes_s, times_by_talker
from tests.protocol.bare_link import BareLink
from tests.speech import voice

pytestmark = pytest.mark.virtual

_REFRESH = stubs._ScriptedFinder.refresh
_AUDIO = stubs._ScriptedHead._audio


@pytest.fixture(autouse=True)
def needs_sketches() -> Iterator[None]:
    """As the real tracker does."""
    add, refresh = stubs._ScriptedFinder.add, stubs._ScriptedFinder.refresh
    sketched: dict[stubs._ScriptedFinder, dict[int, int]] = {}

    def note(finder: stubs._ScriptedFinder, node: int, slot: int, sketch: bytes) -> None:
        sketched.setdefault(finder, {})[node] = slot
        add(finder, node, slot, sketch)

    def look(finder: stubs._ScriptedFinder, until_slot: int, *from_identity: object) -> None:
        if sum(slot > until_slot - 8 for slot in sketched.get(finder, {}).values()) > 2:
            refresh(finder, until_slot, *from_identity)
        else:
            finder.news = TrackNews(until_slot, frozenset(finder.places))

    with patch.object(stubs._ScriptedFinder, "add", note), patch.object(stubs._ScriptedFinder, "refresh", look):
        yield


def jam(room: StubbedRoom, for_s: float) -> None:
    room.strike(do="radio", kbps=150, for_s=for_s)


@pytest.mark.slow
def test_speech_is_not_lost_if_every_node_reboots_in_a_jam() -> None:
    """The second talker has fallen silent by the time that the jam is over."""
    assert min(copies_through_a_reboot_in_a_jam(1)) >= 1


@pytest.mark.slow
def test_in_twenty_such_rooms_no_talker_is_lost_and_many_have_no_speech_twice() -> None:
    """One room in five has some twice (Q604)."""
    with ProcessPoolExecutor(4, get_context("fork")) as pool:  # a fork keeps the fixture's patches
        rooms = list(pool.map(copies_through_a_reboot_in_a_jam, range(1, 21)))
    assert min(map(min, rooms)) >= 1 and rooms.count([1, 1]) >= 13, rooms


@pytest.mark.slow
def test_a_second_look_brings_the_second_talkers_best_microphone() -> None:
    assert min(copies_through_a_reboot_in_a_jam(11, looks_again=True)) >= 1


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Q604: each island finds the same talkers")
def test_speech_comes_only_once_if_every_node_reboots_in_a_jam() -> None:
    if any(max(copies_through_a_reboot_in_a_jam(seed)) > 1 for seed in range(1, 31)):
        pytest.fail("some speech is in more than one stream")


@cache
def copies_through_a_reboot_in_a_jam(seed: int, looks_again: bool = False) -> list[int]:
    """How many streams have all of the first talker's speech, and of the second's.

    If it `looks_again` with a tracker that hears the second, his best microphone counts as one stream.
    """
    publish, talker_of, track_of = stubs._ScriptedFinder._publish, {}, {}

    def note(finder: stubs._ScriptedFinder) -> None:
        publish(finder)
        talker_of.update(finder._talkers())

    class FinderOfTheSecond(FinderOfMarks):
        def add(self, node, slot, sketch):
            self.marked += [slot] * (sketch != NO_SOUND)

        def refresh(self, until_slot):
            speaks = room.gateway._context.time.local_s(until_slot * SLOT_S) - STARTED_AT < 18.5
            is_heard = speaks and self.marked.count(until_slot - 1) > 2
            self.news = TrackNews(until_slot, speech=[Speech(0xFF, 0.99, (best,), None)] * is_heard)

    best = int(np.argmax([place.random() for place in [Random(1000)] * 6]))  # as the scripted finder places him
    with (
        StubbedRoom(talkers=1, seed=seed) as room,
        patch.object(stubs._ScriptedFinder, "_publish", note),
        patch.object(second_look, "PlaceFinder", FinderOfTheSecond if looks_again else PlaceFinder),
    ):
        room.cast.append(ScriptedTalker(-math.inf, 18, math.inf))
        room.run(6)
        jam(room, 15)
        room.run(1)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(2)
        for _ in range(43 * 4):
            room.run(0.25)
            plans = filter(None, (room.node(node)._plans.newest for node in range(6)))
            track_of |= {it.stream: it.track for plan in plans for it in plan.groups if it.track in talker_of}
        spoken = [it for it, _ in room.frames if 10 < it.captured_at - STARTED_AT < 18]
        frames = Counter(plan_id_of(it.stream) for it in spoken if not is_nameless(it.stream))
        his = [it.captured_at - STARTED_AT for it in spoken if it.nodes == (best,) and not it.lost]
        assert not holes_s([it for it in heard_s(room) if it > 10])
        assert_all_is_saved(room)
    talkers = [talker_of[track_of[stream]] for stream, held in frames.items() if held * SLOT_S > 7.9]
    return [talkers.count(0), talkers.count(1) or int(looks_again and not holes_s(sorted([10, *his, 18])))]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O312: they are dated back over their earlier stream")
def test_a_talker_who_had_only_far_nodes_in_a_jam_is_not_repeated_once_found_anew() -> None:
    with StubbedRoom(talkers=1, seed=2) as room:
        room.run(2)
        for near in (0, 1, 4):
            room.strike(do="kill", target=near, for_s=8)
        room.run(4)
        jam(room, 10)
        room.run(1)
        for far in (2, 3, 5):
            room.strike(do="kill", target=far, for_s=1)
        room.run(28)
        times_s = sorted(times_by_talker(room), key=min)
        assert all(min(later) > max(earlier) - 1 for earlier, later in pairwise(times_s))


_JD1 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="JD1: a second look takes as long as the jam did")


@pytest.mark.slow
@pytest.mark.parametrize(("for_s", "looking_s"), [(12, 0), (140, 168), pytest.param(140, 0, marks=_JD1)])
def test_a_talker_who_begins_in_a_jam_is_fetched_whole(for_s: float, looking_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.cast.append(ScriptedTalker(9, math.inf, math.inf))
        room.run(6)
        jam(room, for_s)
        room.run(for_s + 55)
        _, later = sorted(times_by_talker(room), key=min)
        assert min(later) < 9 and not holes_s(later)
        room.run(looking_s)
        assert not spooled(room)


@pytest.mark.slow
@pytest.mark.parametrize("target", ["coordinator", "gateway"])
def test_a_talker_who_begins_in_a_jam_is_fetched_whole_though_a_station_dies_in_it(target: str) -> None:
    with StubbedRoom(talkers=1) as room:
        room.cast.append(ScriptedTalker(9, math.inf, math.inf))
        room.run(6)
        jam(room, 12)
        room.run(6)
        room.strike(do="kill", target=target, for_s=25)
        room.run(45)
        _, later = sorted(times_by_talker(room), key=min)
        assert min(later) < 9 and not holes_s(later)


@pytest.mark.slow
def test_a_talker_who_begins_while_there_is_no_coordinator_is_fetched_whole() -> None:
    with StubbedRoom(talkers=0) as room:
        room.cast.append(ScriptedTalker(5, math.inf, math.inf))
        room.run(4)
        room.strike(do="kill", target="coordinator")
        with patch.object(Election, "step", return_value=math.inf):
            room.run(8)
        room.run(10)
        assert heard_s(room)[0] < 5 and not holes_s(heard_s(room))


def test_a_talker_who_leaves_just_after_a_blind_spell_in_which_they_began_is_fetched_whole() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(4)
        with patch.object(Election, "step", return_value=math.inf):
            room.strike(do="kill", target="coordinator")
            room.cast.append(ScriptedTalker(5, math.inf, math.inf))
            room.run(5)
        while len(leader_of(room)._streams._noticed_at_s) < 2:
            room.run(0.05)
        room.cast[-1] = ScriptedTalker(5, left_s := room.world.now_s + 0.3, math.inf)
        room.run(8)
        _, later = sorted(times_by_talker(room), key=min)
        assert min(later) < 5 and max(later) > left_s - 0.1 and not holes_s(later)


@pytest.mark.slow
def test_a_new_talker_who_is_far_from_the_orphans_nodes_is_fetched_from_when_the_nodes_were_back() -> None:
    with StubbedRoom(nodes=12, talkers=1) as room:
        room.cast.append(ScriptedTalker(7, math.inf, math.inf))
        room.run(6)
        room.strike(do="kill", target="any", count=12, for_s=1)
        room.run(18)
        assert sum(sum(10 < it < 12 for it in times_s) > 30 for times_s in times_by_talker(room)) == 2


@pytest.mark.slow
def test_a_talker_who_begins_well_after_a_jam_does_not_go_back_to_it() -> None:
    with StubbedRoom(talkers=1) as room:
        room.cast.append(ScriptedTalker(40, math.inf, math.inf))
        room.run(6)
        jam(room, 8)
        room.run(40)
        assert max(map(min, times_by_talker(room))) > 38


@pytest.mark.slow
@pytest.mark.parametrize(("nodes", "at_s"), [(1, 10), (3, 75)])
def test_the_stream_of_a_lone_nodes_talker_does_not_go_back_over_all_that_time(nodes: int, at_s: float) -> None:
    with StubbedRoom(nodes=nodes, talkers=0) as room, patch.object(stubs._ScriptedFinder, "refresh", _REFRESH):
        room.cast.append(ScriptedTalker(at_s, math.inf, math.inf))
        room.run(3)
        if nodes > 1:
            room.strike(do="kill", target="any", count=nodes - 1)
        room.run(at_s + 3)
        assert at_s - 2 < heard_s(room)[0] < at_s + 1


def test_a_blind_spell_of_an_earlier_time_base_is_forgotten() -> None:
    blindness = Blindness(PlanFollower(BareLink(0)), 0.0)
    for now_s in (0.0, 5.0):
        blindness.step(9000 + round(now_s / SLOT_S), False, False, now_s)
    assert blindness.from_slot is not None and blindness.from_slot > 8000
    blindness.step(1000, False, False, 5.1)
    assert blindness.from_slot is not None and 900 < blindness.from_slot < 1000, "it is still blind"


def speak_only_in_a_jam(room: StubbedRoom, is_served: bool) -> int:
    """From 10 s to 14 s. Returns the node that hears it."""
    room.run(6)
    nodes = room.frames[-1][0].nodes
    node = nodes[0] if is_served else next(it for it in range(6) if it not in nodes[:2])
    jam(room, 12)
    room.run(4)
    second_look_hears(room, node, 10, 14)
    room.run(4)
    return node


@pytest.mark.slow
def test_a_talker_who_speaks_only_in_a_jam_has_a_stream_from_the_node_that_heard_them() -> None:
    with StubbedRoom(talkers=1) as room:
        node = speak_only_in_a_jam(room, is_served=False)
        room.run(50)
        _, later = sorted(times_by_talker(room), key=min)
        assert 7 < min(later) < 10 and 14 < max(later) < 17 and not holes_s(later)
        assert {it.reference for it, _ in room.frames if it.stream != room.frames[0][0].stream} == {node}
        assert_all_is_saved(room)


@pytest.mark.slow
def test_a_known_talker_who_speaks_in_a_jam_gets_no_second_stream() -> None:
    with StubbedRoom(talkers=1) as room:
        speak_only_in_a_jam(room, is_served=True)
        room.run(50)
        assert len(times_by_talker(room)) == 1


@pytest.mark.slow
@pytest.mark.parametrize(("after_s", "for_s"), [(2, 1), (2, 60), (8, 1), (14, 1), (30, 1)])
def test_a_talker_who_speaks_only_in_a_jam_has_a_stream_though_the_gateway_restarts(after_s: int, for_s: int) -> None:
    with StubbedRoom(talkers=1) as room:
        speak_only_in_a_jam(room, is_served=False)
        room.run(after_s)
        room.strike(do="kill", target="gateway", for_s=for_s)
        room.run(49 + for_s)
        assert len(times_by_talker(room)) == 2
        _, later = sorted(times_by_talker(room), key=min)
        assert 7 < min(later) < 10 and 14 < max(later) < 17 and not holes_s(later)


@pytest.mark.slow
def test_a_known_talker_who_speaks_in_a_jam_gets_no_second_stream_though_the_gateway_restarts() -> None:
    with StubbedRoom(talkers=1) as room:
        speak_only_in_a_jam(room, is_served=True)
        room.strike(do="kill", target="gateway", for_s=10)
        room.run(50)
        assert len(times_by_talker(room)) == 1


class FinderOfMarks:
    """Hears a new talker near node 4 wherever most nodes' sketches are marked."""

    def __init__(self, new_serial):
        self.track, self.marked = new_serial(), []

    def adopt(self, serial, snapshot, slot):
        assert serial != self.track

    def add(self, node, slot, sketch):
        self.marked += [slot] * (sketch == b"stranger")

    def refresh(self, until_slot):
        is_heard = self.marked.count(until_slot - 1) > 3
        self.news = TrackNews(until_slot, speech=[Speech(0xFF, 0.99, (4, 1), None)] * is_heard)


@cache
def real_sketches(has_stranger):
    """By node and slot. The known talker is beside node 0, and the stranger is as loud beside node 4."""
    sounds = np.random.default_rng(0).normal(0, 1e-4, (6, 400 * BLOCK))
    talkers = [(0, [20, 33, 53, 61, 45, 50]), (17, [47, 35, 58, 52, 20, 66])]
    for from_s, delays in talkers[: 1 + has_stranger]:
        sounds += [np.roll(voice(400 * SLOT_S, from_s=from_s), delay) * 20 / delay for delay in delays]
    return [sketch(sound.reshape(-1, BLOCK)) for sound in sounds]


class FinderOfSpeech(PlaceFinder):
    """The real tracker, with real sketches in place of the marks, and a real track in place of the scripted one."""

    def adopt(self, serial, snapshot, slot):
        live, self.first_slot = PlaceFinder(count(1).__next__), slot - 100
        for number in range(100):
            for node, sketches in enumerate(real_sketches(False)):
                live.add(node, number, sketches[number])
            if (number + 1) % REFRESH_SLOTS == 0:
                live.refresh(number + 1)
        (known,) = live.places
        super().adopt(serial, live.snapshot(known), slot)

    def add(self, node, slot, mark):
        super().add(node, slot, real_sketches(mark == b"stranger")[node][(slot - self.first_slot) % 400])


def never_muted(head, group, slot):
    """The known talker speaks all through those sketches."""
    return _AUDIO(head, group, slot) or _AUDIO(head, group, slot + 16)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("finder", "killed", "for_s"),
    [
        (FinderOfMarks, None, 0),
        (FinderOfSpeech, None, 0),
        (FinderOfMarks, "coordinator", 5),
        (FinderOfSpeech, "gateway", 1),
    ],
)
def test_a_talker_who_speaks_only_in_a_jam_has_a_stream_though_a_known_talker_is_as_loud_and_near(
    finder, killed, for_s
):
    with (
        StubbedRoom(talkers=1) as room,
        patch.object(second_look, "PlaceFinder", finder),
        patch.object(stubs._ScriptedHead, "_audio", never_muted),
    ):
        with patch.object(sketcher, "sketch", lambda blocks: [b"stranger" * (room.world.now_s > 10)] * len(blocks)):
            room.run(6)
            jam(room, 12)
            room.run(8)
            room.run(0.5)  # a node sketches a block up to a batch after it has recorded it
        if killed:
            room.strike(do="kill", target=killed, for_s=for_s)
        room.run(50)
        assert len(times_by_talker(room)) == 2
        _, later = sorted(times_by_talker(room), key=min)
        assert 6 < min(later) < 10 and 14 < max(later) < 17 and not holes_s(later)


@pytest.mark.slow
def test_a_known_talker_gets_no_second_stream_from_the_nodes_that_hear_them_less_well() -> None:
    """The real tracker takes the second look, and all six nodes have that talker's voice."""
    with (
        StubbedRoom(talkers=1) as room,
        patch.object(second_look, "PlaceFinder", FinderOfSpeech),
        patch.object(FinderOfSpeech, "refresh", autospec=True, side_effect=PlaceFinder.refresh) as looks,
        patch.object(stubs._ScriptedHead, "_audio", never_muted),
    ):
        room.run(6)
        jam(room, 12)
        room.run(58.5)
        assert looks.call_count > 20 and len(times_by_talker(room)) == 1
