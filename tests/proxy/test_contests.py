"""A stop that staff give while two meetings contest the room stops the one that was listening."""

import asyncio

import pytest

from tests.proxy.two_proxies import SecondProxy, labelled, listens
from tests.proxy.virtual_venue import VirtualVenue


@pytest.mark.parametrize("order", ["mute", "close"])
@pytest.mark.parametrize("stale", ["open", "unmute"])
def test_a_stop_just_after_a_stale_order_has_turned_up(tmp_path, stale, order):
    """The proxy that opened the running meeting has restarted, so it cannot show its order to be the younger."""
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            if stale == "unmute":
                await venue.open()
                await venue.switch("mute")
                await asyncio.sleep(5)
            second.cut_off()
            with labelled("lz"):
                await (second.open() if stale == "open" else second.switch("unmute"))
            await asyncio.sleep(10)
            await venue.switch("close")
            with labelled("lm"):
                await venue.open()
            await venue.speak("1")
            await venue.start_the_proxy()
            await asyncio.sleep(60)
            second.reconnect()
            await asyncio.sleep(2.5)
            await venue.switch(order)
            await asyncio.sleep(20)
            return listens(venue)

    assert not venue.play(story)


@pytest.mark.parametrize("before", ["opens", "restarts"])
def test_a_cut_off_proxys_stop_ends_a_meeting_that_it_knew_nothing_of(tmp_path, before):
    """It has itself been asked to open one, or it restarts before it is back."""
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            if before == "opens":
                with labelled("lz"):
                    await second.open()
            await asyncio.sleep(10)
            with labelled("lm"):
                await venue.open()
            await asyncio.sleep(60)
            await second.switch("mute")
            await asyncio.sleep(10)
            if before == "restarts":
                await second.start_the_proxy()
            second.reconnect()
            await asyncio.sleep(20)
            return listens(venue)

    assert not venue.play(story)
