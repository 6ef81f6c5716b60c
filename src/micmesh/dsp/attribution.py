"""Shares out the bins of some sketches among known fingerprints and "none of them".

Speech is sparse, so most bins belong to one talker. Steered at that talker, the nodes' phasors add up; otherwise
their normalised power is exponential with mean 1. Each slot's share for each talker is fitted by EM.
"""

from collections.abc import Sequence

import numpy as np

from micmesh.dsp.delays import power
from micmesh.dsp.fingerprint import Evidence, Fingerprint
from micmesh.dsp.sketch import BINS
from micmesh.dsp.units import Floats, Spectra

_ROUNDS = 4
LEAST_SHARE = 0.02


class Attribution:
    """`owned` (fingerprint, bin, slot) is the chance that a bin is that fingerprint's; `shares` is its mean a slot."""

    def __init__(self, phasors: Spectra, audible: Floats, fingerprints: Sequence[Fingerprint]) -> None:
        self._phasors, self._audible = phasors, audible
        self._present = (phasors[0] != 0).astype(np.float32)
        nodes = phasors.shape[2]
        self._templates = np.array([each.template for each in fingerprints], np.complex64).reshape(-1, BINS, nodes)
        self._beams = np.moveaxis(phasors @ self._templates.conj().transpose(1, 2, 0), 2, 0)
        self._norms = power(self._templates) @ self._present.T
        likelihoods = _likelihood(power(self._beams), self._norms)
        self.shares: Floats = np.full(
            (len(fingerprints), phasors.shape[1]), 0.5 / max(len(fingerprints), 1), np.float32
        )
        bins = audible.sum(axis=0) + np.float32(BINS / 8)
        for _ in range(_ROUNDS):
            self._priors: Floats = self.shares[:, None, :] + np.float32(1e-4)
            self._odds: Floats = self._priors * likelihoods
            self._total = self._odds.sum(axis=0) + (1 - self.shares.sum(axis=0))
            self.owned: Floats = self._odds * (audible / self._total)
            self.shares = self.owned.sum(axis=1) / bins

    def overlap(self, index: int) -> float:
        """How far a stronger fingerprint stands out in the very bins where this one does. Only an echo does so much."""
        excess = np.maximum(power(self._beams) / (self._norms + 1e-6) - 1, 0) * self._audible
        totals = excess.sum(axis=(1, 2))
        shared = np.minimum(excess[totals > totals[index]], excess[index]).sum(axis=(1, 2))
        return float(shared.max(initial=0) / (totals[index] + 1e-6))

    def evidence(self, index: int) -> Evidence:
        """What one fingerprint's bins say of each node.

        A node has no say in which bins count for it, nor in the phase that it is compared with. Otherwise a
        fingerprint would find itself confirmed by pure noise.
        """
        slots = np.flatnonzero(self.shares[index] > LEAST_SHARE)
        phasors, present, template = self._phasors[:, slots], self._present[slots], self._templates[index][:, None]
        beams = self._beams[index][:, slots, None] - phasors * template.conj()
        powers = power(beams)
        odds = self._priors[index][:, slots, None] * _likelihood(
            powers, self._norms[index][:, slots, None] - power(template)
        )
        rivals = np.maximum(self._total - self._odds[index], 1e-3)[:, slots, None]
        weights = odds / (odds + rivals) * self._audible[:, slots, None] * present
        sums = (phasors * beams.conj() * (weights / np.sqrt(powers + np.float32(1e-6)))).sum(axis=1)
        return Evidence(sums, weights.sum(axis=1))


def _likelihood(powers: Floats, norms: Floats) -> Floats:
    """How much likelier a beam's power is if the bin is the talker's, which raises its mean by 1 + norm times."""
    means = 1 + np.maximum(norms, 0)
    ratios: Floats = np.exp(np.minimum(powers / means, 60)) / means
    return ratios
