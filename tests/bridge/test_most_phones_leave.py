"""The phones that stay on the table are the only record of the meeting."""

import numpy as np
import pytest

from micmesh.dsp.primitives.units import RATE_HZ
from tests.bridge.table import Phone, Table


@pytest.mark.slow
def test_phones_that_stay_are_heard_when_most_are_carried_out():
    def carried(sound):
        return np.concatenate([sound[: 6 * RATE_HZ], sound[: 26 * RATE_HZ][::-1]])

    staying = Phone(0), Phone(1)
    table = Table(*staying, *(Phone(it, shape=carried) for it in (2, 3, 4))).run_until(12)
    assert [table.status(it).state for it in staying] == ["in_step", "in_step"]
