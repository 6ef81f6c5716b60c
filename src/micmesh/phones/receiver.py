"""The bridge's side of the protocol, for one device: which of its messages are fresh, and which sound is taken.

The *window* holds the samples that are known to have been captured while the room listened. Times are the host's.
Each of its ends is counted both from a report before the room's order and from one after it, and the narrower stands.
One count is safe if the device has dropped samples meanwhile, and the other if it has made some up.
The first is made once and stored, since after a restart only dates say when the order was given.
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
AGREED_WITHIN_S = 0.3  # two counts of one time, each by the arrival of a report

_NEW_RUN_EVERY_S = 1.0  # each costs the bridge a search
_AHEAD_S = 1  # while the room listens, sound may come so long before its report
# A challenge's age tells how old a report can be, which a window loses. It may be longer if it is one round trip.
_CHALLENGE_LASTS_S, _MOST_ROUND_TRIP_S = 0.25, 2.0
_IDLE_S = 2.0
_SLIPS_S, _DRIFT = 0.3, 1e-3  # by which a count that nobody has checked may be out
_FORGETS = 0.05  # seconds a second, of how prompt an earlier report was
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
    rate_hz: int = 0  # none in a count that 0.4.1 stored

    def around(self, at_s: float) -> range:
        """Returns the samples that may have been captured at that time."""
        margin_s = _SLIPS_S + _DRIFT * min(abs(at_s - self.shown_at_s), KEPT_S)
        first_s, last_s = at_s - self.zero_s - margin_s, at_s - self.zero_s + margin_s
        return range(math.floor(first_s * self.rate_hz), math.ceil(last_s * self.rate_hz))


class Bounds(NamedTuple):
    """One order's span of listening in a device's sample numbers, counted on from its last report before each end."""

    label: str = ""
    run: int | None = None  # None if the device had made no report, and so may send nothing from that time
    first: int = 0
    stop: int | None = None  # None while the room listens
    zero_date: float | None = None  # of sample 0, by the gateway that gave the stop


class Jump(NamedTuple):
    """What a device's count shows of a stop that an earlier bridge stored."""

    by_s: float  # how far the gateway's date is ahead of the date of the one that gave the stop
    stopped_at_s: float


@dataclass
class _Span:
    """Of listening."""

    start_s: float
    bounds: Bounds
    stop_s: float = math.inf
    has_the_window: bool = False
    is_inherited: bool = False  # an earlier bridge stored its stop, and nobody has checked the date since


