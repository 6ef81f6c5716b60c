"""The proxy's transcripts: those that were lately asked for, their completion, and staff's corrections."""

import asyncio
import math
import os
import secrets
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from micmesh import vital
from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.archive.texts import may_be_stored
from micmesh.archive.tiers.texts import HOUR_S, Text
from micmesh.common import MALFORMED, InputError
from micmesh.orders.facts import Forget, Release
from micmesh.orders.spans import Moments
from micmesh.proxy.meetings import holders
from micmesh.proxy.meetings.archive_reader import ArchiveReader
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import GENERATION, TEXT, MeetingView
from micmesh.proxy.transcripts.lines import Correction, Line, is_served
from micmesh.proxy.transcripts.script import Script
from micmesh.proxy.transcripts.whole import extents_of, owed_in, stored_script
from micmesh.web.access import RefusalError, UnansweredError

_COMPLETED = "transcribed/"  # and a label, as a note: every saved segment has once been held against the lines
_WHOLE_AT = "whole at"  # a note: the edition for which the stored lines lack nothing, or empty while sound is owed
_CORRECTED = "corrected/"  # and more, as a note: the version of the last correction that a proxy set out to store
_STORED = "stored/"  # and the same: that version, once it and all that proxy's earlier ones are confirmed
_KEPT_S = 900.0  # a transcript stays in memory for so long after it was last asked for
_MOST_KEPT = 32
_CLOCK_MS = 2**42
_FRESH_S = 60.0  # `micmesh archive export` adds lines, and tells nobody
_TEND_EVERY_S = 0.2
_SAVED_WITHIN_S = HOUR_S  # or else a transcript is completed only when it is asked for
_CORES_A_JOB, _MOST_JOBS = 4, 4


@dataclass
class Transcript:
    meeting: MeetingView
    edition: str  # of its meeting. With another, all of this is dropped.
    script: Script = field(default_factory=Script)
    stamp: str = ""  # as it was read
    read_at_s: float = -math.inf
    asked_at_s: float = 0.0
    made: list[Text] = field(default_factory=list)  # by this proxy, so it has them whether or not they are stored
    is_stored: bool = True  # all of those
    is_growing: bool = False
    completed_for: object = None  # what the archive had of its streams, and which lines were given up
    lacking_since_s: float = math.inf  # when it was completed, if the archive did not give all of the saved sound
    problem: str = ""
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


def stamp_of(room: Room, meeting: MeetingView) -> str:
    """It changes when any proxy has completed or corrected the transcript, or the verdict on it changes."""
    notes = sorted(text for key, text in meeting.notes.items() if key.startswith(TEXT))
    return " ".join([_edition(room, meeting), *notes]) if notes else ""


def withdrawals_of(room: Room, meeting: MeetingView) -> object:
    """It changes when any of that meeting's words are erased, withheld or corrected, or expire."""
    has_expired = time.time() > room.verdicts.served_until(facts := meeting.facts, meeting.opened_at)
    return meeting.id, room.verdicts.edition(facts), len(facts.all(Forget)), has_expired, _announced(meeting)


def _announced(meeting: MeetingView) -> int:
    return max((int(text) for key, text in meeting.notes.items() if key.startswith(_CORRECTED) and text), default=0)


def has_unconfirmed_corrections(meeting: MeetingView, proxy: str = "") -> bool:
    """Whether that proxy, or any, has announced one that may yet appear in the store without changing the stamp."""
    announced = ((key, text) for key, text in meeting.notes.items() if key.startswith(_CORRECTED + proxy))
    return any(meeting.notes.get(_STORED + key.removeprefix(_CORRECTED)) != text for key, text in announced)


def is_owed(room: Room, meeting: MeetingView) -> bool:
    """Whether its transcript may lack something, or all. Any proxy can complete it."""
    has_sound = (bool(meeting.talkers) or _WHOLE_AT in meeting.notes) and not meeting.facts.is_deleted
    return has_sound and meeting.notes.get(_WHOLE_AT) != _edition(room, meeting)


