"""A node's microphones in the lab: the room's sound, sampled on the node's own clock."""

import math
from typing import Protocol

import numpy as np

from micmesh.common import RATE_HZ, Samples
from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.lab.emulation.clocks import Clock

# Samples converted at a time. The clock's rate is steady over so few, and only rounding depends on how it is read.
_PAGE = 8192
_READ_AHEAD_PAGES = 16  # opening the file costs more than converting a page
_READ_AHEAD = _READ_AHEAD_PAGES * _PAGE


class Sound(Protocol):
    def recorded(self, node: int, start: int, stop: int) -> Samples:
        """Samples [start, stop) of the room's true clock, as (microphone, sample)."""


class LabMicrophone:
    """Sample i is taken when the clock reads i / RATE_HZ. The room sounds from `first_sample` up to `end_sample`."""

    def __init__(self, source: Sound, node: int, clock: Clock, duration_s: float) -> None:
        self._source = source
        self._node = node
        self._clock = clock
        self.first_sample = math.ceil(clock.local_s(0) * RATE_HZ)
        self.end_sample = math.ceil(clock.local_s(duration_s) * RATE_HZ)
        self._sound: Samples = np.zeros((0, 0), np.float32)
        self._sound_from = 0
        self._page_number = self.first_sample // _PAGE
        self._page = self._convert(self._page_number)

    def read(self, start: int, stop: int) -> Samples:
        """Samples [start, stop) as (microphone, sample)."""
        pieces = []
        while start < stop:
            number, offset = divmod(start, _PAGE)
            if number < self._page_number:  # buffers then begin where they first did, so that positions round alike
                self._sound = self._sound[:, :0]
            if number != self._page_number:
                self._page_number, self._page = number, self._convert(number)
            pieces.append(self._page[:, offset : offset + stop - start])
            start += pieces[-1].shape[1]
        return pieces[0] if len(pieces) == 1 else np.concatenate([self._page[:, :0], *pieces], axis=1)

    def _convert(self, number: int) -> Samples:
        taken_s = [self._clock.true_s(page * _PAGE / RATE_HZ) for page in (number, number + 1)]
        start, stop = ((time_s - self._clock.capture_delay_s) * RATE_HZ for time_s in taken_s)
        first, last = math.floor(start) - REACH, math.ceil(stop) + REACH
        if first < self._sound_from or last > self._sound_from + self._sound.shape[1]:
            ahead = _READ_AHEAD if self._sound.size else _PAGE * (self._node % _READ_AHEAD_PAGES)  # not all at once
            self._sound, self._sound_from = self._source.recorded(self._node, first, last + ahead), first
        # Not rounded: the files have been already, and to round a quiet recording again would add to its noise.
        return read_at(self._sound, start - self._sound_from, (stop - start) / _PAGE, _PAGE).clip(-1, 1)