class Receiver:
    def __init__(self, random: Random, count: Count | None = None, bounds: Bounds | None = None) -> None:
        """The `count` and the `bounds` are an earlier bridge's."""
        self.count = count
        self.bounds = bounds or Bounds()  # of the last order
        self.gateway_ahead_s: float | None = None  # the leader's date less the host's clock, once its node knows
        self.jump: Jump | None = None
        self._inherited = self.bounds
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
        self._may_have_shut = self.bounds.run == self.run  # the device, its own window, as for an earlier bridge
        self._reopens = False  # the window is of a span that the device has wholly missed
        for span in self._spans:
            span.has_the_window = False
        self._position, self._expected = -1, 0
        self._prompt_zero_s = math.inf  # as `Count.zero_s`, by the promptest of its last reports
        self._idle_since_s = math.inf  # when the first report after the last sound came
        self._follows_on = False  # whether a gap before the next sound is a loss
        self._gaps = deque[_Gap](maxlen=_GAPS_REMEMBERED)
        # Reports whose sound has yet to come: the position, and by when that shows sample 0 to have been captured.
        # One that a later report betters is left out.
        self._reports = deque[tuple[int, float]](maxlen=MOST_MESSAGES_A_SECOND)

    def listen(self, since_s: float, now_s: float, label: str = "") -> bool:
        """Returns whether that is news. Only a report that was made after it can then start the sound."""
        is_news = since_s != self._listens_since_s
        if is_news or label != self.bounds.label:
            self._write_the_start(label, since_s, now_s, is_over=False)
        if is_news:
            self._add_a_span(since_s, now_s)
        return is_news

    def stop_listening(self, at_s: float, now_s: float, since_s: float = -math.inf, label: str = "") -> bool:
        """Likewise. A device that is out of reach may still send what it has captured from `since_s` until `at_s`.

        With no time and no label, it is only that nobody vouches for the listening any more.
        """
        if label and label != self.bounds.label:  # the span in hand ended at a time that it never learnt
            self.stop_listening(-math.inf, now_s)
        is_missed = self._listens_since_s is None and since_s > self._stopped_at_s and at_s > now_s - KEPT_S
        if is_missed or label:
            self._write_the_start(label, since_s, now_s, is_over=True)
        if is_missed:
            self._add_a_span(since_s, now_s)
            self._spans[-1].is_inherited = self.bounds is self._inherited and self.bounds.zero_date is not None
        if label or at_s > -math.inf:
            self._write_the_stop(at_s)
        if self._listens_since_s is None:
            return False
        span, self._listens_since_s, self._stopped_at_s = self._spans[-1], None, max(self._stopped_at_s, at_s)
        span.stop_s, span.bounds = at_s, self.bounds
        if at_s < span.start_s or (span.has_the_window and (self.bounds.stop or 0) <= self._stop):
            self._spans.pop()
        while self._spans and self._spans[0].stop_s < now_s - KEPT_S:
            self._spans.popleft()
        self._draw(now_s)
        return True

    def _add_a_span(self, since_s: float, now_s: float) -> None:
        self.stop_listening(-math.inf, now_s)
        self._listens_since_s = since_s
        self._spans.append(_Span(max(since_s, now_s - 2 * KEPT_S), self.bounds))
        self._draw(now_s)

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
        forgotten_s = _FORGETS * abs(now_s - self.count.shown_at_s) if self.count else 0.0
        self._prompt_zero_s = min(self._prompt_zero_s + forgotten_s, zero_s)
        self.count = Count(report.run, zero_s, now_s, self.rate_hz)
        lasts_s, self._is_a_round_trip = _MOST_ROUND_TRIP_S if self._is_a_round_trip else _CHALLENGE_LASTS_S, False
        self._reopens &= self._has_more_to_come(now_s)
        if self._is_open:
            self._stop = report.position
        self._measure_the_jump()
        while self._may_move_the_window(now_s):
            if now_s >= self._drawn_at_s + lasts_s:
                self._draw(now_s, answers_a_report=True)
                break
            self._move_the_window(self._spans[0], self.count)
        if is_new:
            self._draw(now_s, answers_a_report=True)
        return True

    @property
    def awaits_the_dates(self) -> bool:
        """Whether its next span waits for `redate`. It need not if its own count bears the gateway's date out."""
        is_reporting = bool(self._spans) and self._spans[0].is_inherited and self._inherited.run == self.run
        return is_reporting and (self.jump is None or abs(self.jump.by_s) > AGREED_WITHIN_S)

    def redate(self, later_s: float) -> None:
        """Says how much later that span truly was than its node has said."""
        span = self._spans[0]
        span.start_s, span.stop_s, span.is_inherited = span.start_s + later_s, span.stop_s + later_s, False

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
            self._released = max(self._released, min(self.count.around(before_s).start, self.awaited_from))

    @property
    def _is_open(self) -> bool:
        """Whether the window grows with each report."""
        return bool(self._spans) and self._spans[0].has_the_window and self._spans[0].stop_s == math.inf

    def _may_move_the_window(self, now_s: float) -> bool:
        if not self._spans or self._is_open or self.awaits_the_dates:
            return False
        return self._spans[0].has_the_window or not self._has_more_to_come(now_s)

    def _measure_the_jump(self) -> None:
        bounds, zero_s, ahead_s = self._inherited, self._prompt_zero_s, self.gateway_ahead_s
        if self.awaits_the_dates and ahead_s is not None and bounds.zero_date is not None:
            self.jump = Jump(zero_s + ahead_s - bounds.zero_date, zero_s + (bounds.stop or 0) / self.rate_hz)

    def _has_more_to_come(self, now_s: float) -> bool:
        """Of a window that a stop has shut. A device that does not send the rest has given it up."""
        return self._expected < self._stop and now_s < self._idle_since_s + _IDLE_S

    def _move_the_window(self, span: _Span, count: Count) -> None:
        """By a report that was made after the span's last order."""
        self._idle_since_s = math.inf
        bounds = span.bounds if span.bounds.run == self.run else Bounds()
        if not span.has_the_window:
            earliest = count._replace(zero_s=self._drawn_at_s - self._position / self.rate_hz)
            first = min(max(earliest.around(span.start_s).stop, bounds.first), self._position)
            self._begin_at(max(first, self._position - KEPT_S * self.rate_hz, self._expected))
            self._stop, span.has_the_window = self._start, True
            self._busy_until_s = max(self._busy_until_s, count.zero_s + self._start / self.rate_hz)
            self._reopens, self._may_have_shut = self._may_have_shut and span.stop_s < math.inf, False
        if span.stop_s == math.inf:
            self._stop = self._position
            return
        stop = count.around(span.stop_s).start
        self._stop = max(self._stop, stop if bounds.stop is None else min(stop, bounds.stop))
        self._spans.popleft()
        if self._reopens and self._stop == self._start:
            self._reopens, self._may_have_shut = False, True

    def _begin_at(self, first: int) -> None:
        self._start, self._expected, self._follows_on = first, first, False
        self._gaps.clear()

    def _write_the_start(self, label: str, since_s: float, now_s: float, is_over: bool) -> None:
        """An order that is known keeps its bounds, whatever is now said of its time."""
        last, count = self.bounds, self.count
        if label and label == last.label:
            if last.stop is None or is_over:
                return
            since_s = now_s  # the node's lease had run out, and has been renewed
        if count is None or not count.rate_hz:
            self.bounds = Bounds(label)
            return
        first = count.around(max(since_s, now_s - 2 * KEPT_S)).stop
        self.bounds = Bounds(label, count.run, max(first, last.stop or 0) if last.run == count.run else first)

    def _write_the_stop(self, at_s: float) -> None:
        bounds, count = self.bounds, self.count
        if bounds.stop is not None:
            return
        if count is None or not count.rate_hz:
            self.bounds = bounds._replace(run=None, stop=0)
            return
        first = bounds.first if bounds.run == count.run else 0
        stop, ahead_s = count.around(max(at_s, count.zero_s)).start, self.gateway_ahead_s
        zero_date = self._prompt_zero_s + ahead_s if ahead_s is not None and count.run == self.run else None
        self.bounds = Bounds(bounds.label, count.run, first, stop, zero_date)

    def _draw(self, now_s: float, answers_a_report: bool = False) -> None:
        self._is_a_round_trip = answers_a_report
        self._challenge, self._drawn_at_s, self._position = self._random.getrandbits(64), now_s, -1

    def _ask_again(self, run: int, now_s: float) -> Resend | None:
        for gap in self._gaps:
            if gap.asks < _ASKS and now_s >= gap.asked_at_s + _ASK_EVERY_S:
                gap.asks, gap.asked_at_s = gap.asks + 1, now_s
                return Resend(run, gap.samples.start, gap.samples.stop)
        return None
