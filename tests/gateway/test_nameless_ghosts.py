"""A nameless stream is for speech, and the tracker takes some noises for that."""

import pytest

from micmesh.events import is_nameless
from tests.gateway.spoken_meeting import Script, by_stream, play


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="VN3: the tracker is as sure of a noise as of a word")
def test_clatter_in_a_silent_room_gets_no_nameless_stream(tmp_path) -> None:
    script = Script(1)
    script.say("private", 0, 1)
    script.order("open", 30)
    _, history = play(script, tmp_path, nodes=8, talkers=2, size_m=[6, 5, 3], layout="boardroom", clatter_per_min=60)
    assert not [*filter(is_nameless, by_stream(history))]
