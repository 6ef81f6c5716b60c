"""In one microphone alone no tracker detects a talker, so its loud sound is taken for speech (CN1)."""

import pytest

from tests.gateway.spoken_meeting import Script, fates, play

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def test_a_word_that_is_said_while_only_one_microphone_is_on_gets_a_stream(tmp_path) -> None:
    script = Script(7)
    script.faults += ({"at_s": 0, "do": "kill", "target": node} for node in (1, 2, 3))
    script.order("open", 2.5)
    script.say("the first word", 0, 1, 4)
    script.order("close", 12)
    scene, history = play(script, tmp_path, nodes=4, size_m=[5, 4, 3], rt60_s=0.3, layout="boardroom")
    assert not [fate for fate in fates(script, scene, history) if fate.in_export < 0.75]
