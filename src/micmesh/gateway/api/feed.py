"""The events for one client: first what it missed, then the live ones.

Only a client that lacks something older than the gateway's memory waits for the archive.
"""

import asyncio
import math
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from typing import Protocol

from micmesh.archive.jetstream import ArchiveUnreachableError
from micmesh.archive.log import Batch
from micmesh.events import End, Event
from micmesh.gateway.api.cursor import YOUNG_S, Cursor, GapError
from micmesh.gateway.api.recent import Recent

_RETRY_S = 0.2
_OVERLAP_S = 2.0


class Past(Protocol):
    def batches(self, since: float | None = None) -> AsyncIterator[Batch]: ...


class _PastIsReadyError(Exception):
    """The archive can now be read, so the client is shown history again from where it asked."""


class Feed:
    """With no cursor, the client is a fresh one. Runs of events come until the room closes. Raises DropError."""

    def __init__(self, recent: Recent, past: Past, cursor: Cursor | None, unix_s: Callable[[], float]) -> None:
        self._recent = recent
        self._past = past
        self._asked = cursor
        self._unix_s = unix_s
        self._awaits_the_past = False  # it asked for everything, from a gateway that had no archive yet

    async def runs(self) -> AsyncGenerator[list[Event], None]:
        since, needs_archive = await self._place()
        missing = None
        while True:
            try:
                if needs_archive:
                    async for run in self._from_archive(since, to_the_end=missing is not None):
                        yield run
                    needs_archive = False
                async for run in self._from_memory(since):
                    yield run
                return
            except ArchiveUnreachableError:
                await asyncio.sleep(_RETRY_S)
            except _PastIsReadyError:
                needs_archive = True
            except GapError as gap:
                yield self._take()
                if str(gap) == missing:
                    if needs_archive:  # the log itself skips these frames
                        self._cursor.skip(gap.gap)
                    await asyncio.sleep(_RETRY_S)
                missing, since, needs_archive = str(gap), min(since, gap.since - _OVERLAP_S), True

    async def _place(self) -> tuple[float, bool]:
        """From when the client must be shown the room's history, and whether that is further back than memory goes."""
        recent = self._recent
        while recent.opened_at is None:
            await recent.changed()
        if self._asked is None:
            self._cursor = Cursor.joining(recent.extents, recent.groups, recent.links, self._unix_s())
            return self._unix_s() - YOUNG_S - _OVERLAP_S, False
        self._cursor = self._asked
        self._awaits_the_past = recent.whole_at is None and not self._cursor.named
        since = self._cursor.look_back(recent)
        return since, since < recent.trimmed_until

    async def _from_archive(self, since: float, to_the_end: bool) -> AsyncGenerator[list[Event], None]:
        """Stops where memory begins, unless that has proved too soon: a frame may be saved long after it was sent."""
        # A batch's notices were published, if ever, before the next batch was made. So each waits for the next.
        held: Batch | None = None
        while (whole_at := self._recent.whole_at) is None:
            await self._recent.changed()
        if self._recent.groups:
            self._cursor.forgo_groups_before(self._recent.groups.epoch)
        async for batch in self._past.batches(since if math.isfinite(since) else None):
            if held is not None:
                yield self._show_batch(held, batch.at)
            held = batch
            if not to_the_end and batch.at >= max(whole_at, self._recent.trimmed_until + _OVERLAP_S):
                return
        if held is not None:
            yield self._show_batch(held, math.inf)

    def _show_batch(self, batch: Batch, published_by: float) -> list[Event]:
        for event in batch.events:
            self._cursor.show(event, published_by)
        return self._take()

    async def _from_memory(self, since: float) -> AsyncGenerator[list[Event], None]:
        async for entries in self._recent.follow(self._recent.position_at(since)):
            for published_at, event in entries:
                self._cursor.show(
                    event,
                    self._recent.ends_told_by.get(event.stream, published_at)
                    if isinstance(event, End)
                    else published_at,
                )
            if not entries:
                self._cursor.reach_present()
            yield self._take()
            if self._awaits_the_past and self._recent.whole_at is not None:
                self._awaits_the_past = False
                if since < self._recent.trimmed_until:
                    raise _PastIsReadyError

    def _take(self) -> list[Event]:
        run, self._cursor.ready = self._cursor.ready, []
        return run
