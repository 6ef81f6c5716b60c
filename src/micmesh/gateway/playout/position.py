"""Where a stream stands, and where one that goes on from it begins."""

from msgspec import Struct
from msgspec.structs import replace

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S
from micmesh.dsp.purse import EMPTY, Purse
from micmesh.gate import faded_percent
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
    offset: int = 0  # see `GridOffset`
    purse: Purse = EMPTY  # a stream that goes on from another goes on with its purse

    @staticmethod
    def at(frontier: Frontier) -> "Position":
        """Of a new stream that begins at the moment of that frame."""
        return Position(0, frontier.slot, 0, frontier.reference, frontier.captured_at - SLOT_S, offset=frontier.offset)

    def moved_to(self, slot: int) -> "Position":
        """Of a new stream that begins at that slot."""
        reached_at = self.reached_at + (slot - self.slot) * SLOT_S
        return Position(0, slot, 0, self.reference, reached_at, offset=self.offset, purse=self.purse)

    def on_the_grid(self) -> "Position":
        """Of the present time base, as a stream must be that is to go live."""
        return replace(self, reached_at=self.reached_at - self.offset / RATE_HZ, offset=0)

    def after(self, version: Version) -> "Position":
        place = self.seq + 1, version.slot + 1, version.epoch, version.reference, version.captured_at
        sound = not version.coded, version.fragile_end, version.active_percent
        return Position(*place, *sound, self.offset, version.purse)

    @property
    def expected_active_percent(self) -> int:
        """For a next frame that no head judged."""
        return faded_percent(self.active_percent)


def rebased(frontier: Frontier, time: Timekeeper) -> Frontier:
    """The same moments in the present time base, in which a node that lived through the change can still find them.

    Frames from before that began keep their own grid, so that they join those which have been published.
    """
    if frontier.captured_at < time.began_at_s:
        slot, offset = divmod(round((frontier.captured_at - time.date_s - frame_start_s(0)) * RATE_HZ), BLOCK)
        captured_at = time.date_s + frame_start_s(slot) + offset / RATE_HZ
    else:
        slot, offset = round((time.room_s(frontier.captured_at) - frame_start_s(0)) / SLOT_S), 0
        captured_at = time.local_s(frame_start_s(slot))
    stop_slot = None if frontier.stop_slot is None else frontier.stop_slot - frontier.slot + slot
    return replace(frontier, slot=slot, captured_at=captured_at, stop_slot=stop_slot, dating=offset or False)
