"""The whole room's retention. Sound is destroyed when a fact that was written after it has grown old enough."""

import math

from micmesh.orders.facts import Extent, Horizon, Mark
from micmesh.orders.verdict import Verdicts

AHEAD_S = 15.0  # of the newest frame, an `Extent` reaches at most
_MARK_EVERY_S = 3600.0
_MARKS_A_RETENTION = 10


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
