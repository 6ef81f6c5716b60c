"""A tombstone records that audio was deleted, so that every copy can follow and no reader takes the hole for damage."""

from collections.abc import Iterable, Sequence
from typing import Literal

from msgspec import Struct

from micmesh.events import RATE_HZ, Event, Frame, Gap, Saved


class Tombstone(Struct, array_like=True, frozen=True):
    """Covers each frame that has a sample captured from `start` to `stop`, in Unix time."""

    start: float
    stop: float
    stream: int | None = None  # None is every stream of the room
    why: Literal["deleted", "expired"] = "deleted"

    def overlaps(self, start: float, stop: float) -> bool:
        return start < self.stop and stop > self.start

    def covers(self, frame: Frame) -> bool:
        in_span = self.overlaps(frame.captured_at, frame.captured_at + frame.samples / RATE_HZ)
        return in_span and (self.stream is None or str(self.stream) == frame.stream)


def gaps_for(events: Iterable[Event], tombstones: Sequence[Tombstone]) -> dict[tuple[str, int], Gap]:
    """By stream and seq, what stands in for each of these frames that a tombstone covers."""
    return {
        (event.stream, event.seq): Gap(event.room, event.stream, event.seq, event.seq, tombstone.why)
        for event in events
        if isinstance(event, Frame)
        for tombstone in tombstones
        if tombstone.covers(event)
    }


def redact(events: Sequence[Event], tombstones: Sequence[Tombstone]) -> tuple[Event, ...]:
    """The events with a gap in place of each covered frame, and without its `saved`."""
    gaps = gaps_for(events, tombstones)
    return tuple(
        gaps.get((event.stream, event.seq), event) if isinstance(event, Frame) else event
        for event in events
        if not (isinstance(event, Saved) and (event.stream, event.seq) in gaps)
    )
