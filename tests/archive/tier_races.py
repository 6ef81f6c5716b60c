"""Runs three real movers against a gateway, readers and an eraser, interleaved at every call to NATS or to a store.

    python -m tests.archive.tier_races FIRST_SEED COUNT

The servers have a store each, or share one. At any call a server may be killed with its mover, and a store may go
away, fill up, or do its work and then fail. One server may come back with either tier, or both, old or empty.
"""

import asyncio
import copy
import math
import sys
from contextlib import suppress
from random import Random
from unittest.mock import patch

from micmesh.archive import scrub
from micmesh.archive.exchange import Request
from micmesh.archive.history import History
from micmesh.archive.tiers.mending import Tally, scrub_day
from micmesh.archive.tiers.mover import Mover
from micmesh.archive.tiers.room_store import RoomStore
from micmesh.archive.tiers.store import StoreError
from micmesh.archive.union import ArchiveUnreachableError, Union
from micmesh.archive.writer import Writer
from micmesh.events import Frame, Saved
from micmesh.lab.emulation.memory_archive import MemoryArchive
from micmesh.orders.facts import ROOM as WHOLE_ROOM
from micmesh.orders.facts import Erase
from tests.archive.erasures import covers, delete
from tests.archive.memory_store import KEYS, MemoryFiles, MemoryStore, answer, at_hand, segments_in

ROOM = "fir"
TAKES = "1-x", "2-x"
_MIDNIGHT = 20_000 * 86_400.0
_FRAMES, _APART_S = 56, 12.0  # of each take, which so lies in four blocks of two days
_KEPT_PAGES = 2


def _frame(take, seq):
    at, stream = _MIDNIGHT - 300 + _APART_S * seq, f"7-{take}"
    return Frame(ROOM, stream, seq, 1, (1,), (), 1, False, False, 1024, f"{stream}:{seq}", at, at + 0.2, b"sound")


def _keys(events):
    return {(it.stream, it.seq) for it in events if isinstance(it, Frame)}


def _in_store(store):
    return _keys(it for segment in segments_in(store) for _, it in segment.contents().records)


class _Slow:
    """Lets others run before and after each call."""

    def __init__(self, run, inner):
        self._run, self._inner, self.name = run, inner, getattr(inner, "name", "")

    def __getattr__(self, method):
        async def call(*arguments, **options):
            await self._run.dawdle()
            result = await getattr(self._inner, method)(*arguments, **options)
            await self._run.dawdle()
            if isinstance(self._inner, MemoryStore) and not self._run.is_calm and self._run.random.random() < 0.01:
                raise StoreError("the reply is lost")
            return result

        return call


