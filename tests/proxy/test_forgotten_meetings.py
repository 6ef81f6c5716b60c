"""A meeting that the proxy's folder lacks expires by what the register has, whatever the clocks have done."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.common import InputError
from micmesh.gateway.terms import next_term
from micmesh.proxy.eraser import Eraser
from tests.proxy.virtual_venue import DAY_S, HOUR_S, ROOM, YEAR_S, VirtualVenue


@pytest.fixture
def venue(tmp_path: Path) -> VirtualVenue:
    return VirtualVenue(tmp_path)


@pytest.mark.parametrize("folder", ["lacks it", "has it open"])
def test_a_meeting_of_a_room_whose_clock_was_ahead_is_withheld_by_the_date_of_its_close(
    venue: VirtualVenue, folder: str
) -> None:
    async def story() -> None:
        venue.ahead_s["gateway"] = YEAR_S
        await venue.start_the_proxy()
        empty, meeting = venue.back_up(), await venue.open(days=1)
        backup = venue.back_up()
        await venue.speak("701")
        await venue.switch("close")
        await asyncio.sleep(3)
        await venue.switch_off_for(2 * DAY_S)
        await venue.start_the_proxy(empty if folder == "lacks it" else backup)
        assert venue.whole == venue.withheld == {"701"} and meeting in venue.troubles

    venue.play(story)


def test_a_meeting_that_is_adopted_while_the_proxys_date_is_behind_keeps_its_age(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        empty, meeting = venue.back_up(), await venue.hold("701", days=0.5 / 24)
        await venue.switch_off_for(HOUR_S)
        venue.ahead_s["proxy"] = -DAY_S
        await venue.start_the_proxy(empty)
        venue.ahead_s["proxy"] = 0
        await asyncio.sleep(3)
        assert venue.whole == venue.withheld == {"701"} and meeting in venue.troubles

    venue.play(story)


def test_a_meeting_that_nobody_closed_ages_from_its_first_adoption(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        empty, meeting = venue.back_up(), await venue.open(days=1)
        await venue.speak("701")
        await venue.start_the_proxy(empty)
        await venue.switch_off_for(2 * DAY_S)
        await venue.start_the_proxy(empty)
        assert venue.whole == venue.withheld == {"701"} and meeting in venue.troubles

    venue.play(story)


def test_an_opening_whose_time_was_guessed_does_not_end_a_forgotten_meeting(venue: VirtualVenue) -> None:
    """The guess cannot be put right after a restart, and is moved to the forgotten meeting's own opening."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.hold("700")
        backup, meeting = venue.back_up(), await venue.open(days=60 / DAY_S)
        await venue.speak("701")
        venue.gateway_answers = False
        await venue.start_the_proxy(backup)
        await venue.open()
        venue.ahead_s["proxy"] = YEAR_S
        await venue.start_the_proxy()
        await venue.switch("close")
        venue.gateway_answers = True
        await asyncio.sleep(120)
        assert "701" in venue.withheld and meeting in venue.troubles
        await venue.settle(meeting, erase=True)
        assert venue.on_disk == {"700"}

    venue.play(story)


