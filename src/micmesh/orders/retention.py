"""Retention. Sound is destroyed when a fact that was written after it has grown old enough.

A gateway can overstate an age. So where the archive has a token, a date or this process's own count must bear that out.
"""

import math
from operator import attrgetter

from micmesh.orders.facts import FIRST, ROOM, Clock, Erase, Extent, Horizon, Listen, Mark, Retention
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import Meeting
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


def is_borne_out(ledger: Ledger, meeting: Meeting, date: float) -> bool:
    """Returns whether the meeting's retention has passed by evidence that no gateway can have made."""
    if not ledger.notary.is_guarded:
        return True
    terms: list[Listen | Retention] = [*meeting.listens, *meeting.all(Retention)]
    if not all(map(ledger.is_sealed, terms)):
        return False
    closes = meeting.closes_of(meeting.listens[-1])
    if any(ledger.known_for_s(close) > meeting.retention_s for close in closes):
        return True
    by_hours = max(math.inf if listen.for_s is None else listen.date + listen.for_s for listen in meeting.listens)
    closed_at = min((close.date for close in closes if ledger.is_sealed(close)), default=by_hours)
    return date > closed_at + meeting.retention_s


def expire(verdicts: Verdicts, date: float) -> None:
    """Applies the whole room's retention. Call it only when no silent holder may know of a longer one."""
    ledger, retention_s = verdicts.ledger, verdicts.retention_s
    if math.isinf(retention_s) or not all(map(ledger.is_sealed, ledger.meeting(ROOM).all(Retention))):
        return
    for take in ledger.takes:
        for extent in ledger.of_take(take, Extent):
            _expire_take(ledger, extent, retention_s, date)


def _expire_take(ledger: Ledger, extent: Extent, retention_s: float, date: float) -> None:
    def has_expired(fact: Mark | Extent, after_s: float, reaches: float) -> bool:
        is_sure = not ledger.notary.is_guarded or reaches + retention_s < date or ledger.known_for_s(fact) > after_s
        return is_sure and ledger.has_passed(after_s, fact)

    meeting, take = ledger.meeting(extent.meeting), extent.take
    horizons = meeting.where(Horizon, "take", take)
    done = max((horizon.until for horizon in horizons if ledger.is_sealed(horizon)), default=extent.first)
    marks = meeting.where(Mark, "take", take)
    until = max((mark.until for mark in marks if has_expired(mark, retention_s, mark.until)), default=done)
    if has_expired(extent, retention_s + AHEAD_S, extent.last):
        until = extent.last
    if until > done:
        ledger.add(Horizon(extent.meeting, take, until))
        if any(horizon.until > until for horizon in horizons):  # a gateway's, which keeps this one out of its slot
            ledger.add(Erase(extent.meeting, take, ((FIRST, until),), why="expired"))
    every_s = min(_MARK_EVERY_S, retention_s / _MARKS_A_RETENTION)
    is_due = all(ledger.age_s(mark) > every_s for mark in marks)
    if is_due and extent.last - AHEAD_S > max([until, *(mark.until for mark in marks)]):
        ledger.add(Mark(extent.meeting, take, extent.last - AHEAD_S), age_s=ledger.age_s(extent))
