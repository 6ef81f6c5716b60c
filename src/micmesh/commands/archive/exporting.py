"""`micmesh archive export`."""

import argparse
import math
import time
from datetime import datetime
from functools import partial

from micmesh.archive import spans
from micmesh.archive.deliverable.wishes import Deliverable, loudness_from
from micmesh.archive.export import export
from micmesh.archive.meeting_file import MeetingFile
from micmesh.archive.spans import Missing, Span, Store, stamp
from micmesh.archive.stores import RunCopy, Servers
from micmesh.client.lines import Vocabulary
from micmesh.commands.archive.times import (
    asked_span,
    held_of,
    held_since,
    held_span,
    may_yet_be_saved,
)
from micmesh.common import InputError
from micmesh.orders.facts import Forget
from micmesh.orders.meeting import Meeting
from micmesh.orders.shortfall import unheard_in
from micmesh.orders.spans import Moments
from micmesh.orders.tracked import tracked_moments, unordered_moments, unsettled_in
from micmesh.orders.verdict import Verdicts
from micmesh.proxy.files import read_file
from micmesh.proxy.transcripts.whole import whole_transcript

_TRACKED_WITHIN_S = 5.0  # the room track of the last seconds is still on its way
_SETTLED_WITHIN_S = 20.0  # and a remark of the last seconds is yet to be judged


async def export_span(store: Store, arguments: argparse.Namespace) -> int:
    """write a span as aligned FLAC with RTTM and provenance, and as a client's folder of Broadcast WAV"""
    asked_at = await store.latest_date(arguments.room) if isinstance(store, Servers) else time.time()
    room, asked, names, missing = arguments.room, await asked_span(store, arguments), dict[str, str](), Missing()
    numbers, title, lufs = dict[str, str](), arguments.title, loudness_from(arguments.loudness)
    vocabulary, generation, is_whole = None, 0, False
    if arguments.meeting:
        if (meeting := read_file(arguments.meeting, MeetingFile)).room != room:
            raise InputError(f"{arguments.meeting} is a meeting in room {meeting.room!r}")
        if isinstance(store, Servers):
            store.meeting = meeting.id
        span = await held_since(store, room, meeting.start) or await held_span(store, arguments)
        until = span.stop if meeting.stop is None else meeting.stop
        vocabulary, generation = Vocabulary(meeting.languages, meeting.words), meeting.generation
        is_whole = bool(meeting.stop) and asked.start <= meeting.start and until <= asked.stop and not meeting.is_saving
        asked = Span(max(asked.start, meeting.start), min(asked.stop, until))
        span = Span(max(span.start, asked.start), min(span.stop, asked.stop))
        names, numbers, title = meeting.names, meeting.numbers, title or meeting.title
        missing.is_saving, missing.is_open = meeting.is_saving, meeting.stop is None
        unheard = Moments(meeting.unheard)
    else:
        span, unheard = await held_of(store, room, asked), Moments()
        if isinstance(store, Servers):
            ledger = (await store.orders(room)).ledger
            unheard |= unheard_in(it for it in map(ledger.meeting, ledger.changed) if not it.is_deleted)
            missing.is_saving = asked.stop < math.inf and may_yet_be_saved(ledger, asked, span.stop, asked_at)
            missing.is_saving |= room in store.awaiting_stores  # more may come from there
    missing.gone = (unheard & [(asked.start, asked.stop)]).spans
    erased = set[int]()
    if isinstance(store, Servers):
        verdicts = await store.orders(room)
        meetings = [*map(verdicts.ledger.meeting, [store.meeting] if store.meeting else verdicts.ledger.changed)]
        _note_what_is_due(verdicts, meetings, asked, span.stop, asked_at, missing)
        if store.meeting:
            missing.is_open |= meetings[0].state == "muted"
            erased = {plan for forget in meetings[0].all(Forget) for plan in forget.plans}
    elif isinstance(store, RunCopy):
        missing.tracked = (await _due_of_a_run(store, room) & [(asked.start, asked.stop)]).spans
    talkers = await spans.talkers_of(store, room, span)
    title = title or f"{room} {datetime.fromtimestamp(span.start):%Y-%m-%d %H.%M}"
    lines = partial(
        whole_transcript,
        store,
        room,
        span,
        arguments.recogniser,
        vocabulary,
        missing,
        keeps=is_whole,
        generation=generation,
    )
    streams = await export(
        room,
        span,
        spans.recorded_of(store, room, asked, missing),
        arguments.out,
        names,
        talkers,
        lines if arguments.transcript else None,
        gated=not arguments.ungated,
        clear=arguments.clear,
        missing=missing,
        numbers=numbers,
        erased=erased,
        deliverable=None if arguments.streams_only else Deliverable(title, lufs),
        with_the_room_track=not arguments.streams_only if arguments.room_track is None else arguments.room_track,
    )
    if not arguments.out.exists():
        why = "it is DAMAGED, or on a silent server" if missing.is_fault else "nothing was recorded, or it was deleted"
        why = "no microphone's sound could be had" if missing.gone else why
        why = "it may yet be saved" if missing.is_saving or missing.is_open else why
        raise InputError(f"the archive has no audio of {room} from {span}; {why}")
    print(f"{arguments.out}: {len(streams)} streams from {stamp(span.start)}", *missing.sentences(), sep="\n")
    return int(missing.is_fault)


async def _due_of_a_run(copy: RunCopy, room: str) -> Moments:
    """Returns the times that a run's room track must have. Only its first and last frames show how long it ran."""
    tracked = Moments([span async for page in copy.pages(room) for span in spans.times_of(page.track)]).spans
    if not tracked:
        return Moments()
    verdicts, within = await copy.orders(room), (tracked[0][0], tracked[-1][1])
    due = unordered_moments(verdicts, within, -math.inf)
    for meeting in map(verdicts.ledger.meeting, verdicts.ledger.changed):
        due |= tracked_moments(verdicts, meeting, within, -math.inf)
    return due


def _note_what_is_due(
    verdicts: Verdicts, meetings: list[Meeting], asked: Span, held_until: float, now: float, missing: Missing
) -> None:
    """Notes which times of those meetings the room track must have, and whether speech may yet be found in any."""
    ledger, tracked = verdicts.ledger, Moments()
    present = now if asked.stop < math.inf else min(now, held_until)  # with no stop, it ends where the archive does
    for meeting in meetings:
        listened = tracked_moments(verdicts, meeting, (asked.start, asked.stop), now)
        unsettled = unsettled_in(ledger, meeting, listened)
        if meeting.state == "open":
            listened &= [(-math.inf, present - _TRACKED_WITHIN_S)]
            unsettled &= [(-math.inf, present - _SETTLED_WITHIN_S)]
        tracked |= listened
        missing.is_saving |= bool(unsettled)
    missing.tracked = tracked.spans
