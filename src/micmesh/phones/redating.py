"""Keeps a backlog on its meeting's dates, if the room's date has jumped since that meeting stopped.

A device's count runs on while the host is off. So it shows how far the new gateway's date is ahead of the old one's,
unless the device has dropped samples unnoticed, which looks just the same. Either way the backlog belongs on the old
dates. But only if the date has jumped may the device send up to its stored stop, and devices drop samples one at a
time. So that needs most of them to show the same jump. See journal/unproved-sound.md.
"""

import math
from collections.abc import Collection
from statistics import median

from micmesh.common import RATE_HZ
from micmesh.orders.spans import Moment
from micmesh.phones.receiver import AGREED_WITHIN_S, Jump, Receiver

_FOR_THE_ABSENT_S = 10.0  # since live sound queues behind a backlog that waits
_MEASURED_FOR_S = 1.0  # since a report that is held up shows too great a jump
_LAST_SOUND_S = 1.0  # after a stored stop. No host restarts and listens again so soon.


class Redating:
    """Translates between the bridge, which dates sound by the present, and its nodes. Both use the host's clock."""

    def __init__(self) -> None:
        self._jump_s = 0.0  # in whole samples, so that sound which is redated in pieces still joins up
        self._until_s = -math.inf  # earlier sound is from before the jump, by the bridge's dates
        self._is_borne_out = False
        self._waits_since_s = self._shown_since_s = math.inf

    def follow(self, receivers: Collection[Receiver], now_s: float) -> None:
        """Lets each device send its backlog, once their counts have settled the jump or have been waited for."""
        waiting = [receiver for receiver in receivers if receiver.awaits_the_dates]
        jumps = [receiver.jump for receiver in receivers if receiver.jump]
        if waiting:
            self._waits_since_s = min(self._waits_since_s, now_s)
        has_waited = now_s > self._waits_since_s + _FOR_THE_ABSENT_S
        if jumps and not self._is_borne_out:
            self._shown_since_s = min(self._shown_since_s, now_s)
            if now_s < self._shown_since_s + _MEASURED_FOR_S:
                return
            self._weigh(jumps, voters=len(jumps) if has_waited else len(receivers))
        if self._is_borne_out or len(jumps) == len(receivers) or has_waited:
            for receiver in waiting:
                receiver.redate(self._jump_s if self._is_borne_out else 0.0)

    def _weigh(self, jumps: Collection[Jump], voters: int) -> None:
        """Takes the jump that most of the voters show, and at least two. Otherwise it takes the smallest."""
        middle_s = median(jump.by_s for jump in jumps)
        agreeing = sum(abs(jump.by_s - middle_s) < AGREED_WITHIN_S / 2 for jump in jumps)
        self._is_borne_out = agreeing >= 2 and 2 * agreeing > voters
        jump_s = middle_s if self._is_borne_out else min((jump.by_s for jump in jumps), key=abs)
        self._jump_s = round(jump_s * RATE_HZ) / RATE_HZ if abs(jump_s) > AGREED_WITHIN_S else 0.0
        self._until_s = min(jump.stopped_at_s for jump in jumps) + _LAST_SOUND_S

    def to_node_s(self, bridge_s: float) -> float:
        return bridge_s - self._jump_s if bridge_s <= self._until_s else bridge_s

    def to_bridge_s(self, node_s: float) -> float:
        return node_s + self._jump_s if node_s + self._jump_s <= self._until_s else node_s

    def span_to_node(self, span: Moment) -> Moment:
        """It covers all the sound that the span did, on either side of the jump."""
        start_s, stop_s = span
        last_before_s = min(stop_s, max(start_s, self._until_s))
        return self.to_node_s(start_s), max(self.to_node_s(last_before_s), self.to_node_s(stop_s))
