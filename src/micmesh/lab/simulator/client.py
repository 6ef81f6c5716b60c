"""A client of the live API on virtual time. Like a real one, it resumes where it was when a gateway is replaced."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence

from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved
from micmesh.terms import term_of


class VirtualClient:
    def __init__(self, receive: Callable[[Event], None], tells_the_standby: bool = True) -> None:
        self.tells_the_standby = tells_the_standby  # that the room is being served, as the proxy would
        self.term = 0  # of the gateway that it follows, which is the newest to have led, as the proxy would have it
        self.served_at_s = -math.inf  # when that gateway last published a frame, in true time
        self.is_rescuing: Callable[[], bool] | None = None  # if set, an earlier gateway's `saved` wait their turn
        self._receive = receive
        self._waiting: defaultdict[str, dict[int, Saved]] = defaultdict(dict)  # those, by stream and seq
        self._next_seq: Counter[str] = Counter()
        self._unsaved: defaultdict[str, set[int]] = defaultdict(set)
        self._taken_over: dict[str, int] = {}  # by stream, the frame that its successor begins with
        self._told: set[End | SameTalker] = set()
        self._out_of_turn: dict[tuple[str, int], list[Event]] = {}  # rescued frames, each with its `saved`
        self._early_ends: dict[str, End] = {}
        self._ended_elsewhere: set[End] = set()
        self._last_missed: dict[str, int] = {}  # by stream, the last frame that it has missed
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
            elif is_rescued and isinstance(event, Frame | Saved) and event.seq > self._next_seq[event.stream]:
                self._out_of_turn.setdefault((event.stream, event.seq), []).append(event)
        for stream in sorted({stream for stream, _ in rescued}):  # the live API would read those from history
            while held := self._out_of_turn.pop((stream, self._next_seq[stream]), None):
                self.resume(held)
        if self.is_rescuing:
            self._tell_in_turn(self.is_rescuing)

    def miss(self, events: Sequence[Event]) -> None:
        """What a gateway that it does not follow has published. Only those ends may come out of turn."""
        self._ended_elsewhere |= {event for event in events if isinstance(event, End)}
        for frame in (event for event in events if isinstance(event, Frame)):
            self._last_missed[frame.stream] = max(frame.seq, self._last_missed.get(frame.stream, -1))
        self.resume(event for event in events if isinstance(event, Saved))  # the live API finds them in history

    def _tell_in_turn(self, is_rescuing: Callable[[], bool]) -> None:
        """A gateway saves what it rescues in any order. The live API passes over none that may yet come."""
        for stream, waiting in self._waiting.items():
            for seq in sorted(waiting):
                if min(self._unsaved[stream], default=seq) < seq and is_rescuing():
                    break
                self._unsaved[stream].discard(seq)
                self._receive(waiting.pop(seq))

    def _deliver(self, event: Event) -> None:
        if isinstance(event, Saved) and self.is_rescuing and term_of(event.stream) != self.term:
            self._waiting[event.stream][event.seq] = event
            return
        if isinstance(event, End) and self._may_be_early(event) and self._next_seq[event.stream] <= event.seq:
            self._early_ends[event.stream] = event  # of a stream from the other side of a split, yet to be rescued
            return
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
        if isinstance(event, Frame) and (end := self._early_ends.get(event.stream)) and end.seq == event.seq:
            self._deliver(self._early_ends.pop(event.stream))

    def _may_be_early(self, end: End) -> bool:
        """Returns whether that end, or a frame that it still lacks, came from a gateway that it did not follow."""
        return end in self._ended_elsewhere or self._last_missed.get(end.stream, -1) >= self._next_seq[end.stream]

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
            case End() if event in self._ended_elsewhere and event.stream in self._taken_over:
                return False  # the other side of a split has ended it
            case _:
                return event not in self._told
