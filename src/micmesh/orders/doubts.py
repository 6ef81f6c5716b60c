"""Sound that stays withheld until a person decides, and the facts that carry out their decision."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from micmesh.orders.facts import Delete, Erase, Fact, Release, Stop, Why, bounded
from micmesh.orders.meeting import Meeting
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import BESIDE, is_named
from micmesh.orders.verdict import FRAME_S, TOUCH_S, Cover, Piece, Take, Verdicts, touched_by

_REASONS = {
    "stopped": "may be from after a mute or a close that its gateway missed",
    "unseen": "may be of a meeting that has been deleted, or of another",
    "suspected": "may be an erased talker's, by its voice or since it is nameless",
    "voice": "may have an erased talker's voice",
    "clock": "may be from after a mute or a close, since a clock has stood still",
    "place": "was made with a phone that may have been in another room",
    "unsealed": "was to be erased by an order that no proxy has sealed, which a gateway may have made up",
    "older": "was in doubt before the upgrade",
}
_OF_A_VOICE, _OR_ANOTHERS = ("suspected", "voice"), "may be of the next meeting, or have an erased talker's voice"


class Doubt(NamedTuple):
    meeting: str
    take: str
    only: str  # as in `Erase`
    places: Moment  # in which its frames begin
    reason: str
    causes: tuple[str, ...]
    streams: tuple[str, ...] = ()  # that have sound in it, once the archive has been asked

    @property
    def id(self) -> str:
        return hashlib.blake2b(repr(self[:4]).encode(), digest_size=4).hexdigest()

    def holds(self, other: "Doubt") -> bool:
        is_within = self.places[0] <= other.places[0] and other.places[1] <= self.places[1]
        return self[:3] == other[:3] and is_within and {*self.streams} >= {*other.streams}


def candidates(verdicts: Verdicts, meeting: Meeting) -> list[Doubt]:
    """Each is a doubt if the archive has sound in it. None reaches across an order."""
    found = list[Doubt]()
    for take, piece in (it for it in verdicts.pieces_of(meeting) if it[0].extent):
        by_streams = defaultdict[str, list[tuple[str, str, Moments]]](list)
        for reason, cover in _doubtful(take, piece):
            left = take.left_of(cover) & [piece.span]
            if alone := left & _where_its_stream_is_gone(take, cover):  # so no doubt of that stream would settle it
                by_streams[""].append((reason, cover.cause, alone))
            by_streams[cover.only.removeprefix(BESIDE)].append((reason, cover.cause, left - alone))
        for only, parts in sorted(by_streams.items()):
            places = Moments(span for *_, its in parts for span in its) - _sliver(piece)
            edges = _edges(verdicts, piece) if places else []
            for span in (it for between in pairwise(edges) for it in places & [between]):
                near = [(reason, cause) for reason, cause, its in parts if its.overlap(*span)]
                may_be_anothers = near[0][0] in _OF_A_VOICE and span[1] > piece.anothers_from
                words = _OR_ANOTHERS if may_be_anothers else _REASONS[near[0][0]]
                found.append(Doubt(meeting.id, take.id, only, span, words, tuple(it for _, it in near)))
    return found


def is_undecided(verdicts: Verdicts, doubt: Doubt) -> bool:
    """Returns whether, by the facts as they are now, nobody has kept or erased any part of that doubt."""
    now = candidates(verdicts, verdicts.ledger.meeting(doubt.meeting))
    alike = (other.places for other in now if (other.take, other.only) == (doubt.take, doubt.only))
    return not Moments([doubt.places]) - alike


def is_unsearched(verdicts: Verdicts, doubt: Doubt) -> bool:
    """Then it may have the very stream of a talker who has been erased."""
    take = verdicts.take(doubt.take)
    covers = (it for piece in take.pieces_in(*doubt.places) for it in piece.covers if it.verdict.kind == "searched")
    return any(take.left_of(it).overlap(*doubt.places) for it in covers)


def erasing(doubt: Doubt, why: Why = "deleted") -> Erase:
    start, stop = touched_by(doubt.places)
    return Erase(doubt.meeting, doubt.take, ((bounded(start), bounded(stop)),), doubt.only, why)


def keeping(doubt: Doubt) -> list[Fact]:
    """It stays with the meeting that recorded it. A floor is no proof that sound is the next meeting's."""
    places = bounded(doubt.places[0]), bounded(doubt.places[1])
    return [Release(doubt.meeting, it, doubt.take, (places,)) for it in doubt.causes]


def kept_sound(verdicts: Verdicts, meeting: Meeting, why: Why) -> Iterator[Erase]:
    """For a deletion, which by itself goes no further than the close: what a person has kept, if it is no other's."""
    pieces, causes = verdicts.pieces_of(meeting), {it.id for it in meeting.all(Stop) if not it.is_presumed}
    for release in (it for it in meeting.all(Release) if it.cause in causes):
        for piece in (piece for take, piece in pieces if take.id == release.take):
            own = piece.span[0], min(piece.span[1], piece.next_meeting_from)
            for span in Moments(release.spans) & [own] & [piece.proven]:
                yield erasing(Doubt(meeting.id, release.take, "", span, "", ()), why)


def deleted_slivers(verdicts: Verdicts, meeting: Meeting) -> Iterator[Erase]:
    """Yields what a deletion takes only by a gateway's placement, as facts that no later placement takes back."""
    for delete in meeting.all(Delete):
        for take, piece in verdicts.pieces_of(meeting):
            erased = (span for cover in take.erased if not cover.only for span in cover.places)
            for span in piece.sliver_of(delete) - erased:
                if span[1] - span[0] > TOUCH_S:
                    yield erasing(Doubt(meeting.id, take.id, "", span, "", ()), delete.why)


def _doubtful(take: Take, piece: Piece) -> Iterator[tuple[str, Cover]]:
    yield from ((it.verdict.kind, it) for it in piece.covers if it.verdict.kind in _REASONS)
    yield from take.held


def _where_its_stream_is_gone(take: Take, cover: Cover) -> list[Moment]:
    """Returns the places in which the stream beside which that cover withholds has been deleted by its own id."""
    if not cover.only.startswith(BESIDE):
        return []
    plan = cover.only.removeprefix(BESIDE)
    deletions = (gone for gone in take.erased if gone.only and is_named(gone.only, plan))
    return [span for gone in deletions for span in gone.places]


def _sliver(piece: Piece) -> list[Moment]:
    """Between a stop's floor and where its gateway ended the sound. It is not worth a person's time."""
    floors = (it.places.spans[0][0] for it in piece.covers if it.verdict.kind == "stopped")
    floor = min(floors, default=math.inf)
    return [(floor, piece.placement.stop)] if piece.placement and piece.placement.stop < floor + 2 * FRAME_S else []


def _edges(verdicts: Verdicts, piece: Piece) -> list[float]:
    ledger = verdicts.ledger
    orders = [*piece.meeting.orders, *(ledger.meeting(piece.successor.meeting).orders if piece.successor else ())]
    return sorted({-math.inf, math.inf, *(ledger.floor(it, piece.term) for it in orders)})
