"""Continues a sound by linear prediction, with Burg's method (1975), whose filter is always stable."""

import numpy as np

from micmesh.dsp.primitives._samples import predict
from micmesh.dsp.primitives.units import Samples


def continued(known: Samples, length: int) -> Samples:
    """`known`, and then what it predicts, up to that length."""
    samples = np.empty(length, np.float32)
    samples[: len(known)] = known
    predict(samples, len(known))
    return samples
