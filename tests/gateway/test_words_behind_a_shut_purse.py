"""What a talker says in a jam while their purse is shut is fetched afterwards, and is in their own file."""

from pathlib import Path
from unittest.mock import patch

import pytest

from micmesh.events import is_nameless
from micmesh.gateway.playout.purser import Purser
from micmesh.lab.simulator.world import STARTED_AT
from tests.gateway.spoken_meeting import Script, by_stream, fates, play

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

_SPENDS_ALL = -1e6  # as a chance of a turn


def test_they_are_in_that_talkers_file(tmp_path: Path) -> None:
    """PU2. No head's word comes in the jam, and the first talker's purse shuts as it begins."""
    script = Script(3)
    script.order("open", 2.5)
    script.say("their only turn before it", 0, 2.5, 1.2)
    script.say("another's turn", 1, 4, 1)
    jam_s = script.now_s
    script.strike(do="radio", kbps=140, for_s=8)
    script.say("the other goes on", 1, 3, 0.4)
    speaks_s = script.now_s
    script.say("their words in the jam", 0, 2, 14)
    script.order("close", 15)
    count, first_plan_ids = Purser.count, list[int]()

    def count_with_no_head(purser: Purser, purse, version, *rest):
        first_plan_ids.append(purser._plan_id)
        if purser._plan_id != first_plan_ids[0] or not jam_s < version.captured_at - STARTED_AT < jam_s + 8:
            return count(purser, purse, version, *rest)
        with patch.multiple(Purser, _as_judged=lambda *_: None, _without_a_frame=lambda *_: _SPENDS_ALL):
            return count(purser, purse, version, *rest)

    with patch.object(Purser, "count", count_with_no_head):
        scene, history = play(script, tmp_path, nodes=6, size_m=[6, 5, 3], rt60_s=0.35, layout="boardroom")
    before, _, _, in_the_jam = fates(script, scene, history)
    own = max(before.files, key=before.files.__getitem__)
    assert in_the_jam.files.get(own, 0) > 0.75
    live = (frames for stream, frames in by_stream(history).items() if not is_nameless(stream))
    assert any(frames[-1].captured_at < STARTED_AT + speaks_s for frames in live), "no purse was shut"
