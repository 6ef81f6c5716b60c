"""A fingerprint is how sound from one place reaches every node: a direct path, and the echoes that follow it.

The direct path is a delay and a strength for each node. It says where the talker is and survives small movements.
The echoes are learned bin by bin. They say nothing of place, but make the talker's bins far easier to pick out.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from micmesh.dsp.delays import SAMPLES_PER_M, chance, steering, strongest_delays
from micmesh.dsp.sketch import BINS
from micmesh.dsp.units import Floats, Spectra

REACH = 320  # samples: beyond 7 m, too little of the direct sound falls in the same block
SWAY = 8  # samples: the most that a delay is followed in one step
SIGNIFICANT = 4.0  # standard deviations: chance seldom reaches it anywhere within REACH
PRIOR_BINS = 6.0  # the direct path counts as this many observations of each bin
MEMORY_BINS = 5000.0
FORGET_SHIFT = 8.0
EARLY = 16
MOST_EARLY = 0.1
POW = 3
CLEAR = 0.38
SPAN = 0.7


class Evidence(NamedTuple):
    """Each node's phasors relative to the talker's phase, summed over the talker's bins, and how many they were."""

    sums: Spectra  # (bin, node)
    counts: Floats  # (bin, node)


class Match(NamedTuple):
    """How some evidence compares with a fingerprint."""

    shifts: Floats  # (node): how far each delay seems to have moved
    certainty: float  # in standard deviations, that sound came by the fingerprint's direct path
    agreement: float  # the share of the evidence's strongest paths that are that one


class Place(NamedTuple):
    """A direct path. It has no coordinates, since nobody knows where the nodes are."""

    delays: Floats  # (node), in samples; only their differences mean anything
    strengths: Floats  # (node): its coherence, about 0.7 at arm's length, and 0 where it is lost in the echoes

    @property
    def clarity(self) -> float:
        """1 or more for a talker near some nodes; about 0.7 for a wall that echoes one.

        It is judged at the third node, as two that lie side by side cohere with any sound. Each node is measured
        against the sum of the others, so with few nodes every path seems weaker.
        """
        nodes = np.count_nonzero(self.strengths)
        strongest = np.argsort(self.strengths)[-3:]
        third = self.strengths[strongest[0]]
        early = self.strengths[self.delays < self.delays[strongest].min() - EARLY]
        if early @ early > MOST_EARLY * (self.strengths @ self.strengths):
            return 0.0
        return float(third / (CLEAR * np.sqrt(np.clip(nodes / 14, 0.1, 1))))

    def distance_m(self, other: "Place") -> float:
        """Roughly how far apart two places are. A move makes some paths shorter by that much, and others longer."""
        nodes = min(len(self.delays), len(other.delays))  # nodes join at the end
        shared = np.flatnonzero(self.strengths[:nodes] * other.strengths[:nodes])
        if len(shared) < 2:
            return np.inf
        weights = np.stack([self.strengths[shared], other.strengths[shared]]) ** POW
        weights = (weights / weights.sum(axis=1, keepdims=True)).mean(axis=0)
        changes = self.delays[shared] - other.delays[shared]
        order = np.argsort(changes)
        changes, shares = changes[order], np.cumsum(weights[order])
        # The narrowest span that holds most of the weight, since some nodes will have taken an echo for the path.
        ends = np.searchsorted(shares, np.append(0, shares[:-1]) + max(SPAN, 1 - len(shared) / 80))
        whole = ends < len(changes)
        return float(np.min(changes[ends[whole]] - changes[whole])) / SAMPLES_PER_M


class Fingerprint:
    """Never changed in place: learning gives a new one."""

    def __init__(self, evidence: Evidence) -> None:
        self.evidence = evidence
        self.delays, heights = strongest_delays(evidence.sums, REACH)
        deviations = chance(evidence.sums)
        trust = np.clip(heights / deviations - (SIGNIFICANT - 1), 0, 1)
        self.strengths: Floats = trust * heights / (evidence.counts.sum(axis=0) + 1)
        self.place = Place(self.delays, self.strengths)

    @classmethod
    def of(cls, place: Place) -> "Fingerprint":
        delays, strengths = place
        counts = np.broadcast_to((strengths > 0).astype(np.float32), (BINS, len(delays)))
        return cls(Evidence(steering(delays) * strengths.astype(np.float32), counts))

    @cached_property
    def _steering(self) -> Spectra:
        return steering(self.delays)

    @cached_property
    def template(self) -> Spectra:
        """The phasor (bin, node) to expect from this talker, shrunk toward 0 as far as it is in doubt."""
        sums, counts = self.evidence
        template: Spectra = (sums + np.float32(PRIOR_BINS) * self.strengths * self._steering) / (counts + PRIOR_BINS)
        return template

    def widened(self, nodes: int) -> "Fingerprint":
        more = ((0, 0), (0, nodes - len(self.delays)))
        return Fingerprint(Evidence(np.pad(self.evidence.sums, more), np.pad(self.evidence.counts, more)))

    def match(self, evidence: Evidence) -> Match:
        aligned = evidence.sums * self._steering.conj()
        deviations = chance(aligned)
        shifts, near = strongest_delays(aligned, SWAY)
        _, anywhere = strongest_delays(evidence.sums, REACH)
        shifts *= np.clip(near / deviations - 2.5, 0, 1) * (self.strengths > 0)
        excess = np.maximum(near / deviations - 1.5, 0) * (deviations > 1e-3)
        heard_by = self.strengths * (deviations > 1e-3)
        certainty = heard_by @ excess / (np.linalg.norm(heard_by) + 1e-9)
        clear = anywhere > SIGNIFICANT * deviations
        agreement = np.sum(np.maximum(near[clear], 0) ** 4) / (np.sum(anywhere[clear] ** 4) + 1e-9)
        return Match(shifts, float(certainty), float(agreement))

    def shifted(self, shifts: Floats) -> "Fingerprint":
        """The fingerprint after a small move. The longer the move, the less of the echoes still holds."""
        weights = self.strengths**2 + 1e-9
        shifts = shifts - np.average(shifts, weights=weights) * (shifts != 0)
        kept = np.float32(np.exp(-np.average(shifts**2, weights=weights) / FORGET_SHIFT**2))
        return Fingerprint(Evidence(self.evidence.sums * steering(shifts) * kept, self.evidence.counts * kept))

    def learned(self, evidence: Evidence) -> "Fingerprint":
        kept = np.exp(-evidence.counts.sum(axis=0) / np.float32(MEMORY_BINS))
        sums = self.evidence.sums * kept + evidence.sums
        # Only differences of phase are observed, so each bin's common phase would wander if it were not pinned.
        common = (sums * self._steering.conj()) @ self.strengths
        pin = np.exp(-1j * np.angle(common)).astype(np.complex64)
        origin = steering(-self.delays[[self.strengths.argmax()]])
        return Fingerprint(Evidence(sums * (pin[:, None] * origin), self.evidence.counts * kept + evidence.counts))
