"""A new stream opens with backfill from before its birth."""

from itertools import takewhile
from unittest.mock import PropertyMock, patch

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.coordinator.load_shedding import LoadShedder
from micmesh.protocol.messages.groups import Shortage
from micmesh.protocol.timing import DEADLINE_S
from tests.gateway.stories import delay_s, frames_of, trial


def test_a_stream_opens_with_its_references_recent_audio_and_is_then_live() -> None:
    frames = frames_of(trial(loss=0.05))
    for stream in {frame.stream for frame in frames}:
        own = [frame for frame in frames if frame.stream == stream]
        backfill = list(takewhile(lambda frame: frame.degraded and delay_s(frame) > 0.25, own))
        assert 1 < len(backfill) * SLOT_S < 3
        assert not any(frame.lost for frame in backfill)
        assert max(map(delay_s, own[len(backfill) :])) < 0.35


@pytest.mark.parametrize("nodes", [6, 12])
def test_a_stream_of_a_starved_room_is_soon_past_its_first_words(nodes: int) -> None:
    with patch.object(LoadShedder, "shortage", PropertyMock(return_value=Shortage.STARVED)):
        frames = frames_of(trial(nodes=nodes, loss=0))
    for stream in {frame.stream for frame in frames}:
        own = [frame for frame in frames if frame.stream == stream]
        late = [frame for frame in own[:60] if delay_s(frame) > DEADLINE_S]
        assert len(late) > 20
        assert late[-1].emitted_at - own[0].emitted_at < 2.5 * SLOT_S
