"""After a jam, a second tracker goes through the sketches that nodes could not send, and looks for new talkers.

It takes them at the pace at which they were recorded, so it doubles the sketches' air and the tracker's work.
"""

import itertools
from collections import defaultdict

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Overheard, PastSketches, PastSketchesRequest, Topic
from micmesh.protocol.messages.groups import KEPT_SKETCHES, MOST_OVERHEARD, PAGE_SLOTS

_LEAST_HEARINGS = 3
_NEAR_NODES = 3
_REPEATS = 3
_MOST_SLOTS = KEPT_SKETCHES * 2 // 5  # the look takes as long again, and nodes must then still have the sound


class SecondLook:
    def __init__(self, link: Link, live: PlaceFinder, first_slot: int) -> None:
        self._link = link
        self._finder = PlaceFinder(itertools.count(max(live.places, default=0) + 1).__next__)
        for track in live.places:
            self._finder.adopt(track, live.snapshot(track), first_slot)
        self._known = set(live.places)
        self._hearings = defaultdict[int, list[int]](list)  # by new track
        self._tracked_slot = self._arrived_slot = self._asked_slot = self._stop_slot = first_slot
        self._ask_at_s = 0.0
        self.reports = 0

    @property
    def is_done(self) -> bool:
        return self.reports == _REPEATS

    def extend(self, stop_slot: int) -> None:
        """The jam has lasted until then."""
        self._stop_slot = stop_slot
        if self._asked_slot < stop_slot - _MOST_SLOTS:
            self._tracked_slot = self._arrived_slot = self._asked_slot = stop_slot - _MOST_SLOTS

    def add(self, node: int, page: PastSketches) -> None:
        for slot, sketch in enumerate(page.sketches, page.first_slot):
            self._finder.add(node, slot, sketch)

    def step(self, now_s: float) -> None:
        if self._tracked_slot + REFRESH_SLOTS <= self._arrived_slot:
            self._tracked_slot += REFRESH_SLOTS
            self._finder.refresh(self._tracked_slot)
            for track, kept in self._finder.news.merged.items():
                self._hearings[kept] += self._hearings.pop(track, [])
            for track in self._finder.news.heard:
                self._hearings[track].append(self._tracked_slot)
        elif now_s >= self._ask_at_s:
            self._ask_at_s = now_s + PAGE_SLOTS * SLOT_S
            if self._arrived_slot >= self._stop_slot:
                self._report()
            self._arrived_slot = self._asked_slot
            if self._asked_slot < self._stop_slot:
                self._link.send(Topic.NEWS, PastSketchesRequest(self._asked_slot))
                self._asked_slot += PAGE_SLOTS

    def _report(self) -> None:
        places = self._finder.places
        speeches = tuple(
            (nodes, max(min(slots) - WINDOW_SLOTS, 0), max(slots))
            for track, slots in self._hearings.items()
            if track in places.keys() - self._known and len(slots) >= _LEAST_HEARINGS
            if (nodes := places[track].ranking[:_NEAR_NODES])
        )
        self.reports += 1
        if speeches:
            self._link.send(Topic.REPORTS, Overheard(speeches[:MOST_OVERHEARD]))
