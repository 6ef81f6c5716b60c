"""Beacons that are taken together leave a clock's filter as they would one by one."""

from random import Random

import pytest

from micmesh.protocol.timesync.kalman import MinDelayKalman


@pytest.mark.parametrize("step_s", [0, 0.002, -0.004])
def test_the_native_filter_matches_its_reference_though_the_envelope_moves(step_s):
    random, native, reference = Random(0), MinDelayKalman(0, 0), MinDelayKalman(0, 0)
    for batch in range(80):
        times_s = [batch / 2 + it / 64 for it in range(32)]
        readings = [(it, 4e-5 * it + step_s * (it > 10) - random.expovariate(500)) for it in times_s]
        native.add_all(readings)
        for reading in readings:
            reference.add(*reading)
        assert native.offset_s(times_s[-1]) == pytest.approx(reference.offset_s(times_s[-1]), abs=1e-9)
        assert (native.drift_std, native.moved_at_s) == pytest.approx((reference.drift_std, reference.moved_at_s))
    assert (native.moved_at_s > 10) == bool(step_s)
