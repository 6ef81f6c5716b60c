"""Where a stream stands, and where one that goes on from it begins."""

from msgspec import Struct
from msgspec.structs import replace

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.versions import Version
from micmesh.protocol.messages import Frontier
from micmesh.protocol.timesync.timekeeper import Timekeeper

_UNKNOWN_PERCENT = 50


class Position(Struct, frozen=True):
    """What the next frame of a stream must follow."""

    seq: int
    slot: int
    epoch: int  # a plan's
    reference: int
    reached_at: float  # `captured_at` of the frame before
    silent: bool = False  # that frame was
    fragile_end: bool = False  # then the next must be from the same reference
    active_percent: int = _UNKNOWN_PERCENT  # of that frame

    @staticmethod
    def at(frontier: Frontier) -> "Position":
        """Of a new stream that begins at the moment of that frame."""
        return Position(0, frontier.slot, 0, frontier.reference, frontier.captured_at - SLOT_S)

    def moved_to(self, slot: int) -> "Position":
        """Of a new stream that begins at that slot."""
        return Position(0, slot, 0, self.reference, self.reached_at + (slot - self.slot) * SLOT_S)

    def after(self, version: Version) -> "Position":
        place = self.seq + 1, version.slot + 1, version.epoch, version.reference, version.captured_at
        return Position(*place, not version.coded, version.fragile_end, version.active_percent)

    @property
    def expected_active_percent(self) -> int:
        """For a next frame that no head judged. What the last frame said fades in about a second."""
        return _UNKNOWN_PERCENT + int(0.95 * (self.active_percent - _UNKNOWN_PERCENT))


def rebased(frontier: Frontier, time: Timekeeper) -> Frontier:
    """The same moments in the present time base, in which a node that lived through the change can still find them."""
    slot = round((time.room_s(frontier.captured_at) - frame_start_s(0)) / SLOT_S)
    stop_slot = None if frontier.stop_slot is None else frontier.stop_slot - frontier.slot + slot
    captured_at = time.local_s(frame_start_s(slot))
    return replace(frontier, slot=slot, captured_at=captured_at, stop_slot=stop_slot, is_undated=False)
