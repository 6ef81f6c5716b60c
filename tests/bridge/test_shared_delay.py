"""The bridge dates sound by its arrival, and puts devices in step by the sound. Neither shows a delay that all have."""

import pytest

from micmesh.dsp.primitives.units import RATE_HZ
from tests.bridge.table import Phone, Table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN37, WK40: a delay that all phones share is not seen")
def test_phones_that_are_all_late_alike_are_dated_as_a_node_beside_them_would_be():
    table = Table(*(Phone(seat, 0.08) for seat in range(3))).run_until(6)
    assert all(abs(it.lag(4)) < 0.02 * RATE_HZ for it in table.phones)
