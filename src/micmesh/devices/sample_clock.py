"""A node's clock is its sample clock, but a host can read only its own. This maps the one onto the other.

Audio is handed over late by a varying amount and never early, just as beacons are. So the same fit serves: a line
along the quickest deliveries, which the clock follows by slewing.
"""

import math

from micmesh.dsp.units import RATE_HZ
from micmesh.mesh.roomtime.clock import RoomClock
from micmesh.mesh.roomtime.edge import Edge

_STEER_EVERY_S = 0.5
_SLEW_OVER_S = 1.0
_SLIP_S = 0.002  # a larger error is not drift: the card has dropped samples, or made some up
_OVERDUE_S = 0.005
_PATIENCE_S = 1.0


class SampleClock:
    """Does no I/O: every host time is given to it."""

    def __init__(self, host_s: float) -> None:
        self.slips = 0
        self._edge = Edge(host_s, -host_s)
        self._clock = RoomClock(host_s, 0.0)
        self.delivered = 0
        self._skipped = 0  # sample numbers given to no sample, so that a slip does not move the clock
        self._steered_s = host_s
        self._overdue_since_s = math.inf
        self._best_overdue_s = math.inf

    def local_s(self, host_s: float) -> float:
        return self._clock.room_s(host_s)

    def drift_ppm(self, host_s: float) -> float:
        return 1e6 * self._edge.drift(host_s)

    def deliver(self, samples: int, host_s: float) -> int:
        """Takes note that so many more samples have come, and returns the number of the first."""
        self.delivered += samples
        lead_s = self.delivered / RATE_HZ - host_s
        self._edge.add(host_s, lead_s)
        self._watch_for_loss(host_s, self._edge.lead_s(host_s) - lead_s)
        if host_s >= self._steered_s + _STEER_EVERY_S:
            self._steer(host_s)
        return self.delivered + self._skipped - samples

    def _watch_for_loss(self, host_s: float, overdue_s: float) -> None:
        """Samples that were merely held up catch up. If they stay behind, some were dropped."""
        self._best_overdue_s = min(self._best_overdue_s, overdue_s)
        if overdue_s < _OVERDUE_S:
            self._overdue_since_s, self._best_overdue_s = math.inf, math.inf
        elif self._overdue_since_s == math.inf:
            self._overdue_since_s = host_s
        elif host_s > self._overdue_since_s + _PATIENCE_S:
            self._edge = Edge(host_s, self._edge.lead_s(host_s) - self._best_overdue_s)
            self._overdue_since_s, self._best_overdue_s = math.inf, math.inf

    def _steer(self, host_s: float) -> None:
        self._steered_s = host_s
        error_s = host_s + self._edge.lead_s(host_s) + self._skipped / RATE_HZ - self.local_s(host_s)
        if abs(error_s) > _SLIP_S:
            self._skipped -= round(error_s * RATE_HZ)
            self.slips += 1
            error_s = 0.0
        self._clock.steer(host_s, self._edge.drift(host_s), error_s / _SLEW_OVER_S)
