"""The sample rate and array types of a scene. They are stated here so that the checker imports nothing of the nodes."""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

RATE_HZ = 16_000

Samples: TypeAlias = NDArray[np.float32]  # full scale is 1
Floats: TypeAlias = NDArray[np.float64]
