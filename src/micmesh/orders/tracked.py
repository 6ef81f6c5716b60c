"""When the room listened, by the ledger. Exports, checks and transcripts all hold the archive against that.

A meeting from before there was a room track needs none of it.
"""

import math
from collections.abc import Iterable

from micmesh.orders.facts import LAST, ROOM, Note, Placement, Settled
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import SAVED, Meeting
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import UNORDERED, label_of, room_track_of, term_of_take
from micmesh.orders.verdict import FRAME_S, Piece, Take, Verdicts

EDGE_S = 1.0  # beside an order, which reaches a microphone late, and beside an erasure, which takes a little more
LEAST_GAP_S = 0.3  # no remark can hide in less
_SETTLED_KEPT_S = 40 * 60.0  # the fact says nothing of earlier spans, which nodes no longer have
_TRACKED = "tracked/"


def tracked_note(meeting: str, take: str) -> Note:
    """Returns the fact that says that the take's gateway keeps a room track."""
    return Note(meeting, _TRACKED + take, 0, b"")


def tracked_moments(verdicts: Verdicts, meeting: Meeting, within: Moment, date: float) -> Moments:
    """Returns the meeting's listening in a span, less what an order hides and what earlier releases recorded.

    While the room listens, that has no end. `date` is today's, by which sound may have expired.
    """
    tracked = {note.key.removeprefix(_TRACKED) for note in meeting.all(Note) if note.key.startswith(_TRACKED)}
    if not tracked or meeting.is_deleted:
        return Moments()
    ledger, pieces = verdicts.ledger, verdicts.pieces_of(meeting)
    found = Moments()
    for placed in _last_placements(meeting, tracked):
        listen, stop = ledger.listens.get(placed.listen), placed.stop
        if listen and stop == LAST:  # no gateway has seen it end
            stop = min([stop, *(ledger.floor(ender, term_of_take(placed.take)) for ender in meeting.enders(listen))])
        listened = Moments([(placed.start + EDGE_S, stop - EDGE_S)]) & [within]
        # A take whose gateway missed a stop is withheld with no end, which excuses no later order's listening.
        found |= _less_the_hidden(
            verdicts, listened, [(take, piece) for take, piece in pieces if piece.listen == listen], date
        )
    return found - (span for take, _ in pieces if take.id not in tracked for span in take.extent)


def unordered_moments(verdicts: Verdicts, within: Moment, date: float) -> Moments:
    """Returns the listening of nodes that listen from their boot, as a run's do, less what an order hides.

    No fact says when that began, so `within` must.
    """
    ledger = verdicts.ledger
    takes = [verdicts.take(take) for take in ledger.takes if label_of(take) == UNORDERED]
    if not takes:
        return Moments()
    ends = [
        placed.stop for take in takes for placed in ledger.of_take(take.id, Placement) if placed.listen == UNORDERED
    ]
    listened = Moments([(within[0], min([within[1], *(end - EDGE_S for end in ends)]))])
    return _less_the_hidden(verdicts, listened, [(take, take.pieces[0]) for take in takes], date)


def _less_the_hidden(verdicts: Verdicts, listened: Moments, pieces: list[tuple[Take, Piece]], date: float) -> Moments:
    """Returns that listening, but for where an order hides the room track of any of the pieces that recorded it."""
    hidden = Moments()
    for start, stop in listened:
        for take, piece in pieces:
            hidden |= verdicts.unserved(room_track_of(take.id), start - EDGE_S, stop + EDGE_S, date) & [piece.span]
    return listened - ((first - EDGE_S, last + EDGE_S) for first, last in hidden)


def holes_in(listened: Iterable[Moment], stored: Iterable[Moment], unheard: Iterable[Moment]) -> list[Moment]:
    """Returns the listening that has no stored sound, and that no gateway has noted as unheard."""
    noted = [(start - LEAST_GAP_S, stop + LEAST_GAP_S) for start, stop in unheard]
    return [span for span in Moments(listened) - stored - noted if span[1] - span[0] >= LEAST_GAP_S]


def is_saved(meeting: Meeting) -> bool:
    """Returns whether a gateway has said that the archive has all of the meeting's sound."""
    return bool(meeting.where(Note, "key", SAVED + meeting.listens[-1].label))


def unsettled_in(ledger: Ledger, meeting: Meeting, listened: Moments) -> Moments:
    """Returns the part of that listening in which the room's gateway may yet find speech that no stream has."""
    if not listened or is_saved(meeting):
        return Moments()
    settled = Moments(
        (fact.date + first * FRAME_S, fact.date + stop * FRAME_S)
        for fact in ledger.meeting(ROOM).all(Settled)
        for first, stop in fact.slots
    )
    if settled:
        settled |= [(-math.inf, settled.spans[-1][1] - _SETTLED_KEPT_S)]
    return Moments(span for span in listened - settled if span[1] - span[0] >= LEAST_GAP_S)


def _last_placements(meeting: Meeting, takes: set[str]) -> list[Placement]:
    """Returns one for each order to listen: of the gateway that saw it end, or else of the one that led last."""
    placements = [
        placed
        for placed in meeting.all(Placement)
        if placed.take in takes and placed.listen == label_of(placed.take) != UNORDERED
    ]
    in_order = sorted(placements, key=lambda placed: (-placed.stop, placed.take))
    return [*{placed.listen: placed for placed in in_order}.values()]
