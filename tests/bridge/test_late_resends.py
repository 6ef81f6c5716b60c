"""Sound that a device sends again is kept, also if it is too late to be used live."""

import numpy as np
import pytest

from micmesh.bridge.intake import Intake


@pytest.mark.parametrize("late_blocks", [2, 7, 28])
def test_a_block_that_was_asked_for_again_reaches_the_tape(late_blocks):
    intake, blocks = Intake(16_000), np.random.default_rng(0).normal(0, 0.1, (40, 160)).astype(np.float32)
    for at, number in sorted((it + late_blocks * (it == 10), it) for it in range(40)):
        intake.take(160 * number, blocks[number], 0.01 * at)
    assert not np.isnan(intake.tape.read(1600, 1.0, 160)).any()
