"""The last minute of a room's events. Clients share it and each reads at its own pace, so none can hold up another.

A new gateway's begins with the archive's last batches, so that its predecessor's clients resume from memory alone.
"""

import asyncio
import math
from bisect import bisect_left
from collections.abc import AsyncGenerator, Iterable
from itertools import pairwise
from operator import itemgetter
from typing import TypeAlias

from micmesh.archive.log import LINKS_REMEMBERED, Extent, Tail
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved
from micmesh.tombstones import Tombstone, gaps_for
from micmesh.web.access import TOO_SLOW, DropError

KEPT_S = 60.0
TAIL_BATCHES = 48  # 12 s or more
_MOST_DRIFT = 200e-6  # of room time against Unix time
_TRIM_EVERY_S = 1.0
_MOST_AT_ONCE = 128  # entries; the gateway's own work gets a turn between two such runs


Entry: TypeAlias = tuple[float, Event]  # with when it was published; the garbage collector skips a plain tuple


def extent_up_to(frame: Frame) -> Extent:
    """Its beginning is counted back from this frame, so that recent times stay right however room time drifts."""
    return Extent(frame.captured_at - frame.seq * SLOT_S, frame.seq + 1, False)


def time_of(seq: int, extent: Extent) -> float:
    return extent.began_at + seq * SLOT_S


def _at_earliest(extent: Extent) -> Extent:
    """Counting slots from a stream's first frame goes wrong by seconds in a day; err toward looking further back."""
    lasted_s = time_of(extent.frames, extent) - extent.began_at
    return Extent(extent.began_at - lasted_s * _MOST_DRIFT, extent.frames, extent.ended)


