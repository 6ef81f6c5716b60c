"""A microphone that has heard the speech so far does not stand in for silent ones, which may only be cut off."""

from pathlib import Path

import pytest

from micmesh.common import RATE_HZ
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.spans import Moments
from tests.gateway.spoken_meeting import Script, fates, history_of, pages_of, perform, shares_in_the_room_file
from tests.open_bugs import BugError, demand

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

_DESK = 0


def test_a_question_from_the_floor_in_a_long_outage_is_not_taken_from_the_desk(tmp_path: Path) -> None:
    """ND11."""
    script = Script(3)
    script.order("open", 2.5)
    script.say("the lecture", 0, 12)
    script.faults += ({"at_s": script.now_s, "do": "partition", "target": node, "for_s": 55} for node in range(1, 6))
    script.now_s += 3
    script.say("the question", 1, 4, 50)
    script.order("close", 40)
    room = {"nodes": 6, "size_m": [6, 5, 3], "rt60_s": 0.35, "layout": "boardroom"}
    scene, rig = perform(script, tmp_path, 2, pa="presenter", desk_feed=True, **room)
    assert scene.truth.desk_node == _DESK
    asked_at = STARTED_AT + scene.turns[1].start / RATE_HZ
    nodes = [frame.node for page in pages_of(rig) for frame in page.track if 0 < frame.captured_at - asked_at < 4]
    assert len(nodes) > 60
    assert nodes.count(_DESK) < len(nodes) / 2


@pytest.mark.xfail(strict=True, raises=BugError, reason="ND10: a node with no power looks cut off")
def test_a_meeting_and_the_next_are_saved_whole_with_two_of_six_microphones(tmp_path: Path) -> None:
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
    demand(not Moments(rig.gateway.core.unsaved).overlap(STARTED_AT, STARTED_AT + closes_s - 0.3))
    assert min(shares_in_the_room_file(scene, pages_of(rig))) > 0.85
    assert min(fate.in_export for fate in fates(script, scene, history_of(rig))) > 0.75
