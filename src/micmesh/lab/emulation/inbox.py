"""Datagrams on their way to one station. The channel decides each arrival ahead of time, and they wait here for it."""

import math
from bisect import bisect_right
from itertools import accumulate
from operator import itemgetter
from typing import TypeAlias

from micmesh.lab.emulation.equipment import ClockModel
from micmesh.protocol.station import Arrival

RECEIVE_BUFFER_BYTES = 200_000
_WAKE_GRID_S = 0.001  # urgent datagrams that arrive within one of these share a wake-up

Delivery: TypeAlias = tuple[float, float, bool, bytes]  # true arrival, its stamp, whether it is urgent, the datagram
_arrival_s = itemgetter(0)


def on_wake_grid(arrives_s: float) -> float:
    return (math.floor(arrives_s / _WAKE_GRID_S) + 1) * _WAKE_GRID_S


class Inbox:
    def __init__(self, clock_model: ClockModel) -> None:
        self.deliveries: list[Delivery] = []
        self.patience_s = 0.0
        self._clock_model = clock_model
        self._taken_at_s = -math.inf

    def is_patient_at(self, true_s: float) -> bool:
        """Whether a step at that time would get nothing, unless something urgent has come."""
        return true_s < self._taken_at_s + self.patience_s

    def take(self, true_s: float) -> list[Arrival]:
        """Those that have arrived by then, stamped on the station's clock."""
        if self.is_patient_at(true_s) and true_s < self.rings_at_s():
            return []
        self._taken_at_s = true_s
        self.deliveries.sort(key=_arrival_s)
        count = bisect_right(self.deliveries, true_s, key=_arrival_s)
        if not count:
            return []
        arrived = self.deliveries[:count]
        del self.deliveries[:count]
        # Over the second or so that they span, a clock is straight to nanoseconds.
        first_s = arrived[0][0]
        first_local_s = self._clock_model.local_s(first_s)
        rate = self._clock_model.local_s(first_s + 1) - first_local_s
        return [Arrival(datagram, first_local_s + rate * (stamp_s - first_s)) for _, stamp_s, _, datagram in arrived]

    def rings_at_s(self) -> float:
        """The true time at which the next urgent one wakes the station."""
        urgent_s = [arrives_s for arrives_s, _, urgent, _ in self.deliveries if urgent]
        return on_wake_grid(min(urgent_s)) if urgent_s else math.inf

    def overflow(self) -> None:
        """Drops what a socket that nobody was reading would have: the newest."""
        filled = list(accumulate(len(datagram) for *_, datagram in self.deliveries))
        del self.deliveries[bisect_right(filled, RECEIVE_BUFFER_BYTES) :]
