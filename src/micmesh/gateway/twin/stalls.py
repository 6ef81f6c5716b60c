"""When a gateway has lately stood still. A twin keeps one such record of its leader, and one of itself."""

from collections import deque
from typing import NamedTuple

from micmesh.gateway.punctuality import FadingWorst
from micmesh.gateway.twin.words import BEAT_EVERY_S

MEMORY_S = 60.0
HARMLESS_S = 0.025  # a well machine is held up for so long now and then, and no frame is late for it
FAULT_S = 0.25  # one stall of this length is a fault, and says nothing of the next. Two are a habit.


class Stall(NamedTuple):
    from_s: float
    until_s: float

    @property
    def length_s(self) -> float:
        return self.until_s - self.from_s


class Stalls:
    def __init__(self) -> None:
        self.jitter = FadingWorst(HARMLESS_S)  # of delays that are too brief to be stalls
        self._stalls = deque[Stall]()  # the oldest first, and none overlaps another

    def note(self, length_s: float, until_s: float) -> None:
        """Takes a delay that has just ended. One stall may be noted many times, whole or in part."""
        if length_s <= HARMLESS_S:
            self.jitter.note(length_s, until_s)
            return
        stalls, from_s = self._stalls, until_s - length_s
        if stalls and until_s < stalls[-1].from_s:
            return
        while stalls and from_s < stalls[-1].until_s - BEAT_EVERY_S / 2:
            same = stalls.pop()
            from_s, until_s = min(from_s, same.from_s), max(until_s, same.until_s)
        stalls.append(Stall(from_s, until_s))
        while stalls[0].until_s < until_s - MEMORY_S:
            stalls.popleft()

    def since(self, since_s: float) -> list[Stall]:
        """Returns those that ended after then, the latest first."""
        found = []
        for stall in reversed(self._stalls):
            if stall.until_s <= since_s:
                break
            found.append(stall)
        return found

    def habitual(self, now_s: float) -> list[Stall]:
        """Returns those of the last minute, without a lone fault."""
        stalls = self.since(now_s - MEMORY_S)
        brief = [stall for stall in stalls if stall.length_s < FAULT_S]
        return brief if len(brief) == len(stalls) - 1 else stalls

    def lost_share(self, over_s: float, now_s: float) -> float:
        """Returns the share of so many past seconds in which it stood still. No stall counts for more than a fault."""
        lengths_s = (min(stall.length_s, FAULT_S) for stall in self.since(now_s - over_s))
        return sum(length_s - BEAT_EVERY_S for length_s in lengths_s) / over_s