def note_whole_at(room: Room, meeting: MeetingView, edition: str) -> None:
    if not (meeting := room.fresh(meeting)).facts.is_deleted and meeting.notes.get(_WHOLE_AT) != edition:
        room.notes.write(meeting.id, _WHOLE_AT, edition)


def _edition(room: Room, meeting: MeetingView) -> str:
    """With its stops too, since one may be learnt of late, and the retentions by which dates withhold it."""
    facts = room.ledger.meeting(meeting.id)
    retentions_s = facts.retention_s, room.verdicts.retention_s
    return f"{room.verdicts.edition(facts)} {len(facts.orders)} {len(facts.all(Release))} {retentions_s}"


class Library:
    def __init__(self, meetings: Meetings, archive: Servers, reader: ArchiveReader) -> None:
        self.on_correction: Callable[[MeetingView, Line], None] = lambda *_: None
        self._meetings, self._archive, self._reader = meetings, archive, reader
        self._key = TEXT + secrets.token_hex(4)
        self._kept: dict[str, Transcript] = {}  # by meeting
        self._correcting = WeakValueDictionary[str, asyncio.Lock]()  # likewise
        self._owed = asyncio.Queue[tuple[Transcript, Moments, object]]()

    async def run(self) -> None:
        jobs = (self._keep_completing() for _ in range(min(max((os.cpu_count() or 1) // _CORES_A_JOB, 1), _MOST_JOBS)))
        async with vital.alongside(*jobs):
            while True:
                latest = sorted(self._kept.values(), key=lambda it: -it.asked_at_s)
                self._kept = {
                    it.meeting.id: it
                    for place, it in enumerate(latest)
                    if self._is_current(it)
                    if it.is_growing or (place < _MOST_KEPT and time.monotonic() < it.asked_at_s + _KEPT_S)
                }
                await asyncio.sleep(_TEND_EVERY_S)

    async def read(self, meeting: MeetingView, *, afresh: bool = False) -> Transcript:
        """As it stands, by the verdict at the moment of the return. Raises InputError."""
        room = self._room(meeting)
        while True:
            meeting = room.fresh(meeting)
            if (it := self._kept.get(meeting.id)) is None or not self._is_current(it):
                it = self._kept[meeting.id] = Transcript(meeting, _edition(room, meeting))
            it.asked_at_s = asked_at_s = time.monotonic()
            async with it.lock:
                is_settled = it.meeting.state == "closed" and it.stamp == stamp_of(room, meeting) and not afresh
                if it.read_at_s < asked_at_s - _FRESH_S * is_settled or self._has_aged(it):
                    began_at_s, stamp, span = time.monotonic(), stamp_of(room, meeting), Span(*meeting.span)
                    script = await stored_script(self._archive, room.name, span, room.verdicts, meeting.id)
                    script.add(text for text in it.made if is_served(text, room.verdicts, script.date))
                    it.meeting, it.script, it.stamp, it.read_at_s = meeting, script, stamp, began_at_s
            if self._is_current(it):
                return it

    async def complete(self, meeting: MeetingView) -> Transcript:
        """As `read`. Sound of a closed meeting that has no lines is then recognised, in the background."""
        span, verdicts = Span(*meeting.span), self._room(meeting).verdicts
        extents = await extents_of(self._archive, meeting.room, span) if meeting.state == "closed" else None
        it = await self.read(meeting)
        if problem := it.problem:
            it.problem = ""
            raise InputError(problem)
        if time.monotonic() > it.lacking_since_s + _KEPT_S:  # a silent server may be back, or the sound be repaired
            it.completed_for, it.lacking_since_s = None, math.inf
        held = meeting.is_saving, extents, it.script.given_up
        if extents is not None and not it.is_growing and it.completed_for != held:
            owed = owed_in(span, extents, it.script.read, verdicts, meeting.id)
            if owed or _COMPLETED + meeting.label not in meeting.notes:
                it.is_growing = True
                self._owed.put_nowait((it, owed, held))
            else:
                it.completed_for, it.lacking_since_s = held, math.inf
        if it.completed_for == held and not (it.is_growing or it.lacking_since_s < math.inf or meeting.is_saving):
            note_whole_at(self._room(meeting), meeting, it.edition if it.is_stored else "")
        return it

    @asynccontextmanager
    async def correcting(self, meeting: MeetingView) -> AsyncIterator[tuple[Transcript, int]]:
        """A fresh reading, and the version for one correction of it. Raises InputError.

        Versions count up, so one that is delayed, or fails, loses to those that are made later. The clock breaks ties.
        """
        async with self._correcting.setdefault(meeting.id, asyncio.Lock()):
            kept = await self.read(meeting, afresh=True)
            latest = max(kept.script.version, _announced(self._room(meeting).fresh(meeting)))
            yield kept, (latest // _CLOCK_MS + 1) * _CLOCK_MS + int(1000 * time.time()) % _CLOCK_MS

    async def correct(
        self, kept: Transcript, version: int, corrections: Sequence[Correction], was: str | None
    ) -> Script:
        """Of one line, if it reads as it `was`. Returns once they are stored. Raises InputError, and RefusalError."""
        id, meeting, script, room = corrections[0].line, kept.meeting, kept.script, self._room(kept.meeting)
        if (line := script.heard.get(id)) is None or not line.stream:
            raise RefusalError(404, f"the transcript has no line {id[:40]!r}; an erasure may have taken it")
        if not self._is_current(kept):
            raise InputError("the meeting has just changed; try again")
        words = script.corrected(id).text
        if was not in (None, words) and Correction(id, "text", words) not in corrections:
            raise RefusalError(409, "somebody has corrected this line meanwhile; cancel, and begin from their words")
        texts = [script.text_of(id)]
        for correction in (it._replace(is_sure=line.sure) for it in corrections):
            texts += correction.packed(version, line.sources), correction.marker(version, line.sources)
        if not may_be_stored(texts[0], room.verdicts):
            raise InputError("that line's sound is not in the archive")
        await self._store(meeting, version, texts)
        given_up = script.given_up
        for each in (script, kept.script):  # it may have been read again meanwhile
            each.add(texts)
        if script.given_up - given_up:
            note_whole_at(room, meeting, "")
        was_current = kept.stamp == stamp_of(room, room.fresh(meeting))
        self.note_a_change(meeting)
        kept.stamp = stamp_of(room, room.fresh(meeting)) if was_current else kept.stamp
        self.on_correction(meeting, script.corrected(id))
        return script

    async def _store(self, meeting: MeetingView, version: int, texts: list[Text]) -> None:
        """Announces a correction, stores it and confirms it, so that other proxies know when to look for it."""
        room = self._room(meeting)
        are_confirmed = not has_unconfirmed_corrections(room.fresh(meeting), self._key)
        room.notes.write(meeting.id, _CORRECTED + self._key, str(version))
        try:
            await holders.pass_on(self._meetings.of(meeting.room), meeting.id)
        except RefusalError:
            raise InputError("neither the room's gateway nor the archive answers") from None
        try:
            has_stores = await self._archive.add_texts(meeting.room, texts)
        except InputError as error:  # one server may have it, and any reading then gives it to the others
            self.note_a_change(meeting)
            raise UnansweredError(f"the correction may or may not be saved; look, or give it again: {error}") from None
        except asyncio.CancelledError:  # its maker has hung up, and the servers may have it all the same
            self.note_a_change(meeting)
            raise
        if not has_stores:
            raise InputError("the archive's servers have no store; start them with `micmesh archive-server`")
        if are_confirmed and not room.fresh(meeting).facts.is_deleted:
            room.notes.write(meeting.id, _STORED + self._key, str(version))

    async def give_up(self, meeting: MeetingView) -> None:
        """Makes all the sound owed again, but for that of corrected lines. Raises InputError, and RefusalError."""
        if (it := await self.read(meeting, afresh=True)).is_growing or meeting.state != "closed":
            raise RefusalError(409, "wait until the meeting has ended, and its transcript is whole")
        texts = [Correction(line.id, "again", None).packed(0, line.sources) for line in it.script.replaceable]
        note_whole_at(room := self._room(meeting), meeting, "")
        if not (meeting := room.fresh(meeting)).facts.is_deleted:
            room.notes.write(meeting.id, GENERATION, str(max(meeting.generation, it.script.generation) + 1))
        try:
            await self._archive.add_texts(meeting.room, texts)
        except InputError as error:
            raise UnansweredError(f"some of the meeting may be transcribed again; ask once more: {error}") from None
        finally:
            self._kept.pop(meeting.id, None)
            self.note_a_change(meeting)

    def note_a_change(self, meeting: MeetingView) -> None:
        """So that every proxy reads it again."""
        if not (room := self._room(meeting)).ledger.meeting(meeting.id).is_deleted:
            room.notes.write(meeting.id, self._key, secrets.token_hex(4))

    async def finish(self, meeting: MeetingView) -> None:
        """Has the transcript of one that has just ended completed, once its sound is saved."""
        room, give_up_at_s = self._room(meeting), time.monotonic() + _SAVED_WITHIN_S
        while room.fresh(meeting).is_saving and time.monotonic() < give_up_at_s:
            await asyncio.sleep(_TEND_EVERY_S)
        with suppress(InputError):
            if not room.fresh(meeting).facts.is_deleted:
                await self.complete(room.fresh(meeting))

    async def await_completion(self, meeting: MeetingView) -> None:
        """Returns once a closed meeting's sound has been recognised, or that has failed. All who ask share one job."""
        with suppress(InputError):  # whoever then reads the transcript meets the same problem, and reports it
            transcript = await self.complete(meeting)
            while transcript.is_growing and self._is_current(transcript):
                await asyncio.sleep(_TEND_EVERY_S)

    async def _keep_completing(self) -> None:
        while True:
            it, owed, held = await self._owed.get()
            async with vital.alongside(self._complete(it, owed, held)):
                while it.is_growing and self._is_current(it):
                    await asyncio.sleep(_TEND_EVERY_S)

    async def _complete(self, it: Transcript, owed: Moments, held: object) -> None:
        meeting, stores = it.meeting, True
        note_whole_at(self._room(meeting), meeting, "")

        async def take(texts: list[Text]) -> None:
            nonlocal stores
            it.made += texts
            it.script.add(texts)
            # Every attempt would add its own provisional lines, for as long as the final recogniser is away.
            final = [text for text in texts if (line := it.script.heard.get(text.key)) and not line.provisional]
            try:
                stores = stores and await self._archive.add_texts(meeting.room, final)
            except InputError:  # they are made again when they are next needed
                stores = it.is_stored = False

        try:
            has_all = await self._reader.transcribe(meeting, owed.spans, it.script, take)
        except (InputError, *MALFORMED) as error:
            it.problem = f"cannot make the transcript: {error}"
        else:
            it.completed_for, it.lacking_since_s = held, math.inf if has_all else time.monotonic()
            if stores and has_all and not (meeting.is_saving or self._room(meeting).fresh(meeting).facts.is_deleted):
                self._room(meeting).notes.keep(meeting.id, _COMPLETED + meeting.label)
                note_whole_at(self._room(meeting), meeting, it.edition if it.is_stored else "")
        if stores and it.script.heard:
            self.note_a_change(meeting)
        it.is_growing = False

    def _is_current(self, it: Transcript) -> bool:
        return it.edition == _edition(self._room(it.meeting), it.meeting)

    def _has_aged(self, it: Transcript) -> bool:
        """Whether the date withholds any of its lines. That changes no fact, and so no edition."""
        room = self._room(it.meeting)
        return time.time() > room.verdicts.served_until(room.ledger.meeting(it.meeting.id), it.script.first_at)

    def _room(self, meeting: MeetingView) -> Room:
        return self._meetings.of(meeting.room).room
