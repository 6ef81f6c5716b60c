"""When each node's signal usually reaches a head, counted from the end of its slot.

It is learned, so a head knows when to look and what is overdue whatever the radio's rate, delay and jitter.
"""

from collections.abc import Mapping

_LEAST_S = 0.003
_OVERDUE_SPREADS = 6.0


class ArrivalEstimator:
    def __init__(self) -> None:
        self.turns_s: Mapping[int, float] = {}  # of the nodes that are listened to
        self.usual_s: dict[int, float] = {}  # of those that have been heard
        self.spread_s = 0.002
        self._queued_s = 0.0  # how much later than usual the last signal was

    @property
    def transit_s(self) -> float:
        """One hop over an empty channel."""
        return max(min(self.usual_s.values()), _LEAST_S)

    @property
    def round_trip_s(self) -> float:
        return 2 * (self.transit_s + self._queued_s)

    @property
    def all_in_s(self) -> float:
        return max(self.usual_s.values())

    @property
    def margin_s(self) -> float:
        """A signal that is later than usual by more than this is most likely lost."""
        return max(_OVERDUE_SPREADS * self.spread_s, _LEAST_S) + self._queued_s

    def expect(self, turns_s: Mapping[int, float]) -> None:
        """A node whose turn has moved is expected that much sooner or later."""
        kept = self.usual_s.keys() & turns_s.keys()
        self.usual_s = {node: self.usual_s[node] + turns_s[node] - self.turns_s[node] for node in kept}
        self.turns_s = turns_s

    def note(self, node: int, came_s: float) -> None:
        error_s = came_s - self.usual_s.setdefault(node, came_s)
        self._queued_s = max(error_s - 2 * self.spread_s, 0)
        limit_s = 4 * self.spread_s + _LEAST_S  # one stall must not make the next slots late
        self.usual_s[node] += min(error_s, limit_s) / 8
        self.spread_s += (min(abs(error_s), limit_s) - self.spread_s) / 128
