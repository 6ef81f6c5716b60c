"""Keeps phones of unknown delay and all other nodes apart, since one filter cannot take sound that is out of step."""

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.messages import Sketches
from micmesh.protocol.messages.groups import DelaySource

_SILENT_SLOTS = round(3 / SLOT_S)  # after which a node counts for neither side


class Sides:
    """The side with more microphones that give sound is used. The phones lose a tie, since their dates are worse."""

    def __init__(self) -> None:
        self.unused: set[int] = set()  # nodes
        self._is_phone: dict[int, bool] = {}  # by node
        self._sounded_slots: dict[int, int] = {}  # by node, while it counts

    def note(self, node: int, report: Sketches) -> None:
        if not report.has_sound:
            return
        is_phone = report.delay_source is DelaySource.NONE
        is_news = node not in self._sounded_slots or self._is_phone[node] != is_phone
        self._is_phone[node], self._sounded_slots[node] = is_phone, report.first_slot
        if is_news:
            self._choose()

    def forget_the_silent(self, slot: int) -> None:
        sounding = {node: last for node, last in self._sounded_slots.items() if abs(slot - last) < _SILENT_SLOTS}
        if len(sounding) < len(self._sounded_slots):
            self._sounded_slots = sounding
            self._choose()

    def _choose(self) -> None:
        if self._sounded_slots:
            phones = sum(self._is_phone[node] for node in self._sounded_slots)
            uses_phones = phones > len(self._sounded_slots) / 2
            self.unused = {node for node, is_phone in self._is_phone.items() if is_phone != uses_phones}
