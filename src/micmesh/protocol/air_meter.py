"""Measures all that a room offers to its radio, as it happens, and holds that under the 4 Mbps that a room may take.

A gateway hears nine tenths of the air, and the nodes report the rest. As the air fills, what is worth least gives way
first: hedges, then repairs that can wait, and then the senders' rates, a level at a time. See journal/air-ceiling.md.
"""

import math
from bisect import bisect
from collections import defaultdict
from dataclasses import dataclass

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import AirShortage, Sketches
from micmesh.protocol.send_schedule import BATCH_SLOTS, STARVED_BATCHES
from micmesh.protocol.station import HEADER_BYTES, MAX_DATAGRAM_BYTES

_SLOT_PERIODS = 4
_PERIOD_S = SLOT_S / _SLOT_PERIODS
_BATCH_PERIODS = _SLOT_PERIODS * BATCH_SLOTS  # live traffic repeats itself after so many
_WINDOW_PERIODS = 2 * _BATCH_PERIODS  # a second is two of these, and what overshoots while the room is being told
_TIGHT_KBPS, _LOOSE_KBPS = 3400, 3000  # in the window. Hedges stop at the first, and take less than the difference.
_LOOSE_FOR_S = 1.0
_FULL_KBPS = 3500  # in the window, or in its last batch: repairs wait
_MAKE_ROOM_AFTER_S = 1.0  # of their waiting: live traffic is then cut
_LONGEST_WAIT_S = 2.0  # and if that made no room, they take their least share, since sound must be saved in any room
_LEVELS_KBPS = (3600, 3720, 3840)  # in the window, from which each congestion level is asked for
# A radio of 4 Mbps carries no more than that, and what waits in its queue is not heard yet. So this much in the last
# batch means that more is being offered.
_SATURATED_KBPS, _SATURATED_LEVEL = 3800, 2
_TELL_EVERY_S, _URGE_EVERY_S = 0.25, 0.04  # a report may be lost
_LONGEST_REPORT_S = 1.5 * STARVED_BATCHES * BATCH_SLOTS * SLOT_S
_UNHEARD_SLOTS = 3 * BATCH_SLOTS  # with a shorter memory, one spell of loss would look like a burst
_MOST_UNHEARD_KBPS = 400  # more than a coordinator sends. One false report must not silence the room.
_PRESUMED_S = 5.0  # until the far side of a split has found that it has no gateway, and has cut its rates
_BYTES_PER_KBIT = 125


@dataclass(slots=True)
class _Sender:
    heard_at_s: float = -math.inf
    heard_bytes: int = 0  # since its last report
    reported_at_s: float = -math.inf
    reported_kbps: float = 0.0
    unheard_kbps: float = 0.0  # of those: sent to other nodes, or lost on the way

    def note_a_report(self, sent_kbps: int, at_s: float) -> None:
        span_s, self.unheard_kbps = at_s - self.reported_at_s, 0.0
        if 2 * SLOT_S < span_s < _LONGEST_REPORT_S:
            self.unheard_kbps = min(sent_kbps - self.heard_bytes / _BYTES_PER_KBIT / span_s, _MOST_UNHEARD_KBPS)
        self.heard_bytes, self.reported_at_s, self.reported_kbps = 0, at_s, min(sent_kbps, _MOST_UNHEARD_KBPS)


