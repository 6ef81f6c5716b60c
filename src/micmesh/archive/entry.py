"""A batch as a replica stores it: numbered, checksummed, and chained to the one before by a hash."""

import hashlib
import struct
import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace

import msgspec

from micmesh.archive.log import Batch, pack, unpack
from micmesh.events import Frame, Gap
from micmesh.tombstones import Tombstone, redact

PAGE = 16  # positions that share a subject on the servers, and are read together
_HEADER = struct.Struct(">Q8s8s8sddI")
_CRC_BYTES = 4


@dataclass(frozen=True, slots=True)
class Entry:
    position: int
    id: bytes  # a hash of the batch as it was appended, and of `parent`; erasing frames does not change it
    parent: bytes  # the id of the entry before
    origin: bytes  # the id of the log's first entry, which tells one log from another
    earliest: float  # no frame in it was captured before this, or after `at`
    at: float
    erased: int  # frames; of two copies, the one with more erased is the later
    packed: bytes

    @staticmethod
    def after(head: "Entry | None", batch: Batch) -> "Entry":
        packed, parent = pack(batch), head.id if head else bytes(8)
        name = hashlib.blake2b(parent + packed, digest_size=8).digest()
        earliest = min((it.captured_at for it in batch.events if isinstance(it, Frame)), default=batch.at)
        return Entry(position_of(head) + 1, name, parent, head.origin if head else name, earliest, batch.at, 0, packed)

    @staticmethod
    def decode(data: bytes) -> "Entry | None":
        """None if it is damaged."""
        body = data[_CRC_BYTES:]
        if len(body) < _HEADER.size or zlib.crc32(body) != int.from_bytes(data[:_CRC_BYTES]):
            return None
        position, name, parent, origin, earliest, at, erased = _HEADER.unpack_from(body)
        return Entry(position, name, parent, origin, earliest, at, erased, body[_HEADER.size :])

    def encode(self) -> bytes:
        header = _HEADER.pack(self.position, self.id, self.parent, self.origin, self.earliest, self.at, self.erased)
        return zlib.crc32(header + self.packed).to_bytes(_CRC_BYTES) + header + self.packed

    @property
    def page(self) -> int:
        return self.position // PAGE

    def batch(self) -> Batch:
        return unpack(self.packed)

    def redacted(self, tombstones: Sequence[Tombstone]) -> "Entry":
        if not (near := [it for it in tombstones if it.overlaps(self.earliest, self.at + 1)]):
            return self
        batch = self.batch()
        if (events := redact(batch.events, near)) == batch.events:
            return self
        erased = sum(isinstance(event, Gap) for event in events)
        return replace(self, erased=erased, packed=pack(msgspec.structs.replace(batch, events=events)))


def position_of(entry: Entry | None) -> int:
    return entry.position if entry else 0
