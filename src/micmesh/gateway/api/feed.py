"""The events for one client: first what it missed, then the live ones.

The gateway's own streams come from memory, and wait for the archive only if the client lacks something older of them.
What earlier gateways published comes from the archive, and first. If the archive is away, a client that had kept up
with the last gateway goes on live, and is given the rest later.
"""

import asyncio
import math
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from itertools import starmap
from typing import Protocol

from micmesh.archive.history import Page
from micmesh.archive.segment import PAGE_S, redacted
from micmesh.archive.spans import Span
from micmesh.archive.summary import Extent, Record, Summary
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.archive.writer import SUMMARISE_EVERY_S
from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker
from micmesh.gateway.api.cursor import Cursor
from micmesh.gateway.api.recent import Recent

_RETRY_S = 0.5
_MOST_RETRIES_APART = 8  # times that
_ARCHIVE_AWAITED_S = 0.5  # by a new gateway's first clients
_REFILLED_WITHIN_S = 10.0  # after a server's return, a hole may yet be filled from the gateway's spare segments
_RECOVERED_WITHIN_S = 60.0  # after a takeover or the last recovered frame, keepers may yet fill it
_KEEPERS_REACH_S = 1800.0  # but not if it is older than their disks can hold
_PLANS_WITHHELD_S = 120.0
_OVERLAP_S = 2.0


class Past(Protocol):
    """Its coroutines raise ArchiveUnreachableError."""

    @property
    def steady_since(self) -> float:
        """When a server last came back, or infinity while too few answer."""

    def pages_since(self, since: float) -> AsyncGenerator[Page, None]: ...

    async def summary_at(self, at: float) -> Summary: ...


