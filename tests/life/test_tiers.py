"""The same stories, while sound moves to stores that go away and fill up, by movers that are killed at any step."""

import asyncio
import math
from contextlib import suppress
from functools import partial
from unittest.mock import patch

import pytest

from micmesh.archive.tiers.mover import Mover
from micmesh.archive.tiers.room_store import RoomStore
from micmesh.archive.tiers.store import StoreError
from micmesh.lab.emulation.memory_archive import at_once
from tests.archive.memory_store import KEYS, MemoryFiles, MemoryStore, answer, at_hand, segments_in
from tests.life.disks import Server, _frames_in
from tests.life.machines import ROOM, end, on
from tests.life.story import Story, play

pytestmark = pytest.mark.virtual

_KEPT_PAGES = 2  # a story lasts only a few minutes


class _Killed(BaseException):
    pass


class _Mortal:
    """The mover dies after some number of calls."""

    def __init__(self, server, inner):
        self._server, self._inner = server, inner

    def __getattr__(self, method):
        self._server.calls_left -= 1
        if self._server.calls_left < 0:
            raise _Killed
        return getattr(self._inner, method)


class TieredServer(Server):
    def __init__(self, shared, name, machines):
        super().__init__(name, machines)
        self.store, self._is_shared, self.has_moved = shared or MemoryStore(), bool(shared), False
        self._start_the_mover()

    def _start_the_mover(self):
        self.calls_left, replica = math.inf, _Mortal(self, self._replica)
        store = RoomStore(_Mortal(self, self.store), ROOM, KEYS, at_hand)
        self._mover = Mover(replica, MemoryFiles(self._replica, replica), store, _KEPT_PAGES)
        self._disk.movers[ROOM] = partial(answer, self._mover)

    def move(self, calls):
        self.calls_left, self._holdings, before = calls, None, len(self._disk.segments(ROOM))
        try:
            with suppress(StoreError):
                at_once(self._mover.move(0, 0))
                at_once(self._mover.tend())
        except _Killed:
            self._start_the_mover()
        self.calls_left, self.has_moved = math.inf, self.has_moved or len(self._disk.segments(ROOM)) < before

    def call(self, method, *arguments):
        if method == "ask_mover" and self.is_on:
            self._holdings = None
        return super().call(method, *arguments)

    def holdings(self):
        hot = super().holdings()
        return hot._replace(frames=hot.frames.union(*map(_frames_in, segments_in(self.store))))

    def switch_off(self, *, wipes=False):
        super().switch_off(wipes=wipes)
        self._holdings = None
        if wipes and not self._is_shared:
            self.store.objects.clear()
        self._start_the_mover()


class TieredStory(Story):
    async def _unfold(self):
        moving = on("operator", self._keep_moving())
        try:
            await super()._unfold()
        finally:
            await end(moving)
        await self.faults.heal_all()  # which may have let nothing move
        for server in self.venue.servers:
            server.move(math.inf)
        assert any(it.has_moved for it in self.venue.servers) or len(self.judge.saved - self.judge.gone) < 500

    async def _keep_moving(self):
        random = self._random
        while True:
            await asyncio.sleep(random.uniform(0, 2))
            server = random.choice(self.venue.servers)
            if random.random() < 0.03:
                setattr(server.store, fault := random.choice(("is_away", "is_full")), True)
                self.faults._note(f"the store of {server.name} {fault}", partial(setattr, server.store, fault, False))
            elif server.is_on and not server.is_silent:
                server.move(random.choice((math.inf, random.randrange(100))))


@pytest.mark.parametrize("seed", [0, *(pytest.param(it, marks=pytest.mark.slow) for it in range(1, 24))])
def test_a_story_with_two_tiers_keeps_every_promise(seed):
    with patch("tests.life.story.Server", partial(TieredServer, MemoryStore() if seed % 2 else None)):
        outcome = play(seed, is_redundant=seed % 3 == 2, story=TieredStory)
    assert not outcome.breach, "\n".join(outcome.told)
