"""Gives a client a stream's last frames before the link to the stream that took it over, if they come in time."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from micmesh.events import Event, Frame, Groups, SameTalker

_AWAITED_S = 2.0  # the keepers offer a dead gateway's last frames well within this


@dataclass(slots=True)
class _Waiting:
    link: SameTalker
    until: float
    events: list[Event]  # of the link's new stream, and perhaps plans


class Handovers:
    def __init__(self, next_seq: Mapping[str, int]) -> None:
        """`next_seq` is the client's own position, and moves with it."""
        self.ready: list[Event] = []
        self._next_seq = next_seq
        self._waiting: dict[str, _Waiting] = {}  # by new stream
        self._ends_with_a_plan = False  # no frame has gone out since the last one
        self._superseded_from: dict[str, int] = {}  # by earlier stream, once its link has gone out

    def is_superseded(self, stream: str, seq: int) -> bool:
        """Whether the client has been told that another stream carries that moment."""
        return seq >= self._superseded_from.get(stream, math.inf)

    def send(self, event: Event, published_at: float = -math.inf) -> None:
        if isinstance(event, SameTalker) and event.takeover:
            self._waiting.setdefault(event.stream, _Waiting(event, published_at + _AWAITED_S, []))
        elif isinstance(event, Groups) and (behind := self._keeps_plans()):
            behind.events.append(event)
        elif not isinstance(event, Groups) and event.stream in self._waiting:
            self._waiting[event.stream].events.append(event)
        else:
            self._let_out([event])
        if self._waiting:
            self._release(published_at)

    def take(self, is_last: bool) -> list[Event]:
        self._release(math.inf if is_last else -math.inf)
        run, self.ready = self.ready, []
        return run

    def _keeps_plans(self) -> _Waiting | None:
        """A plan waits rather than follow another with no frame between, since `from=` could not show both."""
        waiting = self._waiting.values()
        with_plans = (it for it in waiting if any(isinstance(event, Groups) for event in it.events))
        return next(with_plans, None) or (next(iter(waiting), None) if self._ends_with_a_plan else None)

    def _let_out(self, events: list[Event]) -> None:
        self.ready += events
        for event in events:
            if isinstance(event, Frame | Groups):
                self._ends_with_a_plan = isinstance(event, Groups)

    def _release(self, now: float) -> None:
        for stream, waiting in list(self._waiting.items()):
            earlier, from_seq = waiting.link.earlier, waiting.link.from_seq or 0
            if now > waiting.until or (
                earlier not in self._waiting and self._next_seq.get(earlier, from_seq) >= from_seq
            ):
                self._let_out([waiting.link, *self._waiting.pop(stream).events])
                self._superseded_from[earlier] = from_seq
