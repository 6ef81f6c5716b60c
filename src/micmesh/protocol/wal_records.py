"""Records of a write-ahead log. Each has a CRC, and a magic number to find it by after damage before it."""

import hashlib
import struct
import zlib
from collections.abc import Iterator

import msgspec

from micmesh.protocol.messages import FrameRecord

_MAGIC = b"\xc1mm2"
_HEADER = struct.Struct(">4sHI")  # magic, length of the body, its CRC-32
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(FrameRecord).decode


def pack(record: FrameRecord) -> bytes:
    body = _encode(record)
    return _HEADER.pack(_MAGIC, len(body), zlib.crc32(body)) + body


def parse(data: bytes) -> Iterator[FrameRecord]:
    """Every record that is whole. Torn and damaged ones are passed over."""
    return (record for _, record in scan(data))


def scan(data: bytes | bytearray, start: int = 0) -> Iterator[tuple[int, FrameRecord]]:
    """As `parse`, from an offset on, and with the offset of each record."""
    start = data.find(_MAGIC, start)
    while 0 <= start <= len(data) - _HEADER.size:
        _, length, checksum = _HEADER.unpack_from(data, start)
        end = start + _HEADER.size + length
        body = data[start + _HEADER.size : end]
        if body and zlib.crc32(body) == checksum:
            yield start, _decode(body)
        else:
            end = start + 1
        start = data.find(_MAGIC, end)


def size_on_air(record: FrameRecord) -> int:
    return len(_encode(record))


def audio_hash(coded: bytes) -> int:
    """A 64-bit hash of coded audio, never 0."""
    return int.from_bytes(hashlib.sha256(coded).digest()[:8]) | 1
