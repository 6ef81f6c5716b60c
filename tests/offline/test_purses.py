"""`separate` and `Pipeline` bound a talker's doubtful sound as a gateway does."""

from unittest.mock import patch

import numpy as np
import pytest

import micmesh
from micmesh.dsp.guard.judge import Judge, Verdict
from micmesh.dsp.mwf.network import PASSTHROUGH
from micmesh.dsp.primitives.units import RATE_HZ
from tests.offline.test_library import recorded


@pytest.mark.slow
def test_a_row_takes_no_more_doubtful_sound_than_its_talker_has_paid_for_and_opens_when_they_speak() -> None:
    pipeline, sound = micmesh.Pipeline(rate_hz=RATE_HZ), recorded(RATE_HZ)[:, : 6 * RATE_HZ]

    def energy(turn: float, times: int) -> float:
        """Returns what comes out while every frame is a passthrough with that chance of a turn."""

        def judge(_: Judge, view) -> dict[int, Verdict]:
            return {place.track: Verdict(PASSTHROUGH, turn) for place in view.places}

        with patch.object(Judge, "judge", judge):
            return float(np.square(pipeline.push(np.tile(sound, times))).sum())

    own = energy(1.0, times=1)
    assert 0 < energy(0.35, times=3) < 1.5 * own
    assert energy(1.0, times=1) > own / 2
