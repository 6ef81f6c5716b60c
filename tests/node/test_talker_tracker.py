"""The survey finds talkers and only talkers, and knows them again."""

import pickle

import numpy as np
import pytest

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.dsp.tracking.sketch import SKETCH_BYTES
from micmesh.dsp.tracking.tracker import Doubt
from micmesh.node.coordinator.talker_tracker import FAREWELL_SLOTS, MOST_TALKERS, REFRESH_SLOTS, TalkerTracker
from tests.node.toy_room import Place, ToyRoom, new_survey

LEFT, MIDDLE, RIGHT = (1.0, 1.0), (2.0, 1.0), (3.0, 2.0)


def best_nodes(survey: TalkerTracker) -> dict[int, int]:
    return {stream: talker.ranking[0] for stream, talker in survey.talkers.items()}


@pytest.fixture(scope="module")
def trio() -> ToyRoom:
    room = ToyRoom(8)
    room.talk(0.5, 8, LEFT)
    room.talk(2, 8, RIGHT, pitch_hz=200)
    room.talk(3.5, 8, MIDDLE, pitch_hz=160)
    return room


@pytest.fixture(scope="module")
def trio_nodes(trio: ToyRoom) -> dict[int, int]:
    return {stream: trio.nearest(place) for stream, place in enumerate([LEFT, RIGHT, MIDDLE], 1)}


def test_each_talker_is_found_within_two_seconds_and_once(trio: ToyRoom, trio_nodes: dict[int, int]) -> None:
    survey = new_survey()
    assert trio.feed(survey, 0, 2.1)[-1] == {1}
    assert trio.feed(survey, 2.1, 4)[-1] == {1, 2}
    assert trio.feed(survey, 4, 5.7)[-1] == {1, 2, 3}
    assert all(streams == {1, 2, 3} for streams in trio.feed(survey, 5.7, 8))
    assert best_nodes(survey) == trio_nodes
    assert not survey.faulty


@pytest.fixture(scope="module")
def turns() -> ToyRoom:
    room = ToyRoom(7)
    room.talk(0.55, 3.5, RIGHT, pitch_hz=200)
    room.talk(4.1, 7, LEFT)
    return room


def test_an_obvious_newcomer_is_found_at_the_first_hearing(turns: ToyRoom) -> None:
    assert turns.feed(new_survey(), 0, 4.7)[-1] == {1, 2}


@pytest.mark.parametrize(("place", "missed"), [(RIGHT, range(16)), (LEFT, range(64, 72))], ids=["joining", "lost"])
def test_a_talker_whose_nearest_nodes_missed_the_first_hearing_gets_only_one_stream(
    turns: ToyRoom, place: Place, missed: range
) -> None:
    nearest, survey = np.linalg.norm(turns.nodes_m - place, axis=1).argsort()[:10], new_survey()
    turns.feed(survey, 0, 7, lambda node, slot: node not in nearest or slot not in missed)
    assert best_nodes(survey) == {1: turns.nearest(RIGHT), 2: turns.nearest(LEFT)}