class Recent:
    def __init__(self) -> None:
        self.opened_at: float | None = None  # when the gateway had caught up
        self.whole_at: float | None = None  # since when the archive and these entries together lack nothing
        self.trimmed_until = -math.inf  # what was published before is only in the archive
        self.extents: dict[str, Extent] = {}
        self.groups: Groups | None = None
        self.links: list[SameTalker] = []
        self.closed = False  # the room will say no more
        self._entries: list[Entry] = []
        self._trimmed = 0
        self._lacks_the_past = False
        self.ends_told_by: dict[str, float] = {}  # of those that are told again here, when a predecessor had done so
        self._saves_trimmed: dict[str, int] = {}
        self._changed = asyncio.Event()
        self._deleted: list[Tombstone] = []
        self._deleted_until = -math.inf
        self._gaps: dict[tuple[str, int], Gap] = {}  # in place of deleted frames, until their `saved` has come

    def open(self, tail: Tail, now: float) -> None:
        made_at = [*(batch.at for batch in tail.batches), now]
        if tail.before is not None:
            self.trimmed_until = made_at[0]
            self.extents = {stream: _at_earliest(extent) for stream, extent in tail.before.streams.items()}
            self.links = list(tail.before.links)
            self._saves_trimmed = {stream: extent.frames for stream, extent in self.extents.items()}
        # A batch's notices were published, if ever, before the next batch was made.
        for batch, published_by in zip(tail.batches, made_at[1:], strict=True):
            self.extend(batch.events, published_by)
        for stream, extent in tail.batches[-1].streams.items() if tail.batches else ():
            if stream not in self.extents or self.extents[stream].frames < extent.frames:  # it ends in a gap
                self.extents[stream] = _at_earliest(extent)
        self.opened_at = now
        self._wake()

    def catch_up(self, tail: Tail, now: float) -> None:
        """For a gateway that opened before it could read the archive: tells what its predecessor may not have told."""
        batches = [*filter(None, [tail.before]), *tail.batches]
        self._lacks_the_past = any(batch.streams for batch in batches)
        if batches:
            self.extents = {stream: _at_earliest(it) for stream, it in batches[-1].streams.items()} | self.extents
            self.links = list(batches[-1].links)
        for batch, next_batch in pairwise(tail.batches):
            self.ends_told_by |= {event.stream: next_batch.at for event in batch.events if isinstance(event, End)}
        # Of the plans, the gateway tells only the last: a client may have had any of them.
        events = (event for batch in tail.batches for event in batch.events)
        self.extend((event for event in events if not isinstance(event, Frame | Gap | Groups)), now)

    def mark_whole(self, now: float) -> None:
        if self._lacks_the_past and self.opened_at is not None:
            self.trimmed_until = max(self.trimmed_until, self.opened_at)
        self.whole_at = now
        self._wake()

    def extend(self, events: Iterable[Event], now: float) -> None:
        now = max(now, self._entries[-1][0]) if self._entries else now  # the host's clock may be set back
        for event in events:
            self._entries.append((now, self._redacted(event)))
            match event:
                case Frame():
                    self.extents[event.stream] = extent_up_to(event)
                case End() if extent := self.extents.get(event.stream):
                    self.extents[event.stream] = Extent(extent.began_at, extent.frames, True)
                case Groups():
                    self.groups = event
                case SameTalker() if event not in self.links:
                    self.links = [*self.links, event][-LINKS_REMEMBERED:]
        # The predecessor's last events count from this gateway's start, however long the room had none in between.
        if self._entries and max(self._entries[0][0], self.opened_at or now) < now - KEPT_S - _TRIM_EVERY_S:
            self._trim(now - KEPT_S)
        self._wake()

    def erase(self, tombstones: Iterable[Tombstone]) -> None:
        """From now on, what has been deleted is a gap. What has expired leaves within the minute anyway."""
        if (deleted := [it for it in tombstones if it.why == "deleted"]) != self._deleted:
            self._deleted, self._deleted_until = deleted, max((it.stop for it in deleted), default=-math.inf)
            self._entries = [(at, self._redacted(event)) for at, event in self._entries]

    def _redacted(self, event: Event) -> Event:
        """A `saved` becomes its frame's gap once more, so that positions stay as they are."""
        if isinstance(event, Frame) and event.captured_at < self._deleted_until:
            self._gaps |= gaps_for([event], self._deleted)
            return self._gaps.get((event.stream, event.seq), event)
        return self._gaps.pop((event.stream, event.seq), event) if isinstance(event, Saved) else event

    def close(self) -> None:
        self.closed = True
        self._wake()

    def holds_saved(self, stream: str, seq: int) -> bool:
        """Whether that frame's `saved` is here, or is yet to come."""
        return seq >= self._saves_trimmed.get(stream, 0)

    def position_at(self, at: float) -> int:
        """Of the first entry made at or after that time. Positions count from the gateway's start."""
        return self._trimmed + bisect_left(self._entries, at, key=itemgetter(0))

    async def follow(self, position: int) -> AsyncGenerator[list[Entry], None]:
        """Runs of entries until the room closes; one empty run marks having caught up. Raises DropError."""
        behind = True
        while (index := position - self._trimmed) >= 0:
            run = self._entries[index : index + _MOST_AT_ONCE]
            position += len(run)
            if run or behind:
                behind = behind and bool(run)
                yield run
                if len(run) == _MOST_AT_ONCE:
                    await asyncio.sleep(0)
            elif self.closed:
                return
            else:
                await self.changed()
        raise DropError(TOO_SLOW, "too slow: you fell a minute behind; resume with from=")

    def since(self, at: float) -> list[Entry]:
        return self._entries[self.position_at(at) - self._trimmed :]

    async def changed(self) -> None:
        await self._changed.wait()

    def _trim(self, until: float) -> None:
        self.trimmed_until = until
        stale = self.position_at(until) - self._trimmed
        self._saves_trimmed |= {it.stream: it.seq + 1 for _, it in self._entries[:stale] if isinstance(it, Saved)}
        del self._entries[:stale]
        self._trimmed += stale

    def _wake(self) -> None:
        self._changed.set()
        self._changed.clear()
