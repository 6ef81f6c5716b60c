"""An object: one slot's segments, encrypted, under a name that tells what is in it and is never used again.

Its bytes are the length of its index, the index, and the chunks. Each of those is sealed by itself with AES-GCM, and
bound to its place and to the object's path. So a page can be read alone, and damage costs only the chunk that it hits.
"""

import os
import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from micmesh.archive.segment import Label, Segment
from micmesh.archive.tiers.slots import Slot, counts_of, digest_of, mask_of

HEAD_BYTES = 4
CHUNK_BYTES = 1 << 20
_NONCE_BYTES = 12
_NAME = re.compile(
    r"([0-9]+)_([a-z0-9]+)_([0-9]+)_([a-f0-9]+)_((?:[0-9]+-){15}[0-9]+)_([a-f0-9]+)_([a-f0-9]+)_([a-f0-9]+)"
)


class Name(NamedTuple):
    """Within a slot, an object is only ever replaced by one whose name is greater."""

    slot: Slot
    generation: int
    nonce: str
    counts: tuple[int, ...]  # of the segments in each page
    digest: str  # of the segments' names, which erasing does not change
    erased: str  # a digest of the erasures that were applied to it
    key: str  # the id of its key

    @staticmethod
    def draw(slot: Slot, generation: int, labels: Sequence[Label], erased: str, key: str) -> "Name":
        counts, digest = counts_of(it.page for it in labels), digest_of(b"".join(sorted(it.name for it in labels)))
        return Name(slot, generation, os.urandom(8).hex(), counts, digest, erased, key)

    @staticmethod
    def parse(text: str) -> "Name | None":
        if not (it := _NAME.fullmatch(text)):
            return None
        return Name(Slot(int(it[1]), it[2]), int(it[3]), it[4], tuple(map(int, it[5].split("-"))), it[6], it[7], it[8])

    @property
    def mask(self) -> int:
        return mask_of(page for page, count in enumerate(self.counts) if count)

    def __str__(self) -> str:
        counts = "-".join(map(str, self.counts))
        return "_".join(map(str, (*self.slot, self.generation, self.nonce, counts, self.digest, self.erased, self.key)))


class Chunk(NamedTuple):
    """An entry of the index: some segments of one page."""

    first: int  # the position of the first, among all the object's segments
    start: int  # in bytes, after the index
    stop: int
    labels: list[Label]


class Keys:
    """The last one seals, and all of them open."""

    def __init__(self, keys: Sequence[bytes]) -> None:
        self.current, self.every = digest_of(keys[-1]), set[bytes]()
        self.add(keys)

    def add(self, keys: Iterable[bytes]) -> None:
        self.every.update(keys)
        self._ciphers = {digest_of(key): AESGCM(key) for key in self.every}

    def __contains__(self, id: str) -> bool:
        return id in self._ciphers

    def seal(self, value: object, place: str) -> bytes:
        nonce = os.urandom(_NONCE_BYTES)
        return nonce + self._ciphers[self.current].encrypt(nonce, msgspec.msgpack.encode(value), place.encode())

    def open(self, id: str, sealed: bytes, place: str) -> bytes | None:
        """None if it is damaged, or belongs elsewhere."""
        with suppress(InvalidTag, ValueError):
            return self._ciphers[id].decrypt(sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], place.encode())
        return None


def pack(keys: Keys, path: str, segments: Iterable[Segment]) -> bytes:
    groups, size = list[list[Segment]](), 0
    for it in sorted(segments, key=lambda it: (it.label.page, it.label.latest, it.label.name)):
        if not groups or groups[-1][0].label.page != it.label.page or size + len(it.body) > CHUNK_BYTES:
            groups.append([])
            size = 0
        groups[-1].append(it)
        size += len(it.body)
    chunks, parts, position, start = list[Chunk](), list[bytes](), 0, 0
    for group in groups:
        parts.append(keys.seal([it.body for it in group], f"{path} {position}"))
        chunks.append(Chunk(position, start, start + len(parts[-1]), [it.label for it in group]))
        position, start = position + len(group), chunks[-1].stop
    index = keys.seal(chunks, path)
    return b"".join([len(index).to_bytes(HEAD_BYTES), index, *parts])


def index_stop(head: bytes) -> int:
    return HEAD_BYTES + int.from_bytes(head[:HEAD_BYTES])


def open_index(keys: Keys, name: Name, path: str, data: bytes) -> list[Chunk]:
    """From an object's first bytes. Its offsets then count from the object's start. It is empty if it is damaged."""
    stop = index_stop(data)
    packed = keys.open(name.key, data[HEAD_BYTES:stop], path)
    chunks = msgspec.msgpack.decode(packed, type=list[Chunk]) if packed else []
    return [it._replace(start=stop + it.start, stop=stop + it.stop) for it in chunks]


def open_chunk(keys: Keys, name: Name, path: str, chunk: Chunk, sealed: bytes) -> list[Segment]:
    """It is empty if it is damaged."""
    packed = keys.open(name.key, sealed, f"{path} {chunk.first}")
    return [*map(Segment, chunk.labels, msgspec.msgpack.decode(packed, type=list[bytes]))] if packed else []
