"""One device at the bridge: where its tape lies in the host's time, how late its sound comes, and what its node gets.

A *date* is a time on the host's clock, in samples. A *position* is a place on the tape.
"""

import math
from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from micmesh.bridge.analysis import Heard
from micmesh.bridge.dated import Dated
from micmesh.bridge.delays import Delay, Delays
from micmesh.bridge.intake import Intake
from micmesh.bridge.levels import BANDS, TAPS, taps_for
from micmesh.bridge.outages import KEPT_S
from micmesh.bridge.rates import SEGMENT
from micmesh.bridge.tape import KEPT
from micmesh.dsp.primitives.resample import REACH
from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples
from micmesh.orders.spans import Moments

_EARLY_S, _EARLY_WHILE_UNPLACED_S = 0.05, 0.15  # sound that is so much earlier than usual has been dated wrongly
_SHORT_PAUSE_S, _LONG_PAUSE_S = 30, 600  # crystals wander: after these its delays, and then its offset, are out of date
_UPSETS_FADE_S, _MOST_UPSETS = 40, 3.5
_MOST_TRIES = 3
_QUICK_RESEND_S = 0.04
_BACKLOG_S = 1.0  # sound that its device has held for longer has waited for more than an order
_UNVETTED_S = 2.5  # older sound waits for `Vetting`, since no job has seen it
_A_PACKET = RATE_HZ // 6  # of a backlog that the pipe to its node could not take at once
_USUAL_BUFFER = 160  # a slip of any other size may be a fraction of a sample out
_GAIN_SLACK_DB, _GAIN_STEP_DB = 0.5, 0.25  # the filter has to follow each change, so they are rare and small


class Place(IntEnum):
    """Where a device was in a segment. Of two verdicts the greater stands."""

    HERE = 0  # its sound is served
    UNPROVED = 1  # it is saved, and withheld
    ELSEWHERE = 2  # it is dropped, since others have the room's sound


@dataclass
class Hold:
    """While a device has one, it gives only what has been vetted."""

    since_s: float
    given_until: int  # as it began
    segment: int  # the next to be vetted
    places: tuple[Place, Place] = Place.HERE, Place.HERE  # in the two before that


