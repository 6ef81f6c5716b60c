"""Carries a confirmed stop's floor across a reboot, after which no clock can tell how long ago it was given.

A new gateway fetches the sound that nodes still have, into a take of its own. Without a floor on its clock, the stop
would withhold all of that take. But a node that has confirmed the stop has no sound from after it, so that take has
none, however it is dated. And nodes date their spools by the clock of the gateway that placed the stop.
"""

import math
from collections.abc import Iterator

from micmesh.orders.facts import Clock, Floor, Listen, Stop
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import Meeting
from micmesh.orders.takes import term_of_take
from micmesh.orders.verdict import SLIVER_S


def inherited_floors(ledger: Ledger, listen: Listen, clock: Clock) -> Iterator[Floor]:
    """Yields a floor on that clock for each stop of `listen` that lacks one. Every node must have confirmed those."""
    meeting = ledger.meeting(listen.meeting)
    for stop in meeting.stops_against(listen):
        if clock.term not in meeting.floors(stop):
            at = _floor_when_obeyed(meeting, listen, stop)
            if at < clock.true_from and not _was_followed(ledger, listen, clock.term):
                yield Floor(meeting.id, stop.id, clock.term, at)


def _was_followed(ledger: Ledger, listen: Listen, term: int) -> bool:
    """Returns whether another meeting listened before that term. A phone may date its sound into this one's take."""
    later = ledger.next_meetings(listen)
    placements = ledger.meeting(later.meeting).placements(later) if later else ()
    return any(term_of_take(placement.take) != term for placement in placements)


def _floor_when_obeyed(meeting: Meeting, listen: Listen, stop: Stop) -> float:
    """Returns the stop's floor for a gateway that ended the sound just there, or infinity if none did.

    If a gateway learnt of the stop late, nodes may have sound from between its floor and that moment.
    """
    floors = meeting.floors(stop)
    obeyed = [math.inf]
    for placement in meeting.placements(listen):
        floor = floors.get(term_of_take(placement.take), -math.inf)
        if placement.stop < floor + SLIVER_S:
            obeyed.append(floor)
    return min(obeyed)
