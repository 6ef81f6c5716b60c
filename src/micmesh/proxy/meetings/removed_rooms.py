"""Tells a removed room's gateways what has expired or been erased since. They can learn it from nobody else.

It takes nothing from them, since a room is also removed to shut a stolen gateway out.
"""

import asyncio
from collections.abc import Iterable

from yarl import URL

from micmesh.orders.exchange import Offer
from micmesh.orders.facts import Delete, Erase, Horizon
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.status import Telling

_AGAIN_S = 10.0


async def keep_telling(rooms: Iterable[Room], gateways: Gateways) -> None:
    """Runs until it is cancelled, if a room has been removed."""
    await gateways.note_the_addresses()
    await asyncio.gather(*(_keep_telling(it, url, gateways) for it in rooms for url in gateways.former_urls(it.name)))


async def _keep_telling(room: Room, url: URL, gateways: Gateways) -> None:
    ledger, told_at = room.ledger, 0
    while True:
        for id, version in [(it, ledger.changed[it]) for it in reversed(ledger.changed_since(told_at))]:
            if any(isinstance(it, Delete | Erase | Horizon) for it in ledger.meeting(id).facts):
                telling = Telling(Offer(documents=(ledger.export(id),)), date=max(min(room.dates), 0))
                if not await gateways.tell(room.name, url, telling):
                    break
            told_at = version
        await asyncio.sleep(_AGAIN_S)
