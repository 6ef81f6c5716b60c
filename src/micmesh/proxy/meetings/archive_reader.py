"""Reads a meeting from the archive for the proxy. Each job runs in a child process, which gets it as JSON."""

import asyncio
import os
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing
from functools import partial
from tempfile import TemporaryFile
from typing import Literal, TypeAlias

import msgspec
from msgspec import Struct

from micmesh.archive import spans
from micmesh.archive.lacks import has_lost_sound
from micmesh.archive.moments import Speech, SpeechFinder
from micmesh.archive.stores import Servers
from micmesh.archive.tiers.texts import Text
from micmesh.archive.track_remarks import RemarkFinder, TrackRemarks
from micmesh.archive.union import Sight
from micmesh.client.lines import Vocabulary
from micmesh.common import InputError
from micmesh.events import End, Frame, plan_id_of
from micmesh.orders.erasing import Sought
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import take_of, term_of_take
from micmesh.orders.verdict import FRAME_S, touched_by
from micmesh.orphans import PARENT_PID, die_with_parent
from micmesh.proxy import programs
from micmesh.proxy.meetings.clips import Clip, ClipProcesses
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.transcripts.lines import Read
from micmesh.proxy.transcripts.run import Run
from micmesh.proxy.transcripts.script import Script
from micmesh.proxy.transcripts.whole import recognised, stored_script

_Kind: TypeAlias = Literal["speech", "transcript"]

_NICENESS = {"speech": 0, "transcript": 19}  # until speech is found, an erased voice can still be heard
_TOKEN = "MICMESH_ARCHIVE_TOKEN"
_TEXTS = b"micmesh: texts "
_LACKING = b"micmesh: saved sound is lacking"  # a transcript's last line, if so
_PEAK, _MOST_GAIN = 0.7, 100


class Found(Speech):
    disowned: list[Moment] = msgspec.field(default_factory=list)  # staff have said that these words are another's
    lacking: str = ""  # why they may have spoken at other moments too
    spared_track: list[Moment] = msgspec.field(default_factory=list)  # see `track_remarks`
    doubted_track: list[Moment] = msgspec.field(default_factory=list)  # the part of that which a person must settle
    track_s: float = 0.0  # how much of the room track goes


class _Job(Struct):
    urls: Sequence[str]
    recogniser: str | None
    kind: _Kind
    room: str
    meeting: str
    span: spans.Span
    sought: Sought
    family: int | None = None  # of clocks, if only its takes are read


class _Owed(Struct):
    """For a transcript's job, on its standard input."""

    spans: list[Moment]
    read: Read
    vocabulary: Vocabulary
    generation: int


class ArchiveReader:
    """Every method raises InputError if the archive cannot be read."""

    def __init__(self, urls: Sequence[str], token: str | None, recogniser: str | None) -> None:
        self._job = partial(_Job, urls, recogniser)
        self._secrets = {_TOKEN: token} if token else {}
        self._clips = ClipProcesses(urls, self._secrets)

    async def speech(
        self, room: str, meeting: str, span: spans.Span, sought: Sought, family: int | None = None
    ) -> Found:
        job = self._job("speech", room, meeting, span, sought, family)
        output = b"".join([piece async for piece in self._run(job)])
        return msgspec.json.decode(output, type=Found)

    async def clip(
        self, room: str, meeting: str, span: spans.Span, streams: Sequence[str], sight: Sight = "served"
    ) -> bytes:
        """These streams together, as a WAV file."""
        return await self._clips.ask(Clip(room, meeting, span, streams, sight))

    async def aclose(self) -> None:
        await self._clips.aclose()

    async def transcribe(
        self, meeting: MeetingView, owed: list[Moment], script: Script, take: Callable[[list[Text]], Awaitable[None]]
    ) -> bool:
        """Gives lines as they are recognised. False if some sound is damaged, or on a silent server."""
        job = self._job("transcript", meeting.room, meeting.id, spans.Span(*meeting.span), Sought(()), None)
        rest, has_all = b"", True
        generation = max(meeting.generation, script.generation)
        async with aclosing(self._run(job, _Owed(owed, script.read, meeting.vocabulary, generation))) as pieces:
            async for piece in pieces:
                *whole, rest = (rest + piece).split(b"\n")
                has_all &= _LACKING not in whole
                for line in whole:
                    if line.startswith(_TEXTS):  # a recogniser's library may print, too
                        await take(msgspec.json.decode(line.removeprefix(_TEXTS), type=list[Text]))
        return has_all

    async def _run(self, job: _Job, owed: _Owed | None = None) -> AsyncGenerator[bytes, None]:
        command = [sys.executable, "-m", __name__, msgspec.json.encode(job).decode()]
        try:
            with TemporaryFile() as complaints, TemporaryFile() as given:
                given.write(msgspec.msgpack.encode(owed))
                given.seek(0)
                async with programs.job(
                    command, self._secrets, _NICENESS[job.kind], stdin=given, stderr=complaints
                ) as it:
                    while it.stdout and (piece := await it.stdout.read(2**16)):
                        yield piece
                    if await it.wait():
                        complaints.seek(0)
                        why = complaints.read().decode(errors="replace").strip().rpartition("\n")[2]
                        raise InputError(why or "its process has hung or was killed")
        except OSError as error:
            raise InputError(f"cannot start a process ({error})") from None


