"""Sends a client its events in such a way that its next query, too, can be translated with nothing missed.

A client that gives `epoch=` and `since=` can always say what it lacks, and nothing here holds it back. Any other has
only the frames that it names. So its plans are placed among those (`pacing`), it is made to name each stream that it
must wait for, and it is not sent a frame that would hide a part of the past which it lacks.
"""

import math
from collections.abc import Iterable

from micmesh.events import Event, Frame, Gap, Groups
from micmesh.gateway.api.known_streams import KnownStreams
from micmesh.gateway.api.pacing import PlanPacer
from micmesh.gateway.api.query import Query
from micmesh.terms import term_of


class Pace:
    def __init__(self, query: Query, known: KnownStreams) -> None:
        self.plans = PlanPacer(query.since)  # for a client that gives no `epoch=`
        self._known, self._recent = known, known.recent
        self._named = query.frames
        self._gives_epoch = query.epoch is not None
        self._gives_start = query.since is not None or query.asks_when
        self._epoch = -1  # of the last plan that has gone out
        self._planned_at: dict[int, float] = {}  # by epoch, of the plans that are yet to be arranged

    @property
    def needs_the_past_first(self) -> bool:
        """The client asks for the whole history, and any frame would hide that it lacks the rest."""
        return not (self._named or self._gives_start)

    def may_go_on_without(self, streams: Iterable[str]) -> bool:
        """Returns whether the client could still ask for those streams of long ago, after it has had later frames."""
        return self._gives_start or all(stream in self._named for stream in streams)

    def may_pass(self, event: Event, published_at: float) -> bool:
        """Returns whether a client that has yet to be shown the archive's plans may be shown one of memory's events."""
        if self._gives_epoch:
            return True
        if isinstance(event, Groups):
            return self.plans.has_had(published_at)
        return not (isinstance(event, Frame) and self._may_have_missed_a_gateway)

    @property
    def _may_have_missed_a_gateway(self) -> bool:
        """Later frames would make it look as if the client had had that one's streams, and had forgotten them."""
        recent = self._recent
        if self._gives_start or not recent.own_streams.keys().isdisjoint(self._named):
            return False
        is_of_an_earlier = 0 < max(map(term_of, self._named), default=0) < recent.predecessors_term
        return is_of_an_earlier and not any(link.takeover for link in recent.links)  # those show how far behind it is

    def note_plan(self, plan: Groups, published_at: float) -> None:
        """Call it for each plan before that is arranged."""
        self._planned_at[plan.epoch] = max(published_at, self._recent.told_at(plan.epoch))

    def arrange(self, events: list[Event], *, is_live: bool, is_last: bool) -> list[Event]:
        """Returns what to send of those events now, with any plans that have waited for them."""
        events = [event for event in events if not (type(event) is Gap and self._is_needless(event))]
        planned_at, self._planned_at = self._planned_at, {}
        if self._gives_epoch:
            return [event for event in events if type(event) is not Groups or self._is_new(event)]
        run: list[Event] = []
        for event in events:
            if type(event) is Frame:
                run += self.plans.before_frame(term_of(event.stream), event.captured_at)
            elif type(event) is Gap and (extent := self._known.extent_of(event.stream)):
                run += self.plans.before_frame(term_of(event.stream), extent.time_of(event.last))
            run += self.plans.add(event, planned_at[event.epoch]) if type(event) is Groups else [event]
        if is_live:
            run += self.plans.due(passed_until=math.inf if is_last else -math.inf)
        return run

    def _is_needless(self, gap: Gap) -> bool:
        """An empty gap only makes a client name its stream."""
        return gap.last < gap.first and (self._gives_start or gap.stream in self._named)

    def _is_new(self, plan: Groups) -> bool:
        is_new = plan.epoch > self._epoch
        self._epoch = max(self._epoch, plan.epoch)
        return is_new
