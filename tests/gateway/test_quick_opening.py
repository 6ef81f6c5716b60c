"""A meeting that opens just after another finds its talkers as soon as any other (TK4)."""

import math

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_owed_sound import times_by_talker


@pytest.mark.slow
def test_its_second_talkers_stream_does_not_go_back_over_the_first_ones_turn() -> None:
    with StubbedRoom(talkers=1) as room:
        staff = listening_from_boot(room)
        room.cast.append(ScriptedTalker(9.5, math.inf, math.inf))
        room.run(6)
        staff.close()
        room.run(0.5)
        staff.open()
        room.run(12)
        _, first_s, second_s = sorted(map(min, times_by_talker(room)))
        assert first_s < 6.8 and second_s > 8.5
