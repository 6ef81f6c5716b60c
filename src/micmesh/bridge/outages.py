"""The times of which no device's sound has come promptly. Only for those is a backlog wanted.

A device that alone was out of reach may have been out of the room, and the others have heard what was said there.
"""

import math
from collections import deque

from micmesh.orders.spans import Moments

KEPT_S = 120  # by a device
PROMPT_S = 5.0  # sound that is no older is wanted in any case
_LEAST_OUTAGE_S = 0.5


class Outages:
    def __init__(self) -> None:
        self._heard = deque[tuple[float, float]]()  # in order, and apart

    def note_heard(self, start_s: float, stop_s: float) -> None:
        if self._heard and start_s < self._heard[-1][1] + _LEAST_OUTAGE_S:
            start_s, stop_s = self._heard[-1][0], max(stop_s, self._heard.pop()[1])
        self._heard.append((start_s, stop_s))
        if self._heard[0][1] < stop_s - KEPT_S:
            self._heard.popleft()

    def first_wanted_s(self, now_s: float, start_s: float, stop_s: float = math.inf) -> float:
        """The first moment of an outage in that span, or else the oldest that is prompt."""
        unheard = Moments([(max(start_s, now_s - KEPT_S), min(stop_s, now_s - PROMPT_S))]) - self._heard
        return next((at_s for at_s, _ in unheard), now_s - PROMPT_S)
