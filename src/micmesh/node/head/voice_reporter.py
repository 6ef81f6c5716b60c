"""Tells the coordinator how each track that this head serves sounds, once filtered and before the guard."""

from collections.abc import Mapping

from micmesh.dsp.identity.segments import Segmenter
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.node.head.assignment import Assignment
from micmesh.protocol.messages import VoiceReport

_SETTLING_SLOTS = 24


class VoiceReporter:
    def __init__(self) -> None:
        self._net = trained_net()
        self._segmenters: dict[int, Segmenter] = {}  # by track
        self._last: dict[int, bytes] = {}
        self._unsettled_slots: dict[int, int] = {}  # by each track that it filters
        self._reports: list[VoiceReport] = []

    def push(self, slot: int, assignment: Assignment, estimates: Mapping[int, Estimate]) -> None:
        """A head that stands in at no notice has lost the talker's best microphone, and at first leaks other voices."""
        self._unsettled_slots = {
            it.track: max(self._unsettled_slots.get(it.track, 0 if it.is_candidate else _SETTLING_SLOTS) - 1, 0)
            for it in assignment.groups
        }
        tracks = [group.track for group in assignment.emits if not self._unsettled_slots[group.track]]
        self._segmenters = {track: self._segmenters.get(track) or Segmenter(self._net) for track in tracks}
        self._last = {track: segment for track, segment in self._last.items() if track in tracks}
        for track, segmenter in self._segmenters.items():
            segmenter.push(slot, estimates[track].voice, estimates[track].active)

    def work(self) -> bool:
        """Does a slice of two milliseconds or so. Returns whether there was any to do."""
        track = next((track for track, segmenter in self._segmenters.items() if segmenter.has_work), None)
        if track is not None and (segment := self._segmenters[track].take()):
            before, self._last[track] = self._last.get(track), segment.encode()
            self._reports.append(VoiceReport(track, (before, self._last[track]) if before else (self._last[track],)))
        return track is not None

    def take(self) -> list[VoiceReport]:
        reports, self._reports = self._reports, []
        return reports
