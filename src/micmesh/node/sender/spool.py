"""The audio spool: a node's own audio on its disk, from the point that the gateway has reached, for up to 45 minutes.

While a gateway keeps up, nothing is coded or written, and no audio lies on the disk. A station reads its disk only at
boot, so the spool is also held in memory: 14 MB when it is full.
"""

import math
import re
import struct
from collections.abc import Callable, Iterator, Mapping

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Remove
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.protocol.timing import SPOOL_S

_FILE = re.compile(r"audio-(\d+)-(\d+)")  # time base, segment
_RECORD = struct.Struct(">QH")  # slot, and the length of the coded frame that follows
_SEGMENT_SLOTS = 512
_MOST_SEGMENTS = math.ceil(SPOOL_S / SLOT_S / _SEGMENT_SLOTS)
_BEHIND_SLOTS = round(6 / SLOT_S)  # a gateway that restarts is back sooner
_APPEND_SLOTS = 32  # a power cut loses at most so many
_SLOTS_A_STEP = 8  # so that starting to spool does not delay a head
_CUT_LAG_SLOTS = 4
_BEFORE_LOCK_SLOTS = 48  # a node records from its boot, and takes seconds to find room time
_RELEASE_AFTER_S = 10.0  # the gateway may yet learn of a stream that was born out of its range
_NO_TOKEN = -1


class AudioSpool:
    def __init__(self, link: Link, time: Timekeeper, files: Mapping[str, bytes]) -> None:
        self._link = link
        self._time = time
        self._segments: dict[tuple[int, int], dict[int, bytes]] = {}  # by time base and number, then by slot
        for name, data in files.items():
            if found := _FILE.fullmatch(name):
                self._segments[int(found[1]), int(found[2])] = dict(_parse(data))
        self._unwritten: dict[int, bytes] = {}
        self._time_base = 0
        self._needed_from_slot = self._next_slot = 0
        self._unneeded_since_s: dict[tuple[int, int], float] = {}

    def get(self, slot: int) -> bytes | None:
        """That slot's frame, coded."""
        return self._segments.get((self._time.time_base, slot // _SEGMENT_SLOTS), {}).get(slot)

    def receive(self, heard: Heard) -> None:
        if not isinstance(message := heard.message, ReplicaSet) or heard.sender != GATEWAY_ID:
            return
        if not message.progress.needed_from_slot or self._time_base != self._time.time_base:
            return
        self._needed_from_slot = message.progress.needed_from_slot
        self._unneeded_since_s = {
            (time_base, number): self._unneeded_since_s.get((time_base, number), heard.at_s)
            for (time_base, number), frames in self._segments.items()
            if time_base != self._time_base or max(frames, default=0) < self._needed_from_slot
        }
        for key in [key for key, since_s in self._unneeded_since_s.items() if heard.at_s - since_s > _RELEASE_AFTER_S]:
            self._remove(key)

    def step(self, slot: int, code: Callable[[int], bytes | None]) -> None:
        """`slot` is the present one. `code` gives a past slot's frame, if the capture buffer has it."""
        if self._time_base != self._time.time_base:
            self._time_base, self._unwritten = self._time.time_base, {}
            self._needed_from_slot, self._next_slot = slot - _BEFORE_LOCK_SLOTS, 0
        if slot - self._needed_from_slot < _BEHIND_SLOTS:
            self._write()
            return
        first = max(self._next_slot, self._needed_from_slot, slot - _SEGMENT_SLOTS)
        self._next_slot = max(first, min(first + _SLOTS_A_STEP, slot - _CUT_LAG_SLOTS))
        for each in range(first, self._next_slot):
            if (coded := code(each)) is not None:
                self._segments.setdefault((self._time_base, each // _SEGMENT_SLOTS), {})[each] = coded
                self._unwritten[each] = coded
        if len(self._unwritten) >= _APPEND_SLOTS:
            self._write()
        while len(self._segments) > _MOST_SEGMENTS:
            self._remove(min(self._segments, key=lambda key: (key[0] == self._time_base, key[1])))

    def erase(self, first_slot: float, last_slot: float) -> None:
        """Also erases all that is from another time base, since its time is unknown."""
        self._write()
        for key, frames in list(self._segments.items()):
            spared = {slot: coded for slot, coded in frames.items() if not first_slot <= slot <= last_slot}
            if key[0] != self._time.time_base or len(spared) < len(frames):
                self._remove(key)
                if key[0] == self._time.time_base and spared:
                    self._segments[key], self._unwritten = spared, dict(spared)
                    self._write()

    def _write(self) -> None:
        frames, self._unwritten = self._unwritten, {}
        for number in sorted({slot // _SEGMENT_SLOTS for slot in frames}):
            own = ((slot, coded) for slot, coded in frames.items() if slot // _SEGMENT_SLOTS == number)
            data = b"".join(_RECORD.pack(slot, len(coded)) + coded for slot, coded in own)
            self._link.emit(Append(_name(self._time_base, number), data, _NO_TOKEN))

    def _remove(self, key: tuple[int, int]) -> None:
        self._write()
        del self._segments[key]
        self._link.emit(Remove(_name(*key)))


def _name(time_base: int, number: int) -> str:
    return f"audio-{time_base}-{number:08d}"


def _parse(data: bytes) -> Iterator[tuple[int, bytes]]:
    """The disk's cipher has left out every append that is torn or damaged."""
    at = 0
    while at < len(data):
        slot, length = _RECORD.unpack_from(data, at)
        at += _RECORD.size + length
        yield slot, data[at - length : at]
