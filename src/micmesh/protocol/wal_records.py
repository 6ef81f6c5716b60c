"""Records of a keeper's write-ahead log. Each has a CRC, and a magic number to find it by after damage before it."""

import hashlib
import struct
import zlib
from collections.abc import Iterator

import msgspec

from micmesh.protocol.messages import FrameVersion

_MAGIC = b"\xc1mm1"
_HEADER = struct.Struct(">4sHI")  # magic, length of the body, its CRC-32
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(FrameVersion).decode


def pack(version: FrameVersion) -> bytes:
    body = _encode(version)
    return _HEADER.pack(_MAGIC, len(body), zlib.crc32(body)) + body


def parse(data: bytes) -> Iterator[FrameVersion]:
    """Every record that is whole. Torn and damaged ones are passed over."""
    start = data.find(_MAGIC)
    while 0 <= start <= len(data) - _HEADER.size:
        _, length, checksum = _HEADER.unpack_from(data, start)
        end = start + _HEADER.size + length
        body = data[start + _HEADER.size : end]
        if body and zlib.crc32(body) == checksum:
            yield _decode(body)
        else:
            end = start + 1
        start = data.find(_MAGIC, end)


def size_on_air(version: FrameVersion) -> int:
    return len(_encode(version))


def audio_hash(coded: bytes) -> int:
    """A 64-bit hash of coded audio, never 0."""
    return int.from_bytes(hashlib.sha256(coded).digest()[:8]) | 1
