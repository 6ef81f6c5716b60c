"""Reading a room's history by time."""

import asyncio
from unittest.mock import AsyncMock

from micmesh.archive.spans import Span, talkers_of
from micmesh.archive.summary import Summary
from micmesh.events import SameTalker

YEAR_S = 365 * 86_400


def test_the_links_of_a_meeting_in_which_the_clock_leapt_a_year_take_few_readings() -> None:
    """Each summary remembers only the last link."""
    made = {0: ("2", "1"), 4000: ("3", "2"), YEAR_S - 4000: ("4", "3"), YEAR_S: ("5", "4")}

    def summary(room: str, at: float = float("inf")) -> Summary:
        return Summary(links=(SameTalker(room, *made[max(it for it in made if it <= at)]),))

    store = AsyncMock(summary=AsyncMock(side_effect=summary))
    talkers = asyncio.run(talkers_of(store, "fir", Span(0, YEAR_S)))
    assert talkers.of("5") == "1" and store.summary.call_count < 50
