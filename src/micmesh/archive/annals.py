"""The register's entries of all of a room's meetings, so that even an early one expires if a folder lacks it.

They are kept apart from the rules, in volumes that only the proxy reads. A meeting's id decides its volume.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable

import msgspec

from micmesh.archive.register import Entry, newest
from micmesh.archive.union import ArchiveUnreachableError, Union
from micmesh.common import MALFORMED

_VOLUMES = 16
_IN_A_VOLUME = 4096  # entries
_MOST_BYTES = 900_000  # which fit one message to a server


async def exchange(union: Union, entries: Iterable[Entry]) -> list[Entry]:
    """Returns all that have been noted, once a majority of the servers has those too."""
    volumes = defaultdict[int, list[Entry]](list)
    for entry in entries:
        volumes[zlib.crc32(entry.meeting.encode()) % _VOLUMES].append(entry)
    return [it for at in range(_VOLUMES) for it in await _exchange(union, f"annals.{at}", volumes[at])]


async def _exchange(union: Union, name: str, entries: list[Entry]) -> tuple[Entry, ...]:
    held = await union.ask(lambda replica: replica.get_note(name))
    merged = newest([*entries, *(it for packed in set(held.values()) for it in _unpacked(packed))], _IN_A_VOLUME)
    while len(packed := msgspec.msgpack.encode(merged) if merged else b"") > _MOST_BYTES:
        merged = merged[1 + len(merged) // 16 :]
    taken = [it == packed or bool(await union.replicas[server].put_note(name, packed)) for server, it in held.items()]
    if sum(taken) < union.majority:
        raise ArchiveUnreachableError("too few archive servers took the change")
    return merged


def _unpacked(packed: bytes) -> list[Entry]:
    try:
        return msgspec.msgpack.decode(packed, type=list[Entry])[-_IN_A_VOLUME:]
    except MALFORMED:
        return []
