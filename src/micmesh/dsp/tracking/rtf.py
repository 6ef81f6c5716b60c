"""A fingerprint is how sound from one place reaches every node: the direct path, and the echoes that follow it.

The direct path says where the talker is, and can be followed as the talker sways. The echoes are learned bin by
bin. They say nothing of place, but make the talker's bins far easier to pick out.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.delays import chance, steering, strongest_delays
from micmesh.dsp.tracking.sketch import BINS
from micmesh.dsp.tracking.tdoa import TdoaVector

REACH = 320  # samples: beyond 7 m, too little of the direct sound falls in the same block
_SWAY = 8  # samples: the most that a delay is followed in one step, and about as far as the echoes still hold
_SIGNIFICANT = 4.0  # standard deviations: chance seldom gives as much anywhere within REACH
_PRIOR_BINS = np.float32(6)  # the direct path counts as this many observations of each bin
_MEMORY_BINS = np.float32(5000)  # about three seconds of speech
_LEAST_CERTAINTY = 6.0  # standard deviations
_LEAST_AGREEMENT = 0.75


class Evidence(NamedTuple):
    """Each node's phasors relative to the talker's phase, summed over the talker's bins, and how many they were."""

    sums: Spectra  # (bin, node)
    counts: Floats  # (bin, node)


class RtfTemplate:
    """Never changed in place: learning gives a new one."""

    def __init__(self, evidence: Evidence) -> None:
        self._sums, self._counts = evidence
        delays, heights = strongest_delays(self._sums, REACH)
        trust = np.clip(heights / chance(self._sums) - (_SIGNIFICANT - 1), 0, 1)
        self.place = TdoaVector(delays, trust * heights / (self._counts.sum(axis=0) + 1))

    @classmethod
    def of(cls, place: TdoaVector) -> "RtfTemplate":
        """With no echoes known yet."""
        counts = np.broadcast_to((place.strengths > 0).astype(np.float32), (BINS, len(place.delays)))
        return cls(Evidence(steering(place.delays) * place.strengths.astype(np.float32), counts))

    @cached_property
    def _direct(self) -> Spectra:
        return steering(self.place.delays)

    @cached_property
    def template(self) -> Spectra:
        """The phasor (bin, node) to expect from this talker, shrunk toward 0 as far as it is in doubt."""
        prior = _PRIOR_BINS * self.place.strengths * self._direct
        template: Spectra = (self._sums + prior) / (self._counts + _PRIOR_BINS)
        return template

    def widened(self, nodes: int) -> "RtfTemplate":
        more = ((0, 0), (0, nodes - len(self.place.delays)))
        return RtfTemplate(Evidence(np.pad(self._sums, more), np.pad(self._counts, more)))

    def followed(self, evidence: Evidence) -> "RtfTemplate | None":
        """The fingerprint moved to where the evidence came from, or None if that is not within a sway of it.

        A neighbour's sound shares some of the delays. What gives it away is that it has stronger paths elsewhere.
        """
        deviations = chance(evidence.sums)
        shifts, near = strongest_delays(evidence.sums * self._direct.conj(), _SWAY)
        heard_by = self.place.strengths * evidence.counts.any(axis=0)
        certainty = heard_by @ np.maximum(near / deviations - 1.5, 0) / (np.linalg.norm(heard_by) + 1e-9)
        if certainty < _LEAST_CERTAINTY:
            return None
        _, anywhere = strongest_delays(evidence.sums, REACH)
        clear = anywhere > _SIGNIFICANT * deviations
        if np.sum(np.maximum(near[clear], 0) ** 4) <= _LEAST_AGREEMENT * np.sum(anywhere[clear] ** 4):
            return None
        return self._shifted(shifts * np.clip(near / deviations - 2.5, 0, 1) * (heard_by > 0))

    def _shifted(self, shifts: Floats) -> "RtfTemplate":
        weights = self.place.strengths**2 + 1e-9
        shifts = shifts - np.average(shifts, weights=weights) * (shifts != 0)
        kept = np.float32(np.exp(-np.average(shifts**2, weights=weights) / _SWAY**2))
        return RtfTemplate(Evidence(self._sums * steering(shifts) * kept, self._counts * kept))

    def learned(self, evidence: Evidence) -> "RtfTemplate":
        """Each node forgets only as fast as it learns, so one that is away loses nothing."""
        kept = np.exp(-evidence.counts.sum(axis=0) / _MEMORY_BINS)
        sums = self._sums * kept + evidence.sums
        # Only differences between nodes are observed, so what they have in common would wander if it were not pinned.
        delays, strengths = self.place
        common = np.exp(1j * np.angle((sums * self._direct.conj()) @ strengths)).astype(np.complex64)
        pin = common.conj()[:, None] * steering(-delays[[strengths.argmax()]])
        return RtfTemplate(Evidence(sums * pin, self._counts * kept + evidence.counts))
