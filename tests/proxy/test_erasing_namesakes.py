"""A remark that staff have given the erased talker's name is put to a person."""

import pytest

from tests.proxy.test_erasing_remarks import ADA, BOB, REMARK, Hall, hall  # noqa: F401


@pytest.mark.parametrize("name", ["Ada", "Bob"])
def test_a_remark_is_doubted_if_it_has_the_erased_talkers_name(hall: Hall, name: str) -> None:  # noqa: F811
    async def story() -> None:
        meeting = await hall.begin()
        await hall.speak(hall.remark(BOB, 9))
        assert await hall.change(meeting, ADA, name="Ada") == await hall.change(meeting, REMARK, name=name) == 200
        await hall.erase_ada(meeting)
        assert hall.whole == {REMARK} and (REMARK in hall.withheld) == (name == "Ada")

    hall.play(story)
