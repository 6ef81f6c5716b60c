"""Tells a leader's announcement from a recording of one. Room time cannot: any node can be its master."""

import math

from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import DateReply, DateRequest, ReplicaSet, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID

_FRESH_S = 0.5  # the question's way to the leader and the announcement's way back take less
_ASK_EVERY_S = 1.0


class Dating:
    """Knows the leader's clock from the answer to the station's own challenge, and counts on by its own crystal."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._asked_at_s = -math.inf
        self._challenge: int | None = None
        self._ahead_s = math.inf  # the leader's clock, of the station's. Holding an answer up does not change it.

    def receive(self, heard: Heard) -> None:
        if isinstance(reply := heard.message, DateReply) and reply.challenge == self._challenge:
            self._ahead_s = reply.unix_s - self._asked_at_s

    def is_fresh(self, announcement: ReplicaSet, at_s: float) -> bool:
        """If it is not, the station asks, since the leader's clock may have been set or have drifted."""
        if abs(announcement.progress.at - at_s - self._ahead_s) < _FRESH_S:
            return True
        if at_s > self._asked_at_s + _ASK_EVERY_S:
            self._asked_at_s, self._challenge = at_s, (self._link.boot + round(1000 * at_s)) % 2**56
            self._link.send(inbox_topic(GATEWAY_ID), DateRequest(self._challenge))
        return False
