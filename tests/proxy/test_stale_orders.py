"""An order that a cut-off proxy could not deliver must not undo what staff have ordered since, at another."""

import asyncio
import shutil

import pytest

from tests.proxy.knowledge import blindly
from tests.proxy.two_proxies import SecondProxy, labelled, listens
from tests.proxy.virtual_venue import VirtualVenue

pytestmark = pytest.mark.virtual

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


@pytest.mark.slow
@blindly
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


@pytest.mark.slow
@pytest.mark.parametrize("label", LABELS)
@pytest.mark.parametrize("restarts", [False, True])
@blindly
def test_a_close_stands_against_an_earlier_opening_that_was_held_up(venue, restarts, label):
    """Staff get 503 from one proxy, and hold their meeting through the other."""

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            with labelled(label):
                await second.open()
            await asyncio.sleep(10)
            with labelled("lm"):
                await venue.hold("1")
            await asyncio.sleep(600)
            if restarts:
                await second.stop_the_proxy()
            second.reconnect()
            if restarts:
                await second.start_the_proxy()
            return await ever_listens(venue, 20)

    assert not venue.play(story)


@pytest.mark.slow
@pytest.mark.parametrize("label", LABELS)
@blindly
def test_a_meeting_goes_on_when_an_earlier_opening_turns_up(venue, label):
    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            with labelled(label):
                await second.open()
            await asyncio.sleep(10)
            with labelled("lm"):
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


@pytest.mark.slow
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


@pytest.mark.parametrize("order", ["open", "unmute"])
@blindly
def test_deleting_a_stale_orders_meeting_spares_the_one_that_was_held(venue, order):
    """The first proxy loses the gateway in mid-meeting, and has it again when the meeting has been closed."""

    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            if order == "unmute":
                await venue.open()
                await venue.switch("mute")
                await asyncio.sleep(5)
            second.cut_off()
            with labelled("lz"):
                await (second.open() if order == "open" else second.switch("unmute"))
            stale = second.orders.latest.id
            await asyncio.sleep(10)
            await venue.switch("close")
            with labelled("lm"):
                await venue.open()
            await venue.speak("1")
            venue.gateway_answers = False
            await asyncio.sleep(30)
            await venue.speak("2")
            await venue.switch("close")
            venue.gateway_answers = True
            await asyncio.sleep(30)
            second.reconnect()
            await asyncio.sleep(20)
            await venue.switch("close")
            await venue.delete(stale)
            await asyncio.sleep(20)
            return venue.whole

    assert venue.play(story) == {"1", "2"}


@pytest.mark.parametrize("folder", ["lost", "restored"])
def test_a_meeting_of_a_replaced_machine_goes_on_when_the_archive_is_back(venue, folder):
    async def story():
        await venue.start_the_proxy()
        await venue.hold("1")
        backup = venue.back_up()
        await venue.hold("2")
        await venue.hold("3")
        await venue.stop_the_proxy()
        venue.room.archive_is_up = False
        await venue.switch_off_for(50_000)
        shutil.rmtree(venue.folder)
        if folder == "restored":
            shutil.copytree(backup, venue.folder)
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("4")
        await asyncio.sleep(60)
        venue.room.archive_is_up = True
        venue.room.store()
        await asyncio.sleep(30)
        return venue.view(meeting).state, listens(venue), venue.withheld

    assert venue.play(story) == ("open", True, set())
