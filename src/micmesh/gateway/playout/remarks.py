"""Speech that the tracker has heard, and that no stream has let through the gate, is owed.

A talker gets a stream only once their voice is known, and by then a vote or a first word is over. So the gateway holds
each of the tracker's hearings against what it has published. What is left is a *remark*, and is fetched from the node
that heard it best into a nameless stream. See journal/owed-speech.md.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import groupby, takewhile
from operator import attrgetter

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.gateway.carried import Carrier
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.hearings import HearingReader
from micmesh.gateway.playout.playouts import Playouts
from micmesh.gateway.playout.strangers import Speech
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import Hearing
from micmesh.protocol.plan import Plan

_PAUSE_SLOTS = 16  # a longer one ends a remark
_MARGIN_SLOTS, _TAIL_SLOTS = 4, 6  # the tracker misses the faint start of a word, and its end
_LONGEST_SLOTS = round(10 / SLOT_S)
_SAME_PLACE_NODES = 3
_LEAST_SLOTS = 2
_WORD_SLOTS = round(0.3 / SLOT_S)  # no remark can hide in fewer
_LEAST_PERCENT = 70  # its hearings' chances of being speech, added up
_LEAST_CUT_PERCENT = 10  # if the sound stopped before the tracker had its usual windows


@dataclass
class _Remark:
    slots: set[int] = field(default_factory=set)
    votes: Counter[int] = field(default_factory=Counter)  # for the best node
    near: set[int] = field(default_factory=set)

    def goes_on_with(self, hearing: Hearing, slots: Sequence[int]) -> bool:
        is_near = slots[0] <= max(self.slots) + _PAUSE_SLOTS and min(self.slots) <= slots[-1] + _PAUSE_SLOTS
        return is_near and (self.node in hearing.nodes or hearing.nodes[0] in self.near)

    def add(self, hearing: Hearing, slots: Sequence[int]) -> None:
        self.slots.update(slots)
        self.votes[hearing.nodes[0]] += hearing.percent
        self.near.update(hearing.nodes[:_SAME_PLACE_NODES])

    @property
    def node(self) -> int:
        return self.votes.most_common(1)[0][0]


class Remarks:
    """Serves one time base."""

    def __init__(self, context: GatewayContext, playouts: Playouts) -> None:
        self.reader = HearingReader(context)
        self.inherited_until = math.inf  # a slot. What was published before it, only a predecessor knew.
        self.saved_until = -math.inf  # likewise. That one had settled all earlier speech, so nothing is guessed of it.
        self._context = context
        self._playouts = playouts
        self._open: list[_Remark] = []
        context.carried.keep_only(range(0))

    @property
    def heard_from(self) -> float:
        """The first slot of any speech that has been heard, and may yet prove to be owed."""
        firsts = [it.slot - WINDOW_SLOTS for it in self.reader.hearings[:1]] + [min(it.slots) for it in self._open]
        firsts += [int(first) for first, _ in self.reader.given_up.spans[:1]]
        return min([self.reader.unread_from, *firsts]) - _MARGIN_SLOTS

    @property
    def unsettled_from(self) -> float:
        """Likewise, with the slots that nobody has listened to yet."""
        return min([self.heard_from, *(first for first, _ in self.reader.blind.spans[:1])])

    def take(self, plan: Plan, unopened_from: float) -> list[Speech]:
        """Streams that are yet to open may go back to that slot."""
        now_slot, hearings = self._playouts.now_slot, self.reader.hearings
        self.inherited_until = min(self.inherited_until, now_slot)
        coming = (it.published.slot for it in self._playouts if not (it.hole or it.is_undated))
        settled_slot = min([unopened_from, *coming])
        due = [*takewhile(lambda it: it.slot + _MARGIN_SLOTS <= settled_slot, hearings)]
        del hearings[: len(due)]
        for _, together in groupby(due, attrgetter("slot")):
            self._judge([*together], plan)
        unjudged_from = min([self.reader.unread_from, *(it.slot - WINDOW_SLOTS for it in hearings[:1])])
        unjudged = self.reader.blind | [(unjudged_from, math.inf)]
        whole = [
            it
            for it in self._open
            if not unjudged.overlap(max(it.slots) + _TAIL_SLOTS, max(it.slots) + _PAUSE_SLOTS)
            or max(it.slots) - min(it.slots) > _LONGEST_SLOTS
        ]
        self._open = [it for it in self._open if it not in whole]
        unheard = [*self._unheard(plan, settled_slot)]
        kept_from = int(min(self.unsettled_from, now_slot)) - 2 * WINDOW_SLOTS
        self._context.carried.keep_only(range(kept_from, now_slot + WINDOW_SLOTS))
        return unheard + [
            Speech(it.node, max(min(it.slots) - 1 - _MARGIN_SLOTS, 0), max(it.slots) + 1 + _TAIL_SLOTS)
            for it in whole
            if len(it.slots) >= _LEAST_SLOTS and it.votes.total() >= self._least_percent(it)
        ]

    def _least_percent(self, remark: _Remark) -> int:
        return _LEAST_CUT_PERCENT if self.reader.stop_slot <= max(remark.slots) + _PAUSE_SLOTS else _LEAST_PERCENT

    def _unheard(self, plan: Plan, settled_slot: float) -> Iterator[Speech]:
        """Where no tracker can look, anybody may have spoken. So one microphone is owed, unless a stream has one."""
        due = [it for it in self.reader.given_up if it[1] <= settled_slot]
        self.reader.given_up -= due
        slots = (slot for first, stop in due for slot in range(int(max(first, self.saved_until)), int(stop)))
        uncarried = ((it, it + 1) for it in slots if not any(each.is_bare for each in self._carriers(it, plan)))
        for first, stop in Moments(uncarried, _PAUSE_SLOTS):
            if stop - first >= _WORD_SLOTS:
                yield Speech(plan.coordinator, max(int(first) - _MARGIN_SLOTS, 0), int(stop) + _MARGIN_SLOTS)

    def _judge(self, together: Sequence[Hearing], plan: Plan) -> None:
        """One window's hearings. A filter takes out whoever is at another place, or speaks beside its talker."""
        served = {it.stream for it in together}
        for hearing in together:
            slots = [
                slot
                for slot in hearing.slots
                if slot >= (self.inherited_until if hearing.stream else self.saved_until)
                and not any(
                    (it.plan_id == hearing.stream and not _was_deaf(it, hearing, plan))
                    or (it.is_bare and it.reference in hearing.nodes)
                    or (it.reference == hearing.nodes[0] and it.plan_id not in served)
                    for it in self._carriers(slot, plan)
                )
            ]
            if slots:
                if (remark := next((it for it in self._open if it.goes_on_with(hearing, slots)), None)) is None:
                    self._open.append(remark := _Remark())
                remark.add(hearing, slots)

    def _carriers(self, slot: int, plan: Plan) -> Iterator[Carrier]:
        """Also the streams that owe that slot already. Its sound is in two frames."""
        is_guessed = slot < self.inherited_until and not self._context.carried.recall(slot)
        yield from (it for frame in (slot - 1, slot) for it in self._context.carried.at(frame))
        for it in self._playouts:
            if it.published.slot <= slot < (math.inf if it.stop_slot is None else it.stop_slot):
                yield Carrier(it.plan_id, it.published.reference, True)
        for group in plan.published if is_guessed else ():
            if group.nodes and group.first_words_slot <= slot:
                yield Carrier(group.stream, group.reference, False)


def _was_deaf(carrier: Carrier, hearing: Hearing, plan: Plan) -> bool:
    """Its reference did not hear that well, and has since been replaced, as when a microphone dies."""
    group = next((it for it in plan.published if it.stream == carrier.plan_id and it.nodes), None)
    return group is not None and carrier.reference not in (*hearing.nodes, *group.nodes[:1])
