"""The mesh gives a remark to a talker by its place alone, which is enough to list it and not enough to destroy it."""

import asyncio
from pathlib import Path

import pytest

from tests.proxy.test_erasing_remarks import ADA, BOB, REMARK, Hall


@pytest.mark.parametrize("who", [ADA, BOB])
def test_it_is_listed_under_that_talker_whose_erasure_only_puts_it_in_doubt(tmp_path: Path, who: str) -> None:
    async def story() -> None:
        meeting = await hall.begin()
        await hall.speak(hall.remark(who, 1))
        hall.link(REMARK, ADA)
        await hall.speak()
        (talker,) = hall.view(meeting).talkers.values()
        assert len(talker.streams) == 2 and not talker.is_guessed
        await hall.erase(meeting, "1")
        await asyncio.sleep(15)
        assert hall.on_disk == hall.whole == hall.withheld == {REMARK} and hall.doubts(meeting)

    hall = Hall(tmp_path)
    hall.play(story)
