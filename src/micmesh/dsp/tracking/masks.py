"""Shares out the bins of some sketches among known fingerprints and "none of them".

Speech is sparse, so most bins belong to one talker. Steered at that talker, the nodes' phasors add up; otherwise
their normalised power is exponential with mean 1. Each fingerprint's share of each slot is fitted by EM.
Arrays are (fingerprint, bin, slot, node), less the axes that they do not need.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.delays import power
from micmesh.dsp.tracking.rtf import Evidence, RtfTemplate
from micmesh.dsp.tracking.sketch import BANDS, BINS, BINS_PER_BAND

_ROUNDS = 4
_FAINTEST_SHARE = 0.02  # of a slot
_SOUNDING_SLOTS = 0.15  # the sum of its shares
_LEADING_SHARE = 0.3
_ECHO_OVERLAP = 0.65


class Part(NamedTuple):
    """One source's part in the sound."""

    shares: Floats  # (slot, band)
    leads: NDArray[np.bool_]  # (slot): whether it is the room's main sound
    middle: float  # the slot, counted from the first, around which it mostly sounded
    is_echo: bool  # it stands out in the very bins where a stronger source does


class Attribution:
    def __init__(self, phasors: Spectra, audible: Floats, fingerprints: Sequence[RtfTemplate]) -> None:
        """`audible` (bin, slot) is how much each bin counts, from 0 to 1."""
        _, slots, nodes = phasors.shape
        self.fingerprints = fingerprints
        self._phasors, self._audible = phasors, audible
        self._present = (phasors[0] != 0).astype(np.float32)
        self._templates = np.array([each.template for each in fingerprints], np.complex64).reshape(-1, BINS, nodes)
        self._beams = np.moveaxis(phasors @ self._templates.conj().transpose(1, 2, 0), 2, 0)
        self._norms = power(self._templates) @ self._present.T
        likelihoods = _likelihood(power(self._beams), self._norms)
        self._shares: Floats = np.full((len(fingerprints), slots), 0.5 / max(len(fingerprints), 1), np.float32)
        bins = audible.sum(axis=0) + np.float32(BINS / 8)  # so that a few audible bins cannot make a whole slot
        for _ in range(_ROUNDS):
            self._priors: Floats = self._shares[:, None, :] + np.float32(1e-4)
            self._odds: Floats = self._priors * likelihoods
            self._total = self._odds.sum(axis=0) + (1 - self._shares.sum(axis=0))
            self._owned: Floats = self._odds * (audible / self._total)
            self._shares = self._owned.sum(axis=1) / bins

    def sounding(self) -> list[int]:
        return [index for index, shares in enumerate(self._shares) if shares.sum() > _SOUNDING_SLOTS]

    def unexplained(self) -> Floats:
        left: Floats = np.maximum(self._audible - self._owned.sum(axis=0), 0)
        return left

    def part(self, index: int) -> Part:
        shares = self._shares[index]
        excess = np.maximum(power(self._beams) / (self._norms + 1e-6) - 1, 0) * self._audible
        totals = excess.sum(axis=(1, 2))
        overlaps = np.minimum(excess[totals > totals[index]], excess[index]).sum(axis=(1, 2))
        return Part(
            shares=self._owned[index].reshape(BANDS, BINS_PER_BAND, -1).mean(axis=1).T,
            leads=shares > np.maximum(self._shares.sum(axis=0) - shares, _LEADING_SHARE),
            middle=float(np.average(np.arange(len(shares)), weights=shares**2)),
            is_echo=bool(overlaps.max(initial=0) > _ECHO_OVERLAP * totals[index]),
        )

    def evidence(self, index: int) -> Evidence:
        """What one fingerprint's bins say of each node.

        A node has no say in which bins count for it, nor in the phase that it is compared with. Otherwise a
        fingerprint would find itself confirmed by pure noise.
        """
        slots = np.flatnonzero(self._shares[index] > _FAINTEST_SHARE)
        phasors, template = self._phasors[:, slots], self._templates[index][:, None]
        beams = self._beams[index][:, slots, None] - phasors * template.conj()
        powers, norms = power(beams), self._norms[index][:, slots, None] - power(template)
        odds = self._priors[index][:, slots, None] * _likelihood(powers, norms)
        rivals = np.maximum(self._total - self._odds[index], 1e-3)[:, slots, None]
        weights = odds / (odds + rivals) * self._audible[:, slots, None] * self._present[slots]
        sums = (phasors * beams.conj() * (weights / np.sqrt(powers + np.float32(1e-6)))).sum(axis=1)
        return Evidence(sums, weights.sum(axis=1))


def _likelihood(powers: Floats, norms: Floats) -> Floats:
    """How much likelier a beam's power is if the bin is the talker's, which makes its mean 1 + norm times higher."""
    means = 1 + np.maximum(norms, 0)
    ratios: Floats = np.exp(np.minimum(powers / means, 60)) / means
    return ratios
