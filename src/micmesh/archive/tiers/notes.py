"""What a mover keeps in the NATS beside it, and how that server's failures become its own."""

import zlib
from contextlib import suppress
from typing import TypeVar

import msgspec

from micmesh.archive.replica import Replica
from micmesh.archive.tiers.store import StoreError
from micmesh.common import MALFORMED

T = TypeVar("T")

NATS_IS_SILENT = "NATS does not answer its mover"


class RefusedError(StoreError):
    """NATS answers, but takes no writes."""


def sure(answer: T | None) -> T:
    if answer is None:
        raise StoreError(NATS_IS_SILENT)
    return answer


def taken(answer: bool | None) -> None:
    if not sure(answer):
        raise RefusedError("NATS refuses its mover's writes; its disk may be full")


def packed(value: object) -> bytes:
    """zlib is for its checksum."""
    return zlib.compress(msgspec.msgpack.encode(value))


def unpacked(note: bytes, kind: type[T]) -> T | None:
    """None if it is missing or damaged."""
    with suppress(zlib.error, *MALFORMED):
        return msgspec.msgpack.decode(zlib.decompress(note), type=kind)
    return None


async def note_the_day(replica: Replica, day: int) -> None:
    """So that readers and erasers come to it."""
    if day not in sure(await replica.days()):
        taken(await replica.put_note(f"days.{day}", b""))
