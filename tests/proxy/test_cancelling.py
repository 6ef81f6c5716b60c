"""A proxy can always stop asking its gateways, as it does when it ends or its rooms change."""

import asyncio
from contextlib import asynccontextmanager

import aiohttp

from micmesh.proxy.routing.gateways import Gateways
from tests.cancelling import lost_cancellations, stub_server


def test_a_proxy_that_waits_for_a_frozen_gateway_ends_at_whichever_step_it_is_cancelled():
    async def keep_asking(gateways):
        while True:
            await gateways.ask("GET", "aspen", "listening", dict)
            await asyncio.sleep(0.15)

    @asynccontextmanager
    async def scene():
        async with stub_server("freezes") as url, aiohttp.ClientSession() as session:
            yield keep_asking(Gateways({"aspen": url}, None, session))

    assert lost_cancellations(scene, first_s=1.0) == []
