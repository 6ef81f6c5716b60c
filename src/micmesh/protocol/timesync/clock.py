"""A map between a station's own clock and another count of time: unbroken, rising, and fixed in the near past."""

import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

_SLEW_S = 0.5  # a correction runs out by itself, so that a station that is paused does not overshoot
_KNOTS = 128


class _Knot(NamedTuple):
    local_s: float
    count_s: float
    drift: float  # from here on, counted seconds to a local second, less one


class CountClock:
    def __init__(self, local_s: float, count_s: float, drift: float = 0.0) -> None:
        self.set_at_s = local_s
        self._knots = deque([_Knot(local_s, count_s, drift)], maxlen=_KNOTS)  # newest first

    @property
    def is_seasoned(self) -> bool:
        """It has been steered for so long that it no longer knows how it was set."""
        return len(self._knots) == _KNOTS

    @property
    def knots(self) -> Sequence[tuple[float, float, float]]:
        return self._knots

    def count_s(self, local_s: float) -> float:
        for knot in self._knots if self._knots[-1].local_s <= local_s else ():
            if knot.local_s <= local_s:
                break
        else:
            knot = self._before_the_first()
        return knot.count_s + (local_s - knot.local_s) * (1 + knot.drift)

    def local_s(self, count_s: float) -> float:
        for knot in self._knots if self._knots[-1].count_s <= count_s else ():
            if knot.count_s <= count_s:
                break
        else:
            knot = self._before_the_first()
        return knot.local_s + (count_s - knot.count_s) / (1 + knot.drift)

    def stretch(self, now_s: float) -> tuple[float, float]:
        """For how long it will keep its present drift, and that drift."""
        until_s = math.inf
        for knot in self._knots:
            if knot.local_s <= now_s:
                return until_s - now_s, knot.drift
            until_s = min(until_s, knot.local_s)
        return 0.0, 0.0

    def _before_the_first(self) -> _Knot:
        """The far past has the best drift that is known, and no slew."""
        return self._knots[-1]._replace(drift=self._knots[0].drift) if self.is_seasoned else self._knots[-1]

    def steer(self, now_s: float, drift: float, slew: float) -> None:
        """From now on runs at this drift, and for a moment faster by `slew`."""
        count_s = self.count_s(now_s)
        if self._knots[0].local_s > now_s and len(self._knots) > 1:
            self._knots.popleft()
        self._knots.appendleft(_Knot(now_s, count_s, drift + slew))
        self._knots.appendleft(_Knot(now_s + _SLEW_S, count_s + _SLEW_S * (1 + drift + slew), drift))
