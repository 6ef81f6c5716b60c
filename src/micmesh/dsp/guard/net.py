"""Small fully connected nets, several side by side."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import Floats


class Layer(NamedTuple):
    weights: Floats  # (net, input, output)
    biases: Floats  # (net, 1, output)


def activations(layers: Sequence[Layer], features: Floats) -> list[Floats]:
    """From features (frame, feature): the input of each layer, then the output, (net, frame, output)."""
    flow = [features]
    for layer in layers:
        summed = flow[-1] @ layer.weights + layer.biases
        flow.append(summed if layer is layers[-1] else np.maximum(summed, 0))
    return flow
