"""A tombstone records that audio was deleted, so that every copy can follow and no reader takes the hole for damage."""

import math
from collections.abc import Iterable, Sequence
from typing import Literal

from msgspec import Struct

from micmesh.events import RATE_HZ, Event, Frame, Gap


class Tombstone(Struct, array_like=True, frozen=True):
    """Covers each frame that has a sample captured from `start` to `stop`, in Unix time."""

    start: float
    stop: float
    stream: str | None = None  # None is every stream of the room
    why: Literal["deleted", "expired"] = "deleted"

    def overlaps(self, start: float, stop: float) -> bool:
        return start < self.stop and stop > self.start

    def covers(self, frame: Frame) -> bool:
        in_span = self.overlaps(frame.captured_at, frame.captured_at + frame.samples / RATE_HZ)
        return in_span and (self.stream is None or self.stream == frame.stream)


def gaps_for(events: Iterable[Event], tombstones: Sequence[Tombstone]) -> dict[tuple[str, int], Gap]:
    """By stream and seq, what stands in for each of these frames that a tombstone covers."""
    frames = [event for event in events if isinstance(event, Frame)]
    start = min((frame.captured_at for frame in frames), default=math.inf)
    stop = max((frame.captured_at + frame.samples / RATE_HZ for frame in frames), default=-math.inf)
    return {
        (frame.stream, frame.seq): Gap(frame.room, frame.stream, frame.seq, frame.seq, tombstone.why)
        for tombstone in tombstones
        if tombstone.overlaps(start, stop)
        for frame in frames
        if tombstone.covers(frame)
    }
