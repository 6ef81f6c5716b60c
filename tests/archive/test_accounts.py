"""A gateway's archive token opens its own room and no other."""

import asyncio

import nats
import pytest

from micmesh.archive import stores
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.servers import gateway_token, login
from micmesh.common import InputError
from tests.archive.servers import TOKEN, Servers, write_all
from tests.gateway.scripted_room import meeting


def test_a_gateway_can_neither_read_nor_delete_another_room(servers: Servers) -> None:
    kept, stolen = meeting("birch"), gateway_token(TOKEN, "aspen")

    async def story() -> None:
        await servers.listening()
        for room in ("aspen", "birch"):
            archive = RoomArchive(servers.urls, room, gateway_token(TOKEN, room))
            await write_all(archive, kept.requests[:1])
            await archive.aclose()
        for token in (stolen, stolen.replace("aspen", "birch")):
            with pytest.raises(InputError, match="Authorization"):
                await stores.Servers(servers.urls, token).delete("birch", 0, 2e9)
        own = login(stolen, "aspen")
        for url in servers.urls:
            async with await nats.connect(url, user=own["user"], password=own["password"]) as thief:
                with pytest.raises(nats.js.errors.NotFoundError):
                    await thief.jetstream().delete_stream("micmesh-birch-segments")
                await thief.jetstream().add_stream(name="micmesh-invented-notes")
        owner = stores.Servers(servers.urls, TOKEN)
        assert await owner.rooms() == ["aspen", "birch"]
        assert [page.events async for page in owner.pages("birch") if page.events] == [
            kept.pages[0].events[: len(kept.requests[0].records)]
        ]

    asyncio.run(story())
