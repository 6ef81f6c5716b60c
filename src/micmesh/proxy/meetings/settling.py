"""Keeps two verdicts on one doubt from both being confirmed, also at two proxies.

A verdict to erase first tells the archive that it is about to, and then reads the archive. A verdict to keep does the
same with its release. So of two that cross, at least one learns of the other. Full servers take no announcement, and an
erasure, which makes room, then goes ahead on what it can read.
"""

import secrets
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from micmesh.common import InputError
from micmesh.orders.doubts import Doubt, is_undecided
from micmesh.orders.spans import Moment, Moments
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.venue import Parts
from micmesh.proxy.meetings.view import REQUEST
from micmesh.web.access import RefusalError, UnfinishedError

_ERASING = "erasing/"  # and a random id: the key of a note that announces a verdict
Decided = tuple[str, str, Moment]  # a doubt's take, one of its causes, and its places


async def doubts_now(parts: Parts, meeting: str) -> dict[str, Doubt]:
    """Returns the meeting's doubts by id, found anew if a verdict has come since the last look. Raises RefusalError."""
    room, _, custodian = parts
    if not all(is_undecided(room.verdicts, doubt) for doubt in custodian.doubts.get(meeting, {}).values()):
        try:
            await custodian.find_doubts(meeting)
        except InputError as error:
            raise RefusalError(503, f"nothing was done: {error}") from None
    return custodian.doubts.get(meeting, {})


def require_undecided(room: Room, doubts: Sequence[Doubt]) -> None:
    """Raises RefusalError. Await nothing between this and the verdict."""
    if not all(is_undecided(room.verdicts, doubt) for doubt in doubts):
        raise RefusalError(409, "nothing was done: somebody else has just decided that doubt")


async def announce_erasing(parts: Parts, doubts: Sequence[Doubt]) -> None:
    """Returns once this proxy knows of every Keep that may have been confirmed. Raises RefusalError."""
    room, _, custodian = parts
    for decided in _decided_by(doubts):
        room.notes.keep(doubts[0].meeting, _ERASING + secrets.token_hex(4), msgspec.json.encode(decided).decode())
    with suppress(InputError):
        await custodian.share_only({doubts[0].meeting})
    try:
        await custodian.read(is_seconded=True)
    except InputError as error:
        raise RefusalError(503, f"nothing was done, since this proxy may have missed a verdict: {error}") from None


def note_verdict(room: Room, meeting: str, key: str, kept: Sequence[Doubt]) -> list[Decided]:
    """Returns what that request keeps. The request's note says so too, for whichever proxy is given a repeat of it."""
    decided = _decided_by(kept)
    room.note_request(meeting, key, text=msgspec.json.encode(decided).decode() if decided else "")
    return decided


def kept_by(room: Room, meeting: str, key: str) -> list[Decided]:
    """Returns what an earlier try of that request has kept."""
    return msgspec.json.decode(room.notes.of(meeting).get(REQUEST + key) or "[]", type=list[Decided])


async def require_kept(parts: Parts, meeting: str, kept: Sequence[Decided]) -> None:
    """Call it once the archive has the releases. Raises UnfinishedError if a verdict to erase may have missed them."""
    if not kept:
        return
    room, _, custodian = parts
    try:
        await custodian.read(is_seconded=True)
    except InputError as error:
        raise UnfinishedError(f"it is noted, but this proxy may have missed another verdict: {error}") from None
    for key, text in room.notes.of(meeting).items():
        if not key.startswith(_ERASING):
            continue
        take, cause, places = msgspec.json.decode(text, type=Decided)
        alike = (its_places for its_take, its_cause, its_places in kept if (its_take, its_cause) == (take, cause))
        if Moments(alike).overlap(*places):
            raise UnfinishedError("it is noted, but somebody was just erasing it; see whether it is still there")


def _decided_by(doubts: Sequence[Doubt]) -> list[Decided]:
    return [(doubt.take, cause, doubt.places) for doubt in doubts for cause in doubt.causes]
