"""Cuts a room's old sound into meetings, by the dates that format 2 went by. No moment is lost, or in two of them."""

import hashlib
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from itertools import pairwise
from typing import NamedTuple, TypeAlias

from micmesh.events import plan_id_of
from micmesh.orders.spans import Moment, Moments
from micmesh.upgrade.format_2 import Entry, Erasure, Meeting, Talker

Heard: TypeAlias = Callable[[float, float], Awaitable[dict[str, Moment]]]

_EDGE_S = 1.0  # sound that reaches no further beyond a meeting is of its edge
_LATE_S = 60.0  # keepers may yet hand over so much, after the newest frame
UNLISTED = "A meeting that the proxy's folder lacked"
_OUTSIDE = "Sound outside every meeting"
_SHARED = "Sound of two meetings that have the same time"


class Part(NamedTuple):
    meeting: Meeting
    start: float
    stop: float


def with_the_register(room: str, held: Iterable[Meeting], entries: Iterable[Entry]) -> list[Meeting]:
    """The folder may be a backup. So the register adds its meetings, their closes, deletions and erasures."""
    meetings = {it.id: it for it in held}
    for entry in sorted(entries, key=lambda it: it.revision):
        unlisted = Meeting(entry.meeting, room, UNLISTED, entry.opened_at, entry.retention_days)
        meeting = meetings.setdefault(entry.meeting, unlisted)
        if entry.closed_at and (meeting.closed_at is None or meeting.title == UNLISTED):
            meeting.closed_at = entry.closed_at
        meeting.deleted |= entry.deleted_until >= (meeting.closed_at or math.inf)
        for stream, until in entry.erased:
            _recall(meeting, stream, until)
        if meeting.title == UNLISTED or (entry.missed_from and meeting.listening.stop is None):
            missed = [(entry.missed_from, entry.closed_at or time.time())] * bool(entry.missed_from)
            meeting.watched += [Erasure(*it) for it in (*entry.deferred, *missed) if it[0] < it[1]]
    ordered = sorted(meetings.values(), key=lambda it: it.opened_at)
    for meeting, following in pairwise(ordered):
        meeting.closed_at = meeting.closed_at or following.opened_at
    return ordered


async def parts_of(room: str, meetings: list[Meeting], heard: Heard, until: float) -> list[Part]:
    """In order. `until` is no earlier than the room's newest frame."""
    spans = [(it.opened_at, it.closed_at or max(until + _LATE_S, it.opened_at + _EDGE_S), it) for it in meetings]
    foreign = Moments([span for it in meetings for span in await _foreign_sound(it, heard)])
    changes = defaultdict[float, list[Meeting]](list)
    for start, stop, meeting in (it for it in spans if it[0] < it[1]):
        changes[start].append(meeting)
        changes[stop].append(meeting)
    parts, now_open = list[Part](), dict[str, Meeting]()
    for start, stop in pairwise(sorted({0.0, math.inf, *changes, *(at for it in foreign for at in it)})):
        for meeting in changes[start]:
            if not now_open.pop(meeting.id, None):
                now_open[meeting.id] = meeting
        if len(now_open) == 1 and start not in foreign:
            parts.append(Part(next(iter(now_open.values())), start, stop))
        elif not (parts and not now_open and _may_be_missed(parts[-1].meeting)):
            parts += await _own_meeting(room, _SHARED if now_open else _OUTSIDE, start, stop, heard)
    listed = {it.meeting.id for it in parts}
    return sorted([*parts, *(Part(it, start, start) for start, _, it in spans if it.id not in listed)], key=_order)


def _order(part: Part) -> Moment:
    return part.start, part.stop


def _may_be_missed(meeting: Meeting) -> bool:
    """Then what follows its close stays with it, and is in doubt."""
    pending = (*meeting.erasures, *meeting.watched, *(it.erasure for it in meeting.doubts))
    return any(it.is_missed and it.stop > (meeting.closed_at or 0) for it in pending)


async def _own_meeting(room: str, title: str, start: float, stop: float, heard: Heard) -> list[Part]:
    edge_s = _EDGE_S * (title == _OUTSIDE)
    if not (streams := await heard(start + edge_s, stop - edge_s) if start + edge_s < stop - edge_s else {}):
        return []
    first = max(start, min(it for it, _ in streams.values()) - _EDGE_S)
    last = min(stop, max(it for _, it in streams.values()) + _LATE_S)
    id = hashlib.blake2b(f"{room} {first}".encode(), digest_size=4).hexdigest()
    meeting = Meeting(id, room, title, first, None, closed_at=last)
    plans = sorted({plan_id_of(it) for it in streams})
    meeting.talkers = {at: Talker([it for it in streams if plan_id_of(it) == plan]) for at, plan in enumerate(plans, 1)}
    return [Part(meeting, first, last)]


async def _foreign_sound(meeting: Meeting, heard: Heard) -> list[Moment]:
    """In a time for which nobody could account, the sound of streams that the meeting never listed."""
    plans, found = {plan_id_of(one) for it in meeting.talkers.values() for one in it.streams}, list[Moment]()
    for blind in (it for it in meeting.blind_spans if not (it.is_cleared or meeting.deleted)):
        start, stop = max(blind.start, meeting.opened_at), min(blind.stop or math.inf, meeting.closed_at or math.inf)
        streams = await heard(start, stop) if start < stop else {}
        found += [span for stream, span in streams.items() if plan_id_of(stream) not in plans]
    return found


def _recall(meeting: Meeting, stream: str, until: float) -> None:
    """A talker's erasure that the folder lacks. Nothing says how it was settled, so a person decides."""
    talker = next((it for it in meeting.talkers.values() if stream in it.streams), None)
    is_pending = any(it.stream == stream for it in (*meeting.erasures, *(it.erasure for it in meeting.doubts)))
    if not (is_pending or meeting.suspected.get(stream, 0) >= until or (talker and (talker.erased_at or 0) >= until)):
        meeting.erasures.append(Erasure(meeting.opened_at, until, stream, is_voice=True, is_guess=True))
        meeting.erasures.append(Erasure(meeting.opened_at, until, is_guess=True))  # every microphone has their voice
