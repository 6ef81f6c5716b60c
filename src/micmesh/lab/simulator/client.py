"""A client of the live API on virtual time. Like a real one, it resumes where it was when a gateway is replaced."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence

from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved


class VirtualClient:
    def __init__(self, receive: Callable[[Event], None]) -> None:
        self.term = 0  # of the gateway that it follows, which is the newest to have led, as the proxy would have it
        self._receive = receive
        self._next_seq: Counter[str] = Counter()
        self._unsaved: defaultdict[str, set[int]] = defaultdict(set)
        self._taken_over: dict[str, int] = {}  # by stream, the frame that its successor begins with
        self._told: set[End | SameTalker] = set()
        self._epoch = -1

    def resume(self, history: Iterable[Event]) -> None:
        for event in history:
            if self._lacks(event):
                self._deliver(event)

    def hear(self, events: Sequence[Event]) -> None:
        """Leaves out only what the live API would. Any other mistake of the gateway's is left for the checker."""
        saved = {(it.stream, it.seq) for it in events if isinstance(it, Saved)}
        rescued = {(it.stream, it.seq) for it in events if isinstance(it, Frame)} & saved
        for event in events:
            is_rescued = isinstance(event, Frame | Saved) and (event.stream, event.seq) in rescued
            if not (is_rescued or isinstance(event, End | SameTalker)) or self._lacks(event):
                self._deliver(event)

    def _deliver(self, event: Event) -> None:
        match event:
            case Frame():
                self._next_seq[event.stream] = event.seq + 1
                self._unsaved[event.stream].add(event.seq)
            case Gap():
                self._next_seq[event.stream] = event.last + 1
            case Saved():
                self._unsaved[event.stream].discard(event.seq)
            case Groups():
                self._epoch = event.epoch
            case End() | SameTalker():
                self._told.add(event)
        if isinstance(event, SameTalker) and event.from_seq is not None:
            self._taken_over[event.earlier] = event.from_seq
        self._receive(event)

    def _lacks(self, event: Event) -> bool:
        match event:
            case Frame():
                return self._next_seq[event.stream] == event.seq < self._taken_over.get(event.stream, math.inf)
            case Gap():
                return self._next_seq[event.stream] <= event.last < self._taken_over.get(event.stream, math.inf)
            case Saved():
                return event.seq in self._unsaved[event.stream]
            case Groups():
                return event.epoch > self._epoch
            case End() if event.stream in self._taken_over and event.seq >= self._next_seq[event.stream]:
                return False  # the other side of a split went on with it, and this client did not
            case _:
                return event not in self._told
