"""The time in which the room listened and could find nobody. Whoever is found as it ends may have spoken all through.

A room is blind while it has no coordinator, while too few sketches come, and while the tracker waits for orphans.
"""

import math
from collections.abc import Iterable, Sequence

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import are_too_few
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Sketches
from micmesh.protocol.plan import Group
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.timing import LEASE_S, SPOOL_S

_AWAITED_S = 30.0
_NEAR_NODES = 3
_SKETCHED_S = 0.8  # three batches
_LEAST_SLOTS = round(1 / SLOT_S)  # the tracker looks back so far in any case
_MOST_SLACK_S = 1.5  # a starved tracker looks so much less often, and a stream's first words still reach back
_NOTICED_SLOTS = round(2 / SLOT_S)  # in which it hears all who are talking
_NAMED_SLOTS = round(8 / SLOT_S)  # and in which they get their streams
_PAUSE_A_SLOT, _LONGEST_PAUSE_SLOTS = 3, round(30 / SLOT_S)  # whoever is heard first afterwards may have paused


class Blindness:
    def __init__(self, plans: PlanFollower, now_s: float, is_alone: bool = False) -> None:
        """`is_alone`: the room has no other node."""
        self._is_alone = is_alone
        self._waits_since_s = now_s  # with the gateway, and with sketches from some
        self.from_slot = plans.blind_from  # None once all who may have spoken in it have their streams
        self.awaited_nodes = 0.0  # by the tracker
        self._plans = plans
        self._timed_at_s = math.inf  # when the coordinator last had room time
        self._sketched_at_s: dict[int, float] = {}
        self._covered_until: dict[int, int] = {}  # by node: the slot up to which an orphan's stream has its sound
        self._saw_at_s = plans.heard_at_s  # when this coordinator or the last could last find anyone
        self._pause_until_slot = self._until_slot = 0  # a turn that begins by the second may have begun in it

    def note(self, heard: Heard) -> None:
        """A muted node has no sketches to send, and nothing is missed."""
        if isinstance(heard.message, Sketches) and BITRATE_PROFILES[self._plans.congestion_level].sketches:
            self._sketched_at_s[heard.sender] = heard.at_s

    def lacks_sketches(self, now_s: float) -> bool:
        """None is of any use to a coordinator that has lost room time."""
        sketching = self._sketching(now_s) * (now_s <= self._timed_at_s)
        least = 1 if self._is_alone or now_s - self._waits_since_s >= _AWAITED_S else 2
        return sketching < least or are_too_few(sketching, max(len(self._sketched_at_s), self.awaited_nodes))

    def most_nodes(self, now_s: float) -> float:
        """A few nodes that have the gateway wait only so long for the rest, or they would never find anyone again."""
        has_the_gateway = now_s - (self._plans.gateway_heard_at_s or -math.inf) < LEASE_S
        if not has_the_gateway or not self._sketching(now_s):
            self._waits_since_s = now_s
        if now_s - self._waits_since_s < _AWAITED_S:
            return math.inf
        self._sketched_at_s = {node: at_s for node, at_s in self._sketched_at_s.items() if now_s - at_s < _AWAITED_S}
        return len(self._sketched_at_s)

    def step(self, slot: int, has_orphans: bool, hears_someone: bool, now_s: float) -> None:
        self._timed_at_s = now_s
        if self._saw_at_s == -math.inf:
            self._saw_at_s = now_s
        if max(self.from_slot or 0, self._until_slot - _NOTICED_SLOTS) > slot + _NOTICED_SLOTS:  # time has begun anew
            self.from_slot, self._covered_until, self._pause_until_slot, self._until_slot = None, {}, 0, 0
        blind_slots = round(min(now_s - self._saw_at_s, SPOOL_S) / SLOT_S)
        least_slots = _LEAST_SLOTS + min(self._plans.starvation.slack_s, _MOST_SLACK_S) / SLOT_S
        if blind_slots > least_slots or (self.from_slot is not None and not self._until_slot):
            if self.from_slot is None:
                self.from_slot = max(slot - blind_slots - round(_SKETCHED_S / SLOT_S), 0)
            pause_slots = min(_PAUSE_A_SLOT * max(blind_slots, slot - self.from_slot), _LONGEST_PAUSE_SLOTS)
            self._pause_until_slot, self._until_slot = slot + pause_slots, slot + _NOTICED_SLOTS
        elif hears_someone:
            self._pause_until_slot = 0
        elif slot < self._pause_until_slot:
            self._until_slot = slot + _NOTICED_SLOTS
        if not (has_orphans or self.lacks_sketches(now_s)):
            self._saw_at_s = now_s
        if slot > self._until_slot + _NAMED_SLOTS:
            self.from_slot, self._covered_until = None, {}

    def _sketching(self, now_s: float) -> int:
        within_s = _SKETCHED_S + self._plans.starvation.slack_s
        return sum(now_s - at_s < within_s for at_s in self._sketched_at_s.values())

    def cover(self, orphans: Iterable[Group], slot: int) -> None:
        """Their streams have had their references' sound up to that slot, unless they are of an earlier meeting."""
        if self.from_slot not in (None, self._plans.missed_opening):
            self._covered_until |= {group.reference: slot for group in orphans if group.nodes}

    def birth(self, slot: int, turn_slot: int, ranking: Sequence[int]) -> tuple[int, int]:
        """The `born_slot` and `lead_slots` of a stream that enters the plans now. It repeats no orphan's sound.

        Only those go back to an opening who were speaking as the tracker began: a second look finds any other.
        """
        until_slot = self._until_slot - (_NOTICED_SLOTS - _LEAST_SLOTS // 2) * (
            self.from_slot == self._plans.missed_opening
        )
        if self.from_slot is not None and self.from_slot < turn_slot <= until_slot:
            return max([self.from_slot, *(self._covered_until.get(node, 0) for node in ranking[:_NEAR_NODES])]), 0
        return slot, min(max(slot - turn_slot, 0), 255)
