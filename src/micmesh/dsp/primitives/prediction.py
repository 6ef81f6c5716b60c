"""Continues a sound by linear prediction, with Burg's method (1975), whose filter is always stable."""

import numpy as np

from micmesh.dsp.primitives.units import Samples

_ORDER = 32


def continued(known: Samples, length: int) -> Samples:
    """`known`, and then what it predicts, up to that length."""
    forward, backward, taps = known[1:].astype(float), known[:-1].astype(float), np.ones(1)
    for _ in range(_ORDER):
        reflection = -2 * (forward @ backward) / (forward @ forward + backward @ backward + 1e-20)
        taps = np.append(taps, 0) + reflection * np.append(0, taps[::-1])
        forward, backward = (forward + reflection * backward)[1:], (backward + reflection * forward)[:-1]
    samples, weights = np.pad(known.astype(float), (0, length - len(known))), -taps[:0:-1]
    for at in range(len(known), length):
        samples[at] = weights @ samples[at - _ORDER : at]
    return samples.astype(np.float32)
