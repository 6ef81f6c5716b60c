"""Holds a takeover's new stream back for a while, until the frames before it have come."""

import math
from collections.abc import Iterator

from micmesh.events import End, Event, Frame, Gap, SameTalker

_AWAITED_S = 10.0  # then the talker goes on under a new id, since the archive may be away for any time
_REMEMBERED = 4096  # streams


class Latecomers:
    """Goes before a `Stitcher`. Other talkers are never held, and nor is anyone for a reader that has kept up."""

    def __init__(self) -> None:
        self._takeovers: dict[str, SameTalker] = {}  # by new stream, until that goes on
        self._next_seq: dict[str, int] = {}  # by stream, of what has gone on
        self._held: dict[str, list[Frame | Gap | End]] = {}  # by new stream
        self._now = -math.inf  # the latest `emitted_at`

    def push(self, event: Event) -> list[Event]:
        if isinstance(event, SameTalker) and event.takeover and event.stream not in self._next_seq:
            self._takeovers[event.stream] = event
        if not isinstance(event, Frame | Gap | End):
            return [event]
        self._now = max(self._now, event.emitted_at) if isinstance(event, Frame) else self._now
        self._held.setdefault(event.stream, []).append(event)
        overdue = [it.earlier for it in self._links_before(event.stream)] if isinstance(event, End) else []
        events: list[Event] = [it for stream in overdue[::-1] if stream in self._held for it in self._release(stream)]
        while stream := next((it for it in self._held if not self._waits(it)), None):
            events += self._release(stream)
        return events

    def flush(self) -> list[Event]:
        return [event for stream in [*self._held] for event in self._release(stream)]

    def _waits(self, stream: str) -> bool:
        """Not if it or its successor has ended, since no later frame might come to show that its time is up."""
        first, last = self._held[stream][0], self._held[stream][-1]
        has_time = isinstance(first, Frame) and self._now < first.emitted_at + _AWAITED_S and not isinstance(last, End)
        return has_time and self._lacks_frames_before(stream)

    def _lacks_frames_before(self, stream: str) -> bool:
        """Of a stream that the reader has met. The search goes on through those of which nothing has come."""
        lacks = False
        for link in self._links_before(stream):
            if link.earlier in self._next_seq:
                return lacks or self._next_seq[link.earlier] < (link.from_seq or 0)
            lacks |= bool(link.from_seq)
        return False

    def _links_before(self, stream: str) -> Iterator[SameTalker]:
        """The latest first."""
        seen = set[str]()
        while (link := self._takeovers.get(stream)) and stream not in seen:
            seen.add(stream)
            stream = link.earlier
            yield link

    def _release(self, stream: str) -> list[Frame | Gap | End]:
        events = self._held.pop(stream)
        for event in events:
            if not isinstance(event, End):
                self._next_seq[stream] = (event.seq if isinstance(event, Frame) else event.last) + 1
                self._takeovers.pop(stream, None)
        for by_stream in (self._next_seq, self._takeovers):
            if len(by_stream) > _REMEMBERED:
                del by_stream[next(iter(by_stream))]
        return events
