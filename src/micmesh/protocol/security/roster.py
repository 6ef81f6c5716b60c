"""A room's roster: who belongs to the room, under which number and which public key. Its gateway signs it.

A roster holds no secret. It carries the room key once for each member, wrapped in a key that only that member and the
gateway can compute.
"""

from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct

from micmesh.protocol.plan import GATEWAY_ID, Serial
from micmesh.protocol.security.identity import PUBLIC_KEY_BYTES, SIGNATURE_BYTES, Identity, is_signed_by

PublicKey: TypeAlias = Annotated[bytes, Meta(min_length=PUBLIC_KEY_BYTES, max_length=PUBLIC_KEY_BYTES)]
NodeName: TypeAlias = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z")]


class Member(Struct, array_like=True, frozen=True):
    node: Annotated[int, Meta(ge=0, lt=GATEWAY_ID)]
    public_key: PublicKey
    name: NodeName
    wrapped_room_key: Annotated[bytes, Meta(min_length=32, max_length=32)]


class Roster(Struct, array_like=True, frozen=True):
    room: str
    gateway: PublicKey
    serial: Serial  # rises with every change
    salt: bytes  # the room key is derived from it, so a new salt is a new room key
    members: tuple[Member, ...] = ()
    moved: dict[str, PublicKey] = {}  # by the fingerprint of a former member: the gateway that may enrol it next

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
        return body + gateway.sign(b"roster" + body)


def verified(signed: bytes) -> Roster | None:
    """The roster, if the gateway that it names has signed it. Whether to trust that gateway is the caller's affair."""
    body, signature = signed[:-SIGNATURE_BYTES], signed[-SIGNATURE_BYTES:]
    try:
        roster = msgspec.msgpack.decode(body, type=Roster)
    except (msgspec.DecodeError, ValueError):
        return None
    return roster if is_signed_by(roster.gateway, signature, b"roster" + body) else None


def _xor(one: bytes, other: bytes) -> bytes:
    return bytes(a ^ b for a, b in zip(one, other, strict=True))
