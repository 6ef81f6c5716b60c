"""How long after its date a device's sound arrives."""

import math
from collections import deque
from statistics import median_low
from typing import NamedTuple

_JUDGED_SEGMENTS = 5
_NEARLY_ALL = 0.98
_BEHIND_S, _BEHIND_FOR_S = 0.15, 1.5


class Delay(NamedTuple):
    least_s: float  # of a packet's last sample
    most_s: float  # of its first

    def plus(self, by_s: float) -> "Delay":
        return Delay(self.least_s + by_s, self.most_s + by_s)


class Delays:
    def __init__(self) -> None:
        self.latest = self.usual = Delay(0.0, 0.0)  # of the last packet; and of the promptest and nearly the latest
        self._packets: list[Delay] = []
        self._segments = deque[Delay](maxlen=_JUDGED_SEGMENTS)
        self._behind_since_s, self._noted_s = math.inf, -math.inf

    @property
    def is_behind(self) -> bool:
        """Either its packets were held up, and will catch up, or it has not counted a pause."""
        return self._behind_since_s < math.inf

    @property
    def stays_behind(self) -> bool:
        return self._noted_s > self._behind_since_s + _BEHIND_FOR_S

    def note(self, delay: Delay, now_s: float) -> None:
        if delay.least_s < self.usual.least_s + _BEHIND_S:
            self._behind_since_s = math.inf
            self._packets.append(delay)
        elif not self.is_behind or now_s > self._noted_s + _BEHIND_FOR_S:
            self._behind_since_s = now_s
        self.latest, self._noted_s = delay, now_s

    def judge(self) -> None:
        """Once a segment. By the median of a few, a stall is not taken for the usual delay."""
        if self._packets:
            of_last, of_first = zip(*self._packets, strict=True)
            self._segments.append(Delay(min(of_last), sorted(of_first)[int(_NEARLY_ALL * len(of_first))]))
            self.usual, self._packets = Delay(*map(median_low, zip(*self._segments, strict=True))), []

    def start_again(self) -> None:
        self._packets = []
        self._segments.clear()

    def add(self, by_s: float) -> None:
        self._packets = [it.plus(by_s) for it in self._packets]
        self._segments = deque((it.plus(by_s) for it in self._segments), _JUDGED_SEGMENTS)
        self.usual = self.usual.plus(by_s)
