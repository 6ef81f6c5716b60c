"""The wait that all of a room's sound has had before its nodes get it, as behind a bridge. See journal/bridge.md."""

import math

_LEAST_S = 0.02  # the budget has room for a shorter one
_RISE = 0.025  # seconds a second


class RoomWait:
    """The lower envelope of what the nodes say of their own lateness, so no few of them can raise it."""

    def __init__(self) -> None:
        self.wait_s = 0.0
        self._least_s, self._at_s = math.inf, -math.inf

    def note(self, late_ms: int, at_s: float) -> None:
        self._least_s = min(late_ms / 1000, self._least_s + _RISE * max(at_s - self._at_s, 0))
        self.wait_s, self._at_s = self._least_s if self._least_s > _LEAST_S else 0.0, at_s
