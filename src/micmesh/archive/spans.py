"""Reading a room's log by time: its streams, the frames of a span, and whether all is as it was saved."""

import math
import sys
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Protocol

from micmesh.archive.log import Batch
from micmesh.common import InputError
from micmesh.events import RATE_HZ, Frame, Gap, Saved

_LATEST_FRAME_S = 600.0  # a stream born where the gateway could not hear it reaches the log within this long
_LONGEST_BACKFILL_S = 30.0  # so a stream that is saved later may begin before the first


class Store(Protocol):
    async def rooms(self) -> list[str]: ...

    def batches(self, room: str, since: float = -math.inf) -> AsyncGenerator[Batch, None]:
        """All from that time on, and perhaps some from before."""


@dataclass(frozen=True, slots=True)
class Span:
    """In Unix time. A frame belongs to it if any of its samples does."""

    start: float
    stop: float

    def __str__(self) -> str:
        return f"{stamp(self.start)} to {stamp(self.stop)}"

    def holds(self, frame: Frame) -> bool:
        return frame.captured_at < self.stop and end_of(frame) > self.start

    def is_behind(self, batch: Batch, reached: dict[str, float]) -> bool:
        """Whether no later batch can have a frame of it. `reached` is where each stream has come to, and is updated."""
        reached |= {event.stream: end_of(event) for event in batch.events if isinstance(event, Frame)}
        lagging = any(not e.ended and reached.get(s, -math.inf) < self.stop for s, e in batch.streams.items())
        return batch.at > self.stop + _LATEST_FRAME_S and not lagging


@dataclass(slots=True)
class Verdict:
    frames: int = 0
    damaged: list[str] = field(default_factory=list)  # as STREAM:SEQ
    gaps: list[Gap] = field(default_factory=list)


def end_of(frame: Frame) -> float:
    return frame.captured_at + frame.samples / RATE_HZ


def stamp(at: float) -> str:
    return datetime.fromtimestamp(at, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


async def require_room(store: Store, room: str) -> None:
    if room not in (rooms := await store.rooms()):
        raise InputError(f"the archive has no room {room!r}; its rooms are {', '.join(rooms) or 'none'}")


async def newest_batch(store: Store, room: str) -> Batch:
    newest = Batch(-math.inf, (), {}, b"")
    async for batch in store.batches(room, since=sys.float_info.max):
        newest = batch
    return newest


async def held(store: Store, room: str) -> Span | None:
    """From the oldest frame that the archive still has to its newest batch."""
    oldest = first_batch_at = math.inf
    async with aclosing(store.batches(room)) as batches:
        async for batch in batches:
            if batch.at > first_batch_at + _LONGEST_BACKFILL_S:
                break
            if times := [event.captured_at for event in batch.events if isinstance(event, Frame)]:
                oldest, first_batch_at = min(oldest, *times), min(first_batch_at, batch.at)
    return Span(oldest, (await newest_batch(store, room)).at) if math.isfinite(oldest) else None


async def frames_of(store: Store, room: str, span: Span) -> AsyncIterator[tuple[Frame, Saved | None]]:
    async for batch in _batches_of(store, room, span):
        for frame, saved in _saved_frames(batch):
            if span.holds(frame):
                yield frame, saved


async def _batches_of(store: Store, room: str, span: Span) -> AsyncIterator[Batch]:
    reached: dict[str, float] = {}
    async with aclosing(store.batches(room, span.start)) as batches:
        async for batch in batches:
            yield batch
            if span.is_behind(batch, reached):
                return


def _saved_frames(batch: Batch) -> list[tuple[Frame, Saved | None]]:
    saves = {(event.stream, event.seq): event for event in batch.events if isinstance(event, Saved)}
    return [(event, saves.get((event.stream, event.seq))) for event in batch.events if isinstance(event, Frame)]


def is_as_saved(frame: Frame, saved: Saved | None) -> bool:
    return saved is not None and saved.digest == frame.digest and frame.is_intact()


async def verify(store: Store, room: str, span: Span) -> Verdict:
    """A hole that no tombstone accounts for is damage."""
    verdict, next_seq, gaps = Verdict(), dict[str, int](), dict[str, list[Gap]]()
    async for batch in _batches_of(store, room, span):
        saves = {(frame.stream, frame.seq): saved for frame, saved in _saved_frames(batch)}
        for event in batch.events:
            if not isinstance(event, Frame | Gap):
                continue
            first, last = (event.seq, event.seq) if isinstance(event, Frame) else (event.first, event.last)
            expected = next_seq.get(event.stream, first)
            next_seq[event.stream] = max(expected, last + 1)
            holes = [Gap(room, event.stream, expected, first - 1, "damaged")] * (first > expected)
            if isinstance(event, Gap):
                holes.append(event)
            elif span.holds(event):
                verdict.frames += 1
                if first < expected or not is_as_saved(event, saves[event.stream, first]):
                    verdict.damaged.append(f"{event.stream}:{first}")
            for hole in holes if span.start <= batch.at else ():
                run = gaps.setdefault(event.stream, [])
                run[-1:] = run[-1].followed_by(hole) if run else [hole]
    verdict.gaps = [gap for run in gaps.values() for gap in run]
    return verdict
