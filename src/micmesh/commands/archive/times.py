"""Turns `--start` and `--stop` into a span, and compares that with what the archive holds."""

import argparse
import math
import re
from contextlib import suppress
from datetime import datetime

from micmesh.archive import spans
from micmesh.archive.segment import page_of
from micmesh.archive.spans import Span, Store
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.orders.facts import Note, Placement
from micmesh.orders.ledger import Ledger
from micmesh.proxy.meetings.view import SAVED

KEEPS_UP_S = 2.0  # a stream that is saved no further behind the room's newest frame
CLOCKS_AGREE_S = 60.0
LAST_DATE = 2**32  # in the year 2106
_TIME = re.compile(
    r"\d{4}-\d\d-\d\d([Tt ]\d\d(:\d\d(:\d\d([.,]\d+)?)? ?(Z|[+-]\d\d(:?\d\d)?)?)?)?|\d{8}(T\d{4}(\d\d)?Z?)?"
)


async def held_span(store: Store, arguments: argparse.Namespace) -> Span:
    return await held_of(store, arguments.room, await asked_span(store, arguments))


async def held_since(store: Store, room: str, start: float) -> Span | None:
    """If there is sound both before and after. It reads nothing older, since that may be in a store that is away."""
    has_older = isinstance(store, Servers) and await store.may_keep_sound_before(room, start)
    later = await spans.held(store, room, start) if has_older else None
    return Span(start, later.stop) if later and start < later.stop else None


async def held_of(store: Store, room: str, asked: Span) -> Span:
    if (
        held := await held_since(store, room, min(asked.start, asked.stop - 1)) or await spans.held(store, room)
    ) is None:
        is_of_a_meeting = isinstance(store, Servers) and store.meeting
        raise InputError(f"the archive holds no audio of {'that meeting' if is_of_a_meeting else room}")
    start, stop = asked.start, asked.stop
    if stop <= held.start and isinstance(store, Servers):
        findings = await store.scrub(room, repair=False, pages=(page_of(start), page_of(stop)))
        if findings.lost:
            raise InputError(f"that span is DAMAGED on every server; the archive still holds {room} from {held}")
    if start >= held.stop or stop <= held.start:
        raise InputError(f"that span is outside the archive, which holds {room} from {held}")
    if start >= stop:
        raise InputError("--stop must come after --start")
    return Span(max(start, held.start), min(stop, held.stop))


async def asked_span(store: Store, arguments: argparse.Namespace) -> Span:
    """Unlike `held_span` it goes beyond the frames that are left, since the first or the last may have been lost."""
    is_relative = any(it and it.startswith("+") for it in (arguments.start, arguments.stop))
    oldest = held.start if is_relative and (held := await spans.held(store, arguments.room)) else 0.0
    start = -math.inf if arguments.start is None else _time(arguments.start, oldest)
    return Span(start, math.inf if arguments.stop is None else _time(arguments.stop, oldest))


def _time(text: str, oldest: float) -> float:
    """`fromisoformat` alone would take 09.30 for 0.3 s after nine, and 09-15 for nine in another zone."""
    with suppress(ValueError, OverflowError):
        if text.startswith("+") and not math.isnan(float(text)):
            return oldest + float(text)
        if _TIME.fullmatch(text):
            first, second = (datetime.fromisoformat(text).replace(fold=it).timestamp() for it in (0, 1))
            if first == second:
                return first
            raise InputError(f"the clocks change at {text!r}, so add its zone, such as +01:00 or Z")
    raise InputError(f"{text!r} is not a time; give one like 2027-01-04T09:30, or +90 for seconds from the beginning")


def may_yet_be_saved(ledger: Ledger, asked: Span, saved_until: float, now: float) -> bool:
    """Whether a meeting that is not all saved reaches into the rest of that span. It may have no stream yet."""
    if saved_until >= asked.stop or -KEEPS_UP_S <= saved_until - now < CLOCKS_AGREE_S:
        return False
    for meeting in (it for it in map(ledger.meeting, ledger.changed) if it.listens and not it.is_deleted):
        is_saved = any(it.key == SAVED + meeting.listens[-1].label for it in meeting.all(Note))
        # An order's date is by a proxy's clock, and its place by the room's. Either may be the one that was meant.
        places = (at for it in meeting.all(Placement) for at in (it.start, it.stop) if 0 < at < LAST_DATE)
        times = [*(it.date for it in (*meeting.listens, *meeting.enders(meeting.listens[-1]))), *places]
        if not is_saved and min(times) < asked.stop and (meeting.state == "open" or max(times) > saved_until):
            return True
    return False
