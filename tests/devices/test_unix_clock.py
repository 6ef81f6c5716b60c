"""A gateway's clock counts a suspension, and follows NTP only slowly."""

import time
from unittest.mock import patch

import pytest

from micmesh.devices.unix_clock import UnixClock

RAW, AWAKE, SINCE_BOOT = time.CLOCK_MONOTONIC_RAW, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME


@pytest.mark.parametrize(
    ("awake_s", "since_boot_s", "counted_s"),
    [(12, 27, 27), (11, 11, 11.9988), (13, 13, 12.0012), (12.0006, 12.0006, 12.0006)],
    ids=["a suspension", "a fast slew back", "a fast slew on", "a crystal's error"],
)
def test_what_it_counts_of_twelve_seconds_by_the_crystal(awake_s: float, since_boot_s: float, counted_s: float) -> None:
    clocks = {RAW: 100.0, AWAKE: 101.0, SINCE_BOOT: 150.0}
    with patch.object(time, "clock_gettime", clocks.__getitem__):
        began_at = (clock := UnixClock()).now_s()
        clocks.update({RAW: 112.0, AWAKE: 101 + awake_s, SINCE_BOOT: 150 + since_boot_s})
        assert clock.now_s() - began_at == pytest.approx(counted_s, abs=1e-5)
