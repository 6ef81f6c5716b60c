"""A client pings its proxy while a request is slow. Those pings must stop when the request ends."""

import asyncio

from yarl import URL

from micmesh.client.failover import Failover, Server


def test_a_request_returns_though_it_ends_just_as_a_ping_is_answered(monkeypatch):
    servers = [Server(URL(f"http://127.0.0.1:{it}")) for it in (1, 2)]
    for name in ("_HEAD_START_S", "_PING_EVERY_S"):
        monkeypatch.setattr(f"micmesh.client.failover.{name}", 0)

    async def hangs(turns_after_the_ping):
        failover, pinged = Failover([it.url for it in servers]), asyncio.Event()

        async def ping(server, after_s=0.0):
            await asyncio.sleep(0)
            pinged.set()
            return server

        async def request(_):
            pinged.clear()
            await pinged.wait()
            for _ in range(turns_after_the_ping):
                await asyncio.sleep(0)

        monkeypatch.setattr(failover, "_ping", ping)
        asking = asyncio.create_task(failover.ask(servers, request))
        for _ in range(200):
            await asyncio.sleep(0)
        has_hung = not asking.done()
        monkeypatch.setattr(failover, "_ping", None)  # which ends a watch that is still going on
        await asyncio.gather(asking, return_exceptions=True)
        return has_hung

    assert [it for it in range(8) if asyncio.run(hangs(it))] == []
