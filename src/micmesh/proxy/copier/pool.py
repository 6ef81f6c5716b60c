"""A proxy's copiers. One fills its core at about 100 lively rooms under TLS, so a large venue has several.

A connection stays with the copier that took it, since a TLS session cannot move. See journal/splice.md.
"""

import asyncio
import math
import socket

from micmesh import vital
from micmesh.proxy.copier.process import Copier
from micmesh.proxy.copier.transport import CopiedTransport
from micmesh.web.access import Access
from micmesh.web.connections import Connection

_ROOMS_EACH = 35  # at a third of a core, no frame waits long behind others


class Copiers:
    def __init__(self, access: Access, rooms: int) -> None:
        self._each = [Copier(access) for _ in range(max(1, math.ceil(rooms / _ROOMS_EACH)))]

    async def run(self) -> None:
        async with vital.alongside(*(copier.run() for copier in self._each)):
            await asyncio.Future()

    async def greet(self, client: Connection, accepted: socket.socket, whose_turns: str, is_known: bool) -> None:
        """See `Copier.greet`."""
        await self._least_busy().greet(client, accepted, whose_turns, is_known)

    async def take_client(self, client: Connection) -> tuple[Copier, CopiedTransport]:
        """Returns the copier that has it too. That one must take its gateways."""
        holders = (copier for copier in self._each if copier.holds(client.transport))
        copier = next(holders, None) or self._least_busy()
        return copier, await copier.take_client(client)

    def _least_busy(self) -> Copier:
        return min(self._each, key=lambda copier: (not copier.is_up.is_set(), copier.connections))
