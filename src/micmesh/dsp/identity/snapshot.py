"""A talker as bytes, so that the next coordinator knows them."""

from typing import NamedTuple, Self

import numpy as np

from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.speaker.scoring import Voiceprint

_PACKED = np.dtype([("last_stream", "<u8"), ("track", "<u8"), ("seconds", "<u2"), ("mean", "i1", DIMENSIONS)])
_STEPS = 300  # of a byte, for 1 in an embedding. Hardly any part of a unit vector is above 0.4.
_SERIALS = 2**53


class Snapshot(NamedTuple):
    first_stream: int  # their name, which is sent beside the bytes
    last_stream: int
    track: int  # 0 if they have no place
    voiceprint: Voiceprint

    def encode(self) -> bytes:
        seconds = float(self.voiceprint.seconds)
        mean = np.round(self.voiceprint.sums[:-1] * _STEPS / max(seconds, 0.1)).clip(-127, 127)
        return np.array((self.last_stream, self.track, min(round(seconds), 2**16 - 1), mean), _PACKED).tobytes()

    @classmethod
    def decode(cls, first_stream: int, data: bytes) -> Self | None:
        if len(data) != _PACKED.itemsize:
            return None
        last_stream, track, seconds, mean = np.frombuffer(data, _PACKED)[0].item()
        return cls(first_stream, last_stream % _SERIALS, track % _SERIALS, Voiceprint.of(mean / _STEPS, seconds))
