"""A server whose catalogue names objects that its store has lost is no witness that there is nothing."""

import math

import pytest

from micmesh.archive import scrub
from micmesh.archive.history import History
from micmesh.archive.tiers.requests import Status
from micmesh.archive.union import ArchiveUnreachableError
from tests.archive.test_store_mishaps import FRAMES, play
from tests.archive.tier_races import ROOM


async def short_pages(venue, *, is_greedy):
    (union := venue._union()).is_greedy = is_greedy
    return [page async for page in History(union, ROOM).pages() if page.is_short]


def test_a_page_that_only_a_silent_server_still_has_is_not_called_empty():
    @play
    async def _(venue):
        await venue.record()
        await scrub.scrub(venue._union(), repair=True)
        venue.archive.servers[2].answers_from_s = math.inf
        for server in 0, 1:
            assert len(await venue.read()) == FRAMES
            venue.stores[server].objects.clear()
            venue.start_mover(server)
        with pytest.raises(ArchiveUnreachableError):
            await venue.read()
        venue._heal()
        assert len(await venue.read()) == FRAMES


@pytest.mark.parametrize("which", [0, -1], ids=["of the first day", "of the last"])
def test_a_mover_misses_a_lost_object_by_itself_within_a_turn_for_each_day(which):
    @play
    async def _(venue):
        await venue.record()
        mover, objects = venue.movers[0], venue.stores[0].objects
        paths = sorted(it for it in objects if venue.path(0).split("_")[1] in it)  # of the take that has left NATS
        assert not (await mover.answer(Status())).flawed_days
        del objects[paths[which]]
        for _ in await venue._union().days():
            await mover.tend()
        assert (await mover.answer(Status())).flawed_days == [int(paths[which].split("/")[1])]


@pytest.mark.parametrize("is_greedy", [False, True])
def test_a_reading_tells_what_every_store_has_lost_from_what_was_erased(is_greedy):
    @play
    async def _(venue):
        await venue.record()
        await venue.erase(3, 30)
        assert not await short_pages(venue, is_greedy=is_greedy)
        for server in range(3):
            venue.stores[server].objects.clear()
            venue.start_mover(server)
        assert await short_pages(venue, is_greedy=is_greedy)
