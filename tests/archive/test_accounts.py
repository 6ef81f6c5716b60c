"""A gateway's archive token opens its own room and no other."""

import asyncio

import nats
import pytest

from micmesh.archive import stores
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.log import AppendRequest
from micmesh.archive.servers import gateway_token, login
from micmesh.common import InputError
from micmesh.tombstones import Tombstone
from tests.archive.servers import TOKEN, Servers, settle
from tests.gateway.scripted_room import meeting


def test_a_gateway_can_neither_read_nor_delete_another_room(servers: Servers, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(stores, "_TRIES", 1)
    batch, stolen = meeting()[1], gateway_token(TOKEN, "aspen")

    async def story() -> None:
        await servers.listening()
        for room in ("aspen", "birch"):
            archive = RoomArchive(servers.urls, room, gateway_token(TOKEN, room))
            await settle(archive, AppendRequest(batch, (await settle(archive, AppendRequest())).position))
            await archive.close()
        for token in (stolen, stolen.replace("aspen", "birch")):
            with pytest.raises(InputError, match="Authorization"):
                await stores.Servers(servers.urls, token).delete("birch", [Tombstone(0, 2e9)])
        own = login(stolen, "aspen")
        for url in servers.urls:
            async with await nats.connect(url, user=own["user"], password=own["password"]) as thief:
                with pytest.raises(nats.js.errors.NotFoundError):
                    await thief.jetstream().delete_stream("micmesh-birch-log")
        owner = stores.Servers(servers.urls, TOKEN)
        assert await owner.rooms() == ["aspen", "birch"]
        assert [kept async for kept in owner.batches("birch")] == [batch]

    asyncio.run(story())
