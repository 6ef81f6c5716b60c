"""Sound on its way from the bridge to a device's node: its bytes, and the jitter buffer at the node's end."""

import math
import struct
from collections import deque

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from micmesh.dsp.primitives.units import RATE_HZ, Samples

_HEADER = struct.Struct("<qHf")  # the first sample's number, how many 32-bit floats follow, and the wait
_MOST_SAMPLES = 1000  # a pipe takes up to 4096 bytes whole or not at all
_AWAITED, _NOTICE = -1.0, -2.0  # in place of a wait


class Dated(Struct, frozen=True):
    """Sample n sounded when the host's clock read n / RATE_HZ. With no samples, it recalls all from `first` on."""

    first: int
    samples: Samples
    wait_s: float  # its node is to have each sample that long after it sounded


class Awaited(Struct, frozen=True):
    """No sound from before that time on the host's clock will come any more."""

    from_s: float


class Notice(Struct, frozen=True):
    """Up to 4,000 bytes for the node itself, in order with its sound."""

    content: bytes


def packed(dated: Dated | Awaited | Notice) -> list[bytes]:
    if isinstance(dated, Notice):
        words = math.ceil(len(dated.content) / 4)
        return [_HEADER.pack(len(dated.content), words, _NOTICE) + dated.content.ljust(4 * words)]
    if isinstance(dated, Awaited):
        return [_HEADER.pack(math.floor(dated.from_s * RATE_HZ), 0, _AWAITED)]
    pieces = {at: dated.samples[at : at + _MOST_SAMPLES] for at in range(0, len(dated.samples) or 1, _MOST_SAMPLES)}
    return [_HEADER.pack(dated.first + at, len(it), dated.wait_s) + it.tobytes() for at, it in pieces.items()]


class Playout:
    """Holds sound until the room's wait is over, so that all nodes send at a steady pace however their packets came."""

    def __init__(self) -> None:
        self.awaited_from_s = -math.inf
        self._notice = b""  # the last one's content
        self._unread = bytearray()
        self._held = deque[Dated]()
        self._taken_until = 0

    def feed(self, data: bytes) -> None:
        self._unread += data
        while len(self._unread) >= _HEADER.size:
            first, count, wait_s = _HEADER.unpack_from(self._unread)
            if len(self._unread) < (size := _HEADER.size + 4 * count):
                return
            samples, taken = np.frombuffer(self._unread[_HEADER.size : size], np.float32), self._taken_until - first
            del self._unread[:size]
            if wait_s == _AWAITED:
                self.awaited_from_s = first / RATE_HZ
                continue
            if wait_s == _NOTICE:
                self._notice = samples.tobytes()[:first]
                continue
            self._recall(first)
            if count > (taken := max(taken, 0)):
                self._held.append(Dated(first + taken, samples[taken:], wait_s))

    def _recall(self, first: int) -> None:
        while self._held and self._held[-1].first >= first:
            self._held.pop()
        if self._held and len((last := self._held[-1]).samples) > first - last.first:
            self._held[-1] = replace(last, samples=last.samples[: first - last.first])

    def take(self, now_s: float) -> Dated | None:
        """The oldest unbroken sound that is due."""
        if not (held := self._held):
            return None
        first = stop = held[0].first
        wait_s, pieces = held[-1].wait_s, []
        due = int((now_s - wait_s) * RATE_HZ) + 1
        while held and held[0].first == stop < due:
            piece = held.popleft()
            pieces.append(piece.samples[: due - stop])
            if len(piece.samples) > due - stop:
                held.appendleft(replace(piece, first=due, samples=piece.samples[due - stop :]))
            self._taken_until = stop = stop + len(pieces[-1])
        return Dated(first, np.concatenate(pieces), wait_s) if pieces else None
