"""A Wiener filter that can be told the truth about the frame that it has just separated, and say how to do better.

Gradients reach back through one solve of the model and no further: not into earlier frames, nor into the shapes.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from micmesh.dsp import _spatial
from micmesh.dsp.band import BIN_CUES, NOISE, STRANGER, Band
from micmesh.dsp.hearing import Hearing, power_of
from micmesh.dsp.perceptron import Perceptron
from micmesh.dsp.shapes import Fit
from micmesh.dsp.units import Floats, Spectra
from micmesh.dsp.wiener import WienerFilter, nets_from

_AUDIBLE = 10**-2.7  # of a talker's mean energy in its turns
_STRANGER_SPREAD = 0.35  # a talker's power at the average mic, over that at its reference
_LIKELIHOOD_WEIGHT = 0.1  # in a last round, where the voices' error is what counts
_ONSET_WEIGHT = 5


class Truth(NamedTuple):
    """Of the known talkers in the filter's order, then of those that it has not been told about."""

    voices: Spectra  # (talker, bin), at the references
    usual_power: Floats  # (talker, bin), the mean over that talker's turns
    energy_before: Floats  # (talker,), in the last frame


class _Tutored(Perceptron):
    def __init__(self, weights: Floats, inputs: int, hidden: int, outputs: int) -> None:
        super().__init__(weights, inputs, hidden, outputs)
        self.gradient = np.zeros_like(weights)
        self._parts = Perceptron(self.gradient, inputs, hidden, outputs)
        self.calls: list[tuple[Floats, ...]] = []

    def __call__(self, inputs: Floats) -> Floats:
        self.calls.append((inputs, *self.layers(inputs)))
        return self.calls[-1][-1]

    def blame(self, slope: Floats) -> Floats:
        """Backpropagates through the oldest call. Returns the slope at the inputs that follow a refiner's own cues."""
        inputs, early, late, _ = self.calls.pop(0)
        at_late = (self.third.T @ slope) * (late > 0)
        at_early = (self.second.T @ at_late) * (early > 0)
        at_early[0] = 0
        self._parts.first += at_early @ inputs.T
        self._parts.second += at_late @ early.T
        self._parts.third += slope @ late.T
        self._parts.direct += slope @ inputs.T
        return self.first[:, BIN_CUES:].T @ at_early + self.direct[:, BIN_CUES:].T @ slope


class _WatchedBand(Band):
    rounds: list[tuple[Fit, Floats]]

    def refine(self, net: Perceptron, opinions: Floats) -> Floats:
        trim = super().refine(net, opinions)
        self.rounds.append((self.fit, trim))
        return trim


class Pupil(WienerFilter):
    def __init__(self, weights: Floats, bands: Sequence[tuple[range, int, int]]) -> None:
        nets = nets_from(weights, _Tutored)
        super().__init__(nets, bands)
        self._tutored = [net for net in nets if isinstance(net, _Tutored)]
        self._watched = [_WatchedBand(*band) for band in bands]
        self.bands = [*self._watched]
        for band in self._watched:
            band.rounds = []

    def correct(self, truth: Truth) -> None:
        """Adds the latest frame's losses to the gradient. Call it after every `separate`."""
        assert self.hearing is not None
        (low, *upper), hearing = self._watched, self.hearing
        targets, weights = _presence_targets(truth, hearing, low)
        for round_, (fit, trim) in enumerate(low.rounds):
            judge, refiner = self._tutored[2 * round_ : 2 * round_ + 2]
            slope = _slope(low, fit, trim if round_ else None, truth, hearing)
            at_opinions = 0.3 * refiner.blame(slope).reshape(-1, *fit.power.shape).sum(2)
            at_opinions[:2] = weights * (expit(judge.calls[0][-1][:2]) - targets)
            judge.blame(at_opinions)
        for band in upper:
            for fit, trim in band.rounds:
                self._tutored[-1].blame(_slope(band, fit, trim, truth, hearing))
        for band in self._watched:
            band.rounds.clear()

    def take_gradients(self) -> list[Floats]:
        """One for each net."""
        gradients = [net.gradient.copy() for net in self._tutored]
        for net in self._tutored:
            net.gradient[:] = 0
        return [*gradients]


