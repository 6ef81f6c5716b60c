"""Enrolment's messages. They travel in the clear on groups that all rooms share, since a new node has no room key."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from micmesh.protocol.messages.wire import MALFORMED
from micmesh.protocol.plan import Serial
from micmesh.protocol.security.identity import Identity, is_signed_by
from micmesh.protocol.security.roster import NodeName, PublicKey, Roster, RosterPart, joined
from micmesh.protocol.station import Arrival, Send

TO_GATEWAYS, TO_NODES = 0, 1  # topics
HELLO_EVERY_S = 5.0

_GATEWAYS_AT_ONCE = 64  # only a new node takes parts from more than one
_ROSTERS_AT_ONCE = 3  # of each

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
    signature: bytes = b""

    @property
    def statement(self) -> bytes:
        return b"hello" + msgspec.msgpack.encode(replace(self, signature=b""))

    def is_genuine(self) -> bool:
        return is_signed_by(self.public_key, self.signature, self.statement)


class Identify(Struct, array_like=True, frozen=True, tag=1):
    """Asks a node to blink or beep."""

    node: Fingerprint
    challenge: Serial  # from its last `Hello`
    mac: bytes = b""


class RosterRequest(Struct, array_like=True, frozen=True, tag=3):
    """A gateway has come back with an old roster, or none, and asks its nodes for a newer one."""

    gateway: Fingerprint
    serial: Serial  # of the one that it has


LobbyMessage: TypeAlias = Hello | Identify | RosterPart | RosterRequest
_decode = msgspec.msgpack.Decoder(LobbyMessage).decode


def encoded(message: LobbyMessage) -> Send:
    return Send(TO_GATEWAYS if isinstance(message, Hello) else TO_NODES, msgspec.msgpack.encode(message))


def decoded(arrivals: Iterable[Arrival]) -> Iterator[LobbyMessage]:
    for arrival in arrivals:
        with suppress(*MALFORMED):
            yield _decode(arrival.datagram)


def mac_of(message: Identify, me: Identity, peer: bytes) -> bytes:
    try:
        return me.derive_shared(peer, b"lobby" + msgspec.msgpack.encode(replace(message, mac=b"")))[:8]
    except ValueError:
        return me.derive(b"no such peer")[:8]


class Reassembler:
    """Gathers parts that are genuine. It keeps each gateway's newest, so replaying old ones crowds nothing out."""

    def __init__(self) -> None:
        self._gateways: dict[bytes, dict[tuple[int, bytes], dict[int, RosterPart]]] = {}

    def add(self, part: RosterPart) -> tuple[Roster, bytes] | None:
        """The roster and its signed form, once all its parts have come."""
        rosters = self._gateways[part.gateway] = self._gateways.pop(part.gateway, {})
        if len(self._gateways) > _GATEWAYS_AT_ONCE:
            del self._gateways[next(iter(self._gateways))]
        by_index = rosters.setdefault((part.serial, part.digest), {})
        by_index[part.index] = part
        if len(rosters) > _ROSTERS_AT_ONCE:
            del rosters[min(rosters)]
        parts = [by_index[index] for index in sorted(by_index)]
        if not (roster := joined(parts)):
            return None
        rosters.pop((part.serial, part.digest), None)  # so that it leaves room for an older one
        return roster, msgspec.msgpack.encode(parts)
