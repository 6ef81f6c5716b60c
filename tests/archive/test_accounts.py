"""A gateway's archive token opens its own room and no other."""

import asyncio
import signal

import nats
import pytest

from micmesh.archive import stores
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.servers import gateway_token, login
from micmesh.common import InputError
from tests.archive.servers import TOKEN, Servers, connected, write_all
from tests.gateway.scripted_room import meeting


def test_a_gateway_can_neither_read_nor_delete_another_room(servers: Servers) -> None:
    kept, stolen = meeting("birch"), gateway_token(TOKEN, "aspen")

    async def story() -> None:
        await servers.listening()
        for room in ("aspen", "birch"):
            for url in servers.urls:  # these servers have no mover, which makes a gateway's streams
                async with await servers.connect(url, room) as archivist:
                    for part in "segments", "notes", "orders":
                        await archivist.jetstream().add_stream(
                            name=f"micmesh-{room}-{part}", subjects=[f"micmesh-{room}.{part}.>"], allow_direct=True
                        )
            archive = RoomArchive(servers.urls, room, gateway_token(TOKEN, room))
            await write_all(archive, kept.requests[:1])
            await archive.aclose()
        for token in (stolen, stolen.replace("aspen", "birch")):
            with pytest.raises(InputError, match="Authorization"):
                await stores.Servers(servers.urls, token).delete("birch", 0, 2e9)
        own = login(stolen, "aspen")
        for url in servers.urls:
            async with await nats.connect(url, user=own["user"], password=own["password"]) as thief:
                with pytest.raises(nats.js.errors.APIError):
                    await thief.jetstream().delete_stream("micmesh-birch-segments")
                with pytest.raises(nats.js.errors.APIError):
                    await thief.jetstream().add_stream(name="micmesh-invented-notes")
        owner = stores.Servers(servers.urls, TOKEN)
        assert await owner.rooms() == ["aspen", "birch"]
        assert [page.events async for page in owner.pages("birch") if page.events] == [
            kept.pages[0].events[: len(kept.requests[0].records)]
        ]

    asyncio.run(story())


@pytest.mark.slow
def test_a_server_keeps_answering_while_it_reloads_its_accounts(servers: Servers) -> None:
    async def reload() -> None:
        for _ in range(40):
            await asyncio.sleep(0.3)
            servers.processes[0].send_signal(signal.SIGHUP)

    async def story() -> None:
        await servers.listening()
        async with connected(servers.urls, "aspen") as archive:
            await write_all(archive, meeting("aspen").requests[:1])
            replica, reloading = archive.replicas[0], asyncio.create_task(reload())
            while not reloading.done():
                assert await replica.look(), replica.problem

    asyncio.run(story())
