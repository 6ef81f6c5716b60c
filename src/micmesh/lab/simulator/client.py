"""A client of the live API on virtual time. Like a real one, it resumes where it was when a gateway is replaced."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved


class VirtualClient:
    def __init__(self, receive: Callable[[Event], None]) -> None:
        self.term = 0  # of the gateway that it follows, which is the newest to have led, as the proxy would have it
        self._receive = receive
        self._digests: dict[tuple[str, int], str] = {}
        self._next_seq: Counter[str] = Counter()
        self._unsaved: defaultdict[str, set[int]] = defaultdict(set)
        self._ended: set[str] = set()
        self._epoch = -1
        self._links: set[SameTalker] = set()

    def resume(self, archived: Iterable[Event]) -> None:
        for event in archived:
            if self._missed(event):
                self.hear(event)

    def hear(self, event: Event) -> None:
        """Drops only the exact repeat of a frame. Any other mistake of the gateway's is left for the checker."""
        match event:
            case Frame() if self._digests.get((event.stream, event.seq)) == event.digest:
                return
            case Frame():
                self._next_seq[event.stream] = event.seq + 1
                self._digests[event.stream, event.seq] = event.digest
                self._unsaved[event.stream].add(event.seq)
            case Gap():
                self._next_seq[event.stream] = event.last + 1
            case Saved():
                self._unsaved[event.stream].discard(event.seq)
            case Groups():
                self._epoch = event.epoch
            case End():
                self._ended.add(event.stream)
            case SameTalker():
                self._links.add(event)
        self._receive(event)

    def _missed(self, event: Event) -> bool:
        match event:
            case Frame():
                return event.seq >= self._next_seq[event.stream]
            case Gap():
                return event.last >= self._next_seq[event.stream]
            case Saved():
                return event.seq in self._unsaved[event.stream]
            case Groups():
                return event.epoch > self._epoch
            case End():
                return event.stream not in self._ended
            case SameTalker():
                return event not in self._links
