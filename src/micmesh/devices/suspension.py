"""Tells that the machine has been suspended. Its clocks stood still meanwhile, so all that a node holds is misdated."""

import time

_LEAST_S = 0.005


class SuspensionWatch:
    """Only CLOCK_BOOTTIME counts a suspension. In this order, a stall between two readings does not pass for one."""

    def __init__(self) -> None:
        awake_s = time.clock_gettime(time.CLOCK_MONOTONIC)
        self._slept_s = time.clock_gettime(time.CLOCK_BOOTTIME) - awake_s

    def has_slept(self) -> bool:
        return (
            time.clock_gettime(time.CLOCK_BOOTTIME) - time.clock_gettime(time.CLOCK_MONOTONIC)
            > self._slept_s + _LEAST_S
        )
