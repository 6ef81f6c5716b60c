"""A new stream opens with backfill from before its birth."""

from itertools import takewhile

from micmesh.dsp.primitives.units import SLOT_S
from tests.gateway.stories import delay_s, frames_of, trial


def test_a_stream_opens_with_its_references_recent_audio_and_is_then_live() -> None:
    frames = frames_of(trial(loss=0.05))
    for stream in {frame.stream for frame in frames}:
        own = [frame for frame in frames if frame.stream == stream]
        backfill = list(takewhile(lambda frame: frame.degraded and delay_s(frame) > 0.25, own))
        assert 1 < len(backfill) * SLOT_S < 3
        assert not any(frame.lost for frame in backfill)
        assert max(map(delay_s, own[len(backfill) :])) < 0.35
