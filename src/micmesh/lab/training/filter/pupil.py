"""A Wiener filter that can be told the truth about the frame that it has just separated, and say how to do better.

Gradients reach back through one solve of the model and no further: not into earlier frames, nor into the shapes.
"""

import numpy as np

from micmesh.dsp.mwf.band import Band, Span
from micmesh.dsp.mwf.covariances import Fit
from micmesh.dsp.mwf.features import BIN_FEATURES
from micmesh.dsp.mwf.features_reference import describe
from micmesh.dsp.mwf.filter import LOW, WienerFilter, nets_from
from micmesh.dsp.mwf.vad import LOGIT_SCALE, LOGITS
from micmesh.dsp.primitives.mlp import Mlp
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.training.filter.losses import Truth, presence_targets, refiner_slope


class _Tutored(Mlp):
    def __init__(self, weights: Floats, inputs: int, hidden: int, outputs: int) -> None:
        super().__init__(weights, inputs, hidden, outputs)
        self.gradient = np.zeros_like(weights)
        self._parts = Mlp(self.gradient, inputs, hidden, outputs)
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
        return self.first[:, BIN_FEATURES:].T @ at_early + self.direct[:, BIN_FEATURES:].T @ slope


class _WatchedBand(Band):
    def __init__(self, span: Span) -> None:
        super().__init__(span)
        self.rounds: list[tuple[Mlp, Fit, Floats]] = []

    def refine(self, net: Mlp, opinions: Floats, last: bool) -> Floats:
        trim = super().refine(net, opinions, last)
        self.rounds.append((net, self.fit, trim))
        return trim

    def _consult(self, net: Mlp, opinions: Floats) -> tuple[Floats, Floats]:
        """In numpy, since the native loop keeps neither the cues nor the hidden layers."""
        cues, power = describe(self.fit.power, self.fit.voices, self.fit.figures, *self._view, opinions)
        return net(cues.reshape(len(cues), -1)).reshape(-1, *power.shape), power


class Pupil(WienerFilter):
    def __init__(self, weights: Floats, high: Span) -> None:
        nets = nets_from(weights, _Tutored)
        self._watched = _WatchedBand(LOW), _WatchedBand(high)
        super().__init__(nets, self._watched, sleeps=False)
        self._tutored = [net for net in nets if isinstance(net, _Tutored)]

    def correct(self, truth: Truth) -> None:
        """Adds the latest frame's losses to the gradient. Call it after every `separate`."""
        assert self.hearing is not None
        targets, weights = presence_targets(truth, self.hearing, self.bands[0])
        at_opinions = np.zeros((LOGITS, targets.shape[1]), np.float32)
        for band in self._watched:
            for net, fit, trims in band.rounds:
                assert isinstance(net, _Tutored)
                last = net in (self._nets.second_low, self._nets.second_high)
                at_inputs = net.blame(refiner_slope(band, fit, trims if last else None, truth, self.hearing))
                at_opinions[:, fit.classes] += LOGIT_SCALE * at_inputs.reshape(-1, *fit.power.shape).sum(2)
            band.rounds.clear()
        at_opinions[:2] = weights * (np.array([self.presence.audible, self.presence.activity]) - targets)
        self._tutored[0].blame(at_opinions)

    def take_gradients(self) -> list[Floats]:
        """One for each net."""
        gradients = [net.gradient.copy() for net in self._tutored]
        for net in self._tutored:
            net.gradient[:] = 0
        return [*gradients]
