"""Choices as they lie on a keeper's disk. Each is checksummed and can be found again after damage before it."""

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


def pack(choice: FrameVersion) -> bytes:
    body = _encode(choice)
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


def size_on_air(choice: FrameVersion) -> int:
    return len(_encode(choice))


def mark(coded: bytes) -> int:
    """Names coded audio in 64 bits, never 0."""
    return int.from_bytes(hashlib.sha256(coded).digest()[:8]) | 1
