"""A room's latest meetings, as its proxy notes them in the archive. They show a proxy that its own folder is old."""

import math
from collections.abc import Collection, Iterable
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

REGISTERED = 128  # meetings; every look at a server reads them all

_UnixTime: TypeAlias = Annotated[float, Meta(ge=0, le=2**36)]


class Entry(Struct, array_like=True, frozen=True, order=True):
    revision: Annotated[int, Meta(ge=0, lt=2**52)]  # of the meeting's last order
    meeting: str
    opened_at: _UnixTime
    closed_at: _UnixTime = 0.0  # 0 while it is open
    is_unsure: bool = False  # it has a blind span, in which other meetings may have been held


def newest(entries: Iterable[Entry]) -> tuple[Entry, ...]:
    """The last entry of each of the last meetings. So registers merge in any order."""
    return tuple(sorted({entry.meeting: entry for entry in sorted(entries)}.values())[-REGISTERED:])


def ended_at(meeting: str, open_at: float, entries: Collection[Entry]) -> float:
    """Its own close, or the next opening since it was last known to be open. It may have gone on after another."""
    own = max((it for it in entries if it.meeting == meeting), default=Entry(0, meeting, open_at))
    openings = (it.opened_at for it in entries if it.revision > own.revision and it.opened_at >= open_at)
    return own.closed_at or min(openings, default=math.inf)
