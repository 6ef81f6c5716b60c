"""The sample rate and array types of sound in a room, stated apart from `dsp` so that the checker can share them."""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

RATE_HZ = 16_000
SPEED_M_S = 343.0

Samples: TypeAlias = NDArray[np.float32]  # full scale is 1
Floats: TypeAlias = NDArray[np.float64]
Point: TypeAlias = tuple[float, float, float]  # metres from a corner of the floor; the last is height


def to_pcm16(samples: Samples) -> NDArray[np.int16]:
    """What a 16-bit converter makes of the samples."""
    return np.rint(samples * 32768).clip(-32768, 32767).astype(np.int16)
