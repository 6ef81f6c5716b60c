"""A whole transcript: the lines that are stored, and a reading of whatever sound has none."""

import math
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import suppress
from functools import cache

from micmesh.archive import spans
from micmesh.archive.segment import Label
from micmesh.archive.spans import Missing, Span, Store
from micmesh.archive.stores import Servers
from micmesh.archive.summary import Extent
from micmesh.archive.tiers.texts import LONGEST_S
from micmesh.client.lines import Renaming, Vocabulary
from micmesh.common import InputError
from micmesh.events import Event, Frame
from micmesh.orders.facts import Note, Voice
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.verdict import FRAME_S, TOUCH_S, Verdicts
from micmesh.proxy.meetings.view import LANGUAGES
from micmesh.proxy.transcripts.lines import Line, Read, is_served, read_of
from micmesh.proxy.transcripts.run import Run
from micmesh.proxy.transcripts.script import Script
from micmesh.stitching import Stitcher

_SEALED_LANGUAGES = "only a proxy can read which languages that meeting has; use `micmesh meeting export`"
_AROUND_S = 2.0  # of sound that is owed, so that its copies in other streams are known
_JOINED_WITHIN_S = 30.0  # the archive is read by the page
_SUMMARISED_WITHIN_S = 60.0


async def whole_transcript(
    store: Store,
    room: str,
    span: Span,
    recogniser: str | None,
    vocabulary: Vocabulary | None,
    missing: Missing,
    *,
    keeps: bool = False,
    generation: int = 0,
) -> list[Line]:
    """Corrected, and in order. If it `keeps` its new lines, the span must cut no phrase. Raises InputError."""
    script, owed, own = Script(), Moments([(span.start, span.stop)]), Missing()
    verdicts = None
    if isinstance(store, Servers):
        verdicts = await store.orders(room)
        try:
            script = await stored_script(store, room, span, verdicts, store.meeting, is_timed=True)
        except InputError as error:  # a new reading would lack the corrections, so only the sound is given
            missing.unread = str(error)
            return []
        owed = owed_in(span, await extents_of(store, room, span), script.read, verdicts, store.meeting)
    run = Run(script.read, max(generation, script.generation) if vocabulary else -1)
    async for lines in recognised(store, room, span, owed, run, recogniser, vocabulary or Vocabulary(), own):
        if verdicts and not vocabulary and (guessed := {it for it in lines if _has_own_languages(it, verdicts)}):
            lines, missing.unread = [it for it in lines if it not in guessed], _SEALED_LANGUAGES
        script.add(it.packed() for it in lines)
        if keeps and isinstance(store, Servers):
            keeps = False
            with suppress(InputError):  # they are made again when they are next needed
                keeps = await store.add_texts(room, [it.packed() for it in lines if not it.provisional])
    missing.unread = own.unread or missing.unread  # the caller counts the gaps as it reads the sound
    cut = (script.attributed(line).within(span.start, span.stop) for line in script.lines)
    return [it for it in cut if it.text or (it.voice and it.start < it.end)]  # with no words, it still moves its sound


def _has_own_languages(line: Line, verdicts: Verdicts) -> bool:
    meeting = verdicts.meeting_of(*line.sources[0][:2])
    return bool(meeting and any(it.key.startswith(LANGUAGES) for it in verdicts.ledger.meeting(meeting).all(Note)))


async def stored_script(
    servers: Servers, room: str, span: Span, verdicts: Verdicts, meeting: str | None, *, is_timed: bool = False
) -> Script:
    """Of the texts that this reader may have, and that reach into that span. Raises InputError."""
    ledger, script, near = verdicts.ledger, Script(is_timed=is_timed), [(span.start - LONGEST_S, span.stop)]
    takes = verdicts.takes_of(ledger.meeting(meeting)) if meeting else map(verdicts.take, ledger.takes)
    script.date = await servers.date(room)
    for hour in await servers.hours(room, Moments(it for take in takes for it in take.extent & near)):
        texts = await servers.texts(room, hour, span.start, span.stop)
        script.add(it for it in texts if servers.sight == "all" or is_served(it, verdicts, script.date, meeting))
    return script


