"""Notices that an access point holds multicast back, and reads the time from it all the same.

While any client saves power, multicast leaves only after every DTIM beacon of the access point: 102 ms apart, or a
multiple. Our beacons then come in clumps, and even the quickest has waited behind the rest of its clump, for as long as
the room's load makes that. But the last of a clump had left before the first arrived, and by little. Those two times
make one reading, which is good to about a millisecond: enough for single microphones, and not for a filter.
See journal/dozing.md.
"""

import math
from collections import deque
from typing import NamedTuple

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.messages.timesync import MOST_HOLD_MS, Beacon, HeldBeacon

_LINGERS_S = 5.0  # a hold counts for so long after it was last seen or told of, while the clocks settle
RISE_S = 0.025  # of the delay, from one beacon to the next, which parts two clumps
_LEAST_SPAN_S = 0.95 * SLOT_S  # a narrow channel bunches the beacons of each slot, behind its signals
_SQUEEZE = 0.6  # a clump arrives in under this share of the time in which it was sent
_JUDGED_RUNS, _FEWEST_CLUMPS, _WITHIN_S = 8, 5, 4.0  # a queue that drains makes one clump


class Reading(NamedTuple):
    at_s: float  # on this station's clock
    count_s: float  # the master's


def hold_told_by(beacon: Beacon) -> float:
    return beacon.hold_ms / 1000 if isinstance(beacon, HeldBeacon) else 0.0


class Hold:
    """The longest that multicast has lately been held, by one account."""

    def __init__(self) -> None:
        self._hold_s, self._at_s = 0.0, -math.inf

    def note(self, hold_s: float, at_s: float) -> None:
        if hold_s:
            self._hold_s, self._at_s = hold_s, at_s

    def at(self, now_s: float) -> float:
        """0 if there is none."""
        return self._hold_s if now_s < self._at_s + _LINGERS_S else 0.0


class Clumps:
    """Divides a master's beacons into runs, in each of which the delay never leaps."""

    def __init__(self, first: Reading) -> None:
        self.hold = Hold()
        self._first = self.last = first
        self._burst_at_s = first.at_s  # since then, beacons have come with no pause
        self._runs = deque[tuple[float, float]](maxlen=_JUDGED_RUNS)  # when each began, and its hold if it was a clump

    @property
    def smooth_for_s(self) -> float:
        return self.last.at_s - self._first.at_s

    def take(self, beacon: Reading) -> Reading | None:
        """Returns what the beacon tells of the time: itself, unless it came in a clump."""
        first, last, self.last = self._first, self.last, beacon
        is_held, burst_at_s = self.hold.at(beacon.at_s) > 0, self._burst_at_s
        if beacon.at_s - last.at_s > SLOT_S:  # lost beacons can hide the leap between two clumps
            self._burst_at_s = beacon.at_s
        if (beacon.at_s - last.at_s) - (beacon.count_s - last.count_s) > RISE_S:
            self._first = beacon
            if self._judge(first, last, beacon.at_s) and is_held:
                return Reading(max(first.at_s, burst_at_s), last.count_s)
        is_in_a_clump = is_held and beacon.count_s - self._first.count_s < self.hold.at(beacon.at_s) + SLOT_S
        return None if is_in_a_clump else beacon

    def _judge(self, first: Reading, last: Reading, next_at_s: float) -> bool:
        """Whether the run that has just ended was a clump."""
        sent_for_s, period_s = last.count_s - first.count_s, next_at_s - first.at_s
        is_clump = _LEAST_SPAN_S < sent_for_s < period_s < MOST_HOLD_MS / 1000
        is_clump &= last.at_s - first.at_s < _SQUEEZE * sent_for_s
        self._runs.append((first.at_s, period_s * is_clump))
        holds_s = sorted(hold_s for at_s, hold_s in self._runs if hold_s and next_at_s - at_s < _WITHIN_S)
        if is_clump and len(holds_s) >= _FEWEST_CLUMPS:
            self.hold.note(holds_s[len(holds_s) // 2], next_at_s)
        return is_clump
