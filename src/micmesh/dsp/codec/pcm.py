"""The samples of a published frame. A digest covers them and the archive keeps only the coded bytes, so they must be
the same on every processor and in every later version."""

from functools import lru_cache

from micmesh.dsp.codec import _codec


@lru_cache(maxsize=256)  # a gateway checks, publishes and stores each frame
def pcm_of(coded: bytes) -> bytes:
    """16-bit little-endian samples, or no bytes for silence. Raises ValueError if it is not a coded frame."""
    return _codec.pcm(coded) if coded else b""
