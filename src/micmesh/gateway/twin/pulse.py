"""When a leader was last alive, and which of the two gateways has stood still."""

import math

from micmesh.gateway.twin.stalls import FAULT_S, Stalls
from micmesh.gateway.twin.words import Beat, Report
from micmesh.orders.ledger import DRIFT

_LONGEST_HABIT_S = FAULT_S - 0.01
_LONGEST_STALL_S = 1.0  # a leader that was silent for longer had failed


class Pulse:
    """A gap between the times at which words were sent is the leader's stall. A beat that is read late is the twin's.

    So is one that the cable has held up, since that silence says as little about the leader.
    """

    def __init__(self) -> None:
        self.alive_at_s = -math.inf  # on this gateway's clock
        self.behind_s = math.inf  # the leader's clock, with the quickest trip of a word
        self.leaders_stalls, self.own_stalls = Stalls(), Stalls()
        self.is_given_up = False  # the twin has taken over in the present silence
        self._was_only_a_stall = False  # that silence. The leader is then told its stalls, as the next twin.
        self._sent_at = -math.inf

    def start_over(self) -> None:
        """For another connection, whose far end may have another clock."""
        self.alive_at_s, self.behind_s, self._sent_at = -math.inf, math.inf, -math.inf
        self.is_given_up = False
        if not self._was_only_a_stall:
            self.leaders_stalls = Stalls()

    def hear(self, word: Beat | Report, now_s: float) -> None:
        if self.is_given_up:
            self._note_the_fatal_silence(now_s)
        silent_s = max(word.at - self._sent_at, 0.0)
        self._sent_at = max(word.at, self._sent_at)
        self.behind_s = min(self.behind_s + 2 * DRIFT * silent_s, now_s - word.at)
        self.alive_at_s = self._sent_at + self.behind_s
        if math.isfinite(silent_s):
            self.leaders_stalls.note(silent_s, self.alive_at_s)
        if isinstance(word, Beat):  # a report is dated before the leader's loop has made and sent it
            self.own_stalls.note(now_s - self.alive_at_s, now_s)

    def _note_the_fatal_silence(self, now_s: float) -> None:
        """It counts as the deposed leader's stall even if it was the cable's, which would else depose the next too."""
        self.is_given_up = False
        self._was_only_a_stall = now_s < self.alive_at_s + _LONGEST_STALL_S
        silent_s = min(now_s - self.alive_at_s, _LONGEST_HABIT_S)
        self.leaders_stalls.note(silent_s, self.alive_at_s + silent_s)
