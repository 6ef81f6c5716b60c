"""One device at the bridge: where its tape lies in the host's time, how late its sound comes, and what its node gets.

A *date* is a time on the host's clock, in samples. A *position* is a place on the tape.
"""

import math
from collections import deque
from statistics import median_low

import numpy as np

from micmesh.bridge.analysis import Heard
from micmesh.bridge.dated import Dated
from micmesh.bridge.intake import Intake
from micmesh.bridge.levels import BANDS, TAPS, taps_for
from micmesh.bridge.rates import SEGMENT
from micmesh.bridge.tape import KEPT
from micmesh.dsp.primitives.resample import REACH
from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples

_JUDGED_SEGMENTS = 5
_BEHIND_S, _BEHIND_FOR_S = 0.15, 1.5  # sound that stays so much later than usual has not been counted rightly
_EARLY_S = 0.1  # nor has sound that is so much earlier
_GAIN_SLACK_DB, _GAIN_STEP_DB = 0.5, 0.25  # the filter has to follow each change, so they are rare and small


class Device:
    def __init__(self, number: int, rate_hz: int) -> None:
        self.number = number
        self.breaks = 0  # see `Heard`
        self.restarts = 0  # for numbers that did not fit the time, of late
        self.heard_s = -math.inf
        self.objection = ""  # why it is left out
        self.step = 1.0  # of position, for each of date
        self.gains_db: Floats = np.zeros(BANDS)
        self.taps = taps_for(self.gains_db)
        self.given_until = 0  # the date up to which its node has its sound
        self.start(rate_hz)

    def start(self, rate_hz: int) -> None:
        """A new numbering."""
        self._intake = Intake(rate_hz)
        self.tape = self._intake.tape
        self.breaks += 1
        self.is_placed = False
        self._date = self._position = 0.0  # of one sample
        self._delays_s: list[tuple[float, float]] = []  # of the last and the first sample of this segment's packets
        self._past_delays_s = deque[tuple[float, float]](maxlen=_JUDGED_SEGMENTS)  # the least, and nearly the most
        self.least_delay_s = self.most_delay_s = 0.0  # the medians of those
        self._behind_since_s = math.inf

    @property
    def is_used(self) -> bool:
        return self.is_placed and not self.objection

    def position(self, date: float) -> float:
        return self._position + (date - self._date) * self.step

    def date(self, position: float) -> float:
        return self._date + (position - self._position) / self.step

    def hear(self, first: int, samples: Samples, now_s: float) -> None:
        start = self.tape.end
        self._intake.take(first, samples, now_s)
        if self.tape.end > start:
            if not start:
                self._date, self._position = now_s * RATE_HZ, self.tape.end
            self._note_arrival(start, now_s)
        self.heard_s = now_s
        if self._intake.is_astray or now_s > self._behind_since_s + _BEHIND_FOR_S:
            self.restarts += 1
            self.start(self._intake.rate_hz)

    def _note_arrival(self, start: int, now_s: float) -> None:
        delay_s = now_s - self.date(self.tape.end) / RATE_HZ
        self._delays_s.append((delay_s, now_s - self.date(start - REACH) / RATE_HZ))
        if delay_s < self.least_delay_s - _EARLY_S and not self.is_placed:  # its first packet had been held up
            self.move(-delay_s * RATE_HZ)
            self.breaks += 1
            self._past_delays_s.clear()
            self.least_delay_s = 0.0
        if delay_s < self.least_delay_s + _BEHIND_S:
            self._behind_since_s = math.inf
        elif self._behind_since_s == math.inf or now_s > self.heard_s + _BEHIND_FOR_S:
            self._behind_since_s = now_s

    def judge_delays(self) -> None:
        """Once a segment. A stall is not the device's usual delay, and nor is a wrong count."""
        if self._delays_s and self._behind_since_s == math.inf:
            of_last, of_first = zip(*self._delays_s, strict=True)
            self._past_delays_s.append((min(of_last), sorted(of_first)[int(0.98 * len(of_first))]))
            self.least_delay_s, self.most_delay_s = map(median_low, zip(*self._past_delays_s, strict=True))
        self._delays_s = []

    def move(self, earlier: float) -> None:
        """Dates its sound so many samples earlier."""
        self._date, by_s = self._date - earlier, earlier / RATE_HZ
        self._delays_s = [(least + by_s, most + by_s) for least, most in self._delays_s]
        self._past_delays_s = deque(((a + by_s, b + by_s) for a, b in self._past_delays_s), _JUDGED_SEGMENTS)
        self.least_delay_s, self.most_delay_s = self.least_delay_s + by_s, self.most_delay_s + by_s

    def mend(self, missing: int) -> None:
        """For a slip that happened some time ago."""
        self.tape.splice(self.tape.end + min(missing, 0), missing)
        self.breaks += 1

    def set_rate(self, ppm: float) -> None:
        date = self.date(self.tape.end)
        self._date, self._position, self.step = date, self.position(date), 1 + 1e-6 * ppm

    def level(self, gains_db: Floats) -> None:
        change_db = gains_db - self.gains_db
        if self.given_until:
            change_db = (change_db - change_db.clip(-_GAIN_SLACK_DB, _GAIN_SLACK_DB)).clip(
                -_GAIN_STEP_DB, _GAIN_STEP_DB
            )
        if np.abs(change_db).max() > _GAIN_STEP_DB / 2:
            self.gains_db = self.gains_db + change_db
            self.taps = taps_for(self.gains_db)

    def sound(self, date: int, count: int) -> Samples:
        return self.tape.read(self.position(date), self.step, count)

    def segment(self, number: int) -> Heard:
        middle = (number + 0.5) * SEGMENT
        sound = self.sound(number * SEGMENT, SEGMENT)
        return Heard(sound, self.position(middle) - middle, self.breaks, self.is_placed, self.is_used)

    def give(self, wait_s: float) -> list[Dated]:
        """What is new for its node. Sound that is in doubt waits, and is given late if it proves right."""
        if not self.is_used or self._behind_since_s < math.inf:
            return []
        first = max(self.given_until, math.ceil(self.date(max(self.tape.end - KEPT, 0))))
        if (stop := math.floor(self.date(self.tape.end - REACH - 1))) <= first:
            return []
        self.given_until = stop
        sound = np.convolve(self.sound(first - TAPS + 1, stop - first + TAPS - 1), self.taps, "valid").clip(-1, 1)
        if not (missing := np.isnan(sound)).any():
            return [Dated(first, sound, wait_s)]
        runs = np.flatnonzero(np.diff(missing, prepend=True, append=True)).reshape(-1, 2).tolist()
        return [Dated(first + start, sound[start:stop], wait_s) for start, stop in runs]
