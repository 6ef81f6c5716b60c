"""A node's clock: the sound card's, at the rate that it seemed to have when the node started.

`SampleClock` goes on learning that rate, and changes its mind by tens of ppm if the sound comes unevenly. Room time
takes a node's clock for a crystal, which never does that. So the clock keeps its first rate, and what is learned later
goes into resampling the sound.
"""

import math

import numpy as np

from micmesh.devices.sample_clock import SampleClock
from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import RATE_HZ, Samples
from micmesh.protocol.station import Capture
from micmesh.protocol.timesync.clock import CountClock


class SteadyClock:
    """Does no I/O: every host time is given to it."""

    def __init__(self, card: SampleClock, host_s: float) -> None:
        self._card = card
        self._clock = CountClock(host_s, card.local_s(host_s), card.drift_ppm * 1e-6)
        self._held: Samples = np.zeros((0, 0), np.float32)
        self._held_from = 0  # by the card's numbering
        self._next_sample = 0  # by this clock's

    def local_s(self, host_s: float) -> float:
        return self._clock.count_s(host_s)

    def retime(self, capture: Capture) -> Capture | None:
        """Takes samples as the card numbers them, and gives as many as can now be worked out on this clock."""
        if self._held.size and capture.first_sample == self._held_from + self._held.shape[1]:
            self._held = np.hstack([self._held, capture.samples])
        else:
            self._held, self._held_from = capture.samples, capture.first_sample
            self._next_sample = math.ceil(self._own_sample(self._held_from + REACH))
        first, stop = self._next_sample, math.floor(self._own_sample(self._held_from + self._held.shape[1] - REACH))
        if stop <= first:
            return None
        start, end = (self._card_sample(sample) - self._held_from for sample in (first, stop))
        samples = read_at(self._held, start, (end - start) / (stop - first), stop - first)
        spent = max(int(end) - REACH - 1, 0)
        self._held, self._held_from, self._next_sample = self._held[:, spent:], self._held_from + spent, stop
        return Capture(first, samples)

    def _own_sample(self, card_sample: float) -> float:
        return self.local_s(self._card.host_s(card_sample / RATE_HZ)) * RATE_HZ

    def _card_sample(self, own_sample: float) -> float:
        return self._card.local_s(self._clock.local_s(own_sample / RATE_HZ)) * RATE_HZ
