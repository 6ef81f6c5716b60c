"""How much of the channel the gateway may use for what is not urgent, and how long an answer takes."""

import math

_CEILING_KBPS = 3100  # for the nodes' live traffic and the gateway's repairs together; its live traffic is on top
_LEAST_KBPS = 250
_MOST_KBPS = 1500
_BURST_BYTES = 3000  # a burst queues ahead of live frames: this is 6 ms of the channel
_CROWDED_ROUND_TRIP_S = 0.06


class Air:
    def __init__(self) -> None:
        self.round_trip_s = 0.012
        self.nodes_kbps = 0
        self._spread_s = 0.002
        self._free_at_s = -math.inf

    @property
    def patience_s(self) -> float:
        """Nearly every answer that comes at all comes within this."""
        return self.round_trip_s + 2 * self._spread_s

    @property
    def free_at_s(self) -> float:
        """When the next repair may go."""
        return self._free_at_s - _BURST_BYTES / self._bytes_per_s

    def spend(self, size: int, now_s: float) -> None:
        """A negative size gives back what was set aside for an answer that turned out small."""
        self._free_at_s = max(self._free_at_s, now_s) + size / self._bytes_per_s

    def timed(self, round_trip_s: float) -> None:
        error_s = min(round_trip_s, 3 * self.patience_s, 0.4) - self.round_trip_s
        self.round_trip_s += error_s / 16
        self._spread_s += (abs(error_s) - self._spread_s) / 16

    @property
    def _bytes_per_s(self) -> float:
        spare_kbps = 0 if self.round_trip_s > _CROWDED_ROUND_TRIP_S else _CEILING_KBPS - self.nodes_kbps
        return 125 * min(max(spare_kbps, _LEAST_KBPS), _MOST_KBPS)
