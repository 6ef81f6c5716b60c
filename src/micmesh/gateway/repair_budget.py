"""A token bucket of airtime for the repairs that can wait, which shrinks while the round trip shows a queue."""

import math

from micmesh.protocol.air_meter import AirMeter
from micmesh.protocol.retransmit import RttEstimator

_CEILING_KBPS = 3400  # of all traffic together
_LEAST_KBPS = 400
_MOST_KBPS = 2400
_CONGESTED_KBPS = 150
_REGAINED_KBPS_A_SECOND = 1500  # a burst of its own makes a queue too, and must not cost it seconds
_BURST_BYTES = 3000  # a burst queues ahead of live frames: this is 6 ms of the channel
_MOST_DEBT_S = 1.0  # late frames go to the keepers at once, whatever is left, and no queue holds them for longer
_UNREPORTED_S = 0.8  # until the nodes have sent a whole batch at new rates, reported it, and it has been measured
_LULL_S = 4.0  # a queue that comes back sooner has the same cause
_BYTES_PER_KBIT = 125


class RepairBudget:
    def __init__(self) -> None:
        self.rtt = RttEstimator()
        self.meter = AirMeter()
        self.is_short = False  # repairs have been using all that they may
        self.live_kbps = 0.0  # all traffic but repairs
        self._latest_kbps = 0.0  # its last measure: a rise is believed at once
        self._congestion_level = 0
        self._rising_until_s, self._rising_to_kbps = -math.inf, math.inf
        self._left = 0, -math.inf, math.inf  # the last level that it rose from, when, and the live traffic then
        self._use = 0.0
        self._bearable_kbps = float(_MOST_KBPS)  # halves while there is a queue, since the channel may have shrunk
        self._first_cut_kbps, self._was_congested = 0.0, False
        self._congested_from_s = self._congested_at_s = -math.inf
        self._free_at_s = -math.inf
        self._measured_at_s = -math.inf
        self._sent_bytes = 0
        self._spent_bytes = 0

    @property
    def free_at_s(self) -> float:
        """When the next repair may go."""
        return max(self._free_at_s - _BURST_BYTES / self._bytes_per_s, self.meter.free_at_s)

    @property
    def is_jammed(self) -> bool:
        """The queue has outlasted every cut, so it is the channel that is narrow, and not a burst of repairs."""
        return self.rtt.is_congested and self._bearable_kbps <= _CONGESTED_KBPS

    def congested_for_s(self, now_s: float) -> float:
        """For how long there has been a queue, but for lulls. Zero if there is none, nor has lately been."""
        return now_s - self._congested_from_s if now_s < self._congested_at_s + _LULL_S else 0.0

    def spend(self, size: int, now_s: float) -> None:
        """Counts a repair and its answers. A negative size gives back what was set aside and not needed."""
        self._spent_bytes += size
        self._free_at_s = min(max(self._free_at_s, now_s) + size / self._bytes_per_s, now_s + _MOST_DEBT_S)

    def follow(self, congestion_level: int, now_s: float) -> None:
        """When the level falls, live traffic rises before anyone can report it.

        Repairs themselves make the level swing, so a level that was left a moment ago is expected to cost as it did.
        """
        if congestion_level < self._congestion_level:
            level, left_at_s, kbps = self._left
            is_back = level == congestion_level and now_s < left_at_s + _LULL_S
            self._rising_until_s, self._rising_to_kbps = now_s + _UNREPORTED_S, kbps if is_back else math.inf
        elif congestion_level > self._congestion_level and self._measured_at_s >= self._rising_until_s:
            self._left = self._congestion_level, now_s, max(self.live_kbps, self._latest_kbps)
        self._congestion_level = congestion_level

    def measure(self, nodes_kbps: int, sent_bytes: int, now_s: float) -> None:
        """From what the nodes report and all that the gateway has sent, less repairs, which both of them include."""
        if (span_s := now_s - self._measured_at_s) >= 0.2:
            own_kbps = (sent_bytes - self._sent_bytes - self._spent_bytes) / _BYTES_PER_KBIT / span_s
            self._use += 0.5 * (min(self._spent_bytes / span_s / self._bytes_per_s, 1) - self._use)
            self.is_short = self._use > (0.35 if self.is_short else 0.6)
            self._latest_kbps = nodes_kbps + own_kbps
            self.live_kbps += 0.4 * (self._latest_kbps - self.live_kbps)
            self._adapt(span_s)
            if self.rtt.is_congested:
                if not self.congested_for_s(now_s):
                    self._congested_from_s = now_s
                self._congested_at_s = now_s
            self._measured_at_s, self._sent_bytes, self._spent_bytes = now_s, sent_bytes, 0

    def _adapt(self, span_s: float) -> None:
        """One queue brings several cuts before it drains, so the rate then doubles back to the first (slow start)."""
        kbps, was_congested, self._was_congested = self._bearable_kbps, self._was_congested, self.rtt.is_congested
        if self.rtt.is_congested:
            self._bearable_kbps = max(kbps / 2, _CONGESTED_KBPS)
            self._first_cut_kbps = self._first_cut_kbps if was_congested else self._bearable_kbps
        else:
            regained_kbps = max(kbps + _REGAINED_KBPS_A_SECOND * span_s, min(2 * kbps, self._first_cut_kbps))
            self._bearable_kbps = min(regained_kbps, _MOST_KBPS)

    @property
    def _bytes_per_s(self) -> float:
        return _BYTES_PER_KBIT * self.spare_kbps

    @property
    def spare_kbps(self) -> float:
        """How much air repairs may use."""
        expected_kbps = 0.0 if self._measured_at_s >= self._rising_until_s else self._rising_to_kbps
        spare_kbps = _CEILING_KBPS - max(self.live_kbps, self._latest_kbps, expected_kbps)
        return min(max(spare_kbps, _LEAST_KBPS), self._bearable_kbps)
