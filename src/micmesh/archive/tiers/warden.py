"""Stands between a room's gateway and a server's mover. A gateway may add and read, so it asks here for all else.

The warden goes by the orders on its own server, and only by those that are sealed.
"""

import time
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import msgspec

from micmesh.archive.mending import mend
from micmesh.archive.replica import Replica
from micmesh.archive.tiers import requests
from micmesh.archive.tiers.requests import Reply, Request
from micmesh.archive.tiers.slots import Erasures
from micmesh.archive.tiers.store import StoreError
from micmesh.archive.tiers.texts import Text
from micmesh.archive.union import Union
from micmesh.orders.ledger import Ledger
from micmesh.orders.notary import KeyHolder, Notary

T = TypeVar("T")

_IDLE_S = 60.0  # after that it lets go of the room's orders, of which a year takes over 20 MB


class Warden:
    """Coroutines raise StoreError and ArchiveUnreachableError."""

    def __init__(self, replica: Replica, notary: KeyHolder, mover: Callable[[Request], Awaitable[Reply]]) -> None:
        self._replica, self._notary, self._mover = replica, notary, mover
        self._union: Union | None = None
        self._used_at_s = 0.0

    async def answer(self, request: Request) -> Reply:
        """Carries out a gateway's request, if that can destroy nothing but what is gone."""
        match request:
            case requests.Mend(page):
                if not (await mend(await self._looked(), page, deep=True)).servers:
                    raise StoreError("NATS refuses its mover's repairs")
                return Reply()
            case requests.Sweep(erasures):
                sealed = Erasures.by((await self._looked()).verdicts, Erasures(erasures).time)
                if (sealed | erasures).digest != sealed.digest:
                    raise StoreError("no sealed order destroys that sound")
            case requests.AddTexts(texts=texts, seals=seals):
                if not set(seals).issuperset(map(self._seal, texts)):
                    raise StoreError("a gateway may only copy texts that a store has given it")
        reply = await self._mover(request)
        reply.hour.seals = [self._seal(text) for text in reply.texts]
        return reply

    def rest_if_idle(self) -> None:
        if time.monotonic() > self._used_at_s + _IDLE_S:
            self._union = None

    async def _looked(self) -> Union:
        union = self._union = self._union or union_of_one(self._replica, self._notary)
        self._used_at_s = time.monotonic()
        await union.look()
        return union

    def _seal(self, text: Text) -> bytes:
        """A later version of a text replaces the earlier, so a gateway must not be able to make one up."""
        return self._notary.mac(b"text " + msgspec.msgpack.encode(text))


def union_of_one(replica: Replica, notary: Notary) -> Union:
    """Returns the archive as that server alone has it."""
    ledger = Ledger(time.monotonic)
    ledger.appoint(notary)
    return Union([replica], _in_turn, time.time, time.monotonic, ledger)


async def _in_turn(calls: Mapping[int, Awaitable[T]], enough: int) -> Mapping[int, T]:
    return {server: await call for server, call in calls.items()}