class Device:
    def __init__(self, number: int, rate_hz: int) -> None:
        self.number = number
        self.breaks = 0  # see `Heard`
        self.upsets, self._upset_s = 0.0, -math.inf  # how often it has lately been found far out of step
        self.heard_s = self.sounded_s = -math.inf  # when its last packet came, and the last that was of any use
        self.is_too_late = self.suppresses_noise = self.is_unsteady = self.is_elsewhere = False
        self.is_held_up = False  # most devices are behind at once, so it is the network, and their dates stand
        self.is_catching_up = False  # its last packet was of a backlog
        self._caught_up_s = -math.inf  # at the latest
        self.step = 1.0  # of position, for each of date
        self.gains_db: Floats = np.zeros(BANDS)
        self.taps = taps_for(self.gains_db)
        self.given_until = 0  # the date up to which its node has its sound
        self.vetted_until = self.came_back_at = 0  # dates; the second is when its last backlog began to come
        self.unproved = Moments()  # in seconds: when it may not have been in the room, though its node has that sound
        self.start(rate_hz)

    def start(self, rate_hz: int) -> None:
        """A new numbering."""
        self._intake = Intake(rate_hz)
        self.tape = self._intake.tape
        self._timely_until = 0  # the position
        self._date_by_arrival(0.0)

    def _date_by_arrival(self, now_s: float) -> None:
        self.breaks += 1
        self.is_placed, self._tries = False, 0
        self._date, self._position = now_s * RATE_HZ, float(self.tape.end)  # of one sample
        self.delays = Delays()
        self.hold: Hold | None = None
        self.doubted: range | None = None  # positions at which it may have slipped

    @property
    def is_used(self) -> bool:
        return self.is_placed and not (
            self.is_too_late or self.suppresses_noise or self.is_unsteady or self.is_elsewhere
        )

    @property
    def is_sure(self) -> bool:
        return self.is_placed and not self.doubted and not self.delays.is_behind

    @property
    def heard_until(self) -> int:
        return math.floor(self.date(self.tape.end - REACH - 1))

    def position(self, date: float) -> float:
        return self._position + (date - self._date) * self.step

    def date(self, position: float) -> float:
        return self._date + (position - self._position) / self.step

    def hear(self, first: int, samples: Samples, now_s: float, held_s: float = 0, awaited_from: int = 0) -> None:
        if held_s > _BACKLOG_S:
            if now_s >= self._caught_up_s:
                self.came_back_at = math.floor(now_s * RATE_HZ)
            self._caught_up_s = now_s + _BACKLOG_S
        start, self.is_catching_up = self.tape.end, now_s < self._caught_up_s
        if self.is_catching_up and not self.is_placed:  # it can be placed only once it has caught up
            self.tape.keep(KEPT_S * RATE_HZ)
        self._intake.take(first, samples, now_s, held_s, awaited_from)
        if self.tape.end > start:
            self._note_arrival(start, len(samples) / self._intake.rate_hz, now_s)
        self.upsets *= math.exp(min(self.heard_s - now_s, 0) / _UPSETS_FADE_S)
        self.heard_s = now_s
        if self._intake.is_astray:
            self.upset()
            self.start(self._intake.rate_hz)

    def _note_arrival(self, start: int, packet_s: float, now_s: float) -> None:
        """Its dates go by its reports, which wait for nothing."""
        pause_s, self.sounded_s, reported_s = now_s - self.sounded_s, now_s, self._intake.reported_s
        if not start or pause_s > _LONG_PAUSE_S:
            self._date_by_arrival(reported_s)
        elif pause_s > _SHORT_PAUSE_S:
            self.delays.start_again()
        needed_s = reported_s if self.is_catching_up else now_s
        first_s, last_s = self.date(start - REACH) / RATE_HZ, self.date(self.tape.end) / RATE_HZ
        if last_s - first_s > packet_s + _QUICK_RESEND_S:  # the room does not wait for such, nor leave it out for that
            first_s = last_s - packet_s
        delay = Delay(reported_s - last_s, needed_s - first_s)
        self.delays.note(delay, now_s)
        if self.is_held_up:
            self.delays.excuse()
        early_s = _EARLY_S if self.is_placed else _EARLY_WHILE_UNPLACED_S
        if delay.least_s < self.delays.usual.least_s - early_s or self.delays.stays_behind:
            if self.is_placed or self.delays.stays_behind or start > 2 * RATE_HZ:  # or its first packets were held up
                self.upset()
                self.tape.splice(range(self._timely_until), 0)
            self._date_by_arrival(reported_s)
        elif not self.delays.is_behind:
            self._timely_until = self.tape.end

    def upset(self) -> None:
        if self.heard_s > self._upset_s + 1:  # a backlog that clears is one upset
            self.upsets, self._upset_s = min(self.upsets + 1, _MOST_UPSETS), self.heard_s

    def move(self, earlier: float) -> None:
        """Dates its sound so many samples earlier."""
        self._date -= earlier
        self.delays.add(earlier / RATE_HZ)

    def settle(self) -> None:
        """Its offset has been found. That does not count if it seems to have dropped samples meanwhile."""
        self._tries += 1
        self.is_placed = not self.delays.may_have_risen or self._tries > _MOST_TRIES
        if self.delays.has_risen and not self.is_placed:
            self.breaks += 1
            self.delays.start_again()
            self.tape.splice(range(self.tape.end - SEGMENT), 0)

    def doubt(self, since: int) -> None:
        """From that position on. What its node has not yet taken of that is recalled."""
        self.doubted = range(since, self.tape.end)
        self.given_until = min(self.given_until, math.floor(self.date(since)))

    def mend(self, missing: int) -> None:
        """After a slip. The sound that it lies in is given up, so that no frame is made across it."""
        self.breaks += bool(missing % _USUAL_BUFFER) or not self.doubted
        self.delays.drop_the_unjudged()
        if not self.doubted:
            self.delays.start_again()
        self.tape.splice(self.doubted or range(self.tape.end - 1, self.tape.end), missing)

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

    def put(self, segment: int, place: Place) -> None:
        """Carries out the verdict on a segment that its node has yet to get."""
        if place is Place.ELSEWHERE:
            self.tape.blank(*(round(self.position(it * SEGMENT)) for it in (segment, segment + 1)))
        elif place is Place.UNPROVED:
            self.withhold(segment * SEGMENT, (segment + 1) * SEGMENT)

    def withhold(self, start: int, stop: int) -> None:
        """Has the gateway withhold each frame that is made with its sound between those dates."""
        remembered = [(stop / RATE_HZ - 2 * KEPT_S, math.inf)]
        self.unproved = (self.unproved | [(start / RATE_HZ, stop / RATE_HZ)]) & remembered

    def give(self, wait_s: float, now_s: float) -> list[Dated]:
        """What is new for its node. Sound that is in doubt waits, and is given late if it proves right."""
        if self.doubted:
            return [Dated(self.given_until, np.zeros(0, np.float32), wait_s)]
        if self.is_placed and (not self.is_used or (not self.hold and self.heard_until < self.given_until + KEPT // 2)):
            self.tape.keep(KEPT)
        if not self.is_used or (self.delays.is_behind and not (self.is_held_up and self.delays.may_be_held_up)):
            return []
        first = max(self.given_until, math.ceil(self.date(max(self.tape.end - self.tape.kept, 0))))
        self._hold_if_old(max(first, self.vetted_until), now_s)
        if (stop := min(self.heard_until, self.vetted_until) if self.hold else self.heard_until) <= first:
            return []
        self.given_until = stop = stop if stop <= first + KEPT else first + _A_PACKET
        sound = np.convolve(self.sound(first - TAPS + 1, stop - first + TAPS - 1), self.taps, "valid").clip(-1, 1)
        if not (missing := np.isnan(sound)).any():
            return [Dated(first, sound, wait_s)]
        runs = np.flatnonzero(np.diff(missing, prepend=True, append=True)).reshape(-1, 2).tolist()
        return [Dated(first + start, sound[start:stop], wait_s) for start, stop in [(0, 0), *runs]]

    def _hold_if_old(self, date: int, now_s: float) -> None:
        start, stop = round(self.position(date)) + 2 * REACH, round(self.position((now_s - _UNVETTED_S) * RATE_HZ))
        if (
            not self.hold
            and start < stop
            and not np.isnan(self.tape.between(start, max(min(stop, self.tape.end), start))).all()
        ):
            self.hold = Hold(now_s, self.given_until, 0)
        if self.hold:
            self.hold.segment = max(self.hold.segment, date // SEGMENT)
            self.tape.keep(KEPT_S * RATE_HZ)
