"""When a leader was last alive, and how long a silence of it means nothing."""

import math

from micmesh.gateway.twin.words import BEAT_EVERY_S
from micmesh.orders.ledger import DRIFT

_LEAST_SILENCE_S = 0.03
_PATIENCE = 4.0  # times the most that a beat has lately been overdue. A busy host's delays have a long tail.
_MOST_SILENCE_S = 0.375
_MEMORY_S = 30.0
_FAILURE_S = 0.25  # so long a silence was a fault, and says nothing of the next


class Pulse:
    """It goes by the times at which words were sent. So a twin's own slowness is no silence of the leader's."""

    def __init__(self) -> None:
        self.alive_at_s = -math.inf  # on this gateway's clock
        self.behind_s = math.inf  # the leader's clock, with the quickest trip of a word
        self._sent_at = -math.inf
        self._worst_s, self._worst_at_s = 0.0, -math.inf

    def start_over(self) -> None:
        """For another connection, whose far end may have another clock."""
        self.alive_at_s, self.behind_s, self._sent_at = -math.inf, math.inf, -math.inf

    def hear(self, sent_at: float, now_s: float) -> None:
        silent_s = max(sent_at - self._sent_at, 0.0)
        self._sent_at = max(sent_at, self._sent_at)
        self.behind_s = min(self.behind_s + 2 * DRIFT * silent_s, now_s - sent_at)
        self.alive_at_s = self._sent_at + self.behind_s
        if silent_s < _FAILURE_S:
            self.note_irregularity(silent_s, now_s)

    def note_irregularity(self, silent_s: float, now_s: float) -> None:
        if silent_s > self.irregularity_s(now_s):
            self._worst_s, self._worst_at_s = silent_s, now_s

    def irregularity_s(self, now_s: float) -> float:
        """Returns the longest recent silence, which counts for less as it ages."""
        return self._worst_s * math.exp(min(self._worst_at_s - now_s, 0) / _MEMORY_S)

    def patience_s(self, now_s: float) -> float:
        overdue_s = self.irregularity_s(now_s) - BEAT_EVERY_S
        return min(max(BEAT_EVERY_S + _PATIENCE * overdue_s, _LEAST_SILENCE_S), _MOST_SILENCE_S)
