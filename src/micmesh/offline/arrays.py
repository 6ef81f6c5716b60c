"""Checks the sound that a caller hands to `separate` or to `Pipeline`. What is wrong is a ValueError that says so."""

import numpy as np
from numpy.typing import ArrayLike

from micmesh.dsp.primitives.units import Samples
from micmesh.offline.recording import MOST_RECORDINGS

_RATES_HZ = range(8_000, 192_001)


def whole_rate(rate_hz: float) -> int:
    if rate_hz not in _RATES_HZ:
        raise ValueError(f"rate_hz must be a whole number from {_RATES_HZ[0]} to {_RATES_HZ[-1]}, not {rate_hz!r}")
    return int(rate_hz)


def as_samples(sound: ArrayLike) -> Samples:
    """Whole numbers are taken as PCM, and scaled so that full scale is 1."""
    array = np.asarray(sound)
    if array.dtype.kind not in "iuf":
        raise ValueError(f"samples must be real numbers, not {array.dtype}")
    samples = array.astype(np.float32, copy=False)
    if array.dtype.kind != "f":
        samples = samples / np.float32(2 ** (8 * array.itemsize - 1)) - (array.dtype.kind == "u")
    if not np.isfinite(samples).all():
        raise ValueError("some samples are NaN or infinite; put zeros where a microphone recorded nothing")
    return samples


def require_microphones(shape: tuple[int, ...]) -> None:
    """`shape` is meant to be (microphone, sample)."""
    if len(shape) == 2 and shape[0] > MOST_RECORDINGS >= shape[1]:
        raise ValueError(f"the shape {shape} looks like (sample, microphone); give its transpose, as in `sound.T`")
    if len(shape) != 2 or not 2 <= shape[0] <= MOST_RECORDINGS:
        raise ValueError(
            f"talkers are told apart by where they are, which takes 2 to {MOST_RECORDINGS} microphones as "
            f"(microphone, sample), and this has the shape {shape}"
        )
