"""A perceptron that remembers its calls, so that it can be told afterwards how each should have come out."""

import numpy as np
from numpy.random import Generator

from micmesh.dsp.units import Floats
from micmesh.dsp.wiener.perceptron import Perceptron


class Tutored(Perceptron):
    def __init__(self, weights: Floats, inputs: int, hidden: int, outputs: int) -> None:
        super().__init__(weights, inputs, hidden, outputs)
        self._gradient = np.zeros_like(weights)
        self._parts = Perceptron(self._gradient, inputs, hidden, outputs)
        self._calls: list[tuple[Floats, ...]] = []

    def __call__(self, inputs: Floats) -> Floats:
        self._calls.append((inputs, *self.layers(inputs)))
        return self._calls[-1][-1]

    def scatter(self, random: Generator) -> None:
        """Draws the hidden layers' first weights. The outputs stay as they are."""
        for layer in self.first, self.second:
            layer[:] = random.normal(0, (1.5 / layer.shape[1]) ** 0.5, layer.shape)

    def blame(self, slope: Floats, last_inputs: int = 0) -> Floats:
        """Backpropagates through the oldest call. Returns the slope at that many of its last inputs."""
        inputs, early, late, _ = self._calls.pop(0)
        at_late = (self.third.T @ slope) * (late > 0)
        at_early = (self.second.T @ at_late) * (early > 0)
        at_early[0] = 0
        self._parts.first += at_early @ inputs.T
        self._parts.second += at_late @ early.T
        self._parts.third += slope @ late.T
        self._parts.direct += slope @ inputs.T
        wanted = slice(len(inputs) - last_inputs, None)
        return self.first[:, wanted].T @ at_early + self.direct[:, wanted].T @ slope

    def take_gradient(self) -> Floats:
        gradient, self._gradient[:] = self._gradient.copy(), 0
        return gradient
