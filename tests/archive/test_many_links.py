"""Under loudspeakers each turn is a linked stream, and a summary remembers only the latest links."""

import asyncio
from unittest.mock import Mock

from micmesh.archive.spans import talkers_of
from micmesh.archive.summary import REMEMBERED
from micmesh.events import SameTalker


def test_an_hour_of_a_link_every_three_seconds_is_read_back_as_one_talker():
    links = [SameTalker("hall", f"{number + 1}-a", f"{number}-a") for number in range(1200)]

    async def summary(_, at=3600):
        return Mock(links=links[: int(at / 3)][-REMEMBERED:])

    talkers = asyncio.run(talkers_of(Mock(summary=summary), "hall", Mock(start=0, stop=3600)))
    assert talkers.of("1200-a") == "0-a"
