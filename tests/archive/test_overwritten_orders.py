"""A gateway may write its room's orders, so a thief can also put an earlier version in their place."""

import asyncio
import time

import msgspec
import pytest

from micmesh.archive import stores
from micmesh.archive.orders import digest_of_part, part_of
from micmesh.archive.replica import GUARDED
from micmesh.archive.tiers.requests import KeepOrders
from micmesh.orders import retention
from micmesh.orders.facts import Extent, Retention
from micmesh.orders.ledger import Ledger
from micmesh.orders.verdict import Verdicts
from tests.archive.servers import TOKEN
from tests.archive.test_stolen_gateway import FRAMES, TAKE, YEAR_S, Room
from tests.archive.tiered import TieredServers

pytestmark = pytest.mark.slow

ROOMS_OWN = ""  # the document


async def overwrite(room, packed, digest):
    async with room.as_the_gateway() as archive:
        await archive.union.look()
        for replica in archive.replicas:
            filed = (await replica.list_orders(replica.boot, 0))[ROOMS_OWN]._replace(digest=digest)
            assert await replica.put_orders(replica.boot, ROOMS_OWN, filed, packed)


@pytest.mark.parametrize("keeps_its_folder", [True, False])
def test_a_retention_that_has_been_lengthened_is_not_brought_back(tmp_path, keeps_its_folder):
    async def story():
        await room.owner.retain("fir", 3600.0)
        shorter = msgspec.msgpack.encode(part_of(room.ledger, ROOMS_OWN)), digest_of_part(room.ledger, ROOMS_OWN)
        await room.owner.retain("fir", YEAR_S)
        async with room.as_the_gateway() as archive:
            await archive.union.look()
            await archive.union.movers.ask(range(3), KeepOrders())
        timed = *room.ledger.of_take(TAKE, Extent), *room.ledger.meeting(room.kept).orders
        await room.write_as_the_gateway(*timed, age_s=86_400.0)
        await overwrite(room, *shorter)

        proxy, ledger = stores.Servers(room.urls, TOKEN, 10), Ledger(time.monotonic)
        for id in room.ledger.changed if keeps_its_folder else ():
            ledger.merge(room.ledger.export(id))
        proxy.hold("fir", ledger)
        await proxy.share("fir")
        retention.expire(Verdicts(ledger), time.time())
        await proxy.sweep("fir")
        return await room.frames_on_disk()

    with TieredServers(tmp_path) as servers:
        room = Room(servers, -86_400.0)
        assert asyncio.run(story()) == FRAMES


def test_nor_after_the_thief_has_put_a_retention_of_their_own_in_its_place(tmp_path):
    """Whoever has the token then holds only the thief's, and must leave the guarded copy of the true one alone."""

    async def story():
        await room.owner.retain("fir", 3600.0)
        shorter = msgspec.msgpack.encode(part_of(room.ledger, ROOMS_OWN)), digest_of_part(room.ledger, ROOMS_OWN)
        await room.owner.retain("fir", YEAR_S)
        await room.write_as_the_gateway(Retention(ROOMS_OWN, 99, 1.0))
        await room.owner.share("fir")
        await overwrite(room, *shorter)
        async with room.as_the_gateway() as archive:
            await archive.union.look()
            replica = archive.replicas[0]
            filed = (await replica.list_orders(replica.boot, 0))[ROOMS_OWN + GUARDED]
            assert not await replica.put_orders(replica.boot, ROOMS_OWN + GUARDED, filed, shorter[0])
        return (await stores.Servers(room.urls, TOKEN, 10).orders("fir")).retention_s

    with TieredServers(tmp_path) as servers:
        room = Room(servers, -86_400.0)
        assert asyncio.run(story()) == YEAR_S