def test_a_deletion_spares_a_forgotten_meeting_that_is_dated_in_the_time_that_the_clock_had_skipped(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        venue.ahead_s["gateway"] = -YEAR_S
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        venue.ahead_s["gateway"] = 0
        venue.replace_the_gateway()
        await asyncio.sleep(5)
        await venue.stop_the_proxy()
        venue.ahead_s["gateway"] = HOUR_S - YEAR_S
        venue.replace_the_gateway()
        await venue.speak("702")  # for a proxy that had an older folder, and no archive
        venue.ahead_s["gateway"] = 0
        venue.replace_the_gateway()
        await venue.start_the_proxy()
        await venue.delete(meeting)
        assert venue.on_disk == venue.whole == {"702"} and meeting in venue.troubles

    venue.play(story)


def test_a_meeting_that_is_unmuted_from_a_backup_is_not_destroyed_by_another_folders_expiry(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        empty, meeting = venue.back_up(), await venue.open(days=60 / DAY_S)
        await venue.speak("701")
        await venue.switch("mute")
        await asyncio.sleep(2)
        backup = venue.back_up()
        await venue.start_the_proxy(empty)
        await asyncio.sleep(70)
        assert venue.whole == {"701"} and meeting in venue.troubles
        venue.room.archive_is_up = False
        await venue.start_the_proxy(backup)
        await venue.switch("unmute")
        venue.room.archive_is_up = True
        await asyncio.sleep(70)
        assert venue.whole == {"701"} and not venue.troubles
        await venue.switch("close")
        await asyncio.sleep(70)
        assert not venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("backed_up", ["open", "muted"])
def test_a_restored_meeting_that_the_register_closes_is_not_called_saved_before_a_gateway_says_so(
    venue: VirtualVenue, backed_up: str
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.switch("mute" if backed_up == "muted" else "unmute")
        await asyncio.sleep(3)
        backup = venue.back_up()
        await venue.switch("unmute")
        await venue.speak("701")
        venue.gateway_answers = False
        await venue.switch("close")
        await asyncio.sleep(3)
        await venue.start_the_proxy(backup)
        restored = venue.meetings.find(ROOM, meeting)
        assert restored.closed_at and restored.is_saving
        venue.gateway_answers = True
        await asyncio.sleep(3)
        assert not restored.is_saving

    venue.play(story)


def test_a_restore_just_after_a_talkers_erasure_is_answered_does_not_bring_their_name_back(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.hold("701")
        await venue.order("PATCH", "/{talker}", {"name": "Ada"}, meeting=meeting, talker="701")
        backup = venue.back_up()
        with patch.object(Eraser, "_keep_noting", lambda *_: asyncio.sleep(HOUR_S)):  # its next turn comes too late
            await venue.start_the_proxy()
            assert await venue.erase(meeting, "701") == 200
            await venue.stop_the_proxy()
        await venue.start_the_proxy(backup)
        assert "Ada" not in venue.meetings.find(ROOM, meeting).names.values()

    venue.play(story)


def test_a_missed_close_whose_erasure_awaits_a_new_gateways_clock_is_withheld_after_a_restore(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        backup, venue.gateway_answers = venue.back_up(), False
        await asyncio.sleep(1)
        await venue.switch("close")
        venue.replace_the_gateway()
        await venue.speak(missed := f"701-{np.base_repr(next_term(0, 1, venue.clock('gateway')), 36).lower()}")
        await venue.open()
        await asyncio.sleep(3)
        await venue.switch_off_for(20)
        venue.gateway_answers = True
        await venue.start_the_proxy(backup)
        await asyncio.sleep(15)
        assert missed in venue.withheld and meeting in venue.troubles

    venue.play(story)


@pytest.mark.parametrize("orders", [("mute",), ("close",), ("mute", "close")])
@pytest.mark.parametrize("first_to_answer", ["the archive", "both"])
def test_sound_from_after_a_missed_stop_that_only_the_register_has_is_withheld(
    venue: VirtualVenue, orders: tuple[str, ...], first_to_answer: str
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        backup, venue.gateway_answers = venue.back_up(), False
        with patch.object(venue.room, "store"):
            for order, stream in zip(orders, ("702", "703"), strict=False):
                await venue.switch(order)
                await venue.speak(stream)
        venue.gateway_answers = first_to_answer == "both"
        await venue.start_the_proxy(backup)
        venue.gateway_answers = True
        await asyncio.sleep(3)
        venue.room.store()
        await asyncio.sleep(15)
        assert venue.withheld == venue.whole - {"701"} != set() and "701" in venue.whole and venue.doubts(meeting)

    venue.play(story)


def test_a_deletion_is_not_called_done_if_the_meeting_went_on_from_another_backup(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        while_open = venue.back_up()
        await venue.speak("701")
        venue.room.archive_is_up = False
        await venue.switch("close")
        once_closed = venue.back_up()
        await venue.start_the_proxy(while_open)
        await venue.switch("unmute")
        venue.room.archive_is_up = True
        await venue.speak("702")
        await venue.switch("close")
        await asyncio.sleep(2)
        await venue.start_the_proxy(once_closed)
        assert await venue.delete(meeting) == 409 and "702" in venue.whole & venue.withheld
        assert await venue.settle(meeting, erase=True) == 200 and not venue.on_disk

    venue.play(story)


def test_a_forgotten_meeting_expires_with_the_sound_that_an_unseen_step_has_dated_after_its_close(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        empty = venue.back_up()
        await venue.open(days=60 / DAY_S)
        venue.gateway_answers, venue.ahead_s["gateway"] = False, DAY_S
        venue.replace_the_gateway()
        await venue.speak(stream := f"701-{np.base_repr(next_term(0, 1, venue.clock('gateway')), 36).lower()}")
        await venue.switch("close")
        await asyncio.sleep(2)
        venue.gateway_answers = True
        await venue.start_the_proxy(empty)
        await asyncio.sleep(120)
        assert stream not in venue.whole - venue.withheld and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("has_a_later_meeting", [False, True])
def test_a_deletion_after_a_restore_outlasts_the_next_though_the_gateway_was_out_of_reach(
    venue: VirtualVenue, has_a_later_meeting: bool
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        backup = venue.back_up()
        await venue.switch("close")
        await (venue.hold("702") if has_a_later_meeting else asyncio.sleep(2))
        venue.gateway_answers = False
        await venue.start_the_proxy(backup)
        assert await venue.delete(meeting) == 200
        venue.gateway_answers = True
        await venue.start_the_proxy(backup)
        assert not any(it.is_listed for it in venue.meetings.all())
        assert venue.on_disk == ({"702"} if has_a_later_meeting else set())

    venue.play(story)


def test_a_deletion_that_the_register_has_not_taken_is_not_called_done(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.hold("701")
        with patch.object(Eraser, "_note", side_effect=InputError("away")):
            assert await venue.delete(meeting) == 503 and not venue.on_disk

    venue.play(story)
