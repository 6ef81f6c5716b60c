"""Fits one small net by Adam. The nets are small enough that numpy is all the framework they need."""

from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.guard.net import Layer, activations
from micmesh.dsp.primitives.units import Floats

Rows: TypeAlias = NDArray[np.integer]
Slope: TypeAlias = Callable[[Floats, Rows], Floats]  # of the loss, at these outputs for these rows

_BATCH = 1024
_PEAK_RATE = 3e-3
_DECAY = 0.1
_BLUR = 0.05  # noise on the features, in standard deviations: no verdict may hang on their fine detail


def fit(features: Floats, rows: Rows, sizes: Sequence[int], slope: Slope, epochs: int, seed: int) -> list[Layer]:
    """Learns from these rows. The net that comes back takes the features as they are, unscaled."""
    random = np.random.default_rng(seed)
    sample = features[random.choice(rows, 100_000)].astype(np.float32)
    mean, spread = sample.mean(0), sample.std(0) + 0.05
    layers = [
        Layer(random.standard_normal((1, ins, outs), np.float32) / ins**0.5, np.zeros((1, 1, outs), np.float32))
        for ins, outs in pairwise([features.shape[1], *sizes])
    ]
    parts = [part for layer in layers for part in layer]
    means, squares = ([np.zeros_like(part) for part in parts] for _ in range(2))
    blur = _BLUR * random.standard_normal((16 * _BATCH, features.shape[1]), np.float32)
    steps = epochs * max(len(rows) // _BATCH, 1)
    for step in range(steps):
        batch, first = random.choice(rows, _BATCH), random.integers(15 * _BATCH)
        flow = activations(layers, (features[batch].astype(np.float32) - mean) / spread + blur[first : first + _BATCH])
        gradients = _backward(layers, flow, slope(flow[-1][0], batch).astype(np.float32) / _BATCH)
        rate = _PEAK_RATE * min(step / 200, 1) * (1 - step / steps)
        for part, gradient, running, square in zip(parts, gradients, means, squares, strict=True):
            running += 0.1 * (gradient - running)
            square += max(0.002, 1 / (step + 1)) * (gradient * gradient - square)
            part -= rate * (running / (np.sqrt(square) + 1e-8) + _DECAY * part)
    weights, biases = layers[0]
    return [Layer(weights / spread[:, None], biases - (mean / spread) @ weights), *layers[1:]]


def _backward(layers: Sequence[Layer], flow: Sequence[Floats], slope: Floats) -> list[Floats]:
    gradients: list[Floats] = []
    for index in reversed(range(len(layers))):
        fed = flow[index].reshape(len(slope), -1)
        gradients = [fed.T @ slope, slope.sum(0), *gradients]
        if index:
            slope = (slope @ layers[index].weights[0].T) * (fed > 0)
    return gradients
