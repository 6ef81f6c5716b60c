"""Converts between a station's own clock and room time. `Timekeeper` sets and steers it."""

from collections.abc import Sequence

from msgspec import Struct

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.messages import RateCorrection
from micmesh.protocol.timesync.clock import CountClock
from micmesh.protocol.timesync.rate_correction import corrected_s, uncorrected_s

FIRST_COUNT_S = 3048.0
NO_LINE = 0.0, 0.0, 0.0, 1.0


class ClockTerms(Struct, frozen=True):
    """What a routine needs to convert times, until the clock is next steered."""

    line: tuple[float, float, float, float]
    knots: Sequence[tuple[float, float, float]]
    head_start_s: float
    corrected_from_s: float = 0
    ppm: float = 0


class RoomClock:
    def __init__(self) -> None:
        self.locked = False
        self._clock, self._head_start_s = CountClock(0.0, 0.0), 0.0  # its own clock, until it has a time base
        self._correction: RateCorrection | None = None
        self._line = NO_LINE  # a local time, its room time, and for how long room time then keeps which rate

    @property
    def knows_its_rate(self) -> bool:
        """Well enough to date the far past. That takes a follower about 25 s."""
        return self._clock.is_seasoned

    @property
    def began_at_s(self) -> float:
        """When this time base began, by this station's clock."""
        return self._clock.local_s(FIRST_COUNT_S)

    @property
    def first_slot(self) -> float:
        """Of this time base. The sound of earlier slots is from before a reboot of every node."""
        return (self._head_start_s + FIRST_COUNT_S) / SLOT_S

    def room_s(self, local_s: float) -> float:
        """Before its time base began it has this station's own rate, by which nodes date their spools too."""
        from_s, room_s, span_s, rate = self._line
        if 0 <= local_s - from_s < span_s:
            return room_s + (local_s - from_s) * rate
        if (count_s := self._clock.count_s(local_s)) < FIRST_COUNT_S:
            return self._head_start_s + FIRST_COUNT_S + local_s - self.began_at_s
        return self._head_start_s + corrected_s(count_s, self._correction)

    def local_s(self, room_s: float) -> float:
        local_s, from_s, span_s, rate = self._line
        if 0 <= (elapsed_s := (room_s - from_s) / rate) < span_s:
            return local_s + elapsed_s
        if (count_s := room_s - self._head_start_s) < FIRST_COUNT_S:
            return self.began_at_s + count_s - FIRST_COUNT_S
        return self._clock.local_s(uncorrected_s(count_s, self._correction))

    def clock_terms(self) -> ClockTerms:
        correction = (self._correction.from_s, self._correction.ppm) if self._correction else ()
        return ClockTerms(self._line, self._clock.knots, self._head_start_s, *correction)

    def _draw_the_line(self, now_s: float) -> None:
        """Stations convert times at every step, nearly always in the straight stretch after the last steering."""
        if (
            self.locked
            and self._correction
            and self._clock.count_s(now_s) > max(self._correction.from_s, FIRST_COUNT_S)
        ):
            span_s, drift = self._clock.stretch(now_s)
            self._line = now_s, self.room_s(now_s), span_s, (1 + drift) * (1 + 1e-6 * self._correction.ppm)
