"""An earlier erasure does not vouch for the talker's other streams."""

import asyncio

import pytest

from tests.proxy.virtual_venue import VirtualVenue


@pytest.mark.parametrize("first", ["before the mute", "after the close"])
def test_a_second_erasure_destroys_no_stream_from_after_a_mute_that_it_does_not_name(tmp_path, first):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        if first == "before the mute":
            await venue.erase(meeting, "1", "701")
        for action in ("mute", "unmute"):
            await venue.switch(action)
        await venue.speak("701-again")
        await venue.switch("close")
        await asyncio.sleep(3)
        if first == "after the close":
            await venue.erase(meeting, "1", "701")
            await venue.settle(meeting, erase=False)
        await venue.erase(meeting, "1")
        assert venue.whole == venue.on_disk == {"701-again"}

    venue.play(story)
