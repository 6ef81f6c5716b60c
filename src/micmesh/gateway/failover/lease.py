"""Bounds how far a gateway may publish beyond what a successor can find out.

The gateway announces each stream's frontier to the whole room, and a successor goes on from there. So it publishes only
a window of frames past a frontier that two keepers have heard, and only for a second. A takeover then repeats under
1 s of audio, whatever became of the gateway. Frames wait for this only when no node can hear the gateway.
"""

import math

from micmesh.gateway.versions import COPIES
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.timing import LEASE_FRAMES, LEASE_S

_SHORT_FRAMES = 4  # with no more than this left of a window, it is renewed ahead of time
_SHORT_S = 0.4  # and likewise with no more than this left of the second
_REMEMBERED = 64


class Lease:
    def __init__(self) -> None:
        self.confirmed = 0  # the number of the newest announcement that two keepers have heard
        self._announced: dict[int, ReplicaSet] = {}  # by number
        self._heard: dict[int, int] = {}  # by keeper, the newest number
        self._limits: dict[str, int] = {}  # by stream, the first seq that may not be published
        self._ends_at_s = -math.inf

    def announced(self, replica_set: ReplicaSet) -> None:
        self._announced[replica_set.number] = replica_set
        self._announced.pop(replica_set.number - _REMEMBERED, None)

    def heard(self, keeper: int, number: int) -> None:
        if number <= self.confirmed or number not in self._announced:
            return
        self._heard[keeper] = number
        numbers = sorted(self._heard.values(), reverse=True)
        if len(numbers) >= COPIES and (number := numbers[COPIES - 1]) > self.confirmed and number in self._announced:
            self.confirmed, progress = number, self._announced[number].progress
            self._limits = {it.stream: it.seq + LEASE_FRAMES for it in progress.frontiers if it.is_open}
            self._ends_at_s = progress.at + LEASE_S

    def permits(self, stream: str, seq: int, now_s: float) -> bool:
        return now_s < self._ends_at_s and seq < self._limits.get(stream, 0)

    def runs_short(self, stream: str, seq: int, now_s: float) -> bool:
        return not self.permits(stream, seq + _SHORT_FRAMES, now_s + _SHORT_S)

    def has_lapsed(self, now_s: float) -> bool:
        """The keepers have not answered for a long while, so that asking often would only waste the air."""
        return now_s > self._ends_at_s + LEASE_S and bool(self.confirmed)
