"""Sound that a take has after its own order had ended, and that is served all the same.

Its gateway had missed a stop, and the take ran on into a later order; or a person has kept it. A thief could take back
the facts that say so. So a proxy notes each such place under its seal, and nothing that a gateway asks for passes it.
"""

from typing import NamedTuple

import msgspec

from micmesh.orders.facts import Note
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import SPARED


class Spared(NamedTuple):
    start: float
    stop: float
    label: str = ""  # of the later order, whose own stop may end it sooner. Empty if a person has kept it.
    meeting: str = ""  # of that order


def spared_in(ledger: Ledger, take: str) -> list[Spared]:
    notes = ledger.meeting(ledger.document_for(take)).where(Note, "key", SPARED + take)
    if not (notes and ledger.notary.can_seal):  # a gateway would believe a false seal
        return []
    return [msgspec.msgpack.decode(note.sealed, type=Spared) for note in notes if ledger.is_sealed(note)]


def spare(ledger: Ledger, take: str, new: Spared) -> None:
    """Notes that, unless a note has all of it already."""
    for old in spared_in(ledger, take):
        if old.label == new.label and old.start <= new.start and new.stop <= old.stop:
            return
    ledger.add(Note(ledger.document_for(take), SPARED + take, 0, msgspec.msgpack.encode(new)))
