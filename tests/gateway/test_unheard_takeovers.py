"""A leader that keeps most nodes learns from the archive of a takeover that the radio did not bring it."""

from unittest.mock import patch

import pytest

from micmesh.events import Frame
from micmesh.gateway.twin.judge import Cause
from tests.gateway.test_twins import paired_room

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


@pytest.mark.parametrize("phase_s", [0.0, 0.5, 1.0])  # of the archive's routine looks, which are 1.5 s apart
def test_a_twin_that_takes_over_just_as_it_is_split_off_repeats_under_a_second(phase_s: float) -> None:
    with paired_room(phase_s, loss=0, nodes=7) as (room, causes):
        old = {frame.stream for frame, _ in room.frames}
        room.world.wire.follows_the_radio = True
        with patch("micmesh.gateway.pairing.verdict", return_value=Cause.SILENT):  # on a roll call before the split
            room.strike(do="partition", target="standby", for_s=3)
            room.run(0.1)
        assert causes == ["silent"]
        room.run(7)
        frames = [event for event in room.archived() if isinstance(event, Frame)]
    old_until = max(frame.captured_at for frame in frames if frame.stream in old)
    new_from = min(frame.captured_at for frame in frames if frame.stream not in old)
    assert 0 <= old_until - new_from < 0.8
