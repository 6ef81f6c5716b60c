"""Receiver-driven retransmission, as with RTP's NACKs (RFC 4585): all that heads and gateways share in asking again.

A receiver decides what it lacks and what that is worth. `NackScheduler` says whether it may ask yet, and sends the
NACK. `RttEstimator` gives the timeout. `ChannelSensor` tells a loss from a queue, and a silent peer from a deaf self.
"""

import math
from collections import Counter, deque
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Message, inbox_topic
from micmesh.protocol.timing import RTT_S, TIMEOUT_RTTS

_CONGESTED_RTT_S = 5 * RTT_S
_MEDIAN_STEP, _CLEAR_STEP = 1.03, 1.002
_SLOW_IN_A_ROW = 4  # show a jam, in which answers are too few for the median to creep up
_MOST_HELD_S, _HELD_KEPT = 0.3, 0.97  # a keeper must still be found silent within its quarantine
_PROMPT_S = RTT_S  # datagrams that overtake each other make an answer seem held for up to so long
_IDLE_S = 0.005
_DEAF_S = 0.4

_Key = TypeVar("_Key", bound=Hashable)


class RttEstimator:
    """Tracks two quantiles of the round-trip time. A mean and variance (RFC 6298) would follow each slot's queue."""

    def __init__(self) -> None:
        self.median_s = RTT_S
        self._latest_s = deque([RTT_S], maxlen=_SLOW_IN_A_ROW)
        self.clear_s = RTT_S  # the lower tercile, over seconds: a passing queue does not move it
        self.held_s = 0.0  # for which peers that lack processor time have lately held their answers, at worst

    @property
    def timeout_s(self) -> float:
        return TIMEOUT_RTTS * self.median_s + self.held_s

    @property
    def is_congested(self) -> bool:
        """The channel is narrower than it should be, and has a standing queue."""
        return self.median_s > _CONGESTED_RTT_S

    def observe(self, rtt_s: float, held_s: float = 0.0) -> None:
        """As in QUIC (RFC 9002), the time for which the peer held its answer lengthens timeouts, but is no queue."""
        held_s = min(max(held_s - _PROMPT_S, 0.0), rtt_s)
        self.held_s, rtt_s = max(min(held_s, _MOST_HELD_S), _HELD_KEPT * self.held_s), rtt_s - held_s
        self.median_s *= _MEDIAN_STEP if rtt_s > self.median_s else 1 / _MEDIAN_STEP
        self._latest_s.append(rtt_s)
        if min(self._latest_s) > 2 * _CONGESTED_RTT_S:
            self.median_s = max(self.median_s, min(self._latest_s) / 2)
        self.median_s = min(self.median_s, max(2 * rtt_s, _CONGESTED_RTT_S / 2))  # one quick answer ends a jam
        self.clear_s *= _CLEAR_STEP ** (1 if rtt_s > self.clear_s else -2)


class ChannelSensor:
    """What the times of all arrivals say about the channel."""

    def __init__(self) -> None:
        self.heard_at_s = -math.inf
        self._drained_until_s = -math.inf
        self._hearing_since_s = math.inf
        self._spell = -math.inf, -math.inf  # when the last spell of loss began and ended

    def observe(self, at_s: float) -> None:
        if (silent_s := at_s - self.heard_at_s) > _IDLE_S:
            self.observe_sent(at_s)
            if silent_s > SLOT_S:
                self._spell = self.heard_at_s, at_s
            if silent_s > _DEAF_S:
                self._hearing_since_s = at_s
        if silent_s > 0:
            self.heard_at_s = at_s

    def observe_sent(self, sent_at_s: float) -> None:
        """A datagram that was sent then has come. The channel is first in, first out, so no earlier one is queued."""
        self._drained_until_s = max(self._drained_until_s, sent_at_s)

    def has_heard(self, since_s: float) -> bool:
        """If not, this station may be in a burst of loss, and every answer would be lost too."""
        return self.heard_at_s > since_s

    def hearing_for_s(self, now_s: float) -> float:
        """How long it has heard somebody. Only in that time does a node's silence say anything about that node."""
        return now_s - self._hearing_since_s if now_s - self.heard_at_s < _DEAF_S else 0.0

    def last_roll_call_s(self, now_s: float) -> float:
        """The latest time by which every sender could have been heard: before a spell of loss that has just ended."""
        return self._spell[0] if now_s < self._spell[1] + 1.5 * SLOT_S else now_s

    def has_drained(self, since_s: float, now_s: float) -> bool:
        """If not, what has not come may still be queued, and a NACK would only lengthen the queue."""
        return self._drained_until_s > since_s or now_s - self.heard_at_s > _IDLE_S


@dataclass(slots=True)
class _Outstanding:
    sent_at_s: float = -math.inf
    node: int | None = None
    attempts: Counter[int] = field(default_factory=Counter)


_NEVER_SENT = _Outstanding()


class NackScheduler(Generic[_Key]):
    """Remembers whom a receiver has asked for each missing thing, and when. A key is a slot, a node or the like."""

    def __init__(self, link: Link) -> None:
        self.last_sent_at_s = -math.inf
        self._link = link
        self._outstanding: dict[_Key, _Outstanding] = {}

    def send(self, node: int, nack: Message, keys: Iterable[_Key], now_s: float) -> None:
        self._link.send(inbox_topic(node), nack)
        self.last_sent_at_s = now_s
        for key in keys:
            outstanding = self._outstanding.setdefault(key, _Outstanding())
            outstanding.sent_at_s, outstanding.node = now_s, node
            outstanding.attempts[node] += 1

    def due_at_s(self, key: _Key, timeout_s: float) -> float:
        """When the last NACK will have gone unanswered for that long; minus infinity if none was sent."""
        return self._outstanding.get(key, _NEVER_SENT).sent_at_s + timeout_s

    def last_node(self, key: _Key) -> int | None:
        return self._outstanding.get(key, _NEVER_SENT).node

    def attempts(self, key: _Key, node: int) -> int:
        return self._outstanding.get(key, _NEVER_SENT).attempts[node]

    def forget(self, key: _Key) -> None:
        self._outstanding.pop(key, None)
