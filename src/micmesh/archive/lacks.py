"""Holds what the archive has against the ledger, which alone shows a loss that has left no trace in the sound."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.orders.facts import Clock, Unheard
from micmesh.orders.meeting import Meeting
from micmesh.orders.shortfall import unheard_in
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.tracked import holes_in, is_saved, tracked_moments
from micmesh.orders.verdict import FRAME_S, Verdicts

_ON_ITS_WAY_S = 70.0  # an open meeting's room track waits for up to a minute in a jam


class Lack(NamedTuple):
    """Listening of one meeting that has neither sound nor an order that hides it."""

    meeting: str
    span: Moment
    is_lost: bool  # it had been called saved. Otherwise it may yet be.


def due_of(verdicts: Verdicts, meetings: Iterable[Meeting], within: Span, date: float) -> list[Lack]:
    """Returns what an empty archive would lack. Ask before reading, since more may be saved during that."""
    ledger, found = verdicts.ledger, list[Lack]()
    for meeting in meetings:
        stop = within.stop
        if meeting.state == "open":
            newest = max(meeting.all(Clock), key=lambda clock: clock.term, default=None)
            stop = min(stop, ledger.reached(newest) - _ON_ITS_WAY_S if newest else -math.inf)
        for span in tracked_moments(verdicts, meeting, (within.start, stop), date):
            found.append(Lack(meeting.id, span, is_saved(meeting)))
    return found


async def lacks_of(servers: Servers, room: str, due: Iterable[Lack], stored: Iterable[Moment]) -> list[Lack]:
    """Returns the part of what was due that is not stored, and that nothing has excused since. Raises InputError."""
    stored = Moments(stored)
    if not (holes := [lack for lack in due if holes_in([lack.span], stored & [lack.span], ())]):
        return []
    verdicts, date = await servers.orders(room), await servers.date(room)
    found = list[Lack]()
    for lack in holes:
        meeting = verdicts.ledger.meeting(lack.meeting)
        listened = tracked_moments(verdicts, meeting, lack.span, date)
        found += (lack._replace(span=span) for span in holes_in(listened, stored, unheard_in([meeting])))
    return found


async def has_lost_sound(servers: Servers, room: str, meeting: str, span: Span) -> bool:
    """Returns whether some saved listening has neither a stream nor the room track. It reads only labels."""
    verdicts = await servers.orders(room)
    due = due_of(verdicts, [verdicts.ledger.meeting(meeting)], span, await servers.date(room))
    if not (saved := [lack for lack in due if lack.is_lost]):
        return False
    labels = await servers.labels(room, span.start, span.stop, lambda label: bool(label.audible))
    return bool(await lacks_of(servers, room, saved, ((label.earliest, label.latest + FRAME_S) for label in labels)))


async def give_up(servers: Servers, room: str, lost: Iterable[Lack]) -> None:
    """Notes that no sound can be had of those spans, so that they are gaps and no longer damage. Raises InputError."""
    ledger = (await servers.orders(room)).ledger
    for lack in lost:
        ledger.add(Unheard(lack.meeting, 0, math.floor(lack.span[0]), math.ceil(lack.span[1])))
    await servers.share(room)
