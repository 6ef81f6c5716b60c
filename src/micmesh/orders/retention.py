"""The whole room's retention. Sound is destroyed when a fact that was written after it has grown old enough."""

import math
from operator import attrgetter

from micmesh.orders.facts import Clock, Extent, Horizon, Mark
from micmesh.orders.verdict import Verdicts, on_time

AHEAD_S = 15.0  # of the newest frame, an `Extent` reaches at most
_MARK_EVERY_S = 3600.0
_MARKS_A_RETENTION = 10
_ON_TIME_S = 2.0
_TERM = attrgetter("term")


def check_the_clock(verdicts: Verdicts, date: float) -> None:
    """Of the gateway that is recording, against the `date` of the archive's servers."""
    ledger = verdicts.ledger
    for clock in sorted(ledger.meeting(ledger.live.meeting).all(Clock), key=_TERM)[-1:] if ledger.live else ():
        if ledger.reached(clock) > date - _ON_TIME_S:
            ledger.add(on_time(clock.term))


def expire(verdicts: Verdicts) -> None:
    """Call it only when no silent holder may know of a longer retention."""
    ledger, retention_s = verdicts.ledger, verdicts.retention_s
    for take in ledger.takes if math.isfinite(retention_s) else ():
        for extent in ledger.of_take(take, Extent):
            meeting = ledger.meeting(extent.meeting)
            done = max((it.until for it in meeting.all(Horizon) if it.take == take), default=extent.first)
            marks = [it for it in meeting.all(Mark) if it.take == take]
            until = max((it.until for it in marks if ledger.has_passed(retention_s, it)), default=done)
            if ledger.has_passed(retention_s + AHEAD_S, extent):
                until = extent.last
            if until > done:
                ledger.add(Horizon(extent.meeting, take, until))
            every_s = min(_MARK_EVERY_S, retention_s / _MARKS_A_RETENTION)
            is_due = all(ledger.age_s(it) > every_s for it in marks)
            if is_due and extent.last - AHEAD_S > max([until, *(it.until for it in marks)]):
                ledger.add(Mark(extent.meeting, take, extent.last - AHEAD_S), age_s=ledger.age_s(extent))
