"""A room's status says if all the archive's servers are on one machine."""

import asyncio

import pytest

from micmesh.client import Client
from tests.gateway.scripted_room import live_room, venue


@pytest.mark.parametrize("hosts", ["111", "123"])
def test_the_status_says_so(hosts):
    async def story():
        urls = [f"nats://127.0.0.{host}:{port}" for port, host in enumerate(hosts, 1)]
        async with venue(live_room(), archive_urls=urls) as access:
            return await Client(access.url).status("aspen")

    assert asyncio.run(story())["one_machine"] == (hosts == "111")
