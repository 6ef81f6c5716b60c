"""Lets a `saved` leave for one client only while two keepers vouch for its frame. No other event waits for that."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from micmesh.events import Event, Saved
from micmesh.gateway.api.recent import Recent

_ASKED_AHEAD = 64  # of a stream's, since asking is what has a frame copied again


class Receipts:
    def __init__(self, recent: Recent, unix_s: Callable[[], float]) -> None:
        self._recent = recent
        self._unix_s, self._came_at = unix_s, unix_s()
        self._waiting: dict[str, deque[Saved]] = {}  # by stream, in order

    @property
    def are_waiting(self) -> bool:
        return bool(self._waiting)

    def leaving(self, run: Iterable[Event]) -> Iterator[Event]:
        """That run, and then those that have waited. Each is judged as it is taken."""
        for event in run:
            if type(event) is not Saved:
                yield event
            elif event.stream not in self._waiting and (saved := self._vouched(event)):
                yield saved
            else:
                self._recent.note_held(event)
                self._waiting.setdefault(event.stream, deque()).append(event)
        for stream, waiting in list(self._waiting.items()):
            while waiting and (saved := self._vouched(waiting[0])):
                waiting.popleft()
                yield saved
            for later in islice(waiting, _ASKED_AHEAD):
                self._vouched(later)
            if not waiting:
                del self._waiting[stream]

    def _vouched(self, saved: Saved) -> Saved | None:
        saving = None if self._recent.closed else self._recent.saving
        keepers = saving.keepers_of(saved.stream, saved.seq, self._came_at, self._unix_s()) if saving else None
        if keepers is None or keepers == saved.on:
            return saved
        return replace(saved, on=keepers) if keepers else None
