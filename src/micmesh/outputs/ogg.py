"""A source as Opus in Ogg (RFC 7845), in pages short enough for a live listener."""

from fractions import Fraction

import av

from micmesh.common import RATE_HZ, Samples, to_pcm16

_BITS_PER_S = 48_000
_PAGE_US = 60_000


class _Pipe:
    """A file that cannot seek."""

    def __init__(self) -> None:
        self.written = bytearray()

    def write(self, data: bytes) -> None:
        self.written += data


def audio_frame(block: Samples, first_sample: int) -> av.AudioFrame:
    """`block` is (1, sample)."""
    frame = av.AudioFrame.from_ndarray(to_pcm16(block), "s16", "mono")
    frame.sample_rate, frame.pts, frame.time_base = RATE_HZ, first_sample, Fraction(1, RATE_HZ)
    return frame


class OggEncoder:
    def __init__(self) -> None:
        self._pipe = _Pipe()
        self._container = av.open(self._pipe, "w", "ogg", {"page_duration": str(_PAGE_US), "flush_packets": "1"})
        self._stream = self._container.add_stream("libopus", RATE_HZ, layout="mono", bit_rate=_BITS_PER_S)
        self._samples = 0

    def encode(self, block: Samples) -> bytes:
        """The pages that this block completes, if any."""
        self._container.mux(self._stream.encode(audio_frame(block, self._samples)))
        self._samples += block.shape[1]
        pages = bytes(self._pipe.written)
        self._pipe.written.clear()
        return pages

    def close(self) -> None:
        self._container.close()
