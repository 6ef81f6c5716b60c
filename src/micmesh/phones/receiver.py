"""The bridge's side of the protocol, for one device: which of its messages are fresh, and which sound is taken.

The *window* holds the samples that are known to have been captured while the room listened. Times are the host's.
"""

import math
from collections import deque
from dataclasses import dataclass, replace
from random import Random

from micmesh.bridge.intake import RESEND_S
from micmesh.bridge.outages import KEPT_S
from micmesh.phones.wire import Order, Report, Resend, Sound, State

MOST_MESSAGES_A_SECOND = 400

_NEW_RUN_EVERY_S = 1.0  # each costs the bridge a search
_AHEAD_S = 1  # while the room listens, sound may come so long before its report
_CHALLENGE_LASTS_S = 2.0  # for opening a window, since it tells how old the report can be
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


class Receiver:
    def __init__(self, random: Random) -> None:
        self.run: int | None = None
        self.rate_hz = 0
        self._random = random
        self._challenge, self._drawn_at_s = random.getrandbits(64), -math.inf
        self._listens_since_s: float | None = None
        self._began_at_s = self._busy_until_s = -math.inf
        self._begin_a_run()

    def _begin_a_run(self) -> None:
        self._start = self._stop = 0  # of the window
        self._is_open = False  # the window grows with each report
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
            self._listens_since_s, self._is_open = since_s, False
            self._draw(now_s)
        return is_news

    def stop_listening(self, at_s: float, now_s: float) -> bool:
        """Likewise. A device that is out of reach may still send what it has captured until `at_s`."""
        if self._is_open:
            position, zero_s = self._reports[-1]
            self._stop = position + self._surely_within(at_s - zero_s - position / self.rate_hz)
        if is_news := self._listens_since_s is not None:
            self._listens_since_s, self._is_open = None, False
            self._draw(now_s)
        return is_news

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
        if self._is_open:
            self._stop = report.position
        elif self._listens_since_s is not None and not self._has_more_to_come(now_s):
            if now_s < self._drawn_at_s + _CHALLENGE_LASTS_S:
                self._open(self._surely_within(self._drawn_at_s - self._listens_since_s), now_s)
            else:
                self._draw(now_s)
        if is_new:
            self._draw(now_s)
        return True

    def order(self, run: int, otherwise: State, text: str = "") -> Order:
        """To listen if that run may, and `otherwise` if the room is not listening to this device."""
        state = otherwise if self._listens_since_s is None else State.STARTING
        if run != self.run:
            return Order(run, state, 0, 0, self._challenge, text.encode())
        state = State.LISTENING if self._is_open else state
        return Order(run, state, self._start, self._stop, self._challenge, text.encode())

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

    def _has_more_to_come(self, now_s: float) -> bool:
        """Of a window that a stop has shut. A device that does not send the rest has given it up."""
        return self._expected < self._stop and now_s < self._idle_since_s + _IDLE_S

    def _open(self, earlier: int, now_s: float) -> None:
        self._begin_at(max(self._position - earlier, self._expected))
        self._stop, self._is_open = self._position, True
        self._busy_until_s = max(self._busy_until_s, now_s - earlier / self.rate_hz)

    def _begin_at(self, first: int) -> None:
        self._start, self._expected, self._follows_on = first, first, False
        self._gaps.clear()

    def _surely_within(self, span_s: float) -> int:
        """A number of samples that cannot have taken longer than that."""
        return int(min(max(span_s * (1 - _DRIFT) - _SLIPS_S, 0), KEPT_S) * self.rate_hz)

    def _draw(self, now_s: float) -> None:
        self._challenge, self._drawn_at_s, self._position = self._random.getrandbits(64), now_s, -1

    def _ask_again(self, run: int, now_s: float) -> Resend | None:
        for gap in self._gaps:
            if gap.asks < _ASKS and now_s >= gap.asked_at_s + _ASK_EVERY_S:
                gap.asks, gap.asked_at_s = gap.asks + 1, now_s
                return Resend(run, gap.samples.start, gap.samples.stop)
        return None
