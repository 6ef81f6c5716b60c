"""How long after its date a device's sound arrives."""

import math
from collections import deque
from statistics import median_low
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import RATE_HZ, Floats

_A_MS = RATE_HZ // 1000
_SHIFTS_MS = np.arange(-50, 150)
SHIFTS = np.arange(len(_SHIFTS_MS) * _A_MS) + _SHIFTS_MS[0] * _A_MS - _A_MS // 2  # samples that may be missing
_EDGES_MS = np.arange(-4, 152)  # of a histogram of delays, counted from the least
_STRAY_CHANCE, _EARLY_CHANCE, _MOST_LIKELIHOOD = 1e-4, 1e-10, 1e3  # the first two are of each bin
_KEPT_PACKETS = 500
_JUDGED_SEGMENTS = 5
_LEAST_RISE_S = 0.008
_NEARLY_ALL = 0.98
_BEHIND_S, _BEHIND_FOR_S = 0.15, 1.5
_MOST_HELD_UP_S, _HELD_UP_FOR_S = 2.0, 120.0


class Delay(NamedTuple):
    least_s: float  # of a packet's last sample
    most_s: float  # of its first

    def plus(self, by_s: float) -> "Delay":
        return Delay(self.least_s + by_s, self.most_s + by_s)


class Delays:
    def __init__(self) -> None:
        self.latest = self.usual = Delay(0.0, 0.0)  # of the last packet; and of the promptest and nearly the latest
        self.has_risen = self.may_have_risen = False  # as after a drop: in all the last segment, or at its end
        self._packets: list[Delay] = []
        self._segments = deque[Delay](maxlen=_JUDGED_SEGMENTS)
        self._recent_s = deque[float](maxlen=_KEPT_PACKETS)
        self._chances = np.ones(len(_EDGES_MS) - 1)
        self._behind_since_s, self._noted_s = math.inf, -math.inf
        self._excused_s = -math.inf
        self._queued_s = 0.0  # by how much it was behind when that was last put down to a queue

    @property
    def is_behind(self) -> bool:
        """Either its packets were held up, and will catch up, or it has not counted a pause."""
        return self._behind_since_s < math.inf

    @property
    def may_be_held_up(self) -> bool:
        """A queue may account for its being behind. That grows by degrees, and an uncounted pause comes at once."""
        is_near = self.latest.least_s < self.usual.least_s + self._queued_s + _MOST_HELD_UP_S
        return self.is_behind and is_near and self._noted_s < self._behind_since_s + _HELD_UP_FOR_S

    @property
    def stays_behind(self) -> bool:
        return self._noted_s > max(self._behind_since_s, self._excused_s) + _BEHIND_FOR_S

    def excuse(self) -> None:
        """The network, or a host that is slow to read it, is to blame so far."""
        self._excused_s = self._noted_s
        if self.may_be_held_up:
            self._queued_s = self.latest.least_s - self.usual.least_s

    def note(self, delay: Delay, now_s: float) -> None:
        if delay.least_s < self.usual.least_s + _BEHIND_S:
            self._behind_since_s, self._queued_s = math.inf, 0.0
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
            self._recent_s += of_last
            risen_s = min(self._recent_s) + max(_LEAST_RISE_S, (median_low(of_last) - min(of_last)) / 2)
            self.has_risen, self.may_have_risen = min(of_last) > risen_s, min(of_last[-len(of_last) // 4 :]) > risen_s
            counts = np.histogram(1000 * (np.array(self._recent_s) - self.usual.least_s), _EDGES_MS)[0]
            self._chances = np.convolve(counts / len(self._recent_s), [0.25, 0.5, 0.25], "same")
            self._chances += np.where(_EDGES_MS[:-1] >= -2, _STRAY_CHANCE, _EARLY_CHANCE)

    def likelihoods(self) -> Floats:
        """For each of `SHIFTS`: how much likelier it would make the latest packet's delay."""
        at = math.floor(1000 * (self.latest.least_s - self.usual.least_s)) - _EDGES_MS[0]
        ratios = self._chances.take(at - _SHIFTS_MS, mode="clip") / self._chances.take(at, mode="clip")
        return np.asarray(np.minimum(ratios, _MOST_LIKELIHOOD).repeat(_A_MS))

    def drop_the_unjudged(self) -> None:
        self._packets = []

    def start_again(self) -> None:
        self._segments.clear()
        self._recent_s.clear()
        self._chances[:] = 1

    def add(self, by_s: float) -> None:
        self._packets = [it.plus(by_s) for it in self._packets]
        self._segments = deque((it.plus(by_s) for it in self._segments), _JUDGED_SEGMENTS)
        self._recent_s = deque((it + by_s for it in self._recent_s), _KEPT_PACKETS)
        self.usual = self.usual.plus(by_s)
