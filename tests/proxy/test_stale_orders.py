"""An order that a cut-off proxy could not deliver must not undo what staff have ordered since, at another."""

import asyncio
from unittest.mock import patch

import pytest

from tests.proxy.two_proxies import SecondProxy, listens
from tests.proxy.virtual_venue import VirtualVenue

# Both openings have one rank, so their labels decide which is the latest.
LABELS = ["l0", "lz"]


@pytest.fixture
def venue(tmp_path):
    return VirtualVenue(tmp_path)


async def ever_listens(venue, seconds):
    heard = False
    for _ in range(10 * seconds):
        await asyncio.sleep(0.1)
        heard |= listens(venue)
    return heard


def test_a_mute_stands_against_an_earlier_unmute_that_was_held_up(venue):
    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            await venue.open()
            await venue.switch("mute")
            await asyncio.sleep(5)
            second.cut_off()
            statuses = [await second.switch("unmute")]
            await asyncio.sleep(60)
            statuses.append(await venue.switch("mute"))
            await asyncio.sleep(600)
            second.reconnect()
            return statuses, await ever_listens(venue, 20)

    assert venue.play(story) == ([503, 200], False)


@pytest.mark.parametrize("label", LABELS)
@pytest.mark.parametrize("restarts", [False, True])
def test_a_close_stands_against_an_earlier_opening_that_was_held_up(venue, restarts, label):
    """Staff get 503 from one proxy, and hold their meeting through the other."""

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            with patch("micmesh.orders.giver.new_label", lambda: label):
                await second.open()
            await asyncio.sleep(10)
            with patch("micmesh.orders.giver.new_label", lambda: "lm"):
                await venue.hold("1")
            await asyncio.sleep(600)
            if restarts:
                await second.stop_the_proxy()
            second.reconnect()
            if restarts:
                await second.start_the_proxy()
            return await ever_listens(venue, 20)

    assert not venue.play(story)


@pytest.mark.parametrize("label", LABELS)
def test_a_meeting_goes_on_when_an_earlier_opening_turns_up(venue, label):
    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            with patch("micmesh.orders.giver.new_label", lambda: label):
                await second.open()
            await asyncio.sleep(10)
            with patch("micmesh.orders.giver.new_label", lambda: "lm"):
                meeting = await venue.open()
            await venue.speak("1")
            await asyncio.sleep(600)
            second.reconnect()
            await asyncio.sleep(20)
            return venue.view(meeting).state, listens(venue)

    assert venue.play(story) == ("open", True)


@pytest.mark.parametrize("order", ["mute", "close"])
def test_a_cut_off_proxy_does_not_say_that_a_listening_room_has_no_meeting(venue, order):
    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            await venue.open()
            await asyncio.sleep(60)
            status = await second.switch(order)
            second.reconnect()
            await asyncio.sleep(10)
            return status, listens(venue)

    assert venue.play(story) == (503, False)


@pytest.mark.parametrize("old", ["open", "muted"])
def test_a_mute_at_a_proxy_that_knows_only_the_last_meeting(venue, old):
    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            await venue.open()
            if old == "muted":
                await venue.switch("mute")
            await asyncio.sleep(5)
            second.cut_off()
            await venue.switch("close")
            await venue.open()
            await asyncio.sleep(60)
            status = await second.switch("mute")
            await asyncio.sleep(5)
            await venue.speak("2")
            second.reconnect()
            await asyncio.sleep(10)
            return status, listens(venue), venue.served

    assert venue.play(story) == (503, False, set())
