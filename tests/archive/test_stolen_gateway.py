"""Whoever has only a gateway's secrets should not be able to destroy its room's saved sound."""

import asyncio
from contextlib import aclosing, suppress

import nats
import pytest

from micmesh.archive import stores
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.servers import gateway_token, login
from micmesh.common import InputError
from micmesh.orders.facts import Erase
from tests.archive.servers import TOKEN, write_all
from tests.gateway.scripted_room import meeting

STOLEN = gateway_token(TOKEN, "aspen")


async def by_a_purge(urls):
    own = login(STOLEN, "aspen")
    for url in urls:
        async with await nats.connect(url, user=own["user"], password=own["password"]) as thief:
            await thief.jetstream().purge_stream("micmesh-aspen-segments")


async def by_a_fact_that_another_carries_out(urls):
    ledger = (await (thief := stores.Servers(urls, STOLEN)).orders("aspen")).ledger
    ledger.add(*(Erase(ledger.document_for(it), it, ((0.0, 2e9),)) for it in [*ledger.takes]))
    await thief.share("aspen")
    await stores.Servers(urls, TOKEN).sweep("aspen")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN7: a gateway may remove copies, and write any fact")
@pytest.mark.parametrize("destroy", [by_a_purge, by_a_fact_that_another_carries_out])
def test_a_gateways_secrets_destroy_no_saved_sound(servers, destroy):
    async def stored_frames():
        labels = await stores.Servers(servers.urls, TOKEN).labels("aspen", 0, 2e9, bool)
        return sum(it.frames for it in labels)

    async def story():
        await servers.listening()
        async with aclosing(RoomArchive(servers.urls, "aspen", STOLEN)) as archive:
            await write_all(archive, meeting().requests[:10])
        before = await stored_frames()
        with suppress(InputError, nats.errors.Error):
            await destroy(servers.urls)
        assert await stored_frames() == before

    asyncio.run(story())
