"""The tracker finds talkers and only talkers, and knows them again."""

import pickle
from itertools import count, pairwise

import numpy as np
import pytest

from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.primitives.units import RATE_HZ, SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.sketch import SKETCH_BYTES
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.dsp.tracking.tracker import FAREWELL_S
from tests.node.toy_room import Place, ToyRoom, new_tracker

LEFT, MIDDLE, RIGHT = (1.0, 1.0), (2.0, 1.0), (3.0, 2.0)


def best_nodes(tracker: PlaceFinder) -> dict[int, int]:
    return {stream: talker.ranking[0] for stream, talker in tracker.places.items()}


@pytest.fixture(scope="module")
def trio() -> ToyRoom:
    room = ToyRoom(8)
    room.talk(0.5, 8, LEFT)
    room.talk(2, 8, RIGHT, voice=1)
    room.talk(3.5, 8, MIDDLE, voice=2)
    return room


@pytest.fixture(scope="module")
def trio_nodes(trio: ToyRoom) -> dict[int, int]:
    return {stream: trio.nearest(place) for stream, place in enumerate([LEFT, RIGHT, MIDDLE], 1)}


@pytest.mark.slow
def test_each_talker_is_found_within_two_seconds_and_once(trio: ToyRoom, trio_nodes: dict[int, int]) -> None:
    tracker = new_tracker()
    assert trio.feed(tracker, 0, 2.1)[-1] == {1}
    assert trio.feed(tracker, 2.1, 4)[-1] == {1, 2}
    assert trio.feed(tracker, 4, 5.7)[-1] == {1, 2, 3}
    assert all(streams == {1, 2, 3} for streams in trio.feed(tracker, 5.7, 8))
    assert best_nodes(tracker) == trio_nodes
    assert not tracker.faulty


@pytest.fixture(scope="module")
def turns() -> ToyRoom:
    room = ToyRoom(7)
    room.talk(0.55, 3.5, RIGHT, voice=1)
    room.talk(4.1, 7, LEFT)
    return room


def test_a_newcomer_is_found_within_a_few_words(turns: ToyRoom) -> None:
    assert turns.feed(new_tracker(), 0, 5.7)[-1] == {1, 2}


@pytest.mark.parametrize(("place", "missed"), [(RIGHT, range(16)), (LEFT, range(64, 72))], ids=["joining", "lost"])
def test_a_talker_whose_nearest_nodes_missed_the_first_hearing_gets_only_one_stream(
    turns: ToyRoom, place: Place, missed: range
) -> None:
    nearest, tracker = np.linalg.norm(turns.nodes_m - place, axis=1).argsort()[:10], new_tracker()
    turns.feed(tracker, 0, 7, lambda node, slot: node not in nearest or slot not in missed)
    assert best_nodes(tracker) == {1: turns.nearest(RIGHT), 2: turns.nearest(LEFT)}


