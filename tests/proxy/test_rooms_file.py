"""A proxy follows its file of rooms while it runs."""

import asyncio
from contextlib import suppress

import aiohttp
import pytest

from micmesh.children import child
from micmesh.client import Client, UnconfirmedError
from micmesh.common import InputError
from micmesh.orders.facts import TOKENS, Erase
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.programs import MICMESH
from tests.gateway.scripted_room import free_access, live_room, proxy, until_connected
from tests.proxy.test_access import SECRET
from tests.proxy.test_meetings import CURRENT, archive

__all__ = ["archive"]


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


@pytest.mark.slow
def test_a_removed_rooms_gateway_is_told_of_an_expiry_and_is_not_believed(tmp_path, archive, monkeypatch):
    monkeypatch.setattr("micmesh.proxy.meetings.removed_rooms._AGAIN_S", 0.1)

    async def story():
        room, inner, outer, elsewhere = live_room(), free_access(), free_access(), free_access()
        async with room.serving(inner):
            async with proxy({"aspen": inner.url}, outer, lab_opens_at=None, state=tmp_path):
                body = {"title": "Board", "retention_days": 3 / 86400}
                id = (await Client(outer.url).request("POST", *CURRENT[:-1], body=body))["id"]
                await Client(outer.url).request("POST", *CURRENT, "close")
            assert not room.ledger.meeting(id).is_deleted
            room.ledger.add(forged := Erase(id, "1-la", ((0.0, 1.0),)))
            async with proxy({"birch": elsewhere.url}, outer, lab_opens_at=None, state=tmp_path), asyncio.timeout(60):
                while not room.ledger.meeting(id).is_deleted:
                    await asyncio.sleep(0.1)
                await asyncio.sleep(1.5)
        kept = Rooms(tmp_path, [], None)["aspen"].ledger.meeting(id)
        assert kept.is_deleted and forged not in kept.facts

    asyncio.run(story())
