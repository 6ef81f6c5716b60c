"""Nothing waits for a third server that two sure ones can do without. The slow one answers only when the test ends."""

import asyncio
import time
from contextlib import aclosing
from functools import partial
from random import Random

import pytest

from micmesh.archive import scrub
from micmesh.archive.exchange import Request
from micmesh.archive.history import History
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.tiers.mover import Mover
from micmesh.archive.tiers.room_store import RoomStore
from micmesh.events import Saved
from micmesh.lab.emulation.memory_archive import MemoryArchive
from tests.archive.erasures import publish, retention
from tests.archive.memory_store import KEYS, MemoryFiles, MemoryStore, answer, at_hand
from tests.archive.tier_races import ROOM, TAKES, _frame, _keys


class Link:
    """To a server in memory. The calls that are `held` hang, and never time out."""

    is_connected, delay_s = True, 0

    def __init__(self, server, replica):
        self.name, self.held, self.released = replica.name, set(), asyncio.Event()
        self._server, self._replica = server, replica

    @property
    def boot(self):
        return str(self._server.boots)

    def dial(self):
        return None

    async def close(self):
        pass

    def __getattr__(self, method):
        async def call(*arguments):
            if self.held & {method, "all"}:
                await self.released.wait()
            await asyncio.sleep(self.delay_s)
            return await getattr(self._replica, method)(*arguments)

        return call


@pytest.fixture
def play(monkeypatch):
    def play(story):
        async def within_a_limit():
            async with aclosing(RoomArchive("012", ROOM)) as archive, asyncio.timeout(30):
                try:
                    await save(archive, range(3))
                    await story(archive, memory.servers)
                finally:
                    links[0].released.set()

        memory = MemoryArchive(Random(1), time.time)
        links = [*map(Link, memory.servers, memory.open(ROOM).replicas)]
        monkeypatch.setattr("micmesh.archive.jetstream.NatsReplica", lambda url, *_: links[int(url)])
        asyncio.run(within_a_limit())

    return play


async def save(archive, seqs, term=2):
    for frame in (_frame(TAKES[0], it) for it in seqs):
        events = frame, Saved(ROOM, frame.stream, frame.seq, frame.digest, (1, 2))
        assert (await archive.writer.exchange(Request(term, tuple((frame.emitted_at, it) for it in events)))).stored


async def frames_read():
    async with aclosing(RoomArchive("012", ROOM)) as archive:
        return len(_keys([it async for page in History(archive.union, ROOM).pages() for it in page.events]))


@pytest.mark.parametrize("slow", ["all", "get", "labels", "list_orders", "put_orders", "put_state"])
def test_saving_orders_and_reading_go_on_without_a_slow_server(slow, play):
    @play
    async def _(archive, _):
        archive.replicas[0].held.add(slow)
        await save(archive, range(3, 6), term=3)
        await publish(archive.union, retention(1, None))
        assert await frames_read() == 6


def test_a_slow_servers_store_is_read_if_anothers_is_away(play):
    @play
    async def _(archive, servers):
        for server, link in zip(servers, archive.replicas, strict=True):
            mover = Mover(link, MemoryFiles(link), RoomStore(store := MemoryStore(), ROOM, KEYS, at_hand), 0)
            server.movers[ROOM] = partial(answer, mover)
            await mover.move(0, 0)
        store.is_away, archive.replicas[0].delay_s = True, 0.3
        assert await frames_read() == 3


@pytest.mark.parametrize("who", ["a reader whose other servers are unsure", "a scrub"])
def test_whoever_needs_the_slow_server_waits_for_it(who, play):
    @play
    async def _(archive, servers):
        if who != "a scrub":
            for server in servers[1:]:
                server.lose_power("empty")
        archive.replicas[0].held.add("all")
        asyncio.get_running_loop().call_later(1, archive.replicas[0].released.set)
        if who == "a scrub":
            assert (await scrub.scrub(archive.union, repair=False)).servers == 3
        else:
            assert await frames_read() == 3
