"""Tells senders that are late from a queue, so that no wrong clock or slipped sound keeps a room degraded for good.

A queue that never drains is full and drops signals, or else it wanders. A delay that does neither is the senders' own.
A radio drops signals too, so loss does not count while round trips, which no clock can spoil, show that nothing queues.
"""

import math
from collections import deque

_STANDS_FOR_S = 12.0
_WANDERS_S = 0.01
_DROPPING_SHARE, _MEMORY_SIGNALS = 0.1, 128
_LONGEST_LOSS_SLOTS = 48  # a longer gap is an absence
_CLEAR_FOR_S = 5.0  # after a quick round trip
_LEEWAY = 1.5  # the allowance falls with the delay, but not with its jitter


class StandingDelay:
    def __init__(self, least_s: float) -> None:
        """A delay under `least_s` does no harm, and gets no allowance."""
        self._least_s = least_s
        self._allowance_s = self._dropped_share = 0.0
        self._delays_s = deque[float](maxlen=3)
        self._stands_at_s, self._since_s = math.inf, math.inf
        self._clear_until_s = -math.inf

    def hear(self, missed: int) -> None:
        """A signal has come, after so many of its sender's that did not."""
        if 0 <= missed < _LONGEST_LOSS_SLOTS:
            kept = 1 - 1 / _MEMORY_SIGNALS
            self._dropped_share = kept * (1 - (1 - self._dropped_share) * kept**missed)

    def hear_quick_answer(self, at_s: float) -> None:
        """A round trip has taken less time than the signals seem to take one way."""
        self._clear_until_s = at_s + _CLEAR_FOR_S

    @property
    def drops_most(self) -> bool:
        return self._dropped_share > 0.5

    def forget(self) -> None:
        self._allowance_s, self._stands_at_s = 0.0, math.inf

    def allowance_s(self, queue_s: float, transit_s: float, now_s: float) -> float:
        """How much of what seems a queue is none. `transit_s` is the rest of the signals' delay."""
        self._delays_s.append(queue_s + transit_s)
        delay_s = min(self._delays_s)
        is_dropping = self._dropped_share > _DROPPING_SHARE and now_s > self._clear_until_s
        if is_dropping or delay_s - transit_s - self._allowance_s < self._least_s:
            self._stands_at_s = math.inf
        elif abs(delay_s - self._stands_at_s) > _WANDERS_S:
            self._stands_at_s, self._since_s = delay_s, now_s
        elif now_s > self._since_s + _STANDS_FOR_S:
            self._allowance_s, self._since_s = queue_s, now_s
        self._allowance_s = 0.0 if is_dropping else min(self._allowance_s, max(_LEEWAY * queue_s, 0.0))
        return min(self._allowance_s, max(queue_s, 0.0))
