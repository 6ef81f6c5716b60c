"""Microphones whose power is cut are not awaited for long, if those that are left hear their speech well."""

from pathlib import Path

import pytest

from micmesh.gateway.earshot import Earshot
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.spans import Moments
from tests.gateway.spoken_meeting import Script, fates, history_of, pages_of, perform, shares_in_the_room_file

_DESK = 0


def having_heard(*scores_db: list[float]) -> Earshot:
    """Each list has every microphone's score for a few seconds of speech."""
    earshot = Earshot()
    for scores in scores_db:
        for _ in range(12):
            earshot.note(dict(enumerate(scores)))
    return earshot


def test_in_a_small_room_any_microphone_stands_in_for_the_rest() -> None:
    assert having_heard([12, 11, 16, 13]).covered({1, 2, 3}, {0}) == {1, 2, 3}


def test_in_a_hall_none_stands_in_for_the_far_end() -> None:
    assert having_heard([12, 16, 3, 2, 2], [2, 3, 16, 12, 11]).covered({1, 2, 3, 4}, {0}) == {1}


def test_a_desk_that_has_only_carried_the_podium_stands_in_for_nobody() -> None:
    assert not having_heard([20, 14, 13, 12]).covered({1, 2, 3}, {_DESK})


def test_silence_shows_nothing() -> None:
    assert not having_heard([2, 3, 2, 2]).covered({1, 2, 3}, {0})


def test_a_microphone_that_has_been_moved_away_stops_standing_in() -> None:
    assert not having_heard(*[[12, 16]] * 100, *[[2, 16]] * 15).covered({1}, {0})


@pytest.mark.slow
@pytest.mark.virtual
def test_a_meeting_and_the_next_are_saved_whole_with_two_of_six_microphones(tmp_path: Path) -> None:
    """ND10."""
    script = Script(3)
    script.order("open", 2.5)
    for talker in (0, 1, 2):
        script.say("a turn with all", talker, 3)
    script.faults += ({"at_s": script.now_s, "do": "kill", "target": node} for node in range(4))
    script.now_s += 2
    script.say("a turn with two", 1, 3)
    script.order("close", 55)
    script.order("open", 2.5)
    script.say("a turn of the next meeting", 2, 4, 2)
    closes_s = script.now_s
    script.order("close", 15)
    scene, rig = perform(script, tmp_path, nodes=6, size_m=[6, 5, 3], rt60_s=0.35, layout="boardroom")
    assert not Moments(rig.gateway.core.unsaved).overlap(STARTED_AT, STARTED_AT + closes_s - 0.3)
    assert min(shares_in_the_room_file(scene, pages_of(rig))) > 0.85
    assert min(fate.in_export for fate in fates(script, scene, history_of(rig))) > 0.75
