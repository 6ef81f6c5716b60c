"""The samples of a published frame. A digest covers them and the archive keeps only the coded bytes, so they must be
the same on every processor and in every later version."""

from functools import lru_cache

import numpy as np

from micmesh.dsp.codec.framing import decode_frame

_FULL_SCALE = 32768


@lru_cache(maxsize=256)  # a gateway checks, publishes and stores each frame
def pcm_of(coded: bytes) -> bytes:
    """16-bit little-endian samples, or no bytes for silence. Raises ValueError if it is not a coded frame."""
    if not coded:
        return b""
    whole = np.rint(decode_frame(coded, np.float64) * _FULL_SCALE).clip(-_FULL_SCALE, _FULL_SCALE - 1).astype("<i2")
    return whole.tobytes() if whole.any() else b""
