"""A proxy follows its file of rooms while it runs."""

import asyncio
from contextlib import suppress

import aiohttp
import pytest

from micmesh.children import child
from micmesh.client import Client, UnconfirmedError
from micmesh.common import InputError
from micmesh.orders.facts import TOKENS
from micmesh.proxy.programs import MICMESH
from tests.gateway.scripted_room import free_access, live_room, until_connected
from tests.proxy.test_access import SECRET


def test_rooms_come_and_go_and_a_listener_of_another_stays_connected(tmp_path):
    async def until_it_serves(*rooms):
        file.write_text("".join(f"{it} = {inner[it].url}\n" for it in rooms))
        while True:
            with suppress(InputError):
                if sorted(await owner.rooms()) == [*rooms]:
                    return
            await asyncio.sleep(0.1)

    async def story():
        aspen, birch = live_room("aspen"), live_room("birch")
        words = ["door", "--rooms-file", file, "--port", outer.port, "--attendee-port", 0, "--state", tmp_path]
        async with (
            aspen.serving(inner["aspen"]),
            birch.serving(inner["birch"]),
            child([*MICMESH, *map(str, words), "--archive", "nats://127.0.0.1:1"], {"MICMESH_TOKEN": SECRET}, 0),
            aiohttp.ClientSession(outer.url) as session,
        ):
            await until_it_serves("aspen")
            with pytest.raises(UnconfirmedError, match="the order stands"):  # there is no archive
                await owner.request("DELETE", "tokens", "a" * 12)
            listener = await session.ws_connect("/v1/rooms/aspen/live", params={"token": SECRET})
            await until_connected(aspen)
            await until_it_serves("aspen", "birch")
            await owner.request("POST", "rooms", "birch", "meetings", body={"title": "Board", "retention_days": 1})
            assert birch.ledger.live and birch.ledger.meeting(TOKENS + "a").facts
            captions = await session.ws_connect("/v1/rooms/birch/captions", params={"token": SECRET})
            assert "Board" in await captions.receive_str()
            assert aspen.monitor.clients == 1
            await until_it_serves("birch")
            async for _ in listener:
                pass

    inner, outer, file = {it: free_access(SECRET) for it in ("aspen", "birch")}, free_access(), tmp_path / "rooms"
    file.write_text(f"aspen={inner['aspen'].url}")
    owner = Client(outer.url, SECRET)
    asyncio.run(story())
