"""A node's part in the room track: it tells the gateway how loud the past was, and gives it the sound."""

from collections.abc import Callable

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import Samples
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.node.sender.spool import AudioSpool
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Loudness, LoudnessRequest, RoomSound, RoomSoundRequest, Topic
from micmesh.protocol.messages.room_track import (
    AT_THE_FLOOR,
    AWAITED,
    MOST_LACKING_SLOTS,
    NOT_RECORDED,
    PAGE_PIECES,
    PARTLY_RECORDED,
    PIECE_SLOTS,
)
from micmesh.protocol.send_schedule import USUAL_CODED_BYTES

_DATAGRAM_BYTES = 1300  # of frames
_MOST_EXCESS_DB = 120


class RoomSoundSource:
    """It serves one time base. Its answers go on a topic that does not wake the gateway."""

    def __init__(
        self,
        link: Link,
        capture: CaptureBuffer,
        spool: AudioSpool,
        floor: codec.NoiseFloor,
        code_frame: Callable[[Samples, int], bytes],
    ) -> None:
        """`code_frame` takes a frame and the bytes to aim for."""
        self._link = link
        self._capture = capture
        self._spool = spool
        self._floor = floor
        self._code_frame = code_frame

    def answer(self, request: LoudnessRequest | RoomSoundRequest, room_s: float) -> None:
        awaited_slot = self._capture.first_awaited_slot(room_s)
        if isinstance(request, LoudnessRequest):
            self._tell_the_loudness(request, awaited_slot)
        else:
            self._send_the_sound(request, awaited_slot)

    def _tell_the_loudness(self, request: LoudnessRequest, awaited_slot: int) -> None:
        firsts = range(request.first_slot, request.first_slot + PAGE_PIECES * PIECE_SLOTS, PIECE_SLOTS)
        pieces = [self._loudness(range(first, first + PIECE_SLOTS), request.date_s, awaited_slot) for first in firsts]
        lacking_slots = self._lacking_slots(request, awaited_slot) if set(pieces) == {NOT_RECORDED} else 0
        self._link.send(Topic.REPORTS, Loudness(request.first_slot, bytes(pieces), lacking_slots))

    def _lacking_slots(self, request: LoudnessRequest, awaited_slot: int) -> int:
        """Returns how far a gap goes on, so that a long power cut need not be asked about page by page."""
        stop_slot = min(request.first_slot + MOST_LACKING_SLOTS, awaited_slot)
        firsts = range(request.first_slot, stop_slot, PIECE_SLOTS)
        recorded = (slot for slot in firsts if self._sound_at(slot, request.date_s) is not None)
        return max(next(recorded, stop_slot) - PIECE_SLOTS - request.first_slot, 0)

    def _loudness(self, slots: range, date_s: float | None, awaited_slot: int) -> int:
        """Returns a piece's byte of a `Loudness`."""
        blocks = [block for slot in slots if (block := self._sound_at(slot, date_s)) is not None]
        if len(blocks) == len(slots):
            return AT_THE_FLOOR + round(min(self._floor.excess_db(blocks), _MOST_EXCESS_DB))
        if slots[-1] >= awaited_slot:
            return AWAITED
        return PARTLY_RECORDED if blocks else NOT_RECORDED

    def _sound_at(self, slot: int, date_s: float | None) -> Samples | None:
        """Returns the slot's block, or else its frame, which begins half a slot later and is as loud."""
        if (block := self._capture.block(slot)) is not None:
            return block
        coded = self._spool.get(slot, date_s=date_s)
        return None if coded is None else codec.decode(coded)

    def _send_the_sound(self, request: RoomSoundRequest, awaited_slot: int) -> None:
        """Sound that may yet come is left out, since the gateway does not ask again for what a node has denied."""
        first_slot, frames = request.first_slot, list[bytes]()
        for slot in range(request.first_slot, request.first_slot + request.count):
            coded = self._coded(slot, request.date_s)
            if not coded and slot >= awaited_slot:
                break
            if frames and sum(map(len, frames)) + len(coded) > _DATAGRAM_BYTES:
                self._link.send(Topic.REPORTS, RoomSound(first_slot, tuple(frames)))
                first_slot, frames = slot, []
            frames.append(coded)
        if frames:
            self._link.send(Topic.REPORTS, RoomSound(first_slot, tuple(frames)))

    def _coded(self, slot: int, date_s: float | None) -> bytes:
        """Returns no bytes if the node lacks that frame."""
        if (frame := self._capture.replay(slot)) is not None:
            return self._code_frame(frame, USUAL_CODED_BYTES)
        return self._spool.get(slot, date_s=date_s) or b""
