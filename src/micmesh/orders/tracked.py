"""What a whole record of a meeting must have. A meeting from before there was a room track needs none of it."""

import math

from micmesh.orders.facts import ROOM, Note, Placement, Settled
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import SAVED, Meeting
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import UNORDERED, label_of, room_track_of
from micmesh.orders.verdict import FRAME_S, Verdicts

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
    listened, excused = Moments(), Moments()
    for placed in _last_placements(meeting, tracked):
        listened |= [(max(placed.start + EDGE_S, within[0]), min(placed.stop - EDGE_S, within[1]))]
    for take in verdicts.takes_of(meeting) if listened else ():
        for start, stop in listened:
            hidden = verdicts.unserved(room_track_of(take.id), start - EDGE_S, stop + EDGE_S, date)
            excused |= ((first - EDGE_S, last + EDGE_S) for first, last in hidden)
        if take.id not in tracked:
            excused |= take.extent
    return listened - excused


def unsettled_in(ledger: Ledger, meeting: Meeting, listened: Moments) -> Moments:
    """Returns the part of that listening in which the room's gateway may yet find speech that no stream has."""
    if not listened or meeting.where(Note, "key", SAVED + meeting.listens[-1].label):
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
