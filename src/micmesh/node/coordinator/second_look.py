"""A second tracker goes through slots whose sketches the first never got, as in a jam or between two coordinators.

Nodes sketch those again from their memory or their disks. It goes as fast as under half of the spare air
allows, so that a large room, whose tracker has most to do, goes slowest. It leaps over time of which no node has sound.
"""

import itertools
import math
from collections.abc import Callable

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder, TrackNews, are_too_few
from micmesh.dsp.tracking.sketch import SKETCH_BYTES
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.node.coordinator.undetected import Undetected
from micmesh.orders.spans import Moments
from micmesh.protocol.link import Link
from micmesh.protocol.messages import HearingsRequest, PastSketches, PastSketchesRequest, Topic
from micmesh.protocol.messages.groups import MOST_SPREAD_BATCHES, NO_SOUND, PAGE_SLOTS
from micmesh.protocol.past_sketches import soundless_until
from micmesh.protocol.quorum import is_a_quorum, nodes_in
from micmesh.protocol.send_schedule import BATCH_SLOTS

_BATCH_S = BATCH_SLOTS * SLOT_S  # a node answers with one of its batches of sketches
_LATEST_ANSWER_S = 0.35  # after the last of those
_PAGE_KBIT = 8e-3 * PAGE_SLOTS * SKETCH_BYTES
_SPARE_SHARE = 0.4  # of the spare air. Any more, and the answers would queue ahead of heads' frames.
_ENOUGH_SHARE, _TRIES = 0.85, 3  # of the nodes; after so many requests, fewer will do


class SecondLook:
    def __init__(
        self, link: Link, live: PlaceFinder, first_slot: int, own_sketch: Callable[[int], bytes | None]
    ) -> None:
        """It begins a window earlier, to learn the nodes' levels."""
        self.tracked_slot = self.first_slot = self._arrived_slot = max(first_slot - WINDOW_SLOTS, 0)
        self.adopted = frozenset(live.places)  # the tracks that it has from the live tracker
        self.undetected = Undetected()
        self.sounded = Moments()  # the slots of which some node has sound
        self._link = link
        self._finder = PlaceFinder(itertools.count(max(live.places, default=0) + 1).__next__)
        for track in live.places:
            self._finder.adopt(track, live.snapshot(track), self.first_slot)
        self._asked_at_s = -math.inf
        self._tries = 0
        self._own_sketch = own_sketch
        self._answered: dict[int, int] = {}  # by node: up to where it has no sound
        self._batches = 1  # see `PastSketchesRequest`

    def add(self, node: int, page: PastSketches) -> None:
        if page.first_slot == self._arrived_slot:
            self._answered[node] = page.soundless_until
            for slot, sketch in enumerate(page.sketches, page.first_slot):
                self._add(node, slot, sketch)

    def step(self, other_nodes: int, wanted: HearingsRequest, now_s: float) -> TrackNews | None:
        """Returns the next refresh's news, if its sketches have come."""
        if self.tracked_slot < self._arrived_slot:
            self.tracked_slot += REFRESH_SLOTS
            self._finder.refresh(self.tracked_slot)
            return self._finder.news._replace(slot=self.tracked_slot)
        has_a_quorum = is_a_quorum({self._link.me, *self._answered}, nodes_in(wanted.blind_microphones))
        if has_a_quorum and self._has_the_page(other_nodes, now_s):
            return self._take_the_page(wanted.blind[1] if len(self._answered) >= other_nodes else 0)
        air_s = self._answered_within_s if self._tries else self._batches * _BATCH_S
        if now_s >= self._asked_at_s + air_s:
            batches = math.ceil(other_nodes * _PAGE_KBIT / (_SPARE_SHARE * max(wanted.spare_kbps, 1) * _BATCH_S))
            self._batches = min(max(batches, 1), MOST_SPREAD_BATCHES)
            self._asked_at_s, self._tries = now_s, self._tries + 1
            self._link.send(Topic.NEWS, PastSketchesRequest(self._arrived_slot, self._batches))
        return None

    def _take_the_page(self, stop_slot: int) -> TrackNews | None:
        """Returns news only if it has leapt over a time with no sound, which it may do up to `stop_slot`."""
        for slot in self._page:
            self._add(self._link.me, slot, self._own_sketch(slot))
        page, others_until = self._page, min([stop_slot, *self._answered.values()])
        self._arrived_slot, self._answered, self._tries = page.stop, {}, 0
        if self.sounded.overlap(page.start - WINDOW_SLOTS, page.stop) or others_until <= page.stop:
            return None
        self.tracked_slot = self._arrived_slot = soundless_until(self._own_sketch, range(page.stop, others_until))
        return TrackNews(self.tracked_slot)

    @property
    def _answered_within_s(self) -> float:
        return self._batches * _BATCH_S + _LATEST_ANSWER_S

    @property
    def _page(self) -> range:
        return range(self._arrived_slot, self._arrived_slot + PAGE_SLOTS)

    def _add(self, node: int, slot: int, sketch: bytes | None) -> None:
        if sketch not in (None, NO_SOUND):
            self.sounded |= [(slot, slot + 1)]
        self._finder.add(node, slot, sketch or b"")

    def _has_the_page(self, other_nodes: int, now_s: float) -> bool:
        """While no answer has any sound, it waits for every node: a bridge may yet bring that to one."""
        answers = len(self._answered)
        is_empty = self._arrived_slot > self.first_slot and not self.sounded.overlap(self._page.start, self._page.stop)
        if is_empty or not other_nodes:
            own = self._own_sketch(self._page[-1])
            if own is None or (own == NO_SOUND and answers < other_nodes):
                return False
        if not self._tries or now_s < self._asked_at_s + self._answered_within_s:
            return 0 < other_nodes <= answers
        return answers >= _ENOUGH_SHARE * other_nodes or (
            self._tries >= _TRIES and not are_too_few(answers, other_nodes)
        )
