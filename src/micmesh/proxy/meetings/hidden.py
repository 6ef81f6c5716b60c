"""Which words must not be shown. A caption names only its talker and its time, so here all takes count as one."""

import math
from typing import NamedTuple

from micmesh.events import plan_id_of
from micmesh.orders.facts import Clock, Forget, Voice
from micmesh.orders.takes import is_room_track, take_of
from micmesh.orders.verdict import SLIVER_S, Cover, Piece, Take, touched_by
from micmesh.proxy.meetings.liaison import CUT_AFTER_S
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.view import POSTER_FROM, PUBLIC_FROM, MeetingView

_STEPS_A_RETENTION = 20


class Hidden(NamedTuple):
    plan: int  # -1 for everybody
    start: float
    stop: float


def hidden_in(room: Room, meeting: MeetingView) -> list[Hidden]:
    """An erased talker's own words go at once, and the others' when the search has found that they overlap."""
    found, pieces = set[Hidden](), room.verdicts.pieces_of(meeting.facts)
    newest_term = max((piece.term for _, piece in pieces), default=0)
    spoken = {take_of(it.stream) for it in meeting.facts.all(Voice)}
    for take, piece in pieces:
        for cover in (*take.erased, *piece.covers, *(it for _, it in take.held)):
            if is_room_track(cover.only):  # which has no captions
                continue
            if cover.verdict.kind != "searched" and _counts(room, take, piece, cover, newest_term, spoken):
                spans = map(
                    touched_by, cover.places & [(piece.span[0], min(piece.span[1], _resumed(room, piece, cover)))]
                )
                found.update(Hidden(plan_id_of(cover.only), *it) for it in spans)
    for forget in meeting.facts.all(Forget):
        found.update(Hidden(plan, 0.0, meeting.erased_until(forget)) for plan in forget.plans)
    if public_from := meeting.notes.get(PUBLIC_FROM):  # the room's screens share one feed with all other readers
        found.add(Hidden(-1, 0.0, float(public_from)))
    if (until := _outdated_until(room, meeting)) > meeting.opened_at:
        found.add(Hidden(-1, 0.0, until))
    return sorted(found)


def hidden_on_the_poster(meeting: MeetingView) -> list[Hidden]:
    """Besides what is hidden from everybody."""
    return [Hidden(-1, 0.0, float(meeting.notes[POSTER_FROM]))] if meeting.notes.get(POSTER_FROM) else []


def _outdated_until(room: Room, meeting: MeetingView) -> float:
    """A meeting may outlast the room's retention. Lines then go early and in steps, since each resets every reader."""
    retention_s, clocks = room.verdicts.retention_s, meeting.facts.all(Clock)
    if math.isinf(retention_s) or not clocks:
        return -math.inf
    now = room.ledger.reached(max(clocks, key=lambda it: it.term))
    step_s = max(retention_s / _STEPS_A_RETENTION, 1.0)
    return math.ceil((now - retention_s) / step_s) * step_s


def _counts(room: Room, take: Take, piece: Piece, cover: Cover, newest_term: int, spoken: set[str]) -> bool:
    """A line is withdrawn for good. So a stop counts only if its gateway seems to have missed it."""
    if cover.verdict.kind != "stopped":
        return True
    is_recent = any(it.id == cover.cause and room.ledger.age_s(it) < CUT_AFTER_S for it in piece.meeting.orders)
    is_placed = cover.places.spans[0][0] > -math.inf
    may_be_unsaved = piece.term == newest_term and (take.id in spoken or not _is_only_a_margin(piece, cover))
    return is_placed and not is_recent and (may_be_unsaved or bool(take.left_of(cover)))


def _is_only_a_margin(piece: Piece, cover: Cover) -> bool:
    """A new gateway places old stops too, a little less exactly, in takes of which it has made no stream."""
    return piece.placement is not None and piece.placement.reach < cover.places.spans[0][0] + SLIVER_S


def _resumed(room: Room, piece: Piece, cover: Cover) -> float:
    """Another take has the words from the next unmute on."""
    if cover.verdict.kind != "stopped":
        return math.inf
    floors = (room.ledger.floor(it, piece.term) for it in piece.meeting.listens)
    return min((it for it in floors if it > cover.places.spans[0][0]), default=math.inf)
