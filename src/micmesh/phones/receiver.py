"""The bridge's side of the protocol, for one device: which of its messages are fresh, and which sound is taken.

The *window* holds the samples that are known to have been captured while the room listened. Times are the host's.
Each of its ends is counted both from a report before the room's order and from one after it, and the narrower stands.
One count is safe if the device has dropped samples meanwhile, and the other if it has made some up.
"""

import math
from collections import deque
from dataclasses import dataclass, replace
from random import Random
from typing import NamedTuple

from micmesh.bridge.intake import RESEND_S
from micmesh.bridge.outages import KEPT_S
from micmesh.phones.wire import Order, Report, Resend, Sound, State

MOST_MESSAGES_A_SECOND = 400

_NEW_RUN_EVERY_S = 1.0  # each costs the bridge a search
_AHEAD_S = 1  # while the room listens, sound may come so long before its report
# A challenge's age tells how old a report can be, which a window loses. It may be longer if it is one round trip.
_CHALLENGE_LASTS_S, _MOST_ROUND_TRIP_S = 0.25, 2.0
_IDLE_S = 2.0
_SLIPS_S, _DRIFT = 0.3, 1e-3  # by which a count that nobody has checked may be out
_GAPS_REMEMBERED, _ASK_EVERY_S, _ASKS = 32, RESEND_S / 5, 5
# On average, sound is taken at no more than this multiple of real time. A short message counts as more.
_MOST_SPEED, _BACKLOG_S, _LEAST_MESSAGE_S = 1.25, 3.0, 1 / MOST_MESSAGES_A_SECOND


@dataclass
class _Gap:
    samples: range
    asks: int = 0
    asked_at_s: float = -math.inf


class Count(NamedTuple):
    """What a report shows of a device's count."""

    run: int
    zero_s: float  # when sample 0 was captured
    shown_at_s: float


@dataclass
class _Span:
    """Of listening. Each order has the last count before it."""

    start_s: float
    before_start: Count | None
    stop_s: float = math.inf
    before_stop: Count | None = None
    has_the_window: bool = False


