"""What a client has received of one room, and so where it must resume."""

from collections import defaultdict

from micmesh.events import Clear, End, Event, Frame, Gap, Groups, SameTalker, Saved

_FINISHED_STREAMS_NAMED = 32  # older ones lie too far back for a resume to meet, and would only lengthen the URL


class Progress:
    def __init__(self, from_start: bool) -> None:
        self._from_start = from_start
        self._next_seq: dict[str, int] = {}
        self._unsaved: defaultdict[str, set[int]] = defaultdict(set)
        self._ended: list[str] = []
        self._epoch = 0
        self._links: set[SameTalker] = set()

    def record(self, event: Event) -> bool:
        """Returns whether the event is new. A frame always counts as new, so that the client hides no server fault."""
        match event:
            case Clear():
                self._next_seq[event.stream] = event.seq + 1
            case Frame():
                self._next_seq[event.stream] = event.seq + 1
                self._unsaved[event.stream].add(event.seq)
            case Saved():
                self._unsaved[event.stream].discard(event.seq)
            case Gap():
                self._next_seq[event.stream] = event.last + 1
            case Groups():
                self._epoch = event.epoch
            case End() if event.stream in self._ended:
                return False
            case End():
                self._ended.append(event.stream)
                self._forget_oldest()
            case SameTalker() if event in self._links:
                return False
            case SameTalker():
                self._links.add(event)
        return True

    def query(self) -> dict[str, str]:
        query = {}
        if self._next_seq or self._from_start:
            query["from"] = ",".join(f"{stream}:{seq}" for stream, seq in self._next_seq.items())
            query["epoch"] = str(self._epoch)
        if self._next_seq:
            query["saved"] = ",".join(
                f"{stream}:{min(self._unsaved[stream], default=seq)}" for stream, seq in self._next_seq.items()
            )
        return query

    def _forget_oldest(self) -> None:
        if len(self._ended) > _FINISHED_STREAMS_NAMED and not self._unsaved[self._ended[0]]:
            stream = self._ended.pop(0)
            del self._unsaved[stream]
            self._next_seq.pop(stream, None)