class Run:
    def __init__(self, seed):
        self.random, self.now, self.is_calm = Random(seed), _MIDNIGHT + 3600, False
        self.archive, self.is_shared = MemoryArchive(self.random, lambda: self.now), seed % 2 == 0
        self.stores = [MemoryStore()] * 3 if self.is_shared else [MemoryStore() for _ in range(3)]
        self.confirmed, self.ordered, self.erased = set(), set(), set()  # frames
        self._unsound, self._backups = self.random.randrange(3), [({}, {})]
        self._jobs = [[], [], []]

    async def dawdle(self):
        for _ in range(self.random.choice((0, 0, 1, 1, 3)) if self.random.random() < 0.99 else 300):
            await asyncio.sleep(0)

    async def _rest(self, most):
        for _ in range(self.random.randrange(most)):
            await asyncio.sleep(0)

    async def play(self):
        for server in range(3):
            self._boot(server)
        background = [asyncio.create_task(it) for it in (self._strike(), self._read(), self._mend_stores())]
        await asyncio.gather(*map(self._gateway, TAKES), self._erase())
        await self._rest(5000)
        self.is_calm = True
        await asyncio.gather(*background)
        await self._judge_the_end()
        for job in (it for jobs in self._jobs for it in jobs):
            assert job.cancel() or job.cancelled() or not job.exception()

    def _union(self):
        async def gather(calls, _):
            return dict(zip(calls, await asyncio.gather(*calls.values()), strict=True))

        replicas = [_Slow(self, it) for it in self.archive.open(ROOM).replicas]
        return Union(replicas, gather, lambda: self.now, lambda: 0.0)

    def _mover(self, server):
        replica = self.archive.open(ROOM).replicas[server]
        store = RoomStore(_Slow(self, self.stores[server]), ROOM, KEYS, at_hand)
        return Mover(_Slow(self, replica), MemoryFiles(replica, _Slow(self, replica)), store, _KEPT_PAGES)

    def _boot(self, server):
        mover, lock, jobs = self._mover(server), asyncio.Lock(), self._jobs[server]

        async def move():
            while not self.is_calm:
                await self._rest(600)
                async with lock:
                    with suppress(StoreError):
                        await mover.move(0, self.random.randrange(4))
                        await mover.tend()

        async def work(packed):
            async with asyncio.Lock() if b"Labels" in packed or b"Bodies" in packed else lock:
                return await answer(mover, packed)

        async def ask(packed):
            jobs.append(job := asyncio.create_task(work(packed)))
            await asyncio.wait([job])
            return None if job.cancelled() else job.result()

        for job in jobs:
            job.cancel()
        jobs.append(asyncio.create_task(move()))
        self.archive.servers[server].movers[ROOM] = ask

    async def _strike(self):
        random = self.random
        while not self.is_calm:
            await self._rest(800)
            self.now += 2
            server, store = self.archive.servers[index := random.randrange(3)], self.stores[index]
            match random.choice(("kill", "kill", "stop", "away", "full", "heal", "heal", "heal", "back up")):
                case "kill":
                    server.lose_power("kept")
                    self._boot(index)
                    rooms, objects = copy.deepcopy(random.choice(self._backups))
                    if index == self._unsound and random.random() < 0.6:
                        server.rooms.clear()
                        server.rooms.update(rooms)
                    if index == self._unsound and random.random() < 0.6 and not self.is_shared:
                        store.objects = objects
                case "stop":
                    server.answers_from_s = math.inf
                case "away":
                    store.is_away = True
                case "full":
                    store.is_full = True
                case "heal":
                    self._heal()
                case "back up":
                    disks = dict(self.archive.servers[self._unsound].rooms), self.stores[self._unsound].objects
                    self._backups.append(copy.deepcopy(disks))
        self._heal()

    def _heal(self):
        for server, store in zip(self.archive.servers, self.stores, strict=True):
            server.answers_from_s, store.is_away, store.is_full = -math.inf, False, False

    async def _gateway(self, take):
        """A tenth of the frames come late."""

        async def keep_scrubbing():
            while not self.is_calm:
                await scrubber.step()
                await self._rest(100)

        scrubber = scrub.Scrubber(union := self._union(), writer := Writer(union))
        self._jobs.append([asyncio.create_task(keep_scrubbing())])
        for seq in sorted(range(_FRAMES), key=lambda it: it + 50 * (self.random.random() < 0.1)):
            frame = _frame(take, seq)
            events = frame, Saved(ROOM, frame.stream, seq, frame.digest, (1, 2))
            while not (await writer.exchange(Request(2, tuple((frame.emitted_at, it) for it in events)))).stored:
                await self._rest(100)
            self.confirmed |= _keys(events)
            writer.spares.clear()  # hours pass before sound moves
            writer._spared_at.clear()
            await self._rest(200)

    async def _erase(self):
        for _ in range(3):
            await self._rest(6000)
            take, start = self.random.choice(TAKES), _MIDNIGHT + self.random.uniform(-400, 300)
            order = Erase(WHOLE_ROOM, take, ((start, start + self.random.choice((30, 100, 500))),))
            doomed = _keys(it for seq in range(_FRAMES) if covers(order, it := _frame(take, seq)))
            self.ordered |= doomed
            while True:
                with suppress(ArchiveUnreachableError):
                    await delete(self._union(), order)
                    break
                await self._rest(300)
            self.erased |= doomed

    async def _mend_stores(self):
        union = self._union()
        while not self.is_calm:
            await self._rest(2000)
            with suppress(ArchiveUnreachableError):
                await union.look()
                for day in await union.days():
                    await scrub_day(union, union.views, day, Tally(), deep=False, repair=True)

    async def _read(self):
        while not self.is_calm:
            await self._rest(500)
            confirmed, erased, union = set(self.confirmed), set(self.erased), self._union()
            with suppress(ArchiveUnreachableError), patch.object(union, "majority", 3):
                read = _keys([it async for page in History(union, ROOM).pages() for it in page.events])
                assert not read & erased, "erased, and read"
                assert confirmed - self.ordered <= read, "confirmed, and not read though all three answered"

    async def _judge_the_end(self):
        """Movers alone clear a store of what it was told is erased. A server's old disk waits for a sweep."""
        movers, servers = [self._mover(it) for it in range(3)], self.archive.servers
        await asyncio.gather(*(it for jobs in self._jobs for it in jobs), return_exceptions=True)
        for mover in movers * 3:
            await mover.move(0, 0)
            await mover.tend()
        assert not (self.is_shared and self.erased & _in_store(self.stores[0])), "erased, and back in the store"
        self.now += 2
        await scrub.sweep(self._union())
        assert not any(self.erased & _keys(it.events(ROOM)) for it in servers), "erased, and in NATS"
        assert not any(self.erased & _in_store(it) for it in self.stores), "erased, and in a store"
        await scrub.scrub(self._union(), repair=True)
        for mover in movers:
            await mover.move(0, 0)
        held = [len(it.segments(ROOM)) for it in servers]
        await scrub.scrub(self._union(), repair=True)
        assert held == [len(it.segments(ROOM)) for it in servers], "the scrub refills NATS"
        findings, owed = await scrub.scrub(self._union(), repair=False), self.confirmed - self.erased
        assert not (findings.lacking or findings.lost or findings.flaws), f"flawed after a scrub: {findings}"
        read = _keys([it async for page in History(self._union(), ROOM).pages() for it in page.events])
        assert read == owed, "history has the wrong frames"
        for server, store in zip(servers, self.stores, strict=True):
            assert _keys(server.events(ROOM)) | _in_store(store) == owed, "a server has the wrong frames"
        assert len(owed) < 60 or _in_store(self.stores[0]), "nothing has moved"


def breach_in(seed):
    with patch("os.urandom", Random(seed).randbytes):
        try:
            asyncio.run(Run(seed).play())
        except AssertionError as breach:
            return str(breach).partition("\n")[0] or repr(breach)
    return ""


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    found = {seed: breach for seed in range(first, first + count) if (breach := breach_in(seed))}
    print(*(f"{seed}: {breach[:300]}" for seed, breach in found.items()), f"{len(found)} of {count} failed", sep="\n")
