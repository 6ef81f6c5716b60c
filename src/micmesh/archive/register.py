"""A room's latest meetings, as its proxy notes them in the archive. They show a proxy that its own folder is old."""

import math
from collections.abc import Collection, Iterable
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

from micmesh.events import STREAM_ID

REGISTERED = 128  # meetings; every look at a server reads them all
_MOST_ERASED = 32  # streams in one entry
_MOST_DEFERRED = 8  # pauses in one entry

_UnixTime: TypeAlias = Annotated[float, Meta(ge=0, le=2**36)]
_Erased: TypeAlias = tuple[Annotated[str, Meta(pattern=STREAM_ID)], _UnixTime]
_Span: TypeAlias = tuple[_UnixTime, _UnixTime]


class Entry(Struct, array_like=True, frozen=True):
    revision: Annotated[int, Meta(ge=0, lt=2**52)]  # of the meeting's last order
    meeting: Annotated[str, Meta(pattern=r"\A[\w-]{1,64}\Z")]  # a proxy may name a file after it
    opened_at: _UnixTime
    closed_at: _UnixTime = 0.0  # 0 while it is open
    is_unsure: bool = False  # it has a blind span, in which other meetings may have been held
    retention_days: Annotated[float, Meta(ge=0, le=36_500)] | None = None
    deleted_until: _UnixTime = 0.0  # its close, when it was deleted or expired
    is_gone: bool = False  # and no more of that sound is watched for, or in doubt
    codes: Annotated[int, Meta(ge=0, lt=2**52)] = 0  # how often its attendees' code has been replaced
    erased: Annotated[tuple[_Erased, ...], Meta(max_length=_MOST_ERASED)] = ()  # streams that are or may be, and until
    deferred: Annotated[tuple[_Span, ...], Meta(max_length=_MOST_DEFERRED)] = ()  # pauses whose erasure had to wait
    closing: tuple[_UnixTime, _UnixTime] = 0.0, 0.0  # the proxy's date and the servers' when it ended, or 0
    is_misdated: bool = False  # `opened_at` is a guess, and may lie within an earlier meeting
    has_expired: bool = False  # that is why it was deleted, and no archivist has ordered it
    missed_from: _UnixTime = 0.0  # its last stop, if a gateway may have missed that

    def __lt__(self, other: "Entry") -> bool:
        return astuple(self)[:5] < astuple(other)[:5]


def newest(entries: Iterable[Entry], most: int = REGISTERED) -> tuple[Entry, ...]:
    """The last entry of each of the last meetings. None undoes a deletion. So registers merge in any order."""
    found = dict[str, Entry]()
    for entry in sorted(entries):
        last = found.get(entry.meeting, entry)
        until, is_gone = max((it.deleted_until, it.is_gone) for it in (last, entry))
        days = last.retention_days if entry.retention_days is None else entry.retention_days
        codes, is_misdated = max(last.codes, entry.codes), last.is_misdated or entry.is_misdated
        closing = max(last.closing, entry.closing) if last.revision == entry.revision else entry.closing
        erased = () if is_gone and until >= entry.closed_at else last_erased([*last.erased, *entry.erased])
        merged = replace(entry, retention_days=days, deleted_until=until, is_gone=is_gone, codes=codes)
        missed_from = max(last.missed_from * (last.revision == entry.revision), entry.missed_from)
        has_expired = until > 0 and all(it.has_expired for it in (last, entry) if it.deleted_until)
        merged = replace(merged, closing=closing, is_misdated=is_misdated, has_expired=has_expired)
        merged = replace(merged, missed_from=missed_from)
        found[entry.meeting] = replace(merged, erased=erased, deferred=last_deferred([*last.deferred, *entry.deferred]))
    return tuple(sorted(found.values())[-most:])


def last_erased(erased: Iterable[tuple[str, float]]) -> tuple[_Erased, ...]:
    """Each stream once, and only as many as an entry holds."""
    latest = dict(sorted(erased))
    return tuple(sorted(latest.items(), key=lambda it: it[::-1])[-_MOST_ERASED:])


def last_deferred(pauses: Iterable[_Span]) -> tuple[_Span, ...]:
    """Each pause once. If an entry cannot hold them all, the first stands for several, and what lies between them."""
    spans = list[_Span]()
    for start, stop in sorted(it for it in pauses if it[0] < it[1]):
        first, last = spans.pop() if spans and start <= spans[-1][1] else (start, stop)
        spans.append((first, max(last, stop)))
    early, late = spans[: 1 - _MOST_DEFERRED], spans[1 - _MOST_DEFERRED :]
    return ((early[0][0], early[-1][1]), *late) if early else tuple(late)


def ended_at(meeting: str, open_at: float, entries: Collection[Entry]) -> float:
    """Its own close, or the next sure opening since it was last known to be open. It may have gone on after another."""
    own = max((it for it in entries if it.meeting == meeting), default=Entry(0, meeting, open_at))
    later = (it for it in entries if it.revision > own.revision and it.opened_at >= open_at)
    openings = (it.opened_at for it in later if not it.is_misdated)
    return own.closed_at or min(openings, default=math.inf)
