"""Backfill: finds one node's own signal for a slot that has no usable frame, and requests it if none was received."""

import math
from collections import defaultdict
from collections.abc import Sequence

from micmesh.gateway.context import GatewayContext
from micmesh.protocol.messages import SignalsRequest, inbox_topic
from micmesh.protocol.messages.audio import grid_slot
from micmesh.protocol.retransmit import NackScheduler
from micmesh.protocol.timing import RTT_S

_SLOTS_AN_ASK = 6
_ENVELOPE_BYTES = 70
_ASK_BYTES = 100
_SENDER_ANSWERS_S = 0.05
_SPARE_ANSWERS_S = 0.3
_SETTLE_S = 0.15  # once hearing is back, the best nodes get this long to show that they are there
_DROWNED_S = 2.0
_TRIES_A_NODE, _TRIES_IN_A_JAM = 4, 32
_SHORT_JAM_S = 6.0
_MOST_PASSED_OVER = 5


class Backfill:
    """Serves one stream. `preferred` is always its nodes, best first; after them any node will do."""

    def __init__(self, context: GatewayContext, offset: int = 0) -> None:
        self.slots = context.received.grids[offset]  # those of the stream's grid
        self._link = context.link
        self._time = context.time
        self._offset = offset
        self._received = context.received
        self._listening = context.listening
        self._attendance = context.attendance
        self._budget = context.budget
        self._nacks = NackScheduler[int](context.link)  # by slot

    def best_heard(self, slot: int, preferred: Sequence[int]) -> int | None:
        signals = self.slots[slot].signals
        return next((node for node in preferred if node in signals), min(signals, default=None))

    def best_in_time(self, slot: int, preferred: Sequence[int], now_s: float) -> int | None:
        """For a live slot: the best node heard, unless many better ones may yet answer."""
        node = self.best_heard(slot, preferred)
        better = preferred[: preferred.index(node)] if node in preferred else preferred
        return node if sum(self._received.may_answer(it, now_s) for it in better) < _MOST_PASSED_OVER else None

    def steadied(self, slot: int, node: int, current: int) -> int:
        """Stays with the current microphone if the better one cannot go on: each change is a splice."""
        if not self._budget.rtt.is_congested or current not in self.slots[slot].signals:
            return node
        return node if all(self.has_any(slot + ahead, [node]) for ahead in (1, 2)) else current

    def best_to_be_had(self, slot: int, preferred: Sequence[int], good: Sequence[int], now_s: float) -> int | None:
        """The best node heard for a slot that is late anyway, or None while a better one is worth waiting for.

        In a jam each request adds to the queue, so any of the `good` ones will do, and only the best is asked.
        Its answers come slower than its talker speaks, so in a long jam the stream goes on with what has been heard.
        """
        heard = self.slots[slot]
        if self._budget.is_jammed and heard.signals:
            if self._budget.congested_for_s(now_s) > _SHORT_JAM_S:
                return self.best_heard(slot, preferred)
            best = next((it for it in good if it not in heard.unrecorded and self._may_answer(it, now_s)), None)
            if not self.has_any(slot, good) and best is not None and not self._rounds(slot, best, now_s):
                return None
            return self.best_heard(slot, preferred)
        channel = self._received.channel  # a node's silence says nothing while the gateway is deaf, or just after
        settling = not channel.has_heard(now_s - _SETTLE_S) or channel.hearing_for_s(now_s) < _SPARE_ANSWERS_S
        for node in preferred:
            if node in heard.signals:
                return node
            may_answer = (settling or self._may_answer(node, now_s)) and not self._received.is_soundless(node, slot)
            if may_answer and node not in heard.unrecorded and not self._rounds(slot, node, now_s):
                return None
        return min(heard.signals, default=None)

    def has_any(self, slot: int, nodes: Sequence[int]) -> bool:
        return not self.slots[slot].signals.keys().isdisjoint(nodes)

    def was_fetched(self, slot: int, node: int) -> bool:
        return self._nacks.attempts(slot, node) > 0

    def nobody_has(self, slot: int) -> bool:
        """Every node has said so, has left, or is marked as off. Any other silent one may only be cut off."""
        unrecorded, listening = self.slots[slot].unrecorded, self._listening
        if not unrecorded:
            return False
        off = {member.node for member in listening.members if member in listening.off}
        return unrecorded >= self._received.heard_at_s.keys() - off - self._attendance.left_by(slot)

    def deniers(self, slot: int, now_s: float) -> frozenset[int]:
        """The nodes that say they lack the slot, if that is all who answer. Only a silent node can then have it."""
        received, unrecorded = self._received, self.slots[slot].unrecorded
        others = (node for node in received.heard_at_s.keys() - unrecorded if received.reaches(node, now_s))
        is_all = all(self._nacks.attempts(slot, node) > 2 * _TRIES_A_NODE for node in others)
        return frozenset(unrecorded if is_all else ())

    def first_not_denied(self, slots: range, deniers: frozenset[int], now_s: float) -> int:
        """The first of the slots that one of those nodes may have, or else their end."""
        present = {node for node in deniers if self._received.reaches(node, now_s)}
        for slot in slots:
            if not present or (heard := self.slots[slot]).signals or not present <= heard.unrecorded:
                return slot
        return slots.stop

    def ask_unless_heard(self, slot: int, nodes: Sequence[int], now_s: float) -> None:
        """For a live slot: asks the best node that still sends. One with several microphones sends only blends."""
        signals = self.slots[slot].signals
        best = next((node for node in nodes if node in signals or self._received.is_sending(node, now_s)), None)
        if best is not None and best not in signals:
            self._link.send(inbox_topic(best), self._request([slot]))

    def fetch(
        self,
        slots: Sequence[int],
        preferred: Sequence[int],
        senders: frozenset[int],
        now_s: float,
        good: Sequence[int] = (),
    ) -> float:
        """Asks for as many of the slots as the air allows, and returns when to call again."""
        channel = self._received.channel
        if channel.hearing_for_s(now_s) < _SETTLE_S or not channel.has_heard(now_s - _SETTLE_S):
            return now_s + _SETTLE_S / 3  # an ask made while deaf would only use up the best node's tries
        if not channel.has_heard(now_s - RTT_S):  # perhaps a burst of loss; later frames wait behind these
            return now_s + RTT_S / 4
        if now_s < self._budget.free_at_s:
            return self._budget.free_at_s
        missing = [slot for slot in slots if self.best_to_be_had(slot, preferred, good, now_s) is None]
        due = [slot for slot in missing if now_s >= self._due_at_s(slot, senders)][:_SLOTS_AN_ASK]
        wanted = defaultdict(list)
        for slot in due:
            for node in self._whom_to_ask(slot, preferred, senders, now_s):
                wanted[node].append(slot)
        if due and not wanted:  # nobody who may have it is within reach
            return now_s + _SPARE_ANSWERS_S
        for node, its_slots in wanted.items():
            self._nacks.send(node, self._request(its_slots), its_slots, now_s)
        answer_bytes = round(self._received.backfill_bytes) + _ENVELOPE_BYTES
        self._budget.spend(len(wanted) * _ASK_BYTES + sum(map(len, wanted.values())) * answer_bytes, now_s)
        next_due_s = min((self._due_at_s(slot, senders) for slot in missing), default=math.inf)
        return max(next_due_s, self._budget.free_at_s)

    def forget(self, slot: int) -> None:
        self._nacks.forget(slot)

    def _request(self, slots: Sequence[int]) -> SignalsRequest:
        date_s = self._time.date_s if min(slots) < self._time.first_slot else None
        return SignalsRequest(tuple(grid_slot(slot, self._offset) for slot in slots), date_s)

    def _rounds(self, slot: int, node: int, now_s: float) -> int:
        """How often a node has used up its tries. In a jam, and just after, they were probably only lost."""
        tries = _TRIES_IN_A_JAM if self._budget.congested_for_s(now_s) else _TRIES_A_NODE
        return self._nacks.attempts(slot, node) // tries

    def _may_answer(self, node: int, now_s: float) -> bool:
        """A full queue can drop all that one node sends for a second or more."""
        is_drowned = self._budget.rtt.is_congested and self._received.reaches(node, now_s, _DROWNED_S)
        return is_drowned or self._received.may_answer(node, now_s)

    def _due_at_s(self, slot: int, senders: frozenset[int]) -> float:
        """A node that sends nothing wakes seldom, and so answers later."""
        answers_s = _SENDER_ANSWERS_S if self._nacks.last_node(slot) in senders else _SPARE_ANSWERS_S
        return self._nacks.due_at_s(slot, answers_s + self._budget.rtt.timeout_s)

    def _whom_to_ask(self, slot: int, preferred: Sequence[int], senders: frozenset[int], now_s: float) -> list[int]:
        """One node at first, and more at once the more have said no."""
        unrecorded = self.slots[slot].unrecorded
        everyone = dict.fromkeys([*preferred, *sorted(senders), *self._received.heard_at_s])
        candidates = [node for node in everyone if node not in unrecorded and self._may_answer(node, now_s)]
        candidates.sort(key=lambda node: self._rounds(slot, node, now_s) + self._received.is_soundless(node, slot))
        return candidates[: max(1, 2 * (len(unrecorded) - 1))]
