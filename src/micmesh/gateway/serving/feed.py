"""All that one client is to be sent: what it missed, from the archive and from memory, and then the room as it goes."""

import asyncio
import math
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import suppress
from typing import Protocol

from micmesh.archive.jetstream import ArchiveUnreachableError
from micmesh.archive.log import Batch, Extent, NoAnswer, Offer, Tip
from micmesh.events import Event, Frame, Groups
from micmesh.gateway.serving.access import GONE, DropError
from micmesh.gateway.serving.cursor import YOUNG_S, Cursor, GapError
from micmesh.gateway.serving.recent import Recent, time_of

_RETRY_S = 0.2
_OVERLAP_S = 2.0
_MOST_DRIFT = 200e-6  # of room time against Unix time


class Past(Protocol):
    def batches(self, since: float | None = None) -> AsyncIterator[Batch]: ...

    async def exchange(self, offer: Offer) -> Tip | NoAnswer: ...


class Feed:
    """With no cursor, the client is a fresh one. Runs of events come until the room closes. Raises DropError."""

    def __init__(self, recent: Recent, past: Past, cursor: Cursor | None, unix_s: Callable[[], float]) -> None:
        self._recent = recent
        self._past = past
        self._asked = cursor
        self._unix_s = unix_s

    async def runs(self) -> AsyncGenerator[list[Event], None]:
        since, needs_archive = await self._place()
        missing = None
        while True:
            in_archive = needs_archive
            try:
                if needs_archive:
                    with suppress(ArchiveUnreachableError):
                        async for run in self._from_archive(since):
                            yield run
                        needs_archive = False
                in_archive = False
                async for run in self._from_memory(since, frames_only=needs_archive):
                    yield run
                if not needs_archive:
                    return
                await asyncio.sleep(_RETRY_S)
            except GapError as gap:
                yield self._take()
                if str(gap) == missing:
                    if in_archive:
                        raise DropError(GONE, f"frame {gap} has been deleted from the archive") from None
                    await asyncio.sleep(_RETRY_S)
                missing, since, needs_archive = str(gap), min(since, gap.since - _OVERLAP_S), True

    async def _place(self) -> tuple[float, bool]:
        """From when the client must be shown the room's history, and whether that is further back than memory goes."""
        recent = self._recent
        while recent.opened_at is None:
            await recent.changed()
        self._opened_at = recent.opened_at
        if self._asked is None:
            self._cursor = Cursor.joining(recent.extents, recent.groups, self._unix_s())
            return self._unix_s() - YOUNG_S - _OVERLAP_S, False
        self._cursor = self._asked
        since = self._cursor.look_back(await self._extents())
        return since, since < max(self._opened_at, recent.trimmed_until)

    async def _extents(self) -> dict[str, Extent]:
        """Asks the archive about streams that the client names and this gateway has not met."""
        named, in_memory = self._cursor.named, self._recent.extents
        while not named <= in_memory.keys():
            tip = await self._past.exchange(Offer())
            if isinstance(tip, Tip):
                stored = tip.batch.streams if tip.batch else {}
                return {stream: _at_earliest(extent) for stream, extent in stored.items()} | in_memory
            if not named.isdisjoint(in_memory):
                break
            await asyncio.sleep(_RETRY_S)
        return in_memory

    async def _from_archive(self, since: float) -> AsyncGenerator[list[Event], None]:
        # A batch's notices were published, if ever, before the next batch was made. So each waits for the next.
        held: Batch | None = None
        async for batch in self._past.batches(since if math.isfinite(since) else None):
            if held is not None:
                yield self._show_batch(held, batch.at)
            held = batch
            if batch.at >= max(self._opened_at, self._recent.trimmed_until + _OVERLAP_S):
                return
        if held is not None:
            yield self._show_batch(held, math.inf)

    def _show_batch(self, batch: Batch, published_by: float) -> list[Event]:
        for event in batch.events:
            self._cursor.show(event, published_by)
        return self._take()

    async def _from_memory(self, since: float, frames_only: bool) -> AsyncGenerator[list[Event], None]:
        """With `frames_only`, passes over `groups`, and stops at a `saved` or `end`: the archive is back."""
        async for entries in self._recent.follow(self._recent.position_at(since)):
            for published_at, event in entries:
                if not frames_only:
                    self._cursor.show(event, published_at)
                elif isinstance(event, Frame):
                    self._cursor.show_early(event, published_at)
                elif not isinstance(event, Groups):  # a new gateway repeats the last, whatever the archive's state
                    yield self._take()
                    return
            if not entries and not frames_only:
                self._cursor.reach_present()
            yield self._take()

    def _take(self) -> list[Event]:
        run, self._cursor.ready = self._cursor.ready, []
        return run


def _at_earliest(extent: Extent) -> Extent:
    """Counting slots from a stream's first frame goes wrong by seconds in a day; err toward looking further back."""
    lasted_s = time_of(extent.frames, extent) - extent.began_at
    return Extent(extent.began_at - lasted_s * _MOST_DRIFT, extent.frames, extent.ended)