class Receiver:
    def __init__(self, random: Random, count: Count | None = None) -> None:
        """The `count` is an earlier bridge's."""
        self.count = count
        self.run: int | None = None
        self.rate_hz = 0
        self._random = random
        self._challenge, self._drawn_at_s = random.getrandbits(64), -math.inf
        self._is_a_round_trip = False  # the challenge was drawn in answer to the last report
        self._spans = deque[_Span]()  # whose window has not yet been given its end
        self._listens_since_s: float | None = None
        self._stopped_at_s = -math.inf
        self._began_at_s = self._busy_until_s = -math.inf
        self._begin_a_run()

    def _begin_a_run(self) -> None:
        self._start = self._stop = 0  # of the window
        self._released = 0  # no bridge will need an earlier sample again
        self._may_have_shut = False  # the device, its own window
        self._reopens = False  # the window is of a span that the device has wholly missed
        for span in self._spans:
            span.has_the_window = False
        self._position, self._expected = -1, 0
        self._idle_since_s = math.inf  # when the first report after the last sound came
        self._follows_on = False  # whether a gap before the next sound is a loss
        self._gaps = deque[_Gap](maxlen=_GAPS_REMEMBERED)
        # Reports whose sound has yet to come: the position, and by when that shows sample 0 to have been captured.
        # One that a later report betters is left out.
        self._reports = deque[tuple[int, float]](maxlen=MOST_MESSAGES_A_SECOND)

    def listen(self, since_s: float, now_s: float) -> bool:
        """Returns whether that is news. Only a report that was made after it can then start the sound."""
        if is_news := since_s != self._listens_since_s:
            self.stop_listening(-math.inf, now_s)
            self._listens_since_s = since_s
            self._spans.append(_Span(max(since_s, now_s - 2 * KEPT_S), self.count))
            self._draw(now_s)
        return is_news

    def stop_listening(self, at_s: float, now_s: float, since_s: float = -math.inf) -> bool:
        """Likewise. A device that is out of reach may still send what it has captured from `since_s` until `at_s`."""
        if self._listens_since_s is None and since_s > self._stopped_at_s and at_s > now_s - KEPT_S:
            self.listen(since_s, now_s)
        if self._listens_since_s is None:
            return False
        span, self._listens_since_s, self._stopped_at_s = self._spans[-1], None, max(self._stopped_at_s, at_s)
        span.stop_s, span.before_stop = at_s, self.count
        if at_s < span.start_s or (span.has_the_window and self._around(at_s, self.count).start <= self._stop):
            self._spans.pop()
        while self._spans and self._spans[0].stop_s < now_s - KEPT_S:
            self._spans.popleft()
        self._draw(now_s)
        return True

    def take_report(self, report: Report, now_s: float) -> bool:
        """Returns whether it is fresh. Any other may be a recording, or have waited through a mute."""
        if report.challenge != self._challenge:
            return False
        if is_new := (report.run, report.rate_hz) != (self.run, self.rate_hz):
            if now_s < self._began_at_s + _NEW_RUN_EVERY_S:
                return False
            self.run, self.rate_hz, self._began_at_s = report.run, report.rate_hz, now_s
            self._begin_a_run()
        if report.position <= self._position:
            return False
        self._position, zero_s = report.position, now_s - report.position / self.rate_hz
        while self._reports and (self._reports[-1][1] >= zero_s or self._reports[-1][0] > self._stop):
            self._reports.pop()
        self._reports.append((report.position, zero_s))
        self._idle_since_s = min(self._idle_since_s, now_s)
        self.count = Count(report.run, zero_s, now_s)
        lasts_s, self._is_a_round_trip = _MOST_ROUND_TRIP_S if self._is_a_round_trip else _CHALLENGE_LASTS_S, False
        self._reopens &= self._has_more_to_come(now_s)
        if self._is_open:
            self._stop = report.position
        while (
            self._spans and not self._is_open and (self._spans[0].has_the_window or not self._has_more_to_come(now_s))
        ):
            if now_s >= self._drawn_at_s + lasts_s:
                self._draw(now_s, answers_a_report=True)
                break
            self._move_the_window(self._spans[0], self.count)
        if is_new:
            self._draw(now_s, answers_a_report=True)
        return True

    def order(self, run: int, otherwise: State, text: str = "") -> Order:
        """To listen if that run may, and `otherwise` if the room is not listening to this device."""
        state = State.STARTING if self._spans and otherwise == State.STOPPED else otherwise
        if run != self.run:
            return Order(run, state, 0, 0, self._challenge, text.encode())
        if self._is_open or (self._reopens and not self._follows_on):
            state = State.LISTENING
        self._may_have_shut |= state == State.STOPPED
        return Order(run, state, max(self._start, self._released), self._stop, self._challenge, text.encode())

    def take_sound(self, sound: Sound, now_s: float) -> tuple[Sound | None, Resend | None]:
        """What of it was ordered and is new, and what to ask for again."""
        first, stop = sound.first, sound.stop
        if sound.run != self.run or stop > self._stop + _AHEAD_S * self.rate_hz * self._is_open:
            return None, None
        gap = next((it for it in self._gaps if first in it.samples), None) if first < self._expected else None
        if (first < self._expected and gap is None) or self._busy_until_s > now_s + _BACKLOG_S:
            return None, None
        cost_s = max((stop - first) / self.rate_hz, _LEAST_MESSAGE_S) / _MOST_SPEED
        self._busy_until_s = max(self._busy_until_s, now_s - KEPT_S) + cost_s
        if gap:
            self._gaps.remove(gap)
            rest = range(gap.samples.start, first), range(stop, gap.samples.stop)
            self._gaps.extend(replace(gap, samples=it) for it in rest if it)
            return sound._replace(pcm=sound.pcm[: 2 * (gap.samples.stop - first)]), None
        if self._follows_on and 0 < first - self._expected < self.rate_hz:
            self._gaps.append(_Gap(range(self._expected, first)))
        self._expected, self._follows_on, self._idle_since_s = stop, True, math.inf
        return sound, self._ask_again(sound.run, now_s)

    def held_s(self, stop: int, now_s: float) -> float:
        """How much sooner the sample before that one would have come, if it had been sent as it was captured."""
        while len(self._reports) > 1 and self._reports[0][0] < stop:
            self._reports.popleft()
        position, zero_s = self._reports[0]
        return max(now_s - zero_s - stop / self.rate_hz, 0) if position >= stop else 0

    @property
    def awaited_from(self) -> int:
        """No earlier sample can still come."""
        return min([self._expected, *(it.samples.start for it in self._gaps)])

    @property
    def backlog_s(self) -> float:
        """Of an open window's sound, that has yet to come."""
        return (self._stop - self._expected) / self.rate_hz if self._is_open else 0

    def forgo(self, oldest_s: float) -> None:
        """So much of the backlog."""
        self._begin_at(self._expected + round(oldest_s * self.rate_hz))

    def release(self, before_s: float) -> None:
        """The device may drop what it captured before then. It sends all the rest to any later bridge."""
        if self.count and self.count.run == self.run and before_s > self.count.zero_s:
            self._released = max(self._released, min(self._around(before_s, self.count).start, self.awaited_from))

    @property
    def _is_open(self) -> bool:
        """Whether the window grows with each report."""
        return bool(self._spans) and self._spans[0].has_the_window and self._spans[0].stop_s == math.inf

    def _has_more_to_come(self, now_s: float) -> bool:
        """Of a window that a stop has shut. A device that does not send the rest has given it up."""
        return self._expected < self._stop and now_s < self._idle_since_s + _IDLE_S

    def _move_the_window(self, span: _Span, count: Count) -> None:
        """By a report that was made after the span's last order."""
        self._idle_since_s = math.inf
        if not span.has_the_window:
            earliest = count._replace(zero_s=self._drawn_at_s - self._position / self.rate_hz)
            first = min(self._around(span.start_s, span.before_start, earliest).stop, self._position)
            self._begin_at(max(first, self._position - KEPT_S * self.rate_hz, self._expected))
            self._stop, span.has_the_window = self._start, True
            self._busy_until_s = max(self._busy_until_s, count.zero_s + self._start / self.rate_hz)
            self._reopens, self._may_have_shut = self._may_have_shut and span.stop_s < math.inf, False
        if span.stop_s == math.inf:
            self._stop = self._position
            return
        self._stop = max(self._stop, self._around(span.stop_s, span.before_stop, count).start)
        self._spans.popleft()
        if self._reopens and self._stop == self._start:
            self._reopens, self._may_have_shut = False, True

    def _begin_at(self, first: int) -> None:
        self._start, self._expected, self._follows_on = first, first, False
        self._gaps.clear()

    def _around(self, at_s: float, *counts: Count | None) -> range:
        """The samples that may have been captured at that time."""
        ends_s = [
            at_s - it.zero_s + side * (_SLIPS_S + _DRIFT * min(abs(at_s - it.shown_at_s), KEPT_S))
            for it in counts
            if it and it.run == self.run
            for side in (-1, 1)
        ]
        return range(math.floor(min(ends_s) * self.rate_hz), math.ceil(max(ends_s) * self.rate_hz))

    def _draw(self, now_s: float, answers_a_report: bool = False) -> None:
        self._is_a_round_trip = answers_a_report
        self._challenge, self._drawn_at_s, self._position = self._random.getrandbits(64), now_s, -1

    def _ask_again(self, run: int, now_s: float) -> Resend | None:
        for gap in self._gaps:
            if gap.asks < _ASKS and now_s >= gap.asked_at_s + _ASK_EVERY_S:
                gap.asks, gap.asked_at_s = gap.asks + 1, now_s
                return Resend(run, gap.samples.start, gap.samples.stop)
        return None
