"""A standby's memory. While it is a twin it holds its leader's events as if they were its own, and serves nobody.

So when it takes over, a client that resumes needs no archive.
"""

from collections.abc import Mapping, Sequence

from micmesh.archive.summary import FRAME_S, Extent
from micmesh.events import Event, Frame, SameTalker, Saved
from micmesh.gateway.api.evidence import RECOVERY_S
from micmesh.gateway.api.recent import Recent, Saving
from micmesh.gateway.twin.words import Report
from micmesh.orders.verdict import Verdicts
from micmesh.terms import term_of

_SERVED_FOR_S = 5.0  # after a takeover. The old leader may have published more, which only the archive can show.


class MirroredRecent(Recent):
    def __init__(self, room: str, verdicts: Verdicts, saving: Saving) -> None:
        super().__init__(room, verdicts, saving)
        self._mirrored: dict[str, int] = {}  # the leader's, of `own_streams`, with each one's first seq here

    def mirror(self, report: Report, now: float) -> None:
        """Takes each of a leader's reports in turn."""
        if report.opening:
            self._start_over()
            self.term, self.links = report.term, list(report.opening.links)
            self.opened_at = self.recovered_at = self._extended_at = now
        self.follow_the_orders()
        rescued = {(event.stream, event.seq) for event in report.events if type(event) is Saved}
        for frame in (event for event in report.events if type(event) is Frame):
            if frame.stream not in self.own_streams and (frame.stream, frame.seq) not in rescued:
                self._meet(frame, now)
        if report.events or report.opening:
            super().extend([event for event in report.events if self._has_the_frame_of(event, report.events)], now)
        if report.past:
            self._learn_the_past(report.past, is_open=True)

    def lead(self, now: float, predecessors_term: float, *, has_succeeded: bool) -> None:
        """Unless the gateway `has_succeeded` as a twin, the mirror may have a hole, and is dropped."""
        if not has_succeeded:
            self._start_over()
        opened_at = self.opened_at
        self.open(now, predecessors_term)
        self.opened_at = opened_at or now

    def extend(self, events: Sequence[Event], now: float) -> None:
        super().extend(events, now)
        for event in events if self._mirrored else ():
            if type(event) is Saved and event.stream in self._mirrored:
                self._rescued[event.stream, event.seq] = event
            elif type(event) is SameTalker and event.takeover:
                self.live.discard(event.earlier)
        if self._mirrored and self.led_at is not None and now > self.led_at + _SERVED_FOR_S:
            self._leave_to_the_archive()

    def is_mirrored(self, stream: str) -> bool:
        return stream in self._mirrored

    def saved_by(self, times: Mapping[str, float]) -> dict[str, int]:
        """Returns how many frames had surely been called saved, each by its stream's time, of those that it can tell.

        Until the mirror has had a `saved` of a leader's stream, it cannot tell how far the leader had come with those.
        It never has one of a stream that ended before it began. Both count as any earlier gateway's streams would.
        """
        counts = super().saved_by(times)
        leaders_terms = {term_of(stream) for stream in self._mirrored}
        for stream, at in times.items():
            if term_of(stream) not in leaders_terms:
                continue
            if counts.get(stream, 0) <= self._mirrored.get(stream, 0):
                settled = self._frames_before(stream, at - RECOVERY_S)
                counts[stream] = min(settled, counts.get(stream, settled))
        return counts

    def _frames_before(self, stream: str, at: float) -> int:
        """Returns how many of a stream's frames are known to have been captured before that time."""
        extent = self.extents.get(stream)
        if extent is None or at < extent.time_of(0):
            return 0
        return int((at - extent.time_of(0)) / FRAME_S)

    def _meet(self, first: Frame, now: float) -> None:
        """It has none of that stream's earlier frames."""
        stream, began_at = first.stream, Extent.up_to(first.seq, first.captured_at).began_at
        self._mirrored = {other: seq for other, seq in self._mirrored.items() if other in self.own_streams}
        self._mirrored[stream] = first.seq
        self.own_streams[stream] = began_at if first.seq else now
        self._frames_trimmed[stream] = self._saves_trimmed[stream] = first.seq

    def _has_the_frame_of(self, event: Event, run: Sequence[Event]) -> bool:
        """True unless it is the `saved` of a frame from before the mirror began, which no verdict could be had for."""
        if type(event) is not Saved or (event.stream, event.seq) in self._captured_at:
            return True
        if event.stream in self.own_streams and event.seq >= self._saves_trimmed.get(event.stream, 0):
            return True
        return any(type(it) is Frame and (it.stream, it.seq) == (event.stream, event.seq) for it in run)

    def _leave_to_the_archive(self) -> None:
        """From now on the leader's streams are as any earlier gateway's."""
        for stream in self._mirrored.keys() & self.own_streams.keys():
            del self.own_streams[stream]
            self.live.discard(stream)
            self.predecessors_reach = max(self.predecessors_reach, self.extents[stream].reached_at)
        self._mirrored, self.news = {}, self.news + 1

    def _start_over(self) -> None:
        if self.opened_at is not None:
            self._mirrored = {}
            self._empty()
