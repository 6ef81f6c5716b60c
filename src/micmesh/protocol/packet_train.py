"""Tells a radio that is slow from one that is full, by the dispersion of a packet train (Dovrolis and others, 2001).

Both delay and drop whatever is sent. But a narrow channel spreads a burst out, and a full queue drops most of it.
"""

import math
from collections import deque

TRAIN_SIGNALS = 8  # a node that is asked for one signal so many times sends its newest as often
_ENOUGH = 6
_WITHIN_S = 0.009  # five signals' spacing at 1.2 Mbps, which is three times what the last congestion level needs
_STEADY_FOR_S, _WANDERS_S = 4.0, 0.01


class PacketTrain:
    def __init__(self) -> None:
        self._delay_s, self._due_at_s = math.inf, math.inf
        self._node: int | None = None
        self._came_at_s = deque[float](maxlen=_ENOUGH)

    def note_delay(self, delay_s: float, now_s: float) -> None:
        """A train takes scarce air, so it is sent only for a delay that stands. Infinity is none that matters."""
        if not abs(delay_s - self._delay_s) < _WANDERS_S:
            self._delay_s, self._due_at_s = delay_s, now_s + _STEADY_FOR_S + delay_s

    def signals_to_ask_of(self, node: int, now_s: float) -> int:
        """One, unless a train is due."""
        if now_s < self._due_at_s:
            return 1
        self._node, self._due_at_s = node, now_s + _STEADY_FOR_S
        return TRAIN_SIGNALS

    def shows_a_wide_channel(self, node: int, at_s: float) -> bool:
        """Takes each repeated signal."""
        if node != self._node:
            return False
        self._came_at_s.append(at_s)
        return len(self._came_at_s) == _ENOUGH and 0 < at_s - self._came_at_s[0] < _WITHIN_S
