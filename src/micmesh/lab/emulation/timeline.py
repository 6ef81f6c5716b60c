"""Virtual time: a clock that jumps from one scheduled action to the next."""

import heapq
import itertools
from collections.abc import Callable


class Timeline:
    def __init__(self, now_s: float) -> None:
        self.now_s = now_s
        self._agenda: list[tuple[float, int, Callable[[], object]]] = []
        self._order = itertools.count()

    def at(self, time_s: float, action: Callable[[], object]) -> None:
        """Actions for the same moment run in the order in which they were scheduled."""
        heapq.heappush(self._agenda, (max(time_s, self.now_s), next(self._order), action))

    def run_until(self, time_s: float) -> None:
        while self._agenda and self._agenda[0][0] <= time_s:
            self.now_s, _, action = heapq.heappop(self._agenda)
            action()
        self.now_s = max(self.now_s, time_s)
