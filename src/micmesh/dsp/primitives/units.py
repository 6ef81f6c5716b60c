"""The sizes and array types that all signal processing shares.

Room time is cut into slots of 64 ms: slot n is room samples [1024 n, 1024 (n + 1)). A block is one slot of audio.
"""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

RATE_HZ = 16_000
BLOCK = 1024
SLOT_S = BLOCK / RATE_HZ
FRAME_OFFSET = BLOCK // 2  # a stream's frame n starts this far into slot n

Samples: TypeAlias = NDArray[np.float32]  # full scale is 1
Spectra: TypeAlias = NDArray[np.complex64]
Floats: TypeAlias = NDArray[np.floating]
