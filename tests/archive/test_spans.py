"""Reading a room's history by time."""

import asyncio
from unittest.mock import AsyncMock

from micmesh.archive.history import Page
from micmesh.archive.spans import Span, talkers_of, verify
from micmesh.archive.summary import Summary
from micmesh.events import Gap, SameTalker

YEAR_S = 365 * 86_400


def test_the_links_of_a_meeting_in_which_the_clock_leapt_a_year_take_few_readings() -> None:
    """Each summary remembers only the last link."""
    made = {0: ("2", "1"), 4000: ("3", "2"), YEAR_S - 4000: ("4", "3"), YEAR_S: ("5", "4")}

    def summary(room: str, at: float = float("inf")) -> Summary:
        return Summary(links=(SameTalker(room, *made[max(it for it in made if it <= at)]),))

    store = AsyncMock(summary=AsyncMock(side_effect=summary))
    talkers = asyncio.run(talkers_of(store, "fir", Span(0, YEAR_S)))
    assert talkers.of("5") == "1" and store.summary.call_count < 50


def test_a_span_that_ends_in_a_lost_object_is_read_on_until_a_page_shows_the_hole() -> None:
    hole = Gap("fir", "1", 0, 999, "damaged")

    class Archive:
        async def pages(self, *_):
            for start in range(0, 60, 15):
                yield Page(start, ())
            yield Page(60, ((0.0, hole),))

    assert asyncio.run(verify(Archive(), "fir", Span(0, 10))).gaps == [hole]