def _presence_targets(truth: Truth, hearing: Hearing, band: Band) -> tuple[Floats, Floats]:
    """(audible or activity, class), and how much each counts."""
    known, power = len(band.fit.classes) - 2, power_of(truth.voices)
    least = _AUDIBLE * truth.usual_power.sum(1)
    audible, floor = power.sum(1) > least, hearing.floor[band.bins]
    loud = np.log1p(hearing.typical[band.bins] / floor)
    activity = power[:, band.bins] / (power[:, band.bins].sum(0) + floor) @ loud / loud.sum()
    targets = [
        [*audible[:known], audible[known:].any(), 1],
        [*activity[:known], activity[known:].sum(), 1 - activity.sum()],
    ]
    weights = np.ones((2, known + 2), np.float32)
    weights[0, :known][(audible & (truth.energy_before < least))[:known]] = _ONSET_WEIGHT
    weights[1] = 3
    return np.array(targets, np.float32), weights


def _slope(band: Band, fit: Fit, trim: Floats | None, truth: Truth, hearing: Hearing) -> Floats:
    """The loss's slope at a refiner's two outputs. Without a `trim` it is not a last round: only the powers count."""
    known, talkers = len(band.learned_frames) - 2, fit.classes[:STRANGER]
    voices, floor = truth.voices[:, band.bins], hearing.floor[band.bins]
    power = np.empty_like(fit.power)
    power[:STRANGER] = power_of(voices[talkers]) / fit.level[:STRANGER]
    power[STRANGER], power[NOISE] = _STRANGER_SPREAD * power_of(voices[known:]).sum(0), 0.7 * floor
    power += 0.02 * floor + 1e-4 * hearing.typical[band.bins]
    slope = np.zeros((2, *power.shape), np.float32)
    slope[0] = np.maximum(1 - power / fit.power, -30) / len(floor)  # Itakura-Saito
    if trim is not None:
        slope *= _LIKELIHOOD_WEIGHT
        slope += _error_slope(band, fit, trim, voices[talkers], truth.usual_power[talkers, band.bins].sum(1))
    return slope.reshape(2, -1)


def _error_slope(band: Band, fit: Fit, trim: Floats, voices: Spectra, usual: Floats) -> Floats:
    """Each frame's error counts partly in dB, as the promise does, and partly as energy, as the gain does."""
    estimates, trim = fit.voices[:STRANGER], trim[:STRANGER]
    miss = trim * estimates - voices
    error = power_of(miss).sum(1)
    weight = 0.5 / (error + 0.001 * usual) + 0.5 / (0.03 * usual + 0.2 * error)
    weight[power_of(voices).sum(1) < _AUDIBLE * usual] *= 0.3
    miss *= 2 * weight[:, None]
    slope = np.zeros((2, *fit.power.shape), np.float32)
    slope[0, :STRANGER] = (miss.conj() * trim * estimates).real
    slope[1, :STRANGER] = 0.2 * (miss.conj() * estimates).real - 1e-4 * (1 - trim)

    # Voice j is v_j r_j^H Q x, and raising any v_i takes Q R_i Q from Q.
    pull, whitened_pull = np.zeros((2, *fit.whitened.shape), np.complex64)
    for row, index in enumerate(fit.classes[:STRANGER]):
        at_reference = np.zeros_like(pull)
        at_reference[band.shapes.references[index]] = miss[row] * trim[row] * fit.power[row]
        pull += band.shapes.spread(index, at_reference)
    _spatial.spread(fit.precision, pull, whitened_pull)
    for row in range(len(fit.classes)):
        slope[0, row] -= (whitened_pull.conj() * band.image(row)).real.sum(0)
    return slope
