"""Enrolment's messages. They travel in the clear on groups that all rooms share, since a new node has no room key."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from micmesh.protocol.plan import Serial
from micmesh.protocol.security.identity import Identity, fingerprint
from micmesh.protocol.security.roster import NodeName, PublicKey, Roster, verified
from micmesh.protocol.station import Arrival, Send

TO_GATEWAYS, TO_NODES = 0, 1  # topics
HELLO_EVERY_S = 5.0

_PART_BYTES = 1300
_MOST_PARTS = 128
_ROSTERS_AT_ONCE = 8

Fingerprint: TypeAlias = Annotated[str, Meta(max_length=16)]


class Hello(Struct, array_like=True, frozen=True, tag=0):
    """A node announces itself, whether or not it is in a room."""

    public_key: PublicKey
    name: NodeName
    version: Annotated[str, Meta(max_length=32)]
    battery_percent: Annotated[int, Meta(ge=0, le=100)] | None
    gateway: Fingerprint | None  # the only one whose rosters it takes; None if it has never been in a room
    serial: Serial  # of the roster that it holds from that gateway
    challenge: Serial
    mac: bytes = b""


class Identify(Struct, array_like=True, frozen=True, tag=1):
    """Asks a node to blink or beep."""

    node: Fingerprint
    challenge: Serial  # from its last `Hello`
    mac: bytes = b""


class RosterPart(Struct, array_like=True, frozen=True, tag=2):
    gateway: Fingerprint
    serial: Serial
    index: Annotated[int, Meta(ge=0, lt=_MOST_PARTS)]
    count: Annotated[int, Meta(ge=1, le=_MOST_PARTS)]
    data: bytes


class RosterRequest(Struct, array_like=True, frozen=True, tag=3):
    """A gateway has come back with an old roster, or none, and asks this node for the newer one."""

    node: Fingerprint


LobbyMessage: TypeAlias = Hello | Identify | RosterPart | RosterRequest
_decode = msgspec.msgpack.Decoder(LobbyMessage).decode


def encoded(message: LobbyMessage) -> Send:
    return Send(TO_GATEWAYS if isinstance(message, Hello) else TO_NODES, msgspec.msgpack.encode(message))


def decoded(arrivals: Iterable[Arrival]) -> Iterator[LobbyMessage]:
    for arrival in arrivals:
        with suppress(msgspec.DecodeError, ValueError):
            yield _decode(arrival.datagram)


def mac_of(message: Hello | Identify, me: Identity, peer: bytes) -> bytes:
    try:
        return me.derive_shared(peer, b"lobby" + msgspec.msgpack.encode(replace(message, mac=b"")))[:8]
    except ValueError:
        return me.derive(b"no such peer")[:8]


def parts_of(roster: Roster, signed: bytes) -> list[RosterPart]:
    pieces = [signed[start : start + _PART_BYTES] for start in range(0, len(signed), _PART_BYTES)]
    return [RosterPart(fingerprint(roster.gateway), roster.serial, n, len(pieces), it) for n, it in enumerate(pieces)]


class Reassembler:
    def __init__(self) -> None:
        self._parts: dict[tuple[str, int, int], dict[int, bytes]] = {}

    def add(self, part: RosterPart) -> tuple[Roster, bytes] | None:
        """The roster and its signed form, once all its parts have come and its signature holds."""
        name = part.gateway, part.serial, part.count
        parts = self._parts[name] = self._parts.pop(name, {}) | {part.index: part.data}
        if len(self._parts) > _ROSTERS_AT_ONCE:
            del self._parts[next(iter(self._parts))]
        if len(parts) < part.count:
            return None
        signed = b"".join(data for _, data in sorted(self._parts.pop(name).items()))
        return (roster, signed) if (roster := verified(signed)) else None
