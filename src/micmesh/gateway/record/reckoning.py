"""The one pure function that says what the record still lacks. It is the same each second, and after a start.

A slot is *settled* once a tracker has looked at it, and all the speech that was detected there is published, erased or
named as lost. All else of the time of listening is unsettled, whatever the reason: a jam, an outage, a dead
coordinator, a starved tracker, or only that it is recent. All spans here are slots of one time base.
"""

import math
from dataclasses import dataclass

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.gateway.record.remarks import MARGIN_SLOTS
from micmesh.orders.spans import Moments
from micmesh.protocol.messages.replication import MOST_KEPT_SPANS
from micmesh.protocol.timing import SPOOL_S

HORIZON_SLOTS = round(SPOOL_S / SLOT_S)  # no node keeps older sound
_IN_MEMORY_SLOTS = round(120 / SLOT_S)  # a node can still write such sound to its disk
_EDGE_SLOTS = round(1 / SLOT_S)  # by which the place of an old order may move, as clocks and gateways change
_LEAST_UNSEEN_SLOTS = 3  # the tracker's windows on either side reach across fewer
# Nodes write sound to their disks once it has waited for so long. A starved room must get no more work until it must.
_UNSEEN_WAITS_SLOTS = round(6 / SLOT_S)
_UNJUDGED_WAITS_SLOTS = round(20 / SLOT_S)
_STARVED_WAITS_SLOTS = round(60 / SLOT_S)


@dataclass(frozen=True, slots=True)
class Books:
    """All that a gateway knows of the record."""

    now_slot: int
    listened: Moments
    erased: Moments  # no stream may have this sound
    settled: Moments
    told: Moments  # the coordinator's log of these has been read
    seen: Moments  # and a tracker has looked at these
    detected: Moments  # speech that is yet to be judged, or to be given a stream
    fetching: Moments  # what open streams have yet to publish
    is_starved: bool = False  # of processor time, now or lately


@dataclass(frozen=True, slots=True)
class Reckoning:
    settled: Moments  # the books' own, and what has been settled since
    unsettled: Moments  # a meeting with any of these is not saved, and its export is not whole
    unjudged: Moments  # of those, the slots that may yet need a new stream. An erasure cannot search them.
    to_read: Moments  # in the coordinator's log
    to_look_at: Moments  # with a second tracker, since none has seen them
    to_write: Moments  # to the nodes' disks
    out_of_reach: Moments  # no node has this sound any more, so it is to be named as lost


def reckon(books: Books) -> Reckoning:
    lacking = books.listened - books.settled - books.erased
    too_old = lacking & [(-math.inf, books.now_slot - HORIZON_SLOTS)]
    lacking -= too_old
    unseen = without_slivers(lacking - books.seen, books.now_slot)
    # The log goes by the ends of the tracker's windows, so later slots tell of these too.
    to_read = widened(lacking, after=WINDOW_SLOTS) - books.told
    unknown = widened(unseen | to_read, before=WINDOW_SLOTS + MARGIN_SLOTS)
    unjudged = lacking & (unknown | books.detected)
    unsettled = unjudged | (lacking & books.fetching)
    return Reckoning(
        settled=books.settled | (books.listened - unsettled),
        unsettled=unsettled,
        unjudged=unjudged,
        to_read=to_read,
        to_look_at=unseen & books.told,
        to_write=_to_write(books, unjudged & unknown, unjudged),
        out_of_reach=too_old & widened(books.listened, -_EDGE_SLOTS, -_EDGE_SLOTS),
    )


def widened(spans: Moments, before: int = 0, after: int = 0) -> Moments:
    return Moments((first - before, stop + after) for first, stop in spans)


def first_of(spans: Moments) -> float:
    """Returns the first slot, or infinity if there is none."""
    return spans.spans[0][0] if spans else math.inf


def without_slivers(spans: Moments, now_slot: float = math.inf) -> Moments:
    """Returns the spans in which a word could hide, and any that reaches the present and so may grow."""
    return Moments((first, stop) for first, stop in spans if stop - first >= _LEAST_UNSEEN_SLOTS or stop >= now_slot)


def _to_write(books: Books, unseen: Moments, unjudged: Moments) -> Moments:
    """Returns the overdue sound that nodes have in memory, in few enough spans for an announcement."""
    oldest = books.now_slot - _IN_MEMORY_SLOTS
    if books.is_starved:
        overdue = unjudged & [(oldest, books.now_slot - _STARVED_WAITS_SLOTS)]
    else:
        overdue = unseen & [(oldest, books.now_slot - _UNSEEN_WAITS_SLOTS)]
        overdue |= unjudged & [(oldest, books.now_slot - _UNJUDGED_WAITS_SLOTS)]
    overdue = Moments(span for span in unjudged & [(oldest, math.inf)] if overdue.overlap(*span))
    overdue = widened(overdue, after=WINDOW_SLOTS)
    joined_within = 1
    while len(overdue.spans) > MOST_KEPT_SPANS:
        joined_within *= 2
        overdue = Moments(overdue, joined_within)
    return overdue
