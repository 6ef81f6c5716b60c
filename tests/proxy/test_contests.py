"""A stop that staff give while two meetings contest the room stops the one that was listening."""

import asyncio
import shutil

import pytest

from tests.proxy.knowledge import blindly
from tests.proxy.two_proxies import SecondProxy, labelled, listens
from tests.proxy.virtual_venue import VirtualVenue


@pytest.mark.parametrize("order", ["mute", "close"])
@pytest.mark.parametrize("stale", ["open", "unmute"])
@blindly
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


@pytest.mark.slow
@pytest.mark.parametrize("before", ["opens", "restarts"])
@blindly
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


def test_an_opening_without_the_archive_leaves_yesterdays_meeting_in_no_doubt(tmp_path):
    """The venue was switched off just after the close, which thus has less of an age than the opening will have."""
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        with labelled("lz"):
            await venue.open()
        await asyncio.sleep(100)
        await venue.speak("1")
        await venue.switch("close")
        await asyncio.sleep(3)
        await venue.stop_the_proxy()
        venue.room.archive_is_up = False
        await asyncio.sleep(50_000)
        venue.room.now = venue.room.clock()
        venue.room.restart(forgets=True)
        shutil.rmtree(venue.folder)
        await venue.start_the_proxy()
        with labelled("lm"):
            await venue.open()
        await asyncio.sleep(60)
        venue.room.archive_is_up = True
        venue.room.store()
        await asyncio.sleep(30)
        return venue.troubles

    assert venue.play(story) == ""


def test_a_mute_of_last_week_withholds_nothing_of_a_meeting_that_is_over(tmp_path):
    """It found no meeting, and its proxy was switched off before it had reached anybody."""
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            await asyncio.sleep(5)
            await second.switch("mute")
            await asyncio.sleep(100)
            await second.stop_the_proxy()
            await venue.switch_off_for(7 * 86_400)
            await venue.start_the_proxy()
            await venue.open()
            await asyncio.sleep(200)
            await venue.speak("1")
            await venue.switch("close")
            await asyncio.sleep(10)
            second.reconnect()
            await second.start_the_proxy()
            await asyncio.sleep(30)
            return venue.withheld

    assert venue.play(story) == set()


@blindly
def test_the_later_of_two_held_up_orders_stands(tmp_path):
    """One cut-off proxy is asked to open a meeting, and another is later asked to mute. The first is back first."""
    venue = VirtualVenue(tmp_path)

    async def story():
        async with SecondProxy(venue, "first") as first, SecondProxy(venue) as second:
            first.cut_off()
            with labelled("lm"):
                await second.open()
            await asyncio.sleep(30)
            second.cut_off()
            with labelled("lz"):
                await first.open()
            await asyncio.sleep(30)
            await second.switch("mute")
            for proxy in first, second:
                await asyncio.sleep(30)
                proxy.reconnect()
            await asyncio.sleep(30)
            return listens(venue)

    assert not venue.play(story)


@blindly
def test_a_mute_in_a_contest_at_the_proxy_that_was_away(tmp_path):
    """It has the archive again, and so knows of both meetings, but has yet to reach the gateway."""
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            with labelled("lz"):
                await second.open()
            await second.switch("close")
            await asyncio.sleep(10)
            with labelled("lm"):
                await venue.open()
            await venue.start_the_proxy()
            await asyncio.sleep(60)
            second.archive_answers = True
            await asyncio.sleep(1)
            await second.switch("mute")
            second.reconnect()
            await asyncio.sleep(30)
            return listens(venue)

    assert not venue.play(story)
