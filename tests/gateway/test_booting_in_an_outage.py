"""A node that boots does not listen until a gateway says so. What no microphone recorded meanwhile must be a gap."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import pytest

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.shortfall import unheard_in
from micmesh.orders.spans import Moments
from tests.gateway.spoken_meeting import Script, pages_of, perform, shares_in_the_room_file
from tests.open_bugs import BugError, demand

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

_DESK, _NODES = 0, 6
_HIDDEN = pytest.mark.xfail(strict=True, raises=BugError, reason="ND12: the desk's silence fills the room track")


def a_desk_that_falls_silent(at_s: float):
    """The lab's desk also hears the floor. While this is entered, it carries nothing from then on."""
    recorded = Scene.recorded

    def faded(scene: Scene, node: int, start: int, stop: int) -> Samples:
        sound = recorded(scene, node, start, stop).copy()
        if node == _DESK:
            sound[:, max(round(at_s * RATE_HZ) - start, 0) :] = 0
        return sound

    return patch.object(Scene, "recorded", faded)


@pytest.mark.parametrize("first", [_DESK, pytest.param(_DESK + 1, marks=_HIDDEN)], ids=["all", "all but the desk"])
def test_a_question_is_in_the_room_file_or_in_a_gap(first: int, tmp_path: Path) -> None:
    script = Script(3)
    script.order("open", 2.5)
    script.say("the lecture", 0, 3)
    outage_s = script.now_s
    for node in range(first, _NODES):
        script.faults.append({"at_s": outage_s, "do": "partition", "target": node, "for_s": 12})
        script.faults.append({"at_s": outage_s + 0.1, "do": "kill", "target": node, "for_s": 1})
    script.now_s += 4
    asked_at = STARTED_AT + script.now_s
    script.say("the question", 1, 4, 10)
    script.order("close", 10)
    room = {"nodes": _NODES, "size_m": [6, 5, 3], "rt60_s": 0.35, "layout": "boardroom"}
    with a_desk_that_falls_silent(outage_s):
        scene, rig = perform(script, tmp_path, 2, pa="presenter", desk_feed=True, **room)
    assert scene.truth.desk_node == _DESK
    assert not Moments(rig.gateway.core.unsaved).overlap(asked_at, asked_at + 4)

    ledger = asyncio.run(MemoryServers(rig.archive.memory).orders("aspen")).ledger
    assert ledger.latest
    gaps = unheard_in([ledger.meeting(ledger.latest.meeting)])  # an export names these, and is then not whole
    lecture, question = shares_in_the_room_file(scene, pages_of(rig))
    assert lecture > 0.85
    demand(question > 0.85 or not Moments([(asked_at, asked_at + 4)]) - gaps, (question, gaps))
