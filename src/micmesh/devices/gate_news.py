"""A bridged node tells its bridge when it listens, so that its device obeys the very orders that it does."""

import math
import os
import struct
from contextlib import suppress

from micmesh.devices.bridged_sound import host_s
from micmesh.orders.spans import Moment

# By `host_s`: when it was told, the last span of listening, and from when sound is needed.
# Then the leader's date less `host_s`, or NaN, and its order's label.
_NEWS = struct.Struct("<5d41p")
_NEWS_LASTS_S = 3.0
_REPEAT_EVERY_S = 0.5
_NEVER = -math.inf, -math.inf


class GateNews:
    def __init__(self, fileno: int) -> None:
        os.set_blocking(fileno, False)
        self._fileno = fileno
        self._told: tuple[Moment | None, str] = None, ""
        self._due_s = -math.inf

    def tell(self, span: Moment | None, needed_from_s: float, gateway_ahead_s: float | None, label: str) -> None:
        if (now_s := host_s()) > self._due_s or (span, label) != self._told:
            times_s = now_s if span else -math.inf, *(span or _NEVER), needed_from_s
            news = _NEWS.pack(*times_s, math.nan if gateway_ahead_s is None else gateway_ahead_s, label.encode())
            with suppress(BlockingIOError, BrokenPipeError):
                os.write(self._fileno, news)
                self._told, self._due_s = (span, label), now_s + _REPEAT_EVERY_S


class GateWatch:
    """The bridge's end. It reads the pipe whenever it is asked, so a bridge that has hung gives no stale order."""

    def __init__(self, fileno: int) -> None:
        os.set_blocking(fileno, False)
        self._fileno = fileno
        self._told_at_s, self._span, self.needed_from_s = -math.inf, _NEVER, -math.inf
        self.label = ""
        self.gateway_ahead_s: float | None = None

    def span(self, now_s: float) -> Moment | None:
        """None unless the node has told it lately."""
        with suppress(BlockingIOError):
            while len(data := os.read(self._fileno, 100 * _NEWS.size)) >= _NEWS.size:
                news = _NEWS.unpack(data[-_NEWS.size :])
                self._told_at_s, start_s, stop_s, self.needed_from_s, ahead_s, label = news
                self.gateway_ahead_s = None if math.isnan(ahead_s) else ahead_s
                self.label = label.decode(errors="replace")
                self._span = start_s, stop_s
        return self._span if now_s < self._told_at_s + _NEWS_LASTS_S else None
