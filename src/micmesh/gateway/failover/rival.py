"""Evidence that a room's other gateway does not lead. A gateway that hears no majority of the nodes needs it.

Silence is none, since the other may be leading the rest of a split room. A standby says on the air that it stands by,
and a proxy says when the other's machine refuses connections, so that nothing runs there.
"""

import math

from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import MemoryAck, Topic
from micmesh.protocol.plan import GATEWAY_ID

NODES_COUNT_S = 600.0  # then silent nodes count no more, which ends a wait long before the others' sound is lost
_SAY_EVERY_S = 0.1
SPLIT_S = 0.4  # nodes and a standby are heard more often, and a lease runs on for longer past its last frontier
_JUST_SILENT_S = 0.25, 2.0  # from two missed words, until a leader has read the archive's terms anyway
_WORD_HOLDS_S = 0.7  # the proxy's: a gateway that starts takes longer to lead


class Rival:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._said_at_s = self._down_at_s = self._heard_at_s = -math.inf
        self._follows = 0  # the term, by its last word

    def stand_by(self, term: int, now_s: float) -> None:
        """Answers as a keeper that holds nothing would. `term` is of the leader that it has just heard, or 0."""
        if now_s >= self._said_at_s + _SAY_EVERY_S:
            self._said_at_s = now_s
            self._link.send(Topic.ACKS, MemoryAck(term, 0, 0, 0))

    def receive(self, heard: Heard) -> None:
        if heard.sender == GATEWAY_ID and type(heard.message) is MemoryAck:
            self._follows, self._heard_at_s = heard.message.term, heard.at_s

    def note_down(self, now_s: float) -> None:
        self._down_at_s = now_s

    def is_down(self, now_s: float) -> bool:
        return now_s < self._down_at_s + _WORD_HOLDS_S

    def has_just_fallen_silent(self, now_s: float) -> bool:
        """Returns whether it stood by until a moment ago. A twin may then have taken over, just as a split began."""
        least_s, most_s = _JUST_SILENT_S
        return least_s < now_s - self._heard_at_s < most_s

    def stands_by(self, now_s: float, for_term: int | None = None) -> bool:
        return now_s < self._heard_at_s + SPLIT_S and for_term in (None, self._follows)
