"""Keeps the roster in the archive too, so that an old one undoes no revocation while the nodes are off.

Each removal is also a note in the ledger. A proxy brings those with its order to listen, even if the archive is away.
"""

import asyncio
from collections.abc import Callable, Sequence

from micmesh import vital
from micmesh.archive.replica import Replica
from micmesh.gateway.registrar import Registrar
from micmesh.orders.facts import ROOM, Note
from micmesh.orders.ledger import Ledger
from micmesh.protocol.security.identity import fingerprint

_EVERY_S, _NOTED_EVERY_S = 1.0, 0.1
_REMOVED = "removed/"  # and a node's fingerprint and the serial, as a note's key


async def keep_exchanging(
    registrar: Registrar, replicas: Sequence[Replica], unix_s: Callable[[], float], ledger: Ledger
) -> None:
    async def keep_noting() -> None:
        seen = set[Note]()
        while replicas:
            exchange_removals(registrar, ledger, seen, unix_s())
            await asyncio.sleep(_NOTED_EVERY_S)
        await asyncio.Future()

    async with vital.alongside(keep_noting()):
        while True:
            await agree(registrar, replicas, unix_s)
            await asyncio.sleep(_EVERY_S)


async def agree(registrar: Registrar, replicas: Sequence[Replica], unix_s: Callable[[], float]) -> bool:
    """Returns whether most of the servers now have the gateway's roster."""
    return 2 * sum(await asyncio.gather(*(exchange(registrar, it, unix_s) for it in replicas))) > len(replicas)


async def exchange(registrar: Registrar, replica: Replica, unix_s: Callable[[], float]) -> bool:
    """A server's copy is replaced only by a roster that has taken account of it."""
    name = f"rosters.{fingerprint(registrar.roster.gateway)}"
    if (kept := await replica.get_note(name)) is None:
        return False
    registrar.recall(kept, unix_s())
    is_due = registrar.roster.serial and kept != registrar.signed_roster
    return not is_due or bool(await replica.put_note(name, registrar.signed_roster))


def exchange_removals(registrar: Registrar, ledger: Ledger, seen: set[Note], now_s: float) -> None:
    """It adds to the notes that have been `seen`. A gateway with no roster has nobody to remove yet."""
    notes = {it for it in ledger.meeting(ROOM).all(Note) if it.key.startswith(_REMOVED)}
    for note in sorted(notes - seen, key=lambda it: it.key) if registrar.roster.serial else ():
        registrar.recall(note.sealed, now_s)
        seen.add(note)
    keys = {it.key for it in notes}
    for node, serial in registrar.roster.removals.items():
        if (key := f"{_REMOVED}{node}/{serial}") not in keys:
            ledger.add(Note(ROOM, key, 0, registrar.signed_removal(node)))
