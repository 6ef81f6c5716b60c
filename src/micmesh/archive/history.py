"""The log as readers get it: batches in order, with a `gap` wherever frames were deleted, have expired or are lost."""

import math
from collections.abc import AsyncGenerator, Iterator, Mapping
from typing import Literal

from msgspec.structs import replace

from micmesh.archive.entry import PAGE, Entry, position_of
from micmesh.archive.log import Batch, Extent
from micmesh.archive.pages import find_page, read_page, require_lost
from micmesh.archive.quorum import QuorumLog
from micmesh.events import End, Event, Frame, Gap


async def read_history(
    log: QuorumLog, room: str, since: float = -math.inf, after: int = 0
) -> AsyncGenerator[tuple[int, Batch], None]:
    """Numbered, from the last batch before a Unix time, or beyond a position. Raises ArchiveUnreachableError."""
    await log.settle()
    first_page = after // PAGE if after else await find_page(log, since)
    extents: Mapping[str, Extent] | None = None
    held: tuple[int, Batch] | None = None  # until it is known to be the last one before `since`
    async for entry in _entries(log, first_page):
        batch = entry.redacted(log.tombstones).batch()
        if extents is not None:
            batch = _with_gaps(room, batch, extents, "damaged")
        elif entry.position > 1 and entry.at >= since:
            batch = _with_gaps(room, batch, {}, "expired" if log.retention else "damaged")
        extents = batch.streams
        if held and entry.at >= since:
            yield held
        held = (entry.position, batch) if entry.position > after else None
        if held and entry.at >= since:
            yield held
            held = None
    if held:
        yield held


async def _entries(log: QuorumLog, number: int) -> AsyncGenerator[Entry, None]:
    """Until the head has been reached, however far it moves meanwhile."""
    reached = 0
    while reached < position_of(log.head):
        page = await read_page(log, number)
        for position in page.positions:
            if position > reached and position in page.entries:
                reached = position
                yield page.entries[position]
            elif position > reached and (reached or not log.retention):
                require_lost(log, page, position)
        if reached == position_of(log.head):
            await log.settle()
        number = page.positions.stop // PAGE


def _with_gaps(room: str, batch: Batch, before: Mapping[str, Extent], why: Literal["expired", "damaged"]) -> Batch:
    missing = tuple(_missing(room, batch, before, why))
    return replace(batch, events=missing + batch.events) if missing else batch


def _missing(
    room: str, batch: Batch, before: Mapping[str, Extent], why: Literal["expired", "damaged"]
) -> Iterator[Event]:
    """Each batch says how long every stream is, so the next one after a hole shows what the hole held."""
    firsts: dict[str, int] = {}
    for event in batch.events:
        if isinstance(event, Frame | Gap):
            firsts.setdefault(event.stream, event.seq if isinstance(event, Frame) else event.first)
    ends = {event.stream for event in batch.events if isinstance(event, End)}
    for stream, extent in batch.streams.items():
        known = before.get(stream, Extent(0.0, 0, False))
        if (resumes := firsts.get(stream, extent.frames)) > known.frames:
            yield Gap(room, stream, known.frames, resumes - 1, why)
        if extent.ended and not known.ended and stream not in ends:
            yield End(room, stream, extent.frames - 1)