async def find_speech(
    servers: Servers,
    room: str,
    meeting: str,
    span: spans.Span,
    sought: Sought,
    family: int | None = None,
    reassigned: Callable[[], Awaitable[tuple[list[Moment], list[Moment]]]] | None = None,
) -> Found:
    """It reads all that is not gone, since it takes whatever it is not given for the talker's speech."""
    servers.sight, servers.meeting = "all", meeting
    finder, remark_finder, verdicts = SpeechFinder(), RemarkFinder(), await servers.orders(room)

    def is_wanted(stream: str) -> bool:
        return family in (None, verdicts.ledger.family(term_of_take(take_of(stream))))

    lacking = ""
    try:
        async for event in spans.events_to_search(servers, room, span):
            if isinstance(event, spans.Span):
                finder.lose(event.start, event.stop)
            elif isinstance(event, End):
                finder.end(event)
            elif is_wanted(event.stream):
                remark_finder.receive(event)
                if isinstance(event, Frame):
                    finder.receive(event)
    except spans.MayLackError as error:
        lacking = str(error)
    erased = [touched_by(it[:2]) for stream in filter(is_wanted, sought.streams) for it in verdicts.gone(stream)]
    talkers = await spans.talkers_of(servers, room, span)
    given, disowned = await reassigned() if reassigned else ([], [])
    speech = finder.speech_of_talker(sought, span.start, span.stop, talkers, erased, disowned)
    speech.guessed = (Moments(speech.guessed) | given).spans
    found = Found(**msgspec.structs.asdict(speech), disowned=disowned, lacking=lacking)
    if sought.is_an_order:
        _spare(remark_finder.remarks(finder.voices(sought)), found)
        taken = (remark_finder.covered & [(span.start, span.stop)]) - found.spared_track - disowned
        found.track_s = round(sum(stop - start for start, stop in taken), 1)
    else:  # all that the order has left of the track is remarks
        _spare(TrackRemarks(remark_finder.covered, Moments()), found)
    if not sought.streams:  # so no moment is destroyed for what the archive lacks
        found.moments, found.others_s = found.guessed, 0.0
    return found


def _spare(remarks: TrackRemarks, found: Found) -> None:
    """Notes in `found` what the erasure spares of the room track.

    Where the talker's own stream is missing, every stream would be erased. There no voice clears a remark, since they
    may have spoken beneath it, and a person decides for all streams at once.
    """
    spared = (remarks.doubted | remarks.cleared) - found.spoken - found.suspected
    found.guessed = ((spared & found.moments) | found.guessed).spans
    found.doubted_track = ((spared & remarks.doubted) - found.moments).spans
    found.spared_track = spared.spans


def _servers(job: _Job) -> Servers:
    servers = Servers(job.urls, os.environ.get(_TOKEN))
    servers.meeting = job.meeting
    return servers


async def _work(job: _Job, missing: spans.Missing | None) -> None:
    if job.kind == "speech":
        asked = job.room, job.meeting, job.span, job.sought, job.family
        speech = await find_speech(_servers(job), *asked, lambda: _reassigned(job))
        sys.stdout.buffer.write(msgspec.json.encode(speech))
    elif missing:
        await _transcribe(job, msgspec.msgpack.decode(sys.stdin.buffer.read(), type=_Owed), missing)


async def _reassigned(job: _Job) -> tuple[list[Moment], list[Moment]]:
    """Others' lines that are under the talker's name, and theirs that staff have given away. A person must decide."""
    (servers := _servers(job)).sight, plans = "all", {*map(plan_id_of, job.sought.streams)}
    script = await stored_script(servers, job.room, job.span, await servers.orders(job.room), job.meeting)
    given, taken = list[Moment](), list[Moment]()
    for line in script.lines:
        heard, is_named = script.heard[line.id], plan_id_of(line.speaker) in plans
        if plan_id_of(line.stream) not in plans:
            given += [(line.start, line.end)] * is_named
        elif (line.speaker, line.sure) != (heard.speaker, heard.sure) and not (is_named and line.sure):
            taken += ((it.first, it.last + FRAME_S) for it in line.sources)
    return given, taken


async def _transcribe(job: _Job, it: _Owed, missing: spans.Missing) -> None:
    run = Run(it.read, it.generation)
    found = recognised(_servers(job), job.room, job.span, it.spans, run, job.recogniser, it.vocabulary, missing)
    async for lines in found:
        print(f"\n{(_TEXTS + msgspec.json.encode([line.packed() for line in lines])).decode()}", flush=True)
    missing.is_short |= await has_lost_sound(_servers(job), job.room, job.meeting, job.span)


def _main(job: _Job) -> None:
    die_with_parent(int(os.environ[PARENT_PID]))
    missing = spans.Missing() if job.kind == "transcript" else None
    try:
        asyncio.run(_work(job, missing))
    except InputError as error:
        sys.exit(str(error))
    if missing and missing.is_fault:
        print(f"\n{_LACKING.decode()}")


if __name__ == "__main__":
    _main(msgspec.json.decode(sys.argv[1], type=_Job))
