"""A proxy with years of meetings is no busier than a new one, and forgets none of them."""

import asyncio
import cProfile
from pathlib import Path

import pytest

from tests.proxy.earlier import Meeting, kept_on_disk
from tests.proxy.virtual_venue import DAY_S, ROOM, VirtualVenue


def fill(venue: VirtualVenue, count: int, days: float | None = None) -> None:
    """With one short meeting a day, up to yesterday."""
    days_at = (venue.clock("proxy") - ago * DAY_S for ago in range(count, 0, -1))
    kept_on_disk(venue.folder, *(Meeting(f"{at:.0f}", ROOM, "Board", at, days, closed_at=at + 60) for at in days_at))


@pytest.mark.slow
def test_each_seconds_work_does_not_grow_with_the_meetings_that_are_over(tmp_path: Path) -> None:
    def calls(count: int) -> int:
        async def story() -> int:
            await venue.start_the_proxy()
            await venue.open()
            await asyncio.sleep(140)  # it looks at each once after its start
            with cProfile.Profile() as profile:
                await asyncio.sleep(10)
            return sum(it.callcount for it in profile.getstats())

        fill(venue := VirtualVenue(tmp_path / str(count)), count)
        return venue.play(story)

    assert calls(2000) < 1.1 * calls(200)


@pytest.mark.slow
def test_an_orders_work_grows_little_with_the_meetings_earlier_orders(tmp_path: Path) -> None:
    async def calls(mutes: int) -> int:
        with cProfile.Profile() as profile:
            for action in ("mute", "unmute") * mutes:
                venue.room.now = venue.room.clock()
                assert await venue.switch(action) == 200
                await asyncio.sleep(1)
        return sum(it.callcount for it in profile.getstats())

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        first, _, last = await calls(8), await calls(32), await calls(8)
        assert last < 3 * first

    (venue := VirtualVenue(tmp_path)).play(story)


@pytest.mark.slow
@pytest.mark.parametrize("ends_by", ["deletion", "expiry"])
def test_a_meeting_that_has_long_been_left_alone_is_still_destroyed(ends_by: str, tmp_path: Path) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        board = await venue.hold("701", days=(200 if ends_by == "expiry" else 2000) / DAY_S)
        await venue.hold("702")
        await asyncio.sleep(100)
        assert venue.on_disk == {"701", "702"}
        if ends_by == "deletion":
            assert await venue.delete(board) == 200
        else:
            await asyncio.sleep(120)
        assert venue.on_disk == {"702"}

    fill(venue := VirtualVenue(tmp_path), 300)
    venue.play(story)


def test_all_that_is_overdue_is_withheld_from_the_start(tmp_path: Path) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        assert sum(map(venue.custodian.is_overdue, venue.orders)) == 290

    fill(venue := VirtualVenue(tmp_path), 300, days=10.5)
    venue.play(story)


@pytest.mark.slow
def test_a_search_of_all_meetings_gives_the_rooms_their_turns(tmp_path: Path) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        search, turns = asyncio.create_task(venue.order("GET", "/v1/meetings")), 0
        while not search.done():
            turns += 1
            await asyncio.sleep(0)
        assert len(venue.answer["meetings"]) == 1000 and turns >= 10

    fill(venue := VirtualVenue(tmp_path), 1000)
    venue.play(story)
