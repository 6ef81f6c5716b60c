"""A bridged node's part: it passes on to the gateways what its bridge knows of its device's sound."""

import math
import struct
from collections.abc import Mapping

from micmesh.orders.spans import Moments
from micmesh.protocol.bridging import BridgeNotice
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import ReplicaSet, SignalsRequest, inbox_topic
from micmesh.protocol.messages.bridged import MOST_UNPROVED_SPANS, Testimony
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Remove
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.protocol.timing import SPOOL_S

_FILE = "unproved"  # spans by the gateway's dates, as the spool dates its sound after a reboot
_SPAN = struct.Struct("<2d")
_NO_TOKEN = -1
_REPEAT_EVERY_S = 0.25
_REPEAT_FOR_S = 30.0  # after news. Later it speaks only when a gateway asks for sound.


class Witness:
    """Every time here is on the node's own clock."""

    def __init__(self, link: Link, time: Timekeeper, files: Mapping[str, bytes]) -> None:
        self._term, self._ahead_s = 0, 0.0  # of the last leader that it has heard, and of that one's clock
        self._link = link
        self._time = time
        self._notice: BridgeNotice | None = None
        self._unproved = Moments()
        stored = files.get(_FILE, b"")
        self._stored = Moments(_SPAN.iter_unpack(stored[: len(stored) - len(stored) % _SPAN.size]))
        self._sent_at_s = self._repeat_until_s = -math.inf

    @property
    def gateway_ahead_s(self) -> float | None:
        return self._ahead_s if self._term else None

    def may_confirm(self, label: str) -> bool:
        """Returns whether the stop of that order is safe from any later bridge, as with no bridge or no device."""
        return self._notice is None or self._notice.stopped in (None, label)

    def follow(self, notice: BridgeNotice, now_s: float) -> bool:
        """Returns whether that has news for the gateways."""
        if notice == self._notice:
            return False
        news = Moments(notice.unproved) & [(now_s - SPOOL_S / 2, math.inf)]
        news -= self._unproved
        self._notice = notice
        if news:
            self._unproved |= news
            self._store(news)
            self._sent_at_s, self._repeat_until_s = -math.inf, now_s + _REPEAT_FOR_S
        return bool(news)

    def receive(self, heard: Heard) -> None:
        """Call it before the node answers a request for sound."""
        if heard.sender != GATEWAY_ID:
            return
        match heard.message:
            case ReplicaSet(term=term, progress=progress) if progress.room_s is not None:
                if self._time.locked and progress.time_base == self._time.time_base:
                    self._take_the_clock(term, progress.at - self._time.local_s(progress.room_s), heard.at_s)
            case SignalsRequest():
                self._testify(heard.at_s)

    def step(self, now_s: float) -> float:
        """Returns when to step again."""
        if now_s >= self._repeat_until_s:
            return math.inf
        self._testify(now_s)
        return now_s + _REPEAT_EVERY_S

    def _take_the_clock(self, term: int, ahead_s: float, now_s: float) -> None:
        unstored = Moments() if self._term else self._unproved
        if not self._term:
            self._unproved |= ((start - ahead_s, stop - ahead_s) for start, stop in self._stored)
        if term != self._term and self._unproved:
            self._repeat_until_s = now_s + _REPEAT_FOR_S
        self._term, self._ahead_s = term, ahead_s
        self._store(unstored)
        if self._stored and self._stored.spans[-1][1] < now_s + ahead_s - SPOOL_S:
            self._link.emit(Remove(_FILE))
            self._stored, self._unproved = Moments(), self._unproved & [(now_s - SPOOL_S, math.inf)]

    def _store(self, spans: Moments) -> None:
        """They wait until a leader has given the date."""
        if spans and self._term:
            dated = [(start + self._ahead_s, stop + self._ahead_s) for start, stop in spans]
            self._stored |= dated
            self._link.emit(Append(_FILE, b"".join(_SPAN.pack(*span) for span in dated), _NO_TOKEN))

    def _testify(self, now_s: float) -> None:
        if not (self._unproved and self._time.locked) or now_s < self._sent_at_s + _REPEAT_EVERY_S / 2:
            return
        spans = [(self._time.room_s(start), self._time.room_s(stop)) for start, stop in self._unproved]
        if len(spans) > MOST_UNPROVED_SPANS:  # the oldest become one, which can only withhold more
            last_joined = len(spans) - MOST_UNPROVED_SPANS
            spans[: last_joined + 1] = [(spans[0][0], spans[last_joined][1])]
        self._sent_at_s = now_s
        self._link.send(inbox_topic(GATEWAY_ID), Testimony(tuple(spans)))
