"""A Wiener filter that can be told the truth about the frame that it has just separated, and say how to do better.

Gradients reach back through one solve of the model and no further: not into earlier frames, nor into the shapes.
"""

from collections.abc import Sequence

import numpy as np

from micmesh.dsp.band import BIN_CUES, Band
from micmesh.dsp.perceptron import Perceptron
from micmesh.dsp.presence import OPINION_SCALE, OPINIONS
from micmesh.dsp.shapes import Fit
from micmesh.dsp.units import Floats
from micmesh.dsp.wiener import WienerFilter, nets_from
from micmesh.lab.filter_training.losses import Truth, presence_targets, refiner_slope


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
        targets, weights = presence_targets(truth, hearing, low)
        judge, first_refiner, second_refiner, upper_refiner = self._tutored
        at_opinions = np.zeros((OPINIONS, targets.shape[1]), np.float32)
        for refiner, (fit, trim) in zip((first_refiner, second_refiner), low.rounds, strict=False):
            at_inputs = refiner.blame(
                refiner_slope(low, fit, trim if refiner is second_refiner else None, truth, hearing)
            )
            at_opinions[:, fit.classes] += OPINION_SCALE * at_inputs.reshape(-1, *fit.power.shape).sum(2)
        at_opinions[:2] = weights * (np.array([self.presence.audible, self.presence.activity]) - targets)
        judge.blame(at_opinions)
        for band in upper:
            for fit, trim in band.rounds:
                upper_refiner.blame(refiner_slope(band, fit, trim, truth, hearing))
        for band in self._watched:
            band.rounds.clear()

    def take_gradients(self) -> list[Floats]:
        """One for each net."""
        gradients = [net.gradient.copy() for net in self._tutored]
        for net in self._tutored:
            net.gradient[:] = 0
        return [*gradients]
