"""A node's own audio, cut into blocks on room time and kept for a while in case someone missed it."""

import math
from collections import OrderedDict
from collections.abc import Iterator

import numpy as np

from micmesh.dsp.resample import REACH, read_at
from micmesh.dsp.units import BLOCK, RATE_HZ, SLOT_S, Samples
from micmesh.mesh.station import Capture
from micmesh.mesh.timekeeper import Timekeeper

KEPT_SLOTS = round(120 / SLOT_S)
_TRIAL_SLOTS = round(5 / SLOT_S)  # room time that was only just founded may yet give way to an older count
_RETRY_S = 0.002
_UNCUT_SAMPLES = 15 * RATE_HZ  # audio that waits for room time to be known, or for a paused node to wake


class Tape:
    def __init__(self, time: Timekeeper) -> None:
        self._time = time
        self._uncut: Samples = np.zeros((1, 0), np.float32)
        self._uncut_from = 0
        self._kept: OrderedDict[int, bytes] = OrderedDict()
        self._next_slot: int | None = None

    def record(self, capture: Capture) -> None:
        if self._uncut.size and capture.first_sample == self._uncut_to:
            self._uncut = np.concatenate([self._uncut, capture.samples], axis=1)
        else:
            self._uncut, self._uncut_from, self._next_slot = capture.samples, capture.first_sample, None
        self._let_go(self._uncut_to - _UNCUT_SAMPLES)

    def cut(self) -> Iterator[tuple[int, Samples]]:
        """Each slot that has been wholly recorded since the last call, with its block, (microphone, sample)."""
        if not self._uncut.size:
            return
        first_whole = math.ceil(self._time.room_s((self._uncut_from + REACH) / RATE_HZ) / SLOT_S)
        slot = max(first_whole, self._next_slot or 0)
        start = self._sample_at(slot)
        while (stop := self._sample_at(slot + 1)) + REACH <= self._uncut_to:
            block = read_at(self._uncut, start - self._uncut_from, (stop - start) / BLOCK, BLOCK)
            self._keep(slot, block[0])
            yield slot, block
            slot, start = slot + 1, stop
        self._next_slot = slot
        if len(self._kept) > _TRIAL_SLOTS:
            self._let_go(int(start) - BLOCK)

    def start_over(self) -> None:
        """Room time has had to step, so whatever is still held as it was recorded is cut again."""
        self._kept.clear()
        self._next_slot = None

    def next_block_at_s(self, now_s: float, turn_s: float) -> float:
        """When to cut again. A sound card that is a little late is tried again soon, not a whole slot later."""
        slot = int(self._time.room_s(now_s) / SLOT_S)
        if self._next_slot == slot - 1:
            return max((self._sample_at(slot) + REACH + 2) / RATE_HZ + turn_s, now_s + _RETRY_S)
        return (self._sample_at(slot + 1) + REACH + 2) / RATE_HZ + turn_s

    def replay(self, slot: int) -> Samples | None:
        """What the first microphone recorded in a past slot."""
        kept = self._kept.get(slot)
        return None if kept is None else np.frombuffer(kept, np.float16).astype(np.float32)

    @property
    def _uncut_to(self) -> int:
        return self._uncut_from + int(self._uncut.shape[1])

    def _sample_at(self, slot: int) -> float:
        return self._time.local_s(slot * SLOT_S) * RATE_HZ

    def _keep(self, slot: int, block: Samples) -> None:
        self._kept[slot] = block.astype(np.float16).tobytes()
        if len(self._kept) > KEPT_SLOTS:
            self._kept.popitem(last=False)

    def _let_go(self, before_sample: int) -> None:
        if (count := min(before_sample, self._uncut_to) - self._uncut_from) > 0:
            self._uncut, self._uncut_from = self._uncut[:, count:], self._uncut_from + count
