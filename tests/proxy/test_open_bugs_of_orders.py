"""Open bugs of orders and erasures, on virtual time. Each has a page in journal/bugs."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import pytest

from micmesh.events import Frame, Gap
from micmesh.gateway.listening import ListeningAnnouncer
from tests.open_bugs import BugError, demand
from tests.proxy.test_erasing_remarks import ADA, BOB, REMARK, Hall
from tests.proxy.two_proxies import SecondProxy
from tests.proxy.virtual_venue import VirtualVenue


@pytest.mark.xfail(strict=True, raises=BugError, reason="AX1: each proxy answers for its own write")
def test_of_two_openings_that_cross_at_most_one_is_confirmed(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def is_opened(proxy: VirtualVenue, title: str) -> bool:
        status = await proxy.order("POST", "/meetings", {"title": title, "retention_days": 1})
        return status == 200 and proxy.answer["state"] == "open"

    async def story() -> None:
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            told = await asyncio.gather(is_opened(venue, "Board"), is_opened(second, "Talk"))
            demand(told != [True, True])

    venue.play(story)


@pytest.mark.xfail(strict=True, raises=BugError, reason="AX6: the merge copies the name to the other talker")
def test_a_merge_that_crosses_an_erasure_does_not_keep_the_erased_name(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            meeting = await venue.open()
            await venue.speak("701")
            await venue.speak("702")
            await venue.switch("close")
            assert await venue.change(meeting, "1", name="Ada") == 200
            await asyncio.sleep(5)
            statuses = await asyncio.gather(venue.change(meeting, "2", same_as=1), second.erase(meeting, "1"))
            await asyncio.sleep(15)
            demand(statuses != [200, 200] or "Ada" not in venue.names(meeting).values(), venue.names(meeting))

    venue.play(story)


@pytest.mark.xfail(strict=True, raises=BugError, reason="RC4: the gateway serves it until a proxy has doubted it")
def test_an_erased_talkers_remark_that_is_found_after_the_answer_is_never_served(tmp_path: Path) -> None:
    hall = Hall(tmp_path)

    async def story() -> None:
        meeting = await hall.begin()
        said_at = hall.clock("gateway") + 0.5
        await hall.speak(hall.cast(BOB, BOB, 2, (0.0,) * 16))
        assert await hall.erase(meeting, ADA) == 200
        hall.room.now = said_at
        hall.room.begin(hall.id_of(hall.remark(ADA, 1)))
        hall.room.advance(16)
        hall.room.end(REMARK)
        hall.room.store()
        served_at_once = hall.served
        await asyncio.sleep(30)
        assert REMARK in hall.withheld
        demand(REMARK not in served_at_once)

    hall.play(story)


@pytest.mark.xfail(strict=True, raises=BugError, reason="PA5: the name goes to the talker whom the room has linked")
def test_naming_a_remark_that_has_just_been_linked_names_no_other_speech(tmp_path: Path) -> None:
    hall = Hall(tmp_path)

    async def story() -> None:
        meeting = await hall.begin()
        await hall.speak(hall.remark(BOB, 9))
        hall.link(REMARK, ADA)
        await hall.speak()
        await hall.change(meeting, REMARK, name="Bob")  # the page names a row by its first stream
        demand(hall.names(meeting)[ADA] != "Bob", hall.names(meeting))

    hall.play(story)


@pytest.mark.xfail(strict=True, raises=BugError, reason="US5: a stop's own clean-up counts as an erasure")
def test_a_close_that_is_slow_to_reach_the_gateway_leaves_no_gap_that_is_called_deleted(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def talk() -> None:
        venue.room.now = venue.room.clock()
        venue.room.begin(venue.id_of("701"))
        while venue.room.listening.state.stop is None:
            await asyncio.sleep(0.064)
            venue.room.advance()
            venue.room.store()

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        talking = asyncio.create_task(talk())
        await asyncio.sleep(3)
        venue.request_s = 0.4
        assert await venue.switch("close") == 200
        await talking
        await asyncio.sleep(5)
        gaps = [event for page in venue.room.pages for event in page.events if isinstance(event, Gap)]
        published = [event for event in venue.room.history if isinstance(event, Frame)]
        assert venue.frames_on_disk("701") < len(published)
        demand(all(gap.why != "deleted" for gap in gaps))

    venue.play(story)


@pytest.mark.xfail(strict=True, raises=BugError, reason="PA14: a room with no nodes confirms no stop, even an old one")
def test_a_confirmed_close_raises_no_alarm_once_the_last_phone_has_left(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.hold("701")
        await asyncio.sleep(10)
        assert not venue.liaison.awaits_the_nodes(venue.view(meeting))
        with patch.object(ListeningAnnouncer, "members", ()):
            await asyncio.sleep(10)
            demand(not venue.liaison.awaits_the_nodes(venue.view(meeting)))

    venue.play(story)
