"""A program can always stop its client."""

import asyncio

import pytest

from micmesh.client import Client
from tests.ports import reserved_port


@pytest.mark.parametrize("proxies", [1, 2])
def test_a_cancellation_is_never_lost_in_a_connection_that_fails(proxies):
    async def ends_if_cancelled_after(steps):
        client = Client([f"http://127.0.0.1:{port}" for port in ports])
        reading = asyncio.ensure_future(anext(client.events("aspen", present=True)))
        await asyncio.sleep(0.002 * (steps % 2))
        for _ in range(steps // 2):
            await asyncio.sleep(0)
        reading.cancel()
        await asyncio.wait([reading], timeout=2)
        return reading.cancelled()

    ports = [reserved_port() for _ in range(proxies)]
    assert [steps for steps in range(120) if not asyncio.run(ends_if_cancelled_after(steps))] == []
