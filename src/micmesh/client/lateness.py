"""Marks a frame `late` that has grown old since it left the proxy: on the network, or while its reader was busy.

No server can know of that time. The room's clock need not be the client's, so the quickest frame of each gateway is
taken to have come in no time. That makes a frame seem a little younger than it is. So for one that was surely held up,
the client's own date decides a close case. The mark is outside the digest.
"""

import math

from msgspec.structs import replace

from micmesh.events import Event, Frame
from micmesh.terms import term_of

_DEADLINE_S = 0.25
_MOST_DRIFT = 0.001  # of the two clocks, each of which NTP may slew by 500 ppm
_CLOSE_SHARE = 0.25  # of the time for which a frame was held up


class LateMarker:
    """For one room's events, in the order in which they are handed to their reader."""

    def __init__(self) -> None:
        self._term = 0
        self._ahead_s = math.inf  # this clock is at most so far ahead of that gateway's
        self._heard_at_s = 0.0

    def marked(self, event: Event, now_s: float, unix_s: float) -> Event:
        """Returns the event as its reader is to have it now. `now_s` is by any steady clock."""
        if not isinstance(event, Frame) or event.late:
            return event
        if (term := term_of(event.stream)) != self._term:
            self._term, self._ahead_s = term, math.inf
        drift_s = _MOST_DRIFT * (now_s - self._heard_at_s)
        self._ahead_s, self._heard_at_s = min(self._ahead_s + drift_s, now_s - event.emitted_at), now_s
        rooms_now = now_s - self._ahead_s  # at least
        close_s = _CLOSE_SHARE * (rooms_now - event.emitted_at)
        rooms_now = min(max(unix_s, rooms_now), rooms_now + close_s)
        if rooms_now - event.captured_at > _DEADLINE_S:
            return replace(event, late=True)
        return event