def test_lost_sketches_and_late_nodes_change_nothing(trio: ToyRoom, trio_nodes: dict[int, int]) -> None:
    lost = np.random.default_rng(0).random((20, 40)) < 0.2
    tracker = new_tracker()
    trio.feed(tracker, 0, 8, lambda node, slot: not lost[node, slot // 4] and slot > 2 * node)
    assert best_nodes(tracker) == trio_nodes
    assert not tracker.faulty


def test_a_talker_right_over_one_of_a_few_nodes_is_not_taken_for_an_echo(trio: ToyRoom) -> None:
    assert trio.feed(new_tracker(), 0, 2.1, lambda node, _: node % 2 == 0)[-1] == {1}


@pytest.mark.parametrize("nodes", [(6, 7), (5, 6, 11)])
def test_two_or_three_nodes_are_enough(trio: ToyRoom, nodes: tuple[int, ...]) -> None:
    assert trio.feed(new_tracker(), 0, 2.1, lambda node, _: node in nodes)[-1] == {1}


def test_the_loudest_node_is_not_taken_for_the_best() -> None:
    room = ToyRoom(6)
    room.talk(0.5, 3, RIGHT)
    room.talk(3, 6, LEFT, voice=1)
    room.sound[room.nearest(MIDDLE)] *= 10
    room.sound /= 1000
    tracker = new_tracker()
    room.feed(tracker, 0, 6)
    assert best_nodes(tracker) == {1: room.nearest(RIGHT), 2: room.nearest(LEFT)}
    assert not tracker.faulty


def test_ventilation_gets_no_stream_in_speech_or_in_silence() -> None:
    room = ToyRoom(10)
    room.blow((4, 0), 1e-3)
    room.talk(3, 7, LEFT)
    assert set().union(*room.feed(new_tracker(), 0, 10)) == {1}


def test_knocks_get_no_stream() -> None:
    room, random = ToyRoom(6), np.random.default_rng(0)
    room.talk(0.5, 6, LEFT)
    for at_s in np.arange(1, 5.5, 0.4):
        room.play(random.normal(0, 0.1, 4000) * np.exp(-np.arange(4000) / 200), at_s, RIGHT)
    assert set().union(*room.feed(new_tracker(), 0, 6)) == {1}


def test_heads_are_told_each_path_s_delay_and_which_microphones_are_inverted() -> None:
    room, tracker = ToyRoom(3), new_tracker()
    room.talk(0.5, 3, MIDDLE)
    room.sound[8] *= -1
    room.feed(tracker, 0, 3)
    near, paths = [2, 6, 7, 8, 12], paths_in(tracker.snapshot(1))
    delays, strengths = np.array([paths[node] for node in near]).T
    true_delays = np.hypot(np.linalg.norm(room.nodes_m[near] - MIDDLE, axis=1), 0.45) * RATE_HZ / 343
    assert np.ptp(delays - true_delays) < 1
    assert [node for node, strength in zip(near, strengths, strict=True) if strength < 0] == [8]


def test_broken_microphones_are_named_and_not_ranked() -> None:
    room = ToyRoom(8)
    room.talk(1, 8, LEFT)
    loud = room.sound[6].std()
    room.sound[0] = 0
    room.sound[1] = np.random.default_rng(1).normal(0, 1e-4, len(room.sound[1]))
    room.sound[5] += np.random.default_rng(2).normal(0, loud / 2, len(room.sound[5]))
    room.sound[6] = room.sound[6].clip(-loud / 2, loud / 2)
    room.sound[7] += loud * np.sin(2 * np.pi * 100 / RATE_HZ * np.arange(len(room.sound[7])))
    tracker = new_tracker()
    room.feed(tracker, 0, 8)
    assert tracker.faulty == {0, 1, 5, 6, 7}
    assert [tracker.faulty.isdisjoint(talker.ranking) for talker in tracker.places.values()] == [True]


def test_a_room_of_digital_silence_has_no_broken_microphones() -> None:
    room, tracker = ToyRoom(3), new_tracker()
    room.sound[:] = 0
    room.feed(tracker, 0, 3)
    assert not tracker.faulty


def test_a_pure_vowel_is_not_taken_for_clipping() -> None:
    room = ToyRoom(6)
    times_s = np.arange(5 * RATE_HZ) / RATE_HZ
    room.play(np.sin(2 * np.pi * 220 * times_s) * 10 ** (0.6 * np.sin(2.3 * times_s) - 2), 1, LEFT)
    tracker = new_tracker()
    room.feed(tracker, 0, 6)
    assert not tracker.faulty


@pytest.mark.slow
@pytest.mark.parametrize(("nodes", "limit"), [(20, 9.0), (4, 9.0), (20, 0.08), (4, 0.08)])
def test_an_alarm_breaks_no_microphone_that_it_reaches(nodes: int, limit: float) -> None:
    """It reaches the whole room, or a few nodes, or clips the whole room, or a few nodes."""
    room, tracker = ToyRoom(24), new_tracker()
    room.talk(0.5, 24, LEFT)
    unreached = room.sound[nodes:].copy()
    room.play(0.3 * np.sin(2 * np.pi * 1000 * np.arange(4 * RATE_HZ) / RATE_HZ), 5, (3.5, 2.5))
    room.sound[nodes:] = unreached
    room.sound[:, 5 * RATE_HZ : 9 * RATE_HZ] = room.sound[:, 5 * RATE_HZ : 9 * RATE_HZ].clip(-limit, limit)
    room.feed(tracker, 0, 24)
    assert not tracker.faulty


def test_a_node_that_clips_again_after_it_was_taken_back_is_left_out_for_longer() -> None:
    room, tracker = ToyRoom(44), new_tracker()
    for start_s in (0.5, 17):
        room.talk(start_s, start_s + 4, LEFT)
    limit = room.sound[6, : 4 * RATE_HZ].std() / 2
    room.sound[6] = room.sound[6].clip(-limit, limit)
    verdicts = []
    for from_s, to_s in pairwise((0, 5, 16, 22, 44)):
        room.feed(tracker, from_s, to_s)
        verdicts.append(6 in tracker.faulty)
    assert verdicts == [True, False, True, True]


def test_a_node_that_passes_its_supposed_ceiling_is_trusted_again() -> None:
    room, tracker = ToyRoom(7), new_tracker()
    room.talk(0.5, 7, LEFT)
    limit = room.sound[6].std() / 2
    room.sound[6, : 5 * RATE_HZ] = room.sound[6, : 5 * RATE_HZ].clip(-limit, limit)
    room.feed(tracker, 0, 5)
    assert tracker.faulty == {6}
    room.feed(tracker, 5, 7)
    assert not tracker.faulty


def test_a_talker_who_walks_keeps_the_stream_and_the_ranking_follows() -> None:
    room = ToyRoom(12)
    room.talk(0.5, 3, (0, 1))
    room.talk(3, 9, (0, 1), to=(4, 2))
    room.talk(9, 12, (4, 2))
    tracker, talkers = new_tracker(), Talkers(count(1000).__next__)
    room.feed(tracker, 0, 12, talkers=talkers)
    (track,) = (track for track, stream in talkers.streams.items() if stream)
    assert (talkers.streams[track], best_nodes(tracker)[track]) == (1000, room.nearest((4, 2)))


def test_neighbours_who_take_turns_are_not_one_talker_moving() -> None:
    room = ToyRoom(9)
    for turn in range(4):
        room.talk(0.5 + 2 * turn, 2.5 + 2 * turn, (2.35 if turn % 2 else 1.65, 1.5))
    assert room.feed(new_tracker(), 0, 9)[-1] == {1, 2}


def test_a_talker_keeps_the_stream_through_minutes_of_silence_but_not_for_ever(trio: ToyRoom) -> None:
    tracker = new_tracker()
    trio.feed(tracker, 0, 2)
    tracker.refresh(round(FAREWELL_S / SLOT_S))
    assert set(tracker.places) == {1}
    tracker.refresh(round(FAREWELL_S / SLOT_S) + 40)
    assert not tracker.places


def test_a_successor_ranks_adopted_talkers_at_once_and_hears_them_under_the_same_ids(
    trio: ToyRoom, trio_nodes: dict[int, int]
) -> None:
    first, second = new_tracker(), new_tracker(100)
    trio.feed(first, 0, 6)
    for stream in first.places:
        second.adopt(stream, first.snapshot(stream), 90)
    assert best_nodes(second) == trio_nodes
    assert set().union(*trio.feed(second, 6, 8)) == {1, 2, 3}
    assert all(talker.last_heard_slot > 100 for talker in second.places.values())


def test_when_rivals_meet_a_talker_keeps_the_older_of_two_streams(trio: ToyRoom) -> None:
    older, younger = new_tracker(), new_tracker(100)
    trio.feed(older, 0, 2.1, lambda node, _: node % 2 == 0)
    trio.feed(younger, 0, 2.1)
    younger.adopt(1, older.snapshot(1), 31)
    assert set(younger.places) == {1, 100}
    assert trio.feed(younger, 2.1, 2.6)[-1] & {1, 100} == {1}  # by then a second talker has begun


@pytest.mark.parametrize("succeeded", [False, True])
def test_a_talker_keeps_the_stream_when_the_nodes_restart_with_other_clocks(succeeded: bool) -> None:
    room, tracker = ToyRoom(8), new_tracker()
    room.talk(0.5, 3, LEFT)
    room.talk(5, 8, LEFT)
    for node, samples in enumerate(np.random.default_rng(0).choice([-14, 14], len(room.sound))):
        room.sound[node, 4 * RATE_HZ :] = np.roll(room.sound[node, 4 * RATE_HZ :], samples)
    talkers = Talkers(count(1000).__next__)
    room.feed(tracker, 0, 4.2, lambda _, slot: slot < 52, talkers)
    if succeeded:
        tracker, snapshot = new_tracker(100), tracker.snapshot(1)
        tracker.adopt(1, snapshot, 65)
    room.feed(tracker, 4.2, 8, talkers=talkers)
    (track,) = (track for track, stream in talkers.streams.items() if stream)
    assert talkers.streams[track] == 1000 and tracker.places[track].last_heard_slot > 110


def test_a_few_nodes_cut_off_from_the_room_start_no_streams(trio: ToyRoom) -> None:
    whole, few = new_tracker(), new_tracker(100)
    trio.feed(whole, 0, 2)
    few.adopt(1, whole.snapshot(1), 31)
    assert set().union(*trio.feed(few, 2, 8, lambda node, _: node in (8, 12, 13, 14, 18))) == {1}


@pytest.mark.parametrize("nodes", [0, 1, 2, 30])
def test_junk_makes_no_talker_and_no_growth(nodes: int) -> None:
    random, tracker, sizes = np.random.default_rng(nodes), new_tracker(), []
    tracker.adopt(7, random.bytes(98), 0)
    for slot in range(0, 60 * REFRESH_SLOTS, REFRESH_SLOTS):
        for node in range(nodes):
            tracker.add(node, int(random.integers(2**40)), random.bytes(int(random.choice([0, SKETCH_BYTES, 99]))))
            for each in range(slot, slot + REFRESH_SLOTS):
                tracker.add(node, each, random.bytes(SKETCH_BYTES))
        tracker.refresh(slot + REFRESH_SLOTS)
        sizes.append(len(pickle.dumps(tracker)))
    assert not tracker.places
    assert max(sizes[30:]) < 1.1 * max(sizes[:30])
    assert np.isfinite(list(tracker.layout().values())).all()


def test_the_map_keeps_near_nodes_near() -> None:
    room = ToyRoom(8)
    for turn, place in enumerate([(0, 0), (4, 3), (4, 0), (0, 3), (2, 1.5)]):
        room.talk(1.5 * turn, 1.5 * turn + 1.5, place)
    tracker = new_tracker()
    room.feed(tracker, 0, 8)
    places = np.array(list(tracker.layout().values()))
    apart = [np.linalg.norm(each[:, None] - each, axis=2).ravel() for each in (places, room.nodes_m)]
    assert np.corrcoef(apart)[0, 1] > 0.6


@pytest.mark.slow
@pytest.mark.parametrize("desk", [None, 19], ids=["no desk", "a desk"])
def test_each_holder_of_a_roving_microphone_has_one_track_and_the_desk_is_no_places_node(desk: int | None) -> None:
    room, tracker = ToyRoom(12), new_tracker()
    turns = [(0.5, 4, LEFT, 0), (4.3, 8, RIGHT, 1), (8.3, 11.8, LEFT, 0)]
    for start_s, stop_s, place, voice in turns:
        room.talk(start_s, stop_s, place, voice=voice)
        room.amplify(start_s, stop_s, voice, desk)
    for (start_s, stop_s), holder, tracks in ((0, 4), 1, {1}), ((4, 8), 2, {1, 2}), ((8, 11.8), 1, {1, 2}):
        assert room.feed(tracker, start_s, stop_s)[-1] == tracks
        assert max(tracks, key=lambda track: tracker.places[track].last_heard_slot) == holder
        assert tracker.desk == desk
        assert desk is None or tracker.holder == holder
        assert not any(desk in place.ranking for place in tracker.places.values())


def test_an_alarm_that_all_hear_breaks_none_of_the_few_microphones_that_it_clips() -> None:
    room, tracker = ToyRoom(12), new_tracker()
    room.talk(0.5, 12, LEFT)
    room.play(3 * np.sin(2 * np.pi * 1000 * np.arange(4 * RATE_HZ) / RATE_HZ), 5, (3.5, 2.5))
    clipped = room.sound[:4, 5 * RATE_HZ : 9 * RATE_HZ]
    clipped[:] = clipped.clip(-0.08, 0.08)
    room.feed(tracker, 0, 12)
    assert not tracker.faulty
