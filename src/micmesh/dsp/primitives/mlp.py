"""Multilayer perceptron (MLP): two hidden ReLU layers, and a linear skip connection from the inputs to the outputs."""

import numpy as np

from micmesh.dsp.primitives.units import Floats


class Mlp:
    """Maps (input, case) to (output, case). The first input must be the constant 1, which provides the biases."""

    def __init__(self, weights: Floats, inputs: int, hidden: int, outputs: int) -> None:
        """`weights` is flat, and is not copied."""
        first, second, third, direct = np.split(weights, np.cumsum([inputs, hidden, outputs]) * hidden)
        self.first, self.second = first.reshape(hidden, inputs), second.reshape(hidden, hidden)
        self.third, self.direct = third.reshape(outputs, hidden), direct.reshape(outputs, inputs)

    @staticmethod
    def size(inputs: int, hidden: int, outputs: int) -> int:
        return (inputs + hidden + outputs) * hidden + outputs * inputs

    def __call__(self, inputs: Floats) -> Floats:
        return self.layers(inputs)[-1]

    def layers(self, inputs: Floats) -> tuple[Floats, Floats, Floats]:
        early = self.first @ inputs
        np.maximum(early, 0, out=early)
        early[0] = 1
        late = self.second @ early
        np.maximum(late, 0, out=late)
        return early, late, self.third @ late + self.direct @ inputs
