"""The gate mutes a stream between its talker's turns, with no click and no clipped onset."""

import numpy as np
import pytest

from micmesh.common import Samples
from micmesh.events import Frame, to_audio
from micmesh.gate import Gate


def gains(actives: list[float]) -> Samples:
    """(frame, sample), as a steady signal comes out."""
    gate, steady = Gate(), to_audio(np.full(1024, 0.5))
    frames = [Frame("aspen", "1", 0, 1, (0,), (), 0, False, False, 1024, "", 0, 0, steady, each) for each in actives]
    muted = [out for frame in frames for out in gate.push(frame)] + gate.flush()
    return 2 * np.array([frame.waveform for frame in muted])


def test_the_gate_is_open_before_speech_and_through_its_echo_and_moves_smoothly() -> None:
    out = gains([0.1] * 5 + [0.9] * 2 + [0.1] * 8)
    assert out.min(axis=1).tolist() == [0] * 3 + [pytest.approx(0, abs=0.001)] + [1] * 7 + [0] * 4
    assert not out[:3].any() and not out[12:].any()
    assert np.abs(np.diff(out.ravel())).max() < 0.025


def test_a_frame_that_no_head_judged_passes_untouched() -> None:
    assert (gains([0.5] * 3) == 1).all()
