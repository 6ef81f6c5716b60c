"""Keeps the roster in the archive too, so that an old one undoes no revocation while the nodes are off."""

import asyncio
from collections.abc import Callable, Sequence

from micmesh.archive.replica import Replica
from micmesh.gateway.registrar import Registrar
from micmesh.protocol.security.identity import fingerprint

_EVERY_S = 1.0


async def keep_exchanging(registrar: Registrar, replicas: Sequence[Replica], unix_s: Callable[[], float]) -> None:
    while True:
        await asyncio.gather(*(exchange(registrar, it, unix_s) for it in replicas))
        await asyncio.sleep(_EVERY_S)


async def exchange(registrar: Registrar, replica: Replica, unix_s: Callable[[], float]) -> None:
    """A server's copy is replaced only by a roster that has taken account of it."""
    name = f"rosters.{fingerprint(registrar.roster.gateway)}"
    if (kept := await replica.get_note(name)) is not None:
        registrar.recall(kept, unix_s())
        if registrar.roster.serial and kept != registrar.signed_roster:
            await replica.put_note(name, registrar.signed_roster)
