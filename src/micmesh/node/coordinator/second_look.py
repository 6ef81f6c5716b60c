"""A second tracker goes through slots whose sketches the first never got, as in a jam or between two coordinators.

Nodes sketch those again from the sound in their memory. It asks at the pace at which that was recorded, so it doubles
the sketches' air and the tracker's work.
"""

import itertools
import math

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder, TrackNews, are_too_few
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.protocol.link import Link
from micmesh.protocol.messages import PastSketches, PastSketchesRequest, Topic
from micmesh.protocol.messages.groups import PAGE_SLOTS

_ANSWERED_S = 0.6  # a node answers with its next batch of sketches


class SecondLook:
    def __init__(self, link: Link, live: PlaceFinder, first_slot: int) -> None:
        """It begins a window earlier, to learn the nodes' levels."""
        self.tracked_slot = self.first_slot = self._arrived_slot = max(first_slot - WINDOW_SLOTS, 0)
        self.knows_voices = bool(live.places)
        self._link = link
        self._finder = PlaceFinder(itertools.count(max(live.places, default=0) + 1).__next__)
        for track in live.places:
            self._finder.adopt(track, live.snapshot(track), self.first_slot)
        self._asked_at_s = -math.inf
        self._answered: set[int] = set()

    def add(self, node: int, page: PastSketches) -> None:
        if page.first_slot == self._arrived_slot:
            self._answered.add(node)
            for slot, sketch in enumerate(page.sketches, page.first_slot):
                self._finder.add(node, slot, sketch)

    def step(self, other_nodes: int, now_s: float) -> TrackNews | None:
        """Returns the next refresh's news, if its sketches have come."""
        if self.tracked_slot < self._arrived_slot:
            self.tracked_slot += REFRESH_SLOTS
            self._finder.refresh(self.tracked_slot)
            return self._finder.news._replace(slot=self.tracked_slot)
        is_due = len(self._answered) >= other_nodes or now_s >= self._asked_at_s + _ANSWERED_S
        if is_due and not are_too_few(len(self._answered), other_nodes):
            self._arrived_slot, self._answered = self._arrived_slot + PAGE_SLOTS, set()
        elif now_s >= self._asked_at_s + PAGE_SLOTS * SLOT_S:
            self._asked_at_s = now_s
            self._link.send(Topic.NEWS, PastSketchesRequest(self._arrived_slot))
        return None
