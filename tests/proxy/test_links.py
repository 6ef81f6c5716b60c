"""What the proxy learns of the gateway's links."""

import asyncio
import time
from pathlib import Path

from micmesh.client import Client
from tests.gateway.scripted_room import free_access, live_room, proxy
from tests.proxy.test_meetings import CURRENT, archive, opening

__all__ = ["archive"]  # a stand-in for the servers


def test_the_proxy_learns_both_links_of_a_stream_that_were_made_while_it_was_down(tmp_path: Path) -> None:
    async def streams_of_each_talker() -> list[list[str]]:
        room, inner = live_room(), free_access()
        async with room.serving(inner):
            async with proxy({"aspen": inner.url}, outer := free_access(), state=tmp_path, lab_opens_at=None):
                await opening(Client(outer.url))
            room.now = time.time()
            for stream in "701", "702", "703":
                room.begin(stream)
            room.link("703", "701")
            room.link("703", "702")
            room.advance(8)
            async with proxy({"aspen": inner.url}, outer := free_access(), state=tmp_path, lab_opens_at=None):
                await (client := Client(outer.url)).request("GET", "rooms", "aspen", "outputs")
                return [sorted(it["streams"]) for it in (await client.request("GET", *CURRENT))["talkers"].values()]

    assert asyncio.run(streams_of_each_talker()) == [["701", "702", "703"]]