class Feed:
    """With no cursor, the client is a fresh one. Runs of events come until the room closes. Raises DropError."""

    def __init__(self, recent: Recent, past: Past, cursor: Cursor | None, unix_s: Callable[[], float]) -> None:
        self._recent = recent
        self._past = past
        self._asked = cursor
        self._unix_s = unix_s
        self._has_start = cursor is None  # it has been shown all from where it left to where memory begins
        self._spans: list[Span] | None = None  # what is left of that, once the archive has told where it begins
        self._searches = 0  # in a row, that have left a hole
        self._has_searched = False  # for what is missing, just now and with no hope of more
        self._left_at = -math.inf  # the client lacks frames from about then
        self._is_behind = False  # it must not go live without its start
        self._lacks_links = cursor is None  # a new gateway may not know those of earlier gateways yet
        self._plans: list[Record] = []  # the gateway's own, which must come after those that are only in the archive
        self._connected_at = unix_s()

    async def runs(self) -> AsyncGenerator[list[Event], None]:
        recent, shown_until = self._recent, await self._open()
        while True:
            shown_until = min(shown_until, self._cursor.hole_at)
            if self._is_owed and self._may_read:
                with suppress(ArchiveUnreachableError):
                    async for run in self._fill_holes() if self._has_start else self._from_the_start():
                        yield run
            elif self._memory_fills_the_hole:
                self._cursor.rewind()
            if not self._has_start and (self._is_behind or recent.is_long_ago(self._left_at)):
                await asyncio.sleep(_RETRY_S)  # the present is of no use to this client yet
                continue
            retry_at = math.inf
            async with aclosing(recent.follow(recent.position_at(shown_until))) as runs:
                async for entries in runs:
                    yield self._show_recent(entries)
                    if self._is_behind and not self._has_start:
                        break
                    if not entries:  # it has reached the present
                        self._searches *= self._is_owed
                        retry_at = self._unix_s() + _RETRY_S * min(2**self._searches, _MOST_RETRIES_APART)
                    if not self._is_owed:
                        shown_until = entries[-1][0] if entries else shown_until
                    elif self._unix_s() > retry_at and (self._may_read or self._memory_fills_the_hole):
                        break
                else:
                    if not self._is_owed:
                        yield self._cursor.take(is_last=True)
                        return
                    await asyncio.sleep(_RETRY_S)

    @property
    def _is_owed(self) -> bool:
        return not self._has_start or self._cursor.hole_at < math.inf

    @property
    def _may_read(self) -> bool:
        return self._recent.knows_the_past and self._past.steady_since < math.inf

    @property
    def _may_be_recovered(self) -> bool:
        until = max(self._past.steady_since + _REFILLED_WITHIN_S, self._recent.recovered_at + _RECOVERED_WITHIN_S)
        return self._unix_s() < until and not self._recent.closed

    @property
    def _memory_fills_the_hole(self) -> bool:
        return self._recent.begins_at <= self._cursor.hole_at < math.inf

    async def _open(self) -> float:
        """Returns the time from which the client must be shown what is in memory."""
        recent = self._recent
        while recent.opened_at is None:
            await recent.changed()
        while not (self._may_read or recent.closed) and self._unix_s() < recent.opened_at + _ARCHIVE_AWAITED_S:
            await recent.changed()
        cursor = self._cursor = self._asked or Cursor.joining(recent.summary, self._unix_s())
        if self._asked is None:
            return cursor.left_at - _OVERLAP_S
        cursor.begin()
        spans = cursor.look_back(recent)
        since, self._left_at = min(span.start for span in spans), spans[0].start
        since = min(since, recent.plans_after(cursor.epoch)) if cursor.names_epoch else since
        unsaved = cursor.unsaved()
        # One that left before this gateway had reached the archive may have been live without its start.
        is_placed = cursor.named <= recent.own_streams or since > recent.knows_the_past_since + _OVERLAP_S
        self._has_start = is_placed and since >= recent.begins_at and all(starmap(recent.holds_saved, unsaved))
        if not cursor.names_saves and cursor.left_while_unsaved(recent.own_streams):
            since = -math.inf  # a recovered frame's `saved` may have been waiting for its turn when the client left
        # While the archive is away, a frame's `saved` may come minutes after it.
        return min([since, *(span.start for span in unsaved.values())]) if self._has_start else -math.inf

    async def _from_the_start(self) -> AsyncGenerator[list[Event], None]:
        cursor, recent = self._cursor, self._recent
        if self._spans is None:
            spans = cursor.look_back(recent)
            self._left_at = spans[0].start
            if not cursor.names_saves:
                cursor.assume_saved(await self._surely_told())
            self._spans = _joined([*spans, *cursor.unsaved().values(), *await self._missed_plans()])
            cursor.rewind()
            cursor.begin()
        while self._spans:
            async with aclosing(self._past.pages_since(self._spans[0].start)) as pages:
                async for page in pages:
                    yield self._show_page(page)
                    self._spans[0] = span = Span(max(self._spans[0].start, page.start), self._spans[0].stop)
                    self._left_at = max(self._left_at, page.start)
                    if page.start + PAGE_S > min(span.stop, recent.begins_at + _OVERLAP_S):
                        break
            del self._spans[0]
        self._has_start = True
        self._show_plans(until=recent.trimmed_until)  # the others are about to be shown from memory

    async def _surely_told(self) -> dict[str, Extent]:
        """How far the client must have had each stream's `saved`, if it does not say."""
        cursor = self._cursor
        told = dict((await self._past.summary_at(cursor.left_at - _OVERLAP_S)).streams)
        stopped_at = {stream: round(at) for stream, at in cursor.left_while_unsaved(self._recent.own_streams).items()}
        summaries = {at: await self._past.summary_at(at - _OVERLAP_S) for at in set(stopped_at.values())}
        for stream, at in stopped_at.items():
            told[stream] = summaries[at].streams.get(stream, Extent(at, at, 0))
        return told

    async def _missed_plans(self) -> list[Span]:
        """A client that names its epoch may lack plans from before its last frame, if they were withheld."""
        cursor, back_s, spans = self._cursor, 0.0, []
        at = cursor.left_at + SUMMARISE_EVERY_S
        while cursor.names_epoch and (await self._past.summary_at(at - back_s)).epoch > cursor.epoch:
            back_s = 2 * back_s + SUMMARISE_EVERY_S
            spans = [Span(at - back_s - SUMMARISE_EVERY_S - _OVERLAP_S, math.inf)]
        return spans

    async def _fill_holes(self) -> AsyncGenerator[list[Event], None]:
        """Reads on past where memory begins, since a frame may be saved long after it was published."""
        cursor = self._cursor
        since, until, is_final = cursor.hole_at, cursor.hole_until, not self._may_be_recovered
        self._searches += 1
        cursor.rewind()
        try:
            async with aclosing(self._past.pages_since(since)) as pages:
                async for page in pages:
                    yield self._show_page(page)
                    is_final &= page.is_sure or self._recent.closed
                    if (since := max(since, page.start)) > until:
                        break
            self._has_searched = is_final
        except ArchiveUnreachableError:
            cursor.hole_at, cursor.hole_until = min(cursor.hole_at, since), max(cursor.hole_until, until)

    def _show_page(self, page: Page) -> list[Event]:
        may_be_recovered = self._may_be_recovered and page.start > self._recent.predecessors_reach - _KEEPERS_REACH_S
        may_be_found = may_be_recovered or not (page.is_sure or self._recent.closed)  # on a server that is silent
        for at, event in redacted(page.records, [*self._recent.withheld]):
            if isinstance(event, Gap) and event.why == "damaged" and may_be_found:
                self._cursor.doubt(event, at)
            else:
                self._cursor.show(event, at, in_turn=may_be_recovered)
        return self._cursor.take()

    def _show_recent(self, entries: list[Record]) -> list[Event]:
        cursor, own = self._cursor, self._recent.own_streams
        if self._lacks_links and self._recent.knows_the_past:
            self._lacks_links = False
            for link in (it for it in self._recent.links if it.stream not in own):
                cursor.show(link, self._unix_s())
        for at, event in entries:
            if not (self._has_start or cursor.may_go_on_past(event, at)):
                self._is_behind = True
                break
            if isinstance(event, Groups) and not self._has_start:
                self._plans.append((at, event))
            elif isinstance(event, Groups | SameTalker):
                cursor.show(event, at)
            elif event.stream in own or self._has_start:
                if isinstance(event, End) and event.stream not in own and self._has_searched:
                    cursor.give_up(event, at)
                in_turn = (event.stream not in own and not self._has_searched) or not self._has_start
                cursor.show(event, event.emitted_at if isinstance(event, Frame) else at, in_turn=in_turn)
        if self._plans and self._unix_s() > self._connected_at + _PLANS_WITHHELD_S:
            self._show_plans(until=math.inf)
        if not entries:
            cursor.reach_present()
            self._has_searched = False
        return self._cursor.take()

    def _show_plans(self, until: float) -> None:
        for at, event in self._plans:
            if at <= until:
                self._cursor.show(event, at)
        self._plans = []


def _joined(spans: list[Span]) -> list[Span]:
    joined: list[Span] = []
    for span in sorted(spans, key=lambda it: it.start):
        if joined and span.start <= joined[-1].stop + PAGE_S:
            joined[-1] = Span(joined[-1].start, max(joined[-1].stop, span.stop))
        else:
            joined.append(span)
    return joined
