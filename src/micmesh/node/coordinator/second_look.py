"""A second tracker goes through slots whose sketches the first never got, as in a jam or between two coordinators.

Nodes sketch those again from the sound in their memory. It asks at the pace at which that was recorded, so it doubles
the sketches' air and the tracker's work.
"""

import itertools
import math
from collections.abc import Callable

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder, TrackNews, are_too_few
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.node.coordinator.undetected import Undetected
from micmesh.protocol.link import Link
from micmesh.protocol.messages import PastSketches, PastSketchesRequest, Topic
from micmesh.protocol.messages.groups import NO_SOUND, PAGE_SLOTS

_ANSWERED_S = 0.6  # a node answers with its next batch of sketches
_ENOUGH_SHARE, _TRIES = 0.85, 3  # of the nodes; after so many requests, fewer will do


class SecondLook:
    def __init__(
        self, link: Link, live: PlaceFinder, first_slot: int, own_sketch: Callable[[int], bytes | None]
    ) -> None:
        """It begins a window earlier, to learn the nodes' levels."""
        self.tracked_slot = self.first_slot = self._arrived_slot = max(first_slot - WINDOW_SLOTS, 0)
        self.knows_voices = bool(live.places)
        self.undetected = Undetected()
        self.sounded: set[int] = set()  # the slots of which some node has sound
        self._link = link
        self._finder = PlaceFinder(itertools.count(max(live.places, default=0) + 1).__next__)
        for track in live.places:
            self._finder.adopt(track, live.snapshot(track), self.first_slot)
        self._asked_at_s = -math.inf
        self._tries = 0
        self._own_sketch = own_sketch
        self._answered: set[int] = set()

    def add(self, node: int, page: PastSketches) -> None:
        if page.first_slot == self._arrived_slot:
            self._answered.add(node)
            for slot, sketch in enumerate(page.sketches, page.first_slot):
                self._add(node, slot, sketch)

    def step(self, other_nodes: int, now_s: float) -> TrackNews | None:
        """Returns the next refresh's news, if its sketches have come."""
        if self.tracked_slot < self._arrived_slot:
            self.tracked_slot += REFRESH_SLOTS
            self._finder.refresh(self.tracked_slot)
            return self._finder.news._replace(slot=self.tracked_slot)
        if self._has_the_page(other_nodes, now_s):
            for slot in self._page:
                self._add(self._link.me, slot, self._own_sketch(slot))
            self._arrived_slot, self._answered, self._tries = self._arrived_slot + PAGE_SLOTS, set(), 0
        elif now_s >= self._asked_at_s + PAGE_SLOTS * SLOT_S:
            self._asked_at_s, self._tries = now_s, self._tries + 1
            self._link.send(Topic.NEWS, PastSketchesRequest(self._arrived_slot))
        return None

    @property
    def _page(self) -> range:
        return range(self._arrived_slot, self._arrived_slot + PAGE_SLOTS)

    def _add(self, node: int, slot: int, sketch: bytes | None) -> None:
        if sketch not in (None, NO_SOUND):
            self.sounded.add(slot)
        self._finder.add(node, slot, sketch or b"")

    def _has_the_page(self, other_nodes: int, now_s: float) -> bool:
        """While no answer has any sound, it waits for every node: a bridge may yet bring that to one."""
        answers = len(self._answered)
        is_empty = self._arrived_slot > self.first_slot and self.sounded.isdisjoint(self._page)
        if is_empty or not other_nodes:
            own = self._own_sketch(self._page[-1])
            if own is None or (own == NO_SOUND and answers < other_nodes):
                return False
        if not self._tries or now_s < self._asked_at_s + _ANSWERED_S:
            return 0 < other_nodes <= answers
        return answers >= _ENOUGH_SHARE * other_nodes or (
            self._tries >= _TRIES and not are_too_few(answers, other_nodes)
        )