def test_lost_sketches_and_late_nodes_change_nothing(trio: ToyRoom, trio_nodes: dict[int, int]) -> None:
    lost = np.random.default_rng(0).random((20, 40)) < 0.2
    survey = new_survey()
    trio.feed(survey, 0, 8, lambda node, slot: not lost[node, slot // 4] and slot > 2 * node)
    assert best_nodes(survey) == trio_nodes
    assert not survey.faulty


def test_a_talker_right_over_one_of_a_few_nodes_is_not_taken_for_an_echo(trio: ToyRoom) -> None:
    assert trio.feed(new_survey(), 0, 2.1, lambda node, _: node % 2 == 0)[-1] == {1}


def test_the_loudest_node_is_not_taken_for_the_best() -> None:
    room = ToyRoom(6)
    room.talk(0.5, 3, RIGHT)
    room.talk(3, 6, LEFT, pitch_hz=200)
    room.sound[room.nearest(MIDDLE)] *= 10
    room.sound /= 1000
    survey = new_survey()
    room.feed(survey, 0, 6)
    assert best_nodes(survey) == {1: room.nearest(RIGHT), 2: room.nearest(LEFT)}
    assert not survey.faulty


def test_ventilation_gets_no_stream_in_speech_or_in_silence() -> None:
    room = ToyRoom(10)
    room.blow((4, 0), 1e-3)
    room.talk(3, 7, LEFT)
    assert set().union(*room.feed(new_survey(), 0, 10)) == {1}


def test_broken_microphones_are_named_and_not_ranked() -> None:
    room = ToyRoom(8)
    room.talk(1, 8, LEFT)
    loud = room.sound[6].std()
    room.sound[0] = 0
    room.sound[1] = np.random.default_rng(1).normal(0, 1e-4, len(room.sound[1]))
    room.sound[5] += np.random.default_rng(2).normal(0, loud / 2, len(room.sound[5]))
    room.sound[6] = room.sound[6].clip(-loud / 2, loud / 2)
    room.sound[7] += loud * np.sin(2 * np.pi * 100 / RATE_HZ * np.arange(len(room.sound[7])))
    survey = new_survey()
    room.feed(survey, 0, 8)
    assert survey.faulty == {0, 1, 5, 6, 7}
    assert [survey.faulty.isdisjoint(talker.ranking) for talker in survey.talkers.values()] == [True]


def test_a_room_of_digital_silence_has_no_broken_microphones() -> None:
    room, survey = ToyRoom(3), new_survey()
    room.sound[:] = 0
    room.feed(survey, 0, 3)
    assert not survey.faulty


def test_a_pure_vowel_is_not_taken_for_clipping() -> None:
    room = ToyRoom(6)
    times_s = np.arange(5 * RATE_HZ) / RATE_HZ
    room.play(np.sin(2 * np.pi * 220 * times_s) * 10 ** (0.6 * np.sin(2.3 * times_s) - 2), 1, LEFT)
    survey = new_survey()
    room.feed(survey, 0, 6)
    assert not survey.faulty


def test_a_node_that_passes_its_supposed_ceiling_is_trusted_again() -> None:
    room, survey = ToyRoom(7), new_survey()
    room.talk(0.5, 7, LEFT)
    limit = room.sound[6].std() / 2
    room.sound[6, : 5 * RATE_HZ] = room.sound[6, : 5 * RATE_HZ].clip(-limit, limit)
    room.feed(survey, 0, 5)
    assert survey.faulty == {6}
    room.feed(survey, 5, 7)
    assert not survey.faulty


def test_a_talker_who_walks_keeps_the_stream_and_the_ranking_follows() -> None:
    room = ToyRoom(12)
    room.talk(0.5, 3, (0, 1))
    room.talk(3, 9, (0, 1), to=(4, 2))
    room.talk(9, 12, (4, 2))
    survey = new_survey()
    assert set().union(*room.feed(survey, 0, 12)) == {1}
    assert best_nodes(survey) == {1: room.nearest((4, 2))}


def test_a_talker_who_sets_off_in_silence_is_told_from_a_neighbour_by_voice() -> None:
    room = ToyRoom(14)
    room.talk(0.5, 3, (0, 0), pitch_hz=210)
    room.talk(3, 5.5, (0, 2), pitch_hz=110)
    room.talk(8, 12, (1, 1.3), to=(4, 1), pitch_hz=210)
    room.talk(12, 14, (4, 1), pitch_hz=210)
    survey = new_survey()
    assert set().union(*room.feed(survey, 0, 14)) == {1, 2}
    assert best_nodes(survey) == {1: room.nearest((4, 1)), 2: room.nearest((0, 2))}


@pytest.mark.parametrize(("pitch_hz", "places"), [(210, [RIGHT]), (110, [LEFT, RIGHT])])
def test_a_silent_walker_keeps_the_stream_but_a_latecomer_gets_another(pitch_hz: float, places: list[Place]) -> None:
    room, survey = ToyRoom(35), new_survey()
    room.talk(0.5, 25, LEFT, pitch_hz=210)
    room.talk(29, 35, RIGHT, pitch_hz=pitch_hz)
    assert len(set().union(*room.feed(survey, 0, 35))) == len(places)
    assert best_nodes(survey) == {stream: room.nearest(place) for stream, place in enumerate(places, 1)}


def test_a_stream_is_in_doubt_while_a_voice_like_its_own_comes_from_elsewhere_until_its_talker_is_heard() -> None:
    room, survey = ToyRoom(33), new_survey()
    room.talk(0.5, 3, LEFT, pitch_hz=210)
    room.talk(20, 27, RIGHT, pitch_hz=210)
    room.talk(30, 33, LEFT, pitch_hz=210)
    room.feed(survey, 0, 20)
    assert not survey.doubts
    room.feed(survey, 20, 21.1)
    assert survey.doubts == (Doubt(1, None),)
    assert room.feed(survey, 21.1, 30)[-1] == {1, 2}
    assert survey.doubts == (Doubt(1, 2),)
    assert room.feed(survey, 30, 33)[-1] == {1, 2}
    assert not survey.doubts


def test_neighbours_who_take_turns_are_not_one_talker_moving() -> None:
    room = ToyRoom(9)
    for turn in range(4):
        room.talk(0.5 + 2 * turn, 2.5 + 2 * turn, (2.35 if turn % 2 else 1.65, 1.5))
    assert room.feed(new_survey(), 0, 9)[-1] == {1, 2}


def test_a_talker_keeps_the_stream_through_minutes_of_silence_but_not_for_ever(trio: ToyRoom) -> None:
    survey = new_survey()
    trio.feed(survey, 0, 2)
    survey.refresh(FAREWELL_SLOTS)
    assert set(survey.talkers) == {1}
    survey.refresh(FAREWELL_SLOTS + 40)
    assert not survey.talkers


def test_a_successor_ranks_adopted_talkers_at_once_and_hears_them_under_the_same_ids(
    trio: ToyRoom, trio_nodes: dict[int, int]
) -> None:
    first, second = new_survey(), new_survey(100)
    trio.feed(first, 0, 6)
    for stream in first.talkers:
        second.adopt(stream, first.signature(stream), 90)
    assert best_nodes(second) == trio_nodes
    assert set().union(*trio.feed(second, 6, 8)) == {1, 2, 3}
    assert all(talker.last_heard_slot > 100 for talker in second.talkers.values())


def test_when_rivals_meet_a_talker_keeps_the_older_of_two_streams(trio: ToyRoom) -> None:
    older, younger = new_survey(), new_survey(100)
    trio.feed(older, 0, 2.1, lambda node, _: node % 2 == 0)
    trio.feed(younger, 0, 2.1)
    younger.adopt(1, older.signature(1), 31)
    assert set(younger.talkers) == {1, 100}
    assert trio.feed(younger, 2.1, 2.6)[-1] == {1}


@pytest.mark.parametrize("succeeded", [False, True])
def test_a_talker_keeps_the_stream_when_the_nodes_restart_with_other_clocks(succeeded: bool) -> None:
    room, survey = ToyRoom(8), new_survey()
    room.talk(0.5, 3, LEFT)
    room.talk(5, 8, LEFT)
    for node, samples in enumerate(np.random.default_rng(0).choice([-14, 14], len(room.sound))):
        room.sound[node, 4 * RATE_HZ :] = np.roll(room.sound[node, 4 * RATE_HZ :], samples)
    room.feed(survey, 0, 4.2, lambda _, slot: slot < 52)
    if succeeded:
        survey, signature = new_survey(100), survey.signature(1)
        survey.adopt(1, signature, 65)
    assert set().union(*room.feed(survey, 4.2, 8)) == {1}
    assert survey.talkers[1].last_heard_slot > 110


def test_a_few_nodes_cut_off_from_the_room_start_no_streams(trio: ToyRoom) -> None:
    whole, few = new_survey(), new_survey(100)
    trio.feed(whole, 0, 2)
    few.adopt(1, whole.signature(1), 31)
    assert set().union(*trio.feed(few, 2, 8, lambda node, _: node in (8, 12, 13, 14, 18))) == {1}


def test_the_longest_silent_talker_makes_room(trio: ToyRoom) -> None:
    first, second = new_survey(), new_survey(100)
    trio.feed(first, 0, 2)
    for stream in range(MOST_TALKERS + 1):
        second.adopt(stream, first.signature(1), stream)
    second.refresh(40)
    assert set(second.talkers) == set(range(1, MOST_TALKERS + 1))


@pytest.mark.parametrize("nodes", [0, 1, 2, 30])
def test_junk_makes_no_talker_and_no_growth(nodes: int) -> None:
    random, survey, sizes = np.random.default_rng(nodes), new_survey(), []
    survey.adopt(7, random.bytes(100), 0)
    for slot in range(0, 60 * REFRESH_SLOTS, REFRESH_SLOTS):
        for node in range(nodes):
            survey.add(node, int(random.integers(2**40)), random.bytes(int(random.choice([0, SKETCH_BYTES, 99]))))
            for each in range(slot, slot + REFRESH_SLOTS):
                survey.add(node, each, random.bytes(SKETCH_BYTES))
        survey.refresh(slot + REFRESH_SLOTS)
        sizes.append(len(pickle.dumps(survey)))
    assert not survey.talkers
    assert max(sizes[30:]) < 1.1 * max(sizes[:30])
    assert np.isfinite(list(survey.layout().values())).all()


def test_the_map_keeps_near_nodes_near() -> None:
    room = ToyRoom(8)
    for turn, place in enumerate([(0, 0), (4, 3), (4, 0), (0, 3), (2, 1.5)]):
        room.talk(1.5 * turn, 1.5 * turn + 1.5, place)
    survey = new_survey()
    room.feed(survey, 0, 8)
    places = np.array(list(survey.layout().values()))
    apart = [np.linalg.norm(each[:, None] - each, axis=2).ravel() for each in (places, room.nodes_m)]
    assert np.corrcoef(apart)[0, 1] > 0.6
