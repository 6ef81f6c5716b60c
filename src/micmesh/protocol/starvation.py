"""Whether a room is short of processor time, and how much longer its stations then wait for each other.

A station that is woken late supposes that the others are too, as in Lifeguard (Dadgar et al. 2018). So it does not take
silence for death, and leaves out work that only saves time. The coordinator also speaks for the room as a whole.
journal/overload.md says what happens without this.
"""

import math
from collections import deque
from collections.abc import Sequence

from micmesh.protocol.messages.groups import MOST_SLACK_MS, Shortage
from micmesh.protocol.station import Input, Overslept

LATE_S = 0.012  # a station that is woken so late, again and again, is starved
MOST_SLACK_S = MOST_SLACK_MS / 1000
_MEMORY_S = 3.0
_WORD_HOLDS_S = 2 * MOST_SLACK_S  # a coordinator's, by when there is another
_NO_WORD = Shortage.NONE, 0.0
_SLACK_PER_LATENESS = 30  # a tracker's refresh must queue for a processor about so many times


class RecentWorst:
    """The longest delays of the last few seconds."""

    def __init__(self, rank: int = 1) -> None:
        """With a `rank` of 2 it gives the second longest, so that a single pause counts for nothing."""
        self.worst_s = 0.0
        self._rank = rank
        self._delays = deque[tuple[float, float]]()  # when each ended, and how long it was

    def note(self, delay_s: float, now_s: float) -> None:
        self._delays.append((now_s, delay_s))
        if delay_s > self.worst_s:
            self._review()

    def forget_old(self, now_s: float) -> None:
        while self._delays and abs(now_s - self._delays[0][0]) > _MEMORY_S:
            if self._delays.popleft()[1] >= self.worst_s:
                self._review()

    def _review(self) -> None:
        longest_s = sorted((delay_s for _, delay_s in self._delays), reverse=True)
        self.worst_s = longest_s[self._rank - 1] if len(longest_s) >= self._rank else 0.0


class Starvation:
    def __init__(self) -> None:
        self.is_starved = False  # this station or most nodes
        self.shortage = Shortage.NONE  # of most nodes, as the coordinator says
        self.slack_s = 0.0  # to be added to every wait for another station
        self.oversleeps = RecentWorst(rank=2)
        self.put_off: list[tuple[float, float]] = []  # oversleeps for the next step: how long each was, and when
        self._told = _NO_WORD  # what the coordinator last said
        self._told_at_s = -math.inf

    @property
    def is_room_starved(self) -> bool:
        return bool(self.shortage)

    @property
    def is_late(self) -> bool:
        """This station itself."""
        return self.oversleeps.worst_s > LATE_S

    @property
    def usual_late_s(self) -> float:
        """An oversleep that is no longer is no news, and may be `put_off`."""
        return 2 * self.oversleeps.worst_s if self.is_late else LATE_S

    def hear(self, shortage: Shortage, slack_s: float, at_s: float) -> None:
        """Takes the coordinator's word."""
        self._told, self._told_at_s = (shortage, slack_s), at_s
        self._update(at_s)

    def step(self, now_s: float, inputs: Sequence[Input]) -> None:
        for late_s, at_s in self.put_off:
            self.oversleeps.note(late_s, at_s)
        self.put_off.clear()
        for happened in inputs:
            if type(happened) is Overslept:
                self.oversleeps.note(happened.late_s, now_s)
        self._update(now_s)

    def _update(self, now_s: float) -> None:
        self.oversleeps.forget_old(now_s)
        self.shortage, self.slack_s = self._told if now_s < self._told_at_s + _WORD_HOLDS_S else _NO_WORD
        self.is_starved = bool(self.shortage) or self.is_late
        if self.is_late:
            self.slack_s = max(self.slack_s, slack_for(self.oversleeps.worst_s))


def slack_for(late_s: float) -> float:
    return min(_SLACK_PER_LATENESS * late_s, MOST_SLACK_S)