async def extents_of(store: Store, room: str, span: Span) -> dict[str, Extent]:
    """Of that span's streams. A keeper or a node that was off may add to them at any time."""
    then, now = [(await store.summary(room, at)).streams for at in (span.stop + _SUMMARISED_WITHIN_S, math.inf)]
    every = then | {stream: it.merged(then.get(stream, it)) for stream, it in now.items()}
    return {stream: it for stream, it in every.items() if it.began_at < span.stop and it.reached_at > span.start}


def owed_in(span: Span, extents: dict[str, Extent], read: Read, verdicts: Verdicts, meeting: str | None) -> Moments:
    """Where the archive may serve a frame that has not been read. What is unknown is owed."""
    if not (read and meeting):
        return Moments([(span.start, span.stop)])
    lasted = {it.stream: (it.began_at, span.stop) for it in verdicts.ledger.meeting(meeting).all(Voice)}
    for stream, it in extents.items():
        lasted[stream] = it.began_at, it.whole.reached_at + TOUCH_S if it.ended or it.published else span.stop
    owed = list[Moment]()
    for stream, (start, stop) in lasted.items():
        if (
            verdicts.meeting_of(stream, max(start, span.start)) == meeting
            or verdicts.meeting_of(stream, stop) == meeting
        ):
            unserved = ((a - FRAME_S / 2, b + FRAME_S / 2) for a, b in verdicts.unserved(stream, start, stop))
            owed += Moments([(start, stop)]) - read_of(stream, read) - unserved
    return Moments(owed) & [(span.start, span.stop)]


async def recognised(
    store: Store,
    room: str,
    span: Span,
    owed: Iterable[Moment],
    run: Run,
    recogniser: str | None,
    vocabulary: Vocabulary,
    missing: Missing,
) -> AsyncIterator[list[Line]]:
    """The lines of what is owed, a few at a time. Raises InputError."""
    if run.read and isinstance(store, Servers):
        owed = [*owed, *await _unannounced(store, room, span, run.read)]
    parts = Moments(((a - _AROUND_S, b + _AROUND_S) for a, b in owed), _JOINED_WITHIN_S) & [(span.start, span.stop)]
    if not parts:
        return
    from micmesh.client.transcript import NoModelError, Transcript  # only this needs the extra `captions`

    lines, given_at_s = list[Line](), time.monotonic()
    try:
        transcript = Transcript(
            recogniser, lambda it: lines.append(run.line_of(it)), vocabulary, run.is_read, run.is_worded
        )
    except NoModelError as error:
        missing.unread = str(error)
        return
    run.await_nothing()
    stitcher = Stitcher((await spans.talkers_of(store, room, span)).takeovers)

    def hear(stitched: list[Event]) -> None:
        for frame in (it for it in stitched if isinstance(it, Frame)):
            transcript.receive(frame)

    for part in parts:
        async for kept in spans.kept_of(store, room, Span(*part), missing):
            run.note(kept.frame)
            hear(stitcher.stitch(kept.clear()))
            if lines and time.monotonic() > given_at_s + 1:
                yield [it for it in lines if it.sources]
                lines, given_at_s = [], time.monotonic()
    hear(stitcher.flush())
    transcript.close()
    missing.unread = transcript.unread
    lines += (new for it in transcript.lines for new in run.renamed(Renaming(it.id, it.voice)))
    yield [it for it in lines if it.sources] + run.silences(math.inf)


async def _unannounced(servers: Servers, room: str, span: Span, read: Read) -> list[Moment]:
    """Unread segments. A stream that was stored and never said to be saved is in no summary, and has no talker."""
    verdicts = await servers.orders(room)

    @cache
    def done(stream: str) -> Moments:
        return read_of(stream, read) | verdicts.unserved(stream, span.start, span.stop)

    def is_owed(it: Label) -> bool:
        if it.is_of_the_room_track:
            return False
        unread = (stream for stream in it.audible if not done(stream).overlap(it.earliest, it.latest + TOUCH_S))
        return any(servers.meeting in (None, verdicts.meeting_of(stream, it.latest)) for stream in unread)

    return [(it.earliest, it.latest + FRAME_S) for it in await servers.labels(room, span.start, span.stop, is_owed)]
