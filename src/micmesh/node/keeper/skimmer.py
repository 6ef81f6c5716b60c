"""A node that keeps no frames reads at most one of the gateway's announcements a second, while they bring no news.

Checking a signature costs a spare node more than sketching a second of sound. So the others are set aside unchecked.
They are opened after all if the gateway falls silent or a successor asks, so every node still knows the very last.
"""

import math
from collections import deque
from collections.abc import Iterator
from contextlib import suppress

from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Message, ReplicaSet, Takeover
from micmesh.protocol.station import Arrival
from micmesh.protocol.timing import REPLICA_SET_EVERY_S

_SILENT_S = 1.8 * REPLICA_SET_EVERY_S  # a link refuses what is two seconds old
_MOST_SET_ASIDE, _REMEMBERED = 8, 32


def _gist(it: ReplicaSet) -> tuple[object, ...]:
    return it.term, it.keepers, it.former, it.offer_round, it.wants_copies, it.inherited, it.progress.time_base


class Skimmer:
    def __init__(self, me: int) -> None:
        self.may_skim = False
        self.reads_one_in = 4
        self._me = me
        self._seen = deque[bytes](maxlen=_REMEMBERED)  # since the replay filter never sees those that are skipped
        self._last: ReplicaSet | None = None
        self._read_at_s = -math.inf
        self._set_aside: list[Arrival] = []
        self._highest = 0  # of their numbers

    def sets_aside(self, message: Message, arrival: Arrival) -> bool:
        """For `Link.passes_over`."""
        last = self._last
        if type(message) is not ReplicaSet:
            return False
        if arrival.datagram in self._seen:
            return True
        self._seen.append(arrival.datagram)
        read_every_s = (self.reads_one_in - 0.3) * REPLICA_SET_EVERY_S
        if not (self.may_skim and last and 0 < arrival.at_s - self._read_at_s < read_every_s):
            return False
        needs_more = not 0 < last.progress.needed_from_slot <= message.progress.needed_from_slot
        is_news = needs_more or _gist(message) != _gist(last) or self._me in last.keepers + last.former
        if is_news or len(self._set_aside) == _MOST_SET_ASIDE:
            return False
        self._highest = max(self._highest * bool(self._set_aside), message.number)
        self._set_aside.append(arrival)
        return True

    def note_read(self, announcement: ReplicaSet, at_s: float) -> int:
        """Returns how many it has thereby skipped."""
        skipped, self._set_aside = self._set_aside, []
        self._last, self._read_at_s = announcement, at_s
        return len(skipped)

    def must_catch_up(self, message: Message) -> bool:
        """Before that message. Only a later announcement of the same term makes those that were set aside needless."""
        if isinstance(message, ReplicaSet):
            return self._last is not None and (message.term != self._last.term or message.number < self._highest)
        return isinstance(message, Takeover)

    def catch_up(self, link: Link, now_s: float = math.inf) -> Iterator[Heard]:
        """Those that were set aside, unless the gateway was still announcing at that time."""
        if self._set_aside and now_s > self._set_aside[-1].at_s + _SILENT_S:
            arrivals, self._set_aside = self._set_aside, []
            for arrival in arrivals:
                self._last = None
                with suppress(ValueError):
                    self._seen.remove(arrival.datagram)
                yield from filter(None, [link.open(arrival)])
