"""A room's roster: who belongs to the room, under which number and which public key. Its gateway signs it.

A roster holds no secret. It carries the room key once for each member, wrapped in a key that only that member and the
gateway can compute.

It is signed in parts that each fit a datagram. So anyone can pass a part on, and a forged one is refused as it comes,
before it can take the place of a true one.
"""

import hashlib
from collections.abc import Mapping, Sequence
from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from micmesh.protocol.messages.wire import MALFORMED
from micmesh.protocol.plan import GATEWAY_ID, Serial
from micmesh.protocol.security.identity import PUBLIC_KEY_BYTES, Identity, fingerprint, is_signed_by

_PART_BYTES = 1200
_MOST_PARTS = 48  # a roster of 250 members has 35
_REMOVALS_REMEMBERED = 128

PublicKey: TypeAlias = Annotated[bytes, Meta(min_length=PUBLIC_KEY_BYTES, max_length=PUBLIC_KEY_BYTES)]
NodeName: TypeAlias = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z")]


class Member(Struct, array_like=True, frozen=True):
    node: Annotated[int, Meta(ge=0, lt=GATEWAY_ID)]
    public_key: PublicKey
    name: NodeName
    wrapped_room_key: Annotated[bytes, Meta(min_length=32, max_length=32)]


class RosterPart(Struct, array_like=True, frozen=True, tag=2):
    gateway: PublicKey
    serial: Serial
    digest: bytes  # of the whole roster, so that the parts of two cannot be mixed
    index: Annotated[int, Meta(ge=0, lt=_MOST_PARTS)]
    data: Annotated[bytes, Meta(max_length=_PART_BYTES)]
    signature: bytes = b""

    @property
    def statement(self) -> bytes:
        return b"roster" + msgspec.msgpack.encode(replace(self, signature=b""))

    def is_genuine(self) -> bool:
        return is_signed_by(self.gateway, self.signature, self.statement)


class Roster(Struct, array_like=True, frozen=True):
    room: str
    gateway: PublicKey
    serial: Serial  # rises with every change
    salt: bytes  # the room key is derived from it, so a new salt is a new room key
    members: tuple[Member, ...] = ()
    moved: dict[str, PublicKey] = {}  # by the fingerprint of a former member: the gateway that may enrol it next
    removals: dict[str, Serial] = {}  # by fingerprint: the serial at which that node was last revoked or moved
    lists_removals: bool = False  # an earlier version's did not, so whoever it lacks may have been revoked

    @property
    def _forgotten_to(self) -> int:
        return min(self.removals.values()) if len(self.removals) >= _REMOVALS_REMEMBERED else 0

    def with_removals(self, more: Mapping[str, int]) -> "Roster":
        in_order = sorted({**self.removals, **more}.items(), key=lambda it: it[::-1])
        return replace(self, removals=dict(in_order[-_REMOVALS_REMEMBERED:]))

    def removals_missed(self, other: "Roster") -> dict[str, int]:
        """Those that only `other` knows of. There are some if this roster was made from an old copy."""
        forgotten_to = self._forgotten_to
        return {
            node: serial for node, serial in other.removals.items() if serial > self.removals.get(node, forgotten_to)
        }

    def members_missed(self, older: "Roster") -> list[Member]:
        """Those that this roster lacks though it has surely not removed them, since it was made from an old copy."""
        if not (self.lists_removals and older.lists_removals) or older.serial < self._forgotten_to:
            return []
        listed, removed = {it.public_key for it in self.members}, older.removals
        lacked = ((it, fingerprint(it.public_key)) for it in older.members if it.public_key not in listed)
        return [it for it, node in lacked if self.removals.get(node, 0) <= removed.get(node, 0)]

    def member(self, public_key: bytes) -> Member | None:
        return next((member for member in self.members if member.public_key == public_key), None)

    def room_key(self, identity: Identity) -> bytes:
        """For the gateway or a member."""
        if identity.public_key == self.gateway:
            return identity.derive(b"room key" + self.salt)
        member = self.member(identity.public_key)
        assert member is not None
        return _xor(member.wrapped_room_key, identity.derive_shared(self.gateway, b"wrap" + self.salt))

    def admitted(self, gateway: Identity, node: int, public_key: bytes, name: str) -> Member:
        """The entry that lets a node in."""
        pad = gateway.derive_shared(public_key, b"wrap" + self.salt)
        return Member(node, public_key, name, _xor(self.room_key(gateway), pad))

    def signed(self, gateway: Identity) -> bytes:
        body = msgspec.msgpack.encode(self)
        pieces = [body[start : start + _PART_BYTES] for start in range(0, len(body), _PART_BYTES)]
        parts = [RosterPart(self.gateway, self.serial, _digest(body), *piece) for piece in enumerate(pieces)]
        return msgspec.msgpack.encode([replace(it, signature=gateway.sign(it.statement)) for it in parts])


def parts_of(signed: bytes) -> list[RosterPart]:
    try:
        return msgspec.msgpack.decode(signed, type=list[RosterPart])
    except MALFORMED:
        return []


def joined(parts: Sequence[RosterPart]) -> Roster | None:
    """The roster, if these are all of its parts in order. Their signatures are not checked."""
    body = b"".join(part.data for part in parts)
    try:
        roster = msgspec.msgpack.decode(body, type=Roster)
    except MALFORMED:
        return None
    name = roster.gateway, roster.serial, _digest(body)
    return roster if all((part.gateway, part.serial, part.digest) == name for part in parts) else None


def verified(signed: bytes) -> Roster | None:
    """The roster, if the gateway that it names has signed it. Whether to trust that gateway is the caller's affair."""
    parts = parts_of(signed)
    return joined(parts) if all(part.is_genuine() for part in parts) else None


def _digest(body: bytes) -> bytes:
    return hashlib.sha256(body).digest()[:16]


def _xor(one: bytes, other: bytes) -> bytes:
    return bytes(a ^ b for a, b in zip(one, other, strict=True))
