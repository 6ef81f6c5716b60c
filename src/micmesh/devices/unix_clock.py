"""A gateway's clock: Unix time that never steps, and whose rate is steady enough to follow room time by."""

import time

_MOST_SLEW = 100e-6  # NTP may slew by several per cent, at which a gateway loses room time


class UnixClock:
    """It runs on the machine's crystal, and slowly follows where the system's clock slews.

    It counts a suspension of the machine too, which is then a mere pause.
    """

    def __init__(self) -> None:
        self._raw_s, self._slept_s = time.clock_gettime(time.CLOCK_MONOTONIC_RAW), 0.0
        self._slewed_s = time.clock_gettime(time.CLOCK_MONOTONIC) - self._raw_s
        self.booted_at = 0.0  # in Unix time; add to it to set the clock
        self.booted_at = -self.now_s() + time.time()

    def now_s(self) -> float:
        since_boot_s = time.clock_gettime(time.CLOCK_BOOTTIME)  # first, so that a stall does not pass for sleep
        awake_s, raw_s = time.clock_gettime(time.CLOCK_MONOTONIC), time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        most_s, self._raw_s = _MOST_SLEW * (raw_s - self._raw_s), raw_s
        self._slewed_s += min(max(awake_s - raw_s - self._slewed_s, -most_s), most_s)
        self._slept_s = max(self._slept_s, since_boot_s - awake_s)
        return self.booted_at + raw_s + self._slewed_s + self._slept_s

    def local_s(self, unix_ns: int) -> float:
        age_s = max(time.time_ns() - unix_ns, 0) / 1e9
        return self.now_s() - age_s
