"""Opens a new stream with its first words, which were spoken before the tracker was sure of their talker.

The words come from the capture buffer of the stream's reference. They are fetched before anything is published, so
that a node that does not answer only shortens the backfill.
"""

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.backfill import Backfill
from micmesh.protocol.plan import Group

_ONSET_SLOTS = 1  # speech begins at least this far into the tracker's first window; before it, another may be talking
_MOST_LEAD_SLOTS = 36  # with the wait for a first filtered frame, backfill must stay under 3 s
_FETCH_S = 0.5
_POLL_S = 0.01


class Opening:
    def __init__(self, group: Group, context: GatewayContext, now_s: float) -> None:
        self.group = group
        self.first_slot: int | None = None  # once the stream may start
        earliest = max(
            group.born_slot - min(group.lead_slots - _ONSET_SLOTS, _MOST_LEAD_SLOTS), context.listening.first_slot
        )
        self.slots = range(earliest, group.born_slot - 1)  # the rest come unasked
        self._context = context
        self._backfill = Backfill(context.link, context.received, context.budget)
        self._fetch_until_s = now_s + _FETCH_S

    def step(self, now_s: float) -> float:
        if now_s < self._fetch_until_s and self._fetch(now_s):
            return now_s + _POLL_S
        self.first_slot = self._fetched().start
        return now_s

    def _fetch(self, now_s: float) -> bool:
        """Asks for the latest of the missing slots first. Returns whether any is missing."""
        node, received = self.group.reference, self._context.received.slots
        gap = max((slot for slot in self.slots if node in received[slot].unrecorded), default=self.slots.start - 1)
        wanted = range(self.slots.stop - 1, gap, -1)
        if is_missing := any(node not in received[slot].signals for slot in wanted):
            self._backfill.fetch(wanted, [node], frozenset([node]), now_s)
        return is_missing

    def _fetched(self) -> range:
        """The slots that lead up to the stream's birth without a hole."""
        node, received = self.group.reference, self._context.received.slots
        holes = [slot for slot in self.slots if node not in received[slot].signals]
        return range(max(holes, default=self.slots.start - 1) + 1, self.slots.stop)
