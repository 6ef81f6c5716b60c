"""AX4: a verdict to erase destroys nothing that a confirmed Keep has released, whichever proxies take the two."""

import asyncio
from pathlib import Path

import pytest

from micmesh.proxy.meetings import settling
from tests.proxy.two_proxies import SecondProxy
from tests.proxy.virtual_venue import VirtualVenue


async def leave_a_doubt(venue: VirtualVenue, named: str = "701") -> str:
    """Of each of the streams 701 and 701-again that is not named. Returns the meeting's id."""
    meeting = await venue.open()
    await venue.speak("701")
    for action in ("mute", "unmute"):
        await venue.switch(action)
    await venue.speak("701-again")
    await venue.switch("close")
    await asyncio.sleep(3)
    assert venue.left_a_doubt(await venue.erase(meeting, "1", named))
    await asyncio.sleep(15)
    return meeting


def test_an_erase_that_follows_a_confirmed_keep_at_another_proxy_is_refused(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            meeting = await leave_a_doubt(venue)
            doubts = second.doubts(meeting)
            assert doubts and await venue.settle(meeting, erase=False) == 200
            assert await second.settle(meeting, erase=True, doubts=doubts) == 409
            await asyncio.sleep(15)
            assert venue.whole == venue.served == {"701-again"}

    venue.play(story)


@pytest.mark.parametrize("keep_is_later_by_s", [-0.002, 0, 0.002])
def test_of_a_keep_and_an_erase_that_cross_at_most_one_is_confirmed_and_that_one_holds(
    tmp_path: Path, keep_is_later_by_s: float
) -> None:
    venue = VirtualVenue(tmp_path)

    async def settle(proxy: VirtualVenue, meeting: str, after_s: float, *, erase: bool) -> int:
        doubts = proxy.doubts(meeting)
        await asyncio.sleep(after_s)
        return await proxy.settle(meeting, erase=erase, doubts=doubts)

    async def story() -> None:
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            meeting = await leave_a_doubt(venue)
            keep, erase = await asyncio.gather(
                settle(venue, meeting, 0.01 + keep_is_later_by_s, erase=False),
                settle(second, meeting, 0.01, erase=True),
            )
            await asyncio.sleep(15)
            assert (keep, erase) != (200, 200)
            assert venue.on_disk == venue.served == (set() if erase == 200 else {"701-again"})

    venue.play(story)


def test_a_keep_that_an_erase_has_crossed_is_not_confirmed_when_it_is_repeated(tmp_path: Path) -> None:
    """BE1. After a 503, the library and the pages ask the next proxy, under the same key."""
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            meeting = await leave_a_doubt(venue)
            doubts, save, may_save = venue.doubts(meeting), venue.custodian.save, asyncio.Event()

            async def save_slowly() -> None:
                await may_save.wait()
                await save()

            venue.custodian.save, venue.gateway_answers = save_slowly, False
            keep = asyncio.create_task(venue.settle(meeting, erase=False, doubts=doubts, key="a key"))
            await asyncio.sleep(0.01)
            assert await second.settle(meeting, erase=True, doubts=doubts) == 200
            venue.gateway_answers = True
            may_save.set()
            assert await keep == 503 and not venue.on_disk
            for proxy in (second, venue):
                assert await proxy.settle(meeting, erase=False, doubts=doubts, key="a key") == 503
                assert "somebody was just erasing it" in proxy.answer["error"]

    venue.play(story)


def test_a_keep_that_nothing_has_crossed_is_confirmed_when_it_is_repeated(tmp_path: Path) -> None:
    """Another doubt of its meeting has been erased."""
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            meeting = await leave_a_doubt(venue, named="")
            erased, kept = venue.doubts(meeting)
            assert await venue.settle(meeting, erase=True, doubts=[erased]) == 200
            for proxy in (venue, second):
                assert await proxy.settle(meeting, erase=False, doubts=[kept], key="a key") == 200
            assert len(venue.served) == 1

    venue.play(story)


def test_an_erase_is_refused_if_a_keep_is_confirmed_just_before_it_announces_itself(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    venue, announce = VirtualVenue(tmp_path), settling.announce_erasing

    async def story() -> None:
        async def announce_late(*arguments) -> None:
            assert await venue.settle(meeting, erase=False) == 200
            await announce(*arguments)

        monkeypatch.setattr(settling, "announce_erasing", announce_late)
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            meeting = await leave_a_doubt(venue)
            assert await second.settle(meeting, erase=True) == 409
            await asyncio.sleep(15)
            assert venue.whole == venue.served == {"701-again"}

    venue.play(story)
