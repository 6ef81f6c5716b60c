"""What a twin knows of its leader: each stream's next frame, and the frames that are not yet saved."""

import math

from msgspec.structs import replace

from micmesh.archive.summary import Summary
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Saved
from micmesh.gateway.twin.lateness import Lateness
from micmesh.gateway.twin.words import Report
from micmesh.protocol.messages import FrameRecord, Frontier, ReplicaSet

_BEHIND_S = 0.6
_STALL_S = 0.2  # between two reports of a leader that has open streams
_MOST_UNSAVED = 1024  # frames. Keepers have had time to sync any older ones.


class Mirror:
    def __init__(self, first: Report, now_s: float) -> None:
        self.report = first  # the last
        self.since_s = now_s
        self.awake_at = first.at  # the leader's loop has not stalled since then
        self.announcement: ReplicaSet | None = None  # the last
        self.lateness = Lateness()
        self.past = Summary()  # of the archive
        self.unsaved: dict[tuple[str, int], FrameRecord] = {}  # the oldest first

    @property
    def term(self) -> int:
        return self.report.term

    def take(self, report: Report) -> None:
        if report.at > self.report.at + _STALL_S:
            self.awake_at = report.at
        self.report, self.past = report, report.past or self.past
        self.unsaved.update((record.key, record) for record in report.records)
        for event in report.events:
            if type(event) is Saved:
                self.unsaved.pop((event.stream, event.seq), None)
        if report.announcement:
            self.announcement = report.announcement
            self._forget_the_archived(report.announcement)

    def next_captured_at(self, after: float) -> float:
        """Returns the date of the oldest frame that the leader has yet to publish, of those after that date."""
        dates = (place.position.reached_at + SLOT_S for place in self.report.places.values())
        return min((date for date in dates if date > after), default=math.inf)

    def streams_behind(self) -> set[str]:
        """Returns those that were catching up. If the leader is only cut off, they go on far faster than time does."""
        places = self.report.places.items()
        return {stream for stream, place in places if place.position.reached_at < self.report.at - _BEHIND_S}

    def last_announcement(self) -> ReplicaSet:
        """Returns what the leader would announce now, with each open stream's frontier at its very next frame."""
        assert self.announcement is not None
        progress = self.announcement.progress
        frontiers = tuple(map(self._brought_up_to_date, progress.frontiers))
        return replace(self.announcement, progress=replace(progress, frontiers=frontiers, epoch=self.report.epoch))

    def _brought_up_to_date(self, frontier: Frontier) -> Frontier:
        place = self.report.places.get(frontier.stream)
        if place is None or not frontier.is_open:
            return frontier
        at = place.position
        return replace(frontier, seq=at.seq, slot=at.slot, captured_at=at.reached_at + SLOT_S, reference=at.reference)

    def _forget_the_archived(self, announcement: ReplicaSet) -> None:
        """An erased frame gets no `saved`, and an end has none."""
        archived = {frontier.stream: frontier.archived for frontier in announcement.progress.frontiers}
        kept = [record for record in self.unsaved.values() if record.seq >= archived.get(record.stream, math.inf)]
        self.unsaved = {record.key: record for record in kept[-_MOST_UNSAVED:]}
