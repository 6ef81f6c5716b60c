"""Holds each of the tracker's detections against what has been published. The speech that is left makes *remarks*.

A talker gets a stream only once their voice is known, and by then a vote or a first word is over. A remark is fetched
from the node that heard it best into a nameless stream. See journal/owed-speech.md.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from operator import attrgetter

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.events import is_nameless
from micmesh.gateway.carried import Carrier
from micmesh.orders.spans import Moment, Moments
from micmesh.protocol.messages import Hearing
from micmesh.protocol.plan import Plan

MARGIN_SLOTS, _TAIL_SLOTS = 4, 6  # the tracker misses the faint start of a word, and its end
_PAUSE_SLOTS = 16  # a longer one ends a remark
_LONGEST_SLOTS = round(10 / SLOT_S)
_SAME_PLACE_NODES = 3
_LEAST_SLOTS = 2
_LEAST_LOG_ODDS = 5.0  # with no track. A cough or a door is seldom taken so surely for speech.
_MOST_PERCENT = 99.5
_LEAST_LOG_ODDS_OF_ONE_SLOT = 9.0  # both of its windows must be sure
_LEAST_LOG_ODDS_AT_A_TRACK = 2.0  # where somebody is known to speak
_LEAST_CUT_PERCENT = 10  # if the sound stopped before the tracker had its usual windows


@dataclass(eq=False)
class Remark:
    slots: set[int] = field(default_factory=set)
    votes: Counter[int] = field(default_factory=Counter)  # for the best node
    near: set[int] = field(default_factory=set)
    tracks: Counter[int] = field(default_factory=Counter)  # votes for the confirmed tracks that it was detected at
    has_a_stream: bool = False  # one of those tracks fed a stream at the time
    log_odds: float = 0.0  # that it is speech, by the detections that take it for that

    @property
    def node(self) -> int:
        return self.votes.most_common(1)[0][0]

    @property
    def span(self) -> tuple[int, int]:
        """The first and the stop slot of the frames to fetch."""
        return max(min(self.slots) - 1 - MARGIN_SLOTS, 0), max(self.slots) + 1 + _TAIL_SLOTS

    def goes_on_with(self, detection: Hearing, slots: Sequence[int]) -> bool:
        is_soon = slots[0] <= max(self.slots) + _PAUSE_SLOTS and min(self.slots) <= slots[-1] + _PAUSE_SLOTS
        return is_soon and (self.node in detection.nodes or detection.nodes[0] in self.near)

    def add(self, detection: Hearing, slots: Sequence[int]) -> None:
        self.slots.update(slots)
        self.votes[detection.nodes[0]] += detection.percent
        self.near.update(detection.nodes[:_SAME_PLACE_NODES])
        percent = min(max(detection.percent, 50), _MOST_PERCENT)
        self.log_odds += math.log(percent / (100 - percent)) * max(len(slots) / REFRESH_SLOTS, 1)
        self.has_a_stream |= bool(detection.stream)
        if detection.track:
            self.tracks[detection.track] += detection.percent

    def may_go_on(self, unjudged: Moments) -> bool:
        last = max(self.slots)
        return unjudged.overlap(last + _TAIL_SLOTS, last + _PAUSE_SLOTS) and last - min(self.slots) <= _LONGEST_SLOTS

    def is_worth_a_stream(self, sound_ends_slot: float) -> bool:
        """Returns whether it is likely to have words. If not, only the room track has that sound."""
        if len(self.slots) < _LEAST_SLOTS:  # an onset, unless it is of somebody whom only another's stream has
            return not self.has_a_stream and self.log_odds >= _LEAST_LOG_ODDS_OF_ONE_SLOT
        if sound_ends_slot <= max(self.slots) + _PAUSE_SLOTS:
            return self.votes.total() >= _LEAST_CUT_PERCENT
        return self.log_odds >= (_LEAST_LOG_ODDS_AT_A_TRACK if self.tracks else _LEAST_LOG_ODDS)


def span_of(detection: Hearing) -> Moment:
    """Returns the slots that a remark of that detection could need."""
    return detection.slot - WINDOW_SLOTS - 1 - MARGIN_SLOTS, detection.slot + MARGIN_SLOTS


def add_the_uncarried(
    remarks: list[Remark],
    detections: Iterable[Hearing],
    unjudged: Moments,
    carriers_at: Callable[[int, int], Collection[Carrier]],
    plan: Plan,
) -> None:
    """Adds to those remarks, or to new ones, the unjudged slots of each detection that no stream has carried."""
    for _, window in groupby(detections, attrgetter("slot")):
        together = list(window)
        speaking = {detection.stream for detection in together}
        for detection in together:
            slots = [
                slot
                for slot in detection.slots
                if slot in unjudged
                and not any(
                    _carries(carrier, detection, speaking, plan) for carrier in carriers_at(slot, detection.track)
                )
            ]
            if slots:
                _remark_for(detection, slots, remarks).add(detection, slots)


def _remark_for(detection: Hearing, slots: Sequence[int], remarks: list[Remark]) -> Remark:
    for remark in remarks:
        if remark.goes_on_with(detection, slots):
            return remark
    remarks.append(Remark())
    return remarks[-1]


def _carries(carrier: Carrier, detection: Hearing, speaking: Collection[int], plan: Plan) -> bool:
    """`speaking` are the streams whose talkers were detected in the same window."""
    if carrier.reference is None:  # what has been erased must not come back
        return carrier.plan_id == detection.stream or is_nameless(str(carrier.plan_id))
    if carrier.is_bare and carrier.reference in detection.nodes:
        return True
    if carrier.plan_id == detection.stream and not _was_deaf(carrier, detection, plan):
        return True
    # A filter takes out whoever is at another place, or speaks beside its talker.
    return carrier.reference == detection.nodes[0] and carrier.plan_id not in speaking


def _was_deaf(carrier: Carrier, detection: Hearing, plan: Plan) -> bool:
    """Returns whether its reference did not hear that well, and has since been replaced, as when a microphone dies."""
    for group in plan.published:
        if group.stream == carrier.plan_id and group.nodes:
            return carrier.reference not in (*detection.nodes, group.reference)
    return False
