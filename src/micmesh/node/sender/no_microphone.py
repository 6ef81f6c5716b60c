"""The capture buffer of a node that only lends the room its processor and its disk."""

from collections.abc import Callable

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.protocol.timesync.timekeeper import Timekeeper

_NO_CHANNELS = np.zeros((0, BLOCK), np.float32)
_MOST_AT_ONCE = 4


class NoMicrophone(CaptureBuffer):
    """While the room listens it cuts a block of no channels for each slot, since a head works by its own blocks."""

    def __init__(self, time: Timekeeper, listening_at_s: Callable[[], float | None]) -> None:
        """`listening_at_s` gives the node's time, or None while the room does not listen."""
        super().__init__(time)
        self._listening_at_s = listening_at_s
        self._cut_until_slot = 0

    def cut(self) -> list[tuple[int, Samples]]:
        if (now_s := self._listening_at_s()) is None:
            return []
        until = int(self._time.room_s(now_s) / SLOT_S)
        slots = range(max(self._cut_until_slot, until - _MOST_AT_ONCE), until)
        self._cut_until_slot = max(self._cut_until_slot, until)
        return [(slot, _NO_CHANNELS) for slot in slots]

    def start_over(self) -> None:
        self._cut_until_slot = 0
