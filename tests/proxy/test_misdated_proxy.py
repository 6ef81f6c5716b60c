"""A proxy whose date is wrong withholds what follows its mute all the same."""

import asyncio

import pytest

from tests.proxy.two_proxies import SecondProxy
from tests.proxy.virtual_venue import DAY_S, VirtualVenue


@pytest.mark.parametrize("ahead_s", [0, -DAY_S])
def test_a_cut_off_mute_withholds_the_rest_of_a_meeting_that_has_since_ended(tmp_path, ahead_s):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            await venue.open()
            await venue.speak("1")
            await asyncio.sleep(30)
            venue.ahead_s["proxy"] = ahead_s
            await second.switch("mute")
            venue.ahead_s["proxy"] = 0
            await asyncio.sleep(30)
            await venue.speak("2")
            await venue.switch("close")
            await asyncio.sleep(30)
            second.reconnect()
            await asyncio.sleep(30)
            return venue.served

    assert venue.play(story) == {"1"}
