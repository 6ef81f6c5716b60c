"""Which nodes were in the coordinator's reach as its tracker looked at each slot."""

import math

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.orders.spans import Moment, Moments
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Sketches
from micmesh.protocol.quorum import is_a_quorum

_SILENT_SLOTS = round(2 / SLOT_S)  # after which a node is absent, and has been so since it was last heard


class Turnout:
    """Serves one time base. A node that has no sound to sketch is present all the same."""

    def __init__(self) -> None:
        self._contacts: dict[int, Moment] = {}  # by node: the slots of its last run of sketches
        self._present = frozenset[int]()  # at the last refresh
        self._slots: dict[frozenset[int], Moments] = {}  # by the nodes that were present. Windows overlap.

    def hear(self, heard: Heard, now_slot: float) -> None:
        if not isinstance(message := heard.message, Sketches):
            return
        first, last = self._contacts.get(heard.sender, (0, -math.inf))
        if now_slot - last > _SILENT_SLOTS:
            first = message.first_slot if message.sketches else now_slot - WINDOW_SLOTS
        self._contacts[heard.sender] = first, now_slot

    def note_refresh(self, slot: int) -> None:
        """The tracker has looked at the window that ends there."""
        start, silent_from = slot - WINDOW_SLOTS, slot - _SILENT_SLOTS
        present = frozenset(
            node for node, (first, last) in self._contacts.items() if first <= start and last > silent_from
        )
        if departed := self._present - present:
            start = silent_from
            for nodes in [nodes for nodes in self._slots if nodes & departed]:
                self._keep_only(nodes, (-math.inf, start))
        self._slots[present] = self._slots.get(present, Moments()) | [(start, slot)]
        self._present = present

    def with_a_quorum(self, microphones: frozenset[int]) -> Moments:
        """Returns the slots that were looked at with enough of those."""
        attended = (slots for present, slots in self._slots.items() if is_a_quorum(present, microphones))
        return Moments(span for slots in attended for span in slots)

    def forget_before(self, slot: int) -> None:
        for nodes in [nodes for nodes, slots in self._slots.items() if slots.spans[0][1] <= slot]:
            self._keep_only(nodes, (slot, math.inf))

    def _keep_only(self, nodes: frozenset[int], span: Moment) -> None:
        self._slots[nodes] &= [span]
        if not self._slots[nodes]:
            del self._slots[nodes]