class AirMeter:
    def __init__(self) -> None:
        self.kbps = 0.0  # over the last window
        self._batch_kbps = 0.0  # over the last batch
        self.is_full = False  # and repairs are to wait
        self.free_at_s = -math.inf  # no repair may go sooner
        self._bytes = defaultdict[int, int](int)  # by period
        self._senders = defaultdict[int, _Sender](_Sender)
        self._unheard_kbps = self._silent_kbps = 0.0  # of the nodes that it hears, and of those that it no longer does
        self._sent_bytes = 0
        self._period = 0
        self._had_room_at_s = math.inf
        self._tight_until_s = -math.inf
        self._told_at_s, self._told_level = -math.inf, 0

    def hear(self, heard: Heard, size: int) -> None:
        """`size` is of its datagram."""
        sender = self._senders[heard.sender]
        if type(heard.message) is Sketches:
            sender.note_a_report(heard.message.sent_kbps, heard.at_s)
        sender.heard_at_s = heard.at_s
        sender.heard_bytes += size + HEADER_BYTES
        self._bytes[int(heard.at_s / _PERIOD_S)] += size + HEADER_BYTES

    def measure(self, sent_bytes: int, now_s: float) -> None:
        """`sent_bytes` is all that this gateway has ever sent."""
        period = int(now_s / _PERIOD_S)
        self._bytes[period] += sent_bytes - self._sent_bytes
        self._sent_bytes = sent_bytes
        if period == self._period:
            return
        if slots := period // _SLOT_PERIODS - self._period // _SLOT_PERIODS:
            self._estimate_the_rest(abs(slots), now_s)
        self._period = period
        for old in [each for each in self._bytes if not period - _WINDOW_PERIODS <= each <= period]:
            del self._bytes[old]
        self.kbps = self._kbps_in(_WINDOW_PERIODS)
        self._batch_kbps = self._kbps_in(_BATCH_PERIODS)
        if has_room := max(self.kbps, self._batch_kbps) <= _FULL_KBPS:
            self._had_room_at_s = now_s
        self.is_full = not has_room and now_s < self._had_room_at_s + _LONGEST_WAIT_S
        if self.is_full:
            self.free_at_s = now_s + _PERIOD_S
        tight_kbps = _LOOSE_KBPS if now_s < self._tight_until_s else _TIGHT_KBPS
        if self.kbps > tight_kbps or self._batch_kbps > _SATURATED_KBPS:
            self._tight_until_s = now_s + _LOOSE_FOR_S

    def take_shortage(self, level: int, now_s: float) -> AirShortage | None:
        """Returns what the coordinator is now to be told, if anything. The room is at that congestion level."""
        if now_s >= self._tight_until_s:
            return None
        needed = bisect(_LEVELS_KBPS, self.kbps)
        if self._batch_kbps > _SATURATED_KBPS:
            needed = max(needed, _SATURATED_LEVEL)
        if now_s > self._had_room_at_s + _MAKE_ROOM_AFTER_S:
            needed = max(needed, 1)
        every_s = _URGE_EVERY_S if needed > level else _TELL_EVERY_S
        if needed <= max(self._told_level, level) and now_s < self._told_at_s + every_s:
            return None
        self._told_at_s, self._told_level = now_s, needed
        return AirShortage(needed, self.is_full)

    def _kbps_in(self, periods: int) -> float:
        """Returns the mean of so many whole periods, up to the present one."""
        size = sum(self._bytes.get(each, 0) for each in range(self._period - periods, self._period))
        return size / _BYTES_PER_KBIT / (periods * _PERIOD_S) + self._unheard_kbps + self._silent_kbps

    def _estimate_the_rest(self, slots: int, now_s: float) -> None:
        """A node is silent once a whole datagram of it is overdue. If it is only cut off, it still takes its air."""
        unheard_kbps = self._silent_kbps = 0.0
        for sender in self._senders.values():
            if (silent_s := now_s - sender.heard_at_s) > _PRESUMED_S:
                continue
            if silent_s * sender.reported_kbps * _BYTES_PER_KBIT > MAX_DATAGRAM_BYTES:
                self._silent_kbps += sender.reported_kbps * min(silent_s / (_WINDOW_PERIODS * _PERIOD_S), 1)
            else:
                unheard_kbps += sender.unheard_kbps
        self._unheard_kbps += min(slots / _UNHEARD_SLOTS, 1) * (unheard_kbps - self._unheard_kbps)
