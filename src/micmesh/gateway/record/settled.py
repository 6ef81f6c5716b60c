"""The settled spans, as one of the room's facts. So they are on the gateway's disk, in the archive and at the proxies.

A copy that is stale or lost only makes a successor look at that time again.
"""

import math

from micmesh.archive.summary import Summary
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.orders.facts import ROOM, Settled, Unfetched
from micmesh.orders.ledger import Ledger
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import Progress
from micmesh.protocol.plan import EARLIEST_SLOT
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.terms import term_of


def stored_in(ledger: Ledger) -> Settled | None:
    return next(iter(ledger.meeting(ROOM).all(Settled)), None)


def settled_by_earlier_releases(ledger: Ledger, summary: Summary, term: int) -> float:
    """Returns the Unix time up to which gateways that stored no spans had come, for a room that has no such fact.

    That is their last frame, unless they had noted that they were behind.
    """
    ends = (extent.reached_at for stream, extent in summary.streams.items() if term_of(stream) < term)
    return min([max(ends, default=0.0), *(behind.at for behind in ledger.meeting(ROOM).all(Unfetched))])


def announced_in(progress: Progress) -> Settled | None:
    """Returns what a predecessor's announcement says, which is only where the first unsettled span began."""
    if progress.room_s is None or not progress.settled_before_slot:
        return None
    slots = ((EARLIEST_SLOT, progress.settled_before_slot),)
    return Settled(ROOM, 0, 0, progress.time_base, progress.at - progress.room_s, slots)


def fact_of(slots: Moments, term: int, version: int, time: Timekeeper, now_s: float) -> Settled:
    return Settled(ROOM, term, version, time.time_base, float(now_s - time.room_s(now_s)), tuple(slots))


def slots_of(fact: Settled, time: Timekeeper, now_slot: int) -> Moments:
    """Returns those spans in the present time base.

    An earlier time base's are placed by their dates, as nodes place the sound on their disks. Whatever those dates
    say, none of them is later than the start of this one.
    """
    if fact.time_base == time.time_base:
        return Moments(fact.slots) & [(EARLIEST_SLOT, now_slot)]
    shift = round((fact.date - time.date_s) / SLOT_S)
    moved = Moments((first if first <= EARLIEST_SLOT else first + shift, stop + shift) for first, stop in fact.slots)
    return moved & [(EARLIEST_SLOT, math.floor(time.first_slot))]
