"""What is stored in a room's log, and the one exchange by which a gateway adds to it."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
from msgspec import Struct

from micmesh.events import Event, SameTalker
from micmesh.tombstones import Tombstone

LINKS_REMEMBERED = 256


class Extent(Struct, array_like=True, frozen=True):
    """How much of a stream is in the log."""

    began_at: float  # `captured_at` of its first frame
    frames: int
    ended: bool


class Batch(Struct, frozen=True):
    at: float  # Unix time; no event in the batch was published later
    events: tuple[Event, ...]  # each frame comes before its `saved`
    streams: dict[str, Extent]  # up to and with this batch: every open stream, and the last few hundred that ended
    checkpoint: bytes  # all that the next gateway needs of this batch and those before it; readers ignore it
    links: tuple[SameTalker, ...] = ()  # the last `LINKS_REMEMBERED`, up to and with this batch


@dataclass(frozen=True, slots=True)
class AppendRequest:
    """Compare-and-set: appends a batch only if the log still ends at position `after`. With no batch it only asks."""

    batch: Batch | None = None
    after: int = 0
    confirmed: int | None = None  # the position that the log is known to have reached
    is_hearsay: bool = False  # `confirmed` is from the nodes, so the log may have gone a little further
    may_be_new: bool = False  # the nodes know of no log, so a majority with no trace of the room may begin one


@dataclass(frozen=True, slots=True)
class LogHead:
    """How the log ended after a request: with the request's batch if it was appended."""

    position: int  # counts from 1; 0 is an empty log
    batch: Batch | None
    tombstones: tuple[Tombstone, ...] = ()  # all that has been deleted from the room, or has expired


@dataclass(frozen=True, slots=True)
class Tail:
    """The last batches of a log."""

    batches: Sequence[Batch] = ()
    before: Batch | None = None  # the one that they follow, unless they are all that there are


@dataclass(frozen=True, slots=True)
class NoAnswer:
    """The batch may or may not have been appended.

    Nor need the log be the same one any more: if it was lost and filled again, a position names another batch. So the
    next request should only ask.
    """


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Batch).decode


def pack(batch: Batch) -> bytes:
    """Compressed mostly for the sake of zlib's checksum."""
    return zlib.compress(_encode(batch), 1)


def unpack(packed: bytes) -> Batch:
    try:
        return _decode(zlib.decompress(packed))
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(f"a damaged batch: {error}") from error
