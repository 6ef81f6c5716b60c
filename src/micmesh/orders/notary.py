"""Seals the facts that destroy sound. Only the archive's token makes a seal, so a gateway's secrets destroy nothing.

A seal is a note beside its fact. A fact that would destroy, and has no seal, only withholds.
"""

import copy
import hmac
from collections.abc import Sequence

import msgspec

from micmesh.orders.facts import Delete, Erase, Fact, Forget, Horizon, Listen, Note, Placement, Retention, Stop
from micmesh.orders.meeting import SPARED, Meeting
from micmesh.orders.takes import label_of

SEAL = "seal/"  # and the id of the fact
REACHED = "reached/"  # and the id of an order; see `countersigning.py`
_SEAL_BYTES = 16


def needs_a_seal(fact: Fact) -> bool:
    """Returns whether the fact destroys, or tells which sound another destroys, or when."""
    if isinstance(fact, Stop):
        return fact.closes
    if isinstance(fact, Placement):
        return fact.listen != label_of(fact.take)
    if isinstance(fact, Note):
        return fact.key.startswith((REACHED, SPARED))
    return isinstance(fact, Listen | Forget | Delete | Erase | Horizon | Retention)


class Notary:
    """For an archive with no token. Anybody may do anything to that, so every fact counts as sealed."""

    is_guarded = False  # some writers of the ledger are not trusted
    can_seal = False

    def seals_for(self, fact: Fact) -> Sequence[Note]:
        """Returns the notes that must go with one of this holder's own facts."""
        return ()

    def is_sealed(self, fact: Fact, document: Meeting) -> bool:
        return True

    def with_key(self, archive_key: bytes) -> "Notary":
        """Returns the notary that it would be, if the archive had that key."""
        return self


class Witness(Notary):
    """For a gateway. It has no key, so it believes any seal. Whoever removes a copy for it checks them."""

    is_guarded = True

    def is_sealed(self, fact: Fact, document: Meeting) -> bool:
        return bool(document.where(Note, "key", SEAL + fact.id))


class KeyHolder(Notary):
    """For whoever has the archive's token: a proxy, a mover, or `micmesh archive`."""

    is_guarded = True
    can_seal = True

    def __init__(self, archive_key: bytes, room: str) -> None:
        self._room = room
        self.seal_key = hmac.digest(archive_key, b"seals of " + room.encode(errors="replace"), "sha256")

    def seals_for(self, fact: Fact) -> Sequence[Note]:
        return [self._seal(fact)] if needs_a_seal(fact) else []

    def is_sealed(self, fact: Fact, document: Meeting) -> bool:
        wanted = self._seal(fact)
        found = document.where(Note, "key", wanted.key)
        return any(hmac.compare_digest(note.sealed, wanted.sealed) for note in found)

    def with_key(self, archive_key: bytes) -> Notary:
        return KeyHolder(archive_key, self._room)

    def with_seal_key(self, seal_key: bytes) -> Notary:
        """Returns the notary that it was, when that was its `seal_key`."""
        former = copy.copy(self)
        former.seal_key = seal_key
        return former

    def mac(self, message: bytes) -> bytes:
        return hmac.digest(self.seal_key, message, "sha256")[:_SEAL_BYTES]

    def _seal(self, fact: Fact) -> Note:
        return Note(fact.meeting, SEAL + fact.id, 0, self.mac(msgspec.msgpack.encode(fact)))
