"""What the stories of tests/life found about restarts and restores, each in its shortest form."""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh import vital
from micmesh.archive.exchange import Request
from micmesh.archive.register import REGISTERED, Entry
from micmesh.archive.writer import Writer
from micmesh.common import InputError
from micmesh.events import Event, Frame, Gap
from micmesh.gateway.api.cursor import Cursor
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.live import LiveApi
from micmesh.gateway.terms import next_term
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.messages import ListeningState
from micmesh.proxy.admission import Admission
from micmesh.proxy.eraser import Eraser
from micmesh.proxy.meetings import Meeting
from micmesh.tombstones import Tombstone
from micmesh.web.access import RefusalError
from tests.proxy.virtual_venue import DAY_S, ROOM, VirtualVenue


@pytest.fixture
def venue(tmp_path: Path) -> VirtualVenue:
    return VirtualVenue(tmp_path)


def test_a_restored_meeting_is_deleted_whole_though_an_earlier_one_had_later_orders(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        first = venue.back_up()
        await venue.switch("close")
        meeting = await venue.open()
        second = venue.back_up()
        await venue.speak("701")
        await venue.switch("close")
        await asyncio.sleep(2)
        await venue.start_the_proxy(first)
        await venue.delete(venue.meetings.all()[0].id)
        for path in second.glob("meetings/*.json"):
            if path.stem != meeting:
                path.unlink()  # it had been deleted by then
        await venue.start_the_proxy(second)
        assert await venue.delete(meeting) == 200 and not venue.on_disk

    venue.play(story)


def test_a_restored_meeting_is_deleted_whole_though_it_once_went_on_after_another(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        backup = venue.back_up()
        await venue.switch("close")
        await venue.open()
        await asyncio.sleep(2)
        venue.room.archive_is_up = False
        await venue.start_the_proxy(backup)
        await venue.switch("unmute")
        venue.room.archive_is_up = True
        await venue.speak("701")
        await venue.switch("close")
        await asyncio.sleep(2)
        await venue.start_the_proxy(backup)
        assert await venue.delete(meeting) == 409
        await asyncio.sleep(2)
        assert "701" in venue.withheld

    venue.play(story)


def test_a_new_gateway_that_is_a_moment_behind_the_last_erasure_is_set_on_before_it_listens(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.erase(meeting, "1")
        await venue.stop_the_proxy()
        erased_until = max(it.stop for it in await venue.archive.tombstones(ROOM))
        venue.ahead_s["gateway"] = erased_until - 0.9 - venue.clock("gateway")
        venue.replace_the_gateway()
        await venue.start_the_proxy()
        assert venue.room.listening.not_before >= erased_until

    venue.play(story)


@pytest.mark.parametrize("is_running", [False, True])
def test_a_gateway_with_an_old_date_is_set_on_past_a_tombstone_that_the_folder_lacks(
    venue: VirtualVenue, is_running: bool
) -> None:
    """The tombstone reaches beyond every order in the register, as that of a missed close does."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.hold("701")
        closed_at, venue.gateway_answers = venue.clock("gateway"), False
        await asyncio.sleep(120)
        await venue.archive.entomb(ROOM, [Tombstone(closed_at, until := venue.clock("gateway"))])
        venue.ahead_s["gateway"] = -100
        venue.replace_the_gateway()
        await (asyncio.sleep(11) if is_running else venue.start_the_proxy())
        venue.gateway_answers = True
        await asyncio.sleep(2)
        await venue.open()
        assert venue.room.listening.not_before >= until and not venue.room.listening.state.meeting

    venue.play(story)


@pytest.mark.parametrize("gateway", ["remembers", "has rebooted"])
def test_a_backup_of_a_meeting_that_opened_at_a_guessed_time_does_not_undo_its_close(
    venue: VirtualVenue, gateway: str
) -> None:
    async def story() -> None:
        venue.gateway_answers = False
        await venue.start_the_proxy()
        await venue.open()
        backup, venue.gateway_answers = venue.back_up(), True
        await venue.speak("701")
        await venue.switch("close")
        await asyncio.sleep(2)
        if gateway == "has rebooted":
            await venue.switch_off_for(10)
        await venue.start_the_proxy(backup)
        assert venue.room.listening.state.stop and venue.whole == {"701"}

    venue.play(story)


@pytest.mark.parametrize("orders", [(), ("mute",), ("close",)])
def test_a_forgotten_meeting_that_goes_on_after_a_restore_is_only_withheld(
    venue: VirtualVenue, orders: tuple[str, ...]
) -> None:
    """The gateway answers the restored proxy once, and is then cut off before it is told to stop."""

    async def story() -> None:
        await venue.start_the_proxy()
        first = await venue.open()
        for order in orders:
            await venue.switch(order)
        await asyncio.sleep(2)
        backup = venue.back_up()
        await venue.order("POST", "/close", meeting=first)
        await venue.open()
        await venue.speak("701")
        await venue.stop_the_proxy()
        asyncio.get_running_loop().call_later(1.5 * venue.request_s, setattr, venue, "gateway_answers", False)
        await venue.start_the_proxy(backup)
        await venue.speak("702")
        venue.gateway_answers = True
        await asyncio.sleep(15)
        assert venue.whole == {"701", "702"} and "702" in venue.withheld and venue.doubts(first)

    venue.play(story)


def test_what_was_missed_of_a_close_is_erased_though_the_proxy_restarts_in_the_next_meeting(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        venue.gateway_answers = venue.room.archive_is_up = False
        await venue.switch("close")
        await venue.speak("701")
        venue.gateway_answers = True
        await venue.open()
        await venue.start_the_proxy()
        venue.room.archive_is_up = True
        venue.room.store()
        await asyncio.sleep(3)
        assert not venue.on_disk

    venue.play(story)


async def say_unsaved_while_the_proxy_is_down(venue: VirtualVenue) -> None:
    """The gateway is new, so it cannot vouch that the room held no other meeting."""
    await venue.stop_the_proxy()
    venue.replace_the_gateway()
    venue.room.archive_is_up = False
    await venue.speak("702")
    venue.room.archive_is_up = True


async def hold_with_unsaved_sound_in_a_blind_span(venue: VirtualVenue) -> str:
    """A whole meeting. Returns its id."""
    await venue.start_the_proxy()
    meeting = await venue.open()
    await say_unsaved_while_the_proxy_is_down(venue)
    await venue.start_the_proxy()
    await venue.switch("close")
    return meeting


def test_sound_from_a_missed_mute_that_reaches_the_archive_late_is_withheld_for_a_person(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        venue.gateway_answers = False
        await venue.switch("mute")
        await say_unsaved_while_the_proxy_is_down(venue)
        venue.gateway_answers = True
        await venue.start_the_proxy()
        await venue.switch("unmute")
        await asyncio.sleep(3)
        venue.room.store()
        await asyncio.sleep(15)
        assert "702" in venue.withheld and meeting in venue.troubles

    venue.play(story)


@pytest.mark.parametrize("then", ["unmute", "close"])
def test_a_missed_mute_is_withheld_if_its_erasure_is_lost_with_the_folder(venue: VirtualVenue, then: str) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        with patch.object(venue.archive, "entomb", side_effect=InputError("")):
            venue.gateway_answers = False
            await venue.switch("mute")
            backup = venue.back_up()
            await venue.speak("702")
            venue.gateway_answers = True
            await venue.switch(then)
            await venue.speak(*["703"] * (then == "unmute"))
            await venue.stop_the_proxy()
        assert "702" in venue.whole
        await venue.start_the_proxy(backup)
        await asyncio.sleep(15)
        assert venue.withheld == {"702"} and meeting in venue.troubles
        assert await venue.settle(meeting, erase=True) == 200
        await asyncio.sleep(5)
        assert venue.on_disk == venue.whole == {"701", *["703"] * (then == "unmute")}

    venue.play(story)


@pytest.mark.parametrize("opens_the_next", [False, True])
def test_a_missed_close_is_withheld_though_the_old_folder_took_the_room_for_muted(
    venue: VirtualVenue, opens_the_next: bool
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.switch("mute")
        await asyncio.sleep(2)
        backup = venue.back_up()
        await venue.switch("unmute")
        await venue.speak("701")
        venue.gateway_answers = False
        with patch.object(venue.archive, "register", side_effect=InputError("")):
            await venue.start_the_proxy(backup)
            await venue.switch("close")
            await venue.speak("702")
            await (venue.open() if opens_the_next else asyncio.sleep(0))
            venue.gateway_answers = True
            await asyncio.sleep(3)
            assert venue.withheld == {"702"}
        await asyncio.sleep(5)
        assert venue.whole == {"701", "702"} and venue.withheld == {"702"} and meeting in venue.troubles

    venue.play(story)


def test_a_forgotten_meeting_gives_the_last_neither_its_talkers_nor_a_refusal_of_exports(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        with patch.object(venue.archive, "register", side_effect=InputError("")):
            first, backup = await venue.hold("701"), venue.back_up()
            await venue.hold("702")
            await venue.stop_the_proxy()
        venue.replace_the_gateway()
        await venue.start_the_proxy(backup)
        await asyncio.sleep(15)
        meeting = venue.meetings.find(ROOM, first)
        assert meeting.doubts and venue.whole == {"701", "702"}
        require_allowed = Admission.recheck(Mock(), MagicMock(), meeting)
        require_allowed()
        assert [it.streams for it in meeting.talkers.values()] == [["701"]]
        meeting.suspect(meeting.talker_of("701"), meeting.heard_until)
        with pytest.raises(RefusalError, match="ask again"):
            require_allowed()

    venue.play(story)


def test_a_deletion_is_not_called_done_while_the_gateway_has_sound_that_no_tombstone_names(venue: VirtualVenue) -> None:
    async def story() -> None:
        meeting = await hold_with_unsaved_sound_in_a_blind_span(venue)
        assert await venue.delete(meeting) == 503
        await asyncio.sleep(2)
        assert "702" in venue.withheld

    venue.play(story)


def test_a_deletion_is_not_called_done_if_its_unnamed_sound_is_saved_while_it_is_under_way(venue: VirtualVenue) -> None:
    async def story() -> None:
        meeting = await hold_with_unsaved_sound_in_a_blind_span(venue)
        await_sweep = venue.reconciler.eraser.await_sweep

        async def save_after_the_sweep(swept: Meeting) -> None:
            await await_sweep(swept)
            venue.room.store()

        with patch.object(venue.reconciler.eraser, "await_sweep", save_after_the_sweep):
            assert await venue.delete(meeting) == 503 and "702" in venue.whole
        await asyncio.sleep(3)
        assert "702" in venue.withheld and venue.doubts(meeting)

    venue.play(story)


def test_a_deletion_that_the_register_has_reaches_no_further_than_the_folders_own_close(venue: VirtualVenue) -> None:
    """It was given with an older folder, by which the meeting had gone on through one that nothing else knows of."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting, older = await venue.open(), venue.back_up()
        venue.room.archive_is_up = False
        await venue.switch("close")
        await venue.hold("701")
        newer = venue.back_up()
        await venue.hold("702")
        await venue.switch_off_for(20)
        venue.room.archive_is_up = True
        venue.room.store()
        await venue.start_the_proxy(older)
        await venue.switch("close")
        assert await venue.delete(meeting) == 409
        await asyncio.sleep(3)
        await venue.start_the_proxy(newer)
        assert venue.whole == {"701", "702"}

    venue.play(story)


def test_a_gateway_has_been_told_of_a_deletion_by_the_time_that_it_is_answered(
    venue: VirtualVenue, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Or a restore at that moment would leave its memory readable until it next reaches the archive."""
    monkeypatch.setattr("micmesh.proxy.reconciler._TELL_EVERY_S", 60)

    async def story() -> None:
        await venue.start_the_proxy()
        assert await venue.delete(await venue.hold("701")) == 200 and venue.withheld == {"701"}

    venue.play(story)


def test_a_new_gateway_is_told_of_deleted_sound_that_the_archive_has_yet_to_get(venue: VirtualVenue) -> None:
    async def story() -> None:
        meeting = await hold_with_unsaved_sound_in_a_blind_span(venue)
        await venue.delete(meeting)
        await asyncio.sleep(2)
        venue.room.archive_is_up = False
        venue.replace_the_gateway()
        await asyncio.sleep(2)
        assert "702" in venue.withheld

    venue.play(story)


def test_a_meeting_whose_times_are_guessed_is_not_read_until_the_gateway_has_told_the_time(venue: VirtualVenue) -> None:
    async def story() -> None:
        venue.gateway_answers, venue.ahead_s["proxy"] = False, -DAY_S
        await venue.start_the_proxy()
        meeting = venue.meetings.find(ROOM, await venue.open())
        with pytest.raises(RefusalError, match="waits for the gateway"):
            await venue.api.settle_for_reading(meeting)
        venue.gateway_answers = True
        await asyncio.sleep(2)
        await venue.api.settle_for_reading(meeting)

    venue.play(story)


def test_a_meeting_that_went_on_after_a_restore_is_deleted_whole_after_a_restart(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        backup = venue.back_up()
        await venue.switch("close")
        await venue.open()
        await asyncio.sleep(2)
        venue.room.archive_is_up = False
        await venue.start_the_proxy(backup)
        await venue.switch("unmute")
        await venue.speak("701")
        await venue.start_the_proxy()
        await venue.switch("close")
        venue.room.archive_is_up = True
        venue.room.store()
        await venue.delete(meeting)
        await asyncio.sleep(3)
        assert "701" not in venue.whole - venue.withheld

    venue.play(story)


def test_deleting_a_restored_meeting_spares_a_forgotten_one_that_went_on_until_the_gateway_was_told(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        backup = venue.back_up()
        venue.room.archive_is_up = False
        await venue.switch("close")
        await venue.open()
        starting = asyncio.create_task(venue.start_the_proxy(backup))
        await asyncio.sleep(0.003)  # for one answer
        venue.gateway_answers = False
        await starting
        await venue.speak("702")
        venue.gateway_answers = venue.room.archive_is_up = True
        venue.room.store()
        await asyncio.sleep(3)
        await venue.switch("close")
        await venue.delete(meeting)
        assert venue.whole == {"702"}

    venue.play(story)


def test_hours_that_end_early_because_the_rooms_clock_was_set_on_destroy_nothing(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open(hours=0.02)
        venue.ahead_s["gateway"] = 60
        await asyncio.sleep(2)
        venue.gateway_answers = False
        await asyncio.sleep(15)
        await venue.speak("701")
        venue.gateway_answers = True
        await asyncio.sleep(5)
        assert venue.whole == venue.withheld == {"701"} and venue.troubles

    venue.play(story)


def test_hours_that_end_early_because_every_clock_was_set_on_in_a_restart_destroy_nothing(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open(hours=0.02)
        await venue.stop_the_proxy()
        venue.ahead_s = dict.fromkeys(venue.ahead_s, 60)
        await venue.start_the_proxy()
        venue.gateway_answers = False
        await asyncio.sleep(15)
        await venue.speak("701")
        venue.gateway_answers = True
        await asyncio.sleep(5)
        assert venue.whole == venue.withheld == {"701"} and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("step_s", [0, 30, DAY_S])
@pytest.mark.parametrize("then", ["at once", "much later", "unmuted much later"])
def test_a_stop_does_not_take_what_was_said_before_it_by_a_clock_that_had_stepped_unseen(
    venue: VirtualVenue, step_s: float, then: str
) -> None:
    """A gateway that sets its clock on begins a new term."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        venue.gateway_answers, venue.ahead_s["gateway"] = False, step_s
        term = np.base_repr(next_term(0, 1, venue.clock("gateway")), 36).lower()
        await venue.speak(before := f"701-{term}")
        await venue.switch("mute")
        await venue.speak(after := f"702-{term}")
        await asyncio.sleep(0 if then == "at once" else 60)
        if then == "unmuted much later":
            await venue.switch("unmute")
            await asyncio.sleep(3)
        venue.gateway_answers = True
        await asyncio.sleep(5)
        assert before in venue.whole and (step_s or after not in venue.on_disk)

    venue.play(story)


@pytest.mark.parametrize("first_to_answer", ["the archive", "the gateway"])
@pytest.mark.parametrize("stop", ["mute", "close"])
def test_a_proxy_that_restarts_remembers_that_it_only_reckoned_the_time_of_a_stop(
    venue: VirtualVenue, stop: str, first_to_answer: str
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        venue.gateway_answers, venue.ahead_s["gateway"] = False, 30
        venue.replace_the_gateway()
        term = np.base_repr(next_term(0, 1, venue.clock("gateway")), 36).lower()
        await venue.speak(before := f"701-{term}")
        await venue.switch(stop)
        await asyncio.sleep(60)
        venue.gateway_answers, venue.room.archive_is_up = (
            first_to_answer == it for it in ("the gateway", "the archive")
        )
        await venue.start_the_proxy()
        venue.gateway_answers = venue.room.archive_is_up = True
        await asyncio.sleep(15)
        assert before in venue.whole and venue.troubles

    venue.play(story)


def test_a_restarted_proxy_calls_no_deletion_done_whose_close_it_only_reckoned(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        venue.gateway_answers, venue.ahead_s["gateway"] = False, DAY_S
        term = np.base_repr(next_term(0, 1, venue.clock("gateway")), 36).lower()
        await venue.speak(f"701-{term}")
        await venue.switch("close")
        await asyncio.sleep(3)
        await venue.start_the_proxy()
        assert await venue.delete(meeting) == 503

    venue.play(story)


def test_the_first_second_of_a_missed_mute_is_in_doubt_too_if_the_clock_then_steps(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        venue.gateway_answers = False
        with patch.object(venue.archive, "_ask", side_effect=InputError("it is out of the proxy's reach")):
            await venue.switch("mute")
            await venue.speak("702")
            venue.ahead_s["gateway"] = 4
            venue.replace_the_gateway()
            venue.gateway_answers = True
            await asyncio.sleep(3)
        await asyncio.sleep(10)
        await venue.switch("unmute")
        await asyncio.sleep(5)
        while venue.doubts(meeting):
            await venue.settle(meeting, erase=True)
        assert venue.on_disk == {"701"}

    venue.play(story)


def test_a_proxy_stops_in_the_middle_of_an_erasure_that_the_archive_cannot_take(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        venue.gateway_answers = venue.room.archive_is_up = False
        await venue.switch("mute")
        await venue.switch("unmute")
        await venue.erase(meeting, "701")
        erasing = asyncio.create_task(venue.reconciler.eraser.entomb(venue.meetings.find(ROOM, meeting)))
        await asyncio.sleep(0)
        erasing.cancel()
        await asyncio.wait([erasing])
        assert erasing.cancelled()

    venue.play(story)


def test_a_meeting_that_a_restored_folder_lacks_expires_all_the_same(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        backup = venue.back_up()
        await venue.hold("701", days=60 / DAY_S)
        await venue.start_the_proxy(backup)
        await asyncio.sleep(120)
        assert not venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("later", [REGISTERED - 1, REGISTERED, 2 * REGISTERED])
def test_a_meeting_that_a_restored_folder_lacks_expires_however_many_followed(venue: VirtualVenue, later: int) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        backup = venue.back_up()
        await venue.hold("701", days=600 / DAY_S)
        for _ in range(later):
            await venue.open()
            await venue.switch("close")
            await asyncio.sleep(0.5)
        await asyncio.sleep(5)
        await venue.start_the_proxy(backup)
        await asyncio.sleep(700)
        assert not venue.on_disk

    venue.play(story)


def test_meetings_from_before_the_register_expire_once_and_take_none_that_is_kept(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        backup = venue.back_up()
        await venue.hold("701", days=600 / DAY_S)
        await venue.hold("702", days=1)
        for _ in range(REGISTERED):
            await venue.open()
            await venue.switch("close")
            await asyncio.sleep(0.5)
        await asyncio.sleep(5)
        await venue.start_the_proxy(backup)
        await asyncio.sleep(700)
        assert venue.on_disk == venue.whole == {"702"} and not venue.troubles
        await venue.start_the_proxy(backup)
        await asyncio.sleep(400)
        assert venue.on_disk == venue.whole == {"702"} and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("lost_in", ["the meeting", "the time after it"])
def test_a_meeting_of_a_lost_folder_is_withheld_by_its_date_and_takes_no_other_with_it(
    venue: VirtualVenue, lost_in: str
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        empty, meeting = venue.back_up(), await venue.open(days=1)
        await venue.speak("701")
        if lost_in != "the meeting":
            await venue.switch("close")
            await asyncio.sleep(2)
        await venue.start_the_proxy(empty)
        await venue.hold("702")
        assert not venue.troubles and not venue.withheld
        await venue.switch_off_for(2 * DAY_S)
        await venue.start_the_proxy()
        assert venue.whole == {"701", "702"} and venue.withheld == {"701"} and meeting in venue.troubles
        while venue.troubles:
            await venue.settle(meeting, erase=True)
        assert venue.on_disk == venue.whole == {"702"}
        await venue.start_the_proxy()
        assert venue.whole == {"702"} and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("then", ["the archive is back", "the folder is restored"])
def test_while_an_erasure_waits_no_client_hears_the_talker_in_anothers_stream(venue: VirtualVenue, then: str) -> None:
    """Nor is it told that sound is deleted which then stays."""
    got: list[Event] = []

    async def read() -> None:
        past = Mock(steady_since=-math.inf)
        async for run in Feed(venue.room.recent, past, Cursor.resuming({"from": "702:0"}), venue.room.clock).runs():
            got.extend(it for it in run if isinstance(it, Frame | Gap) and it.stream == "702")

    async def story() -> None:
        await venue.start_the_proxy()
        meeting, backup = await venue.open(), venue.back_up()
        await venue.speak("701", "702")
        venue.room.archive_is_up = False
        assert await venue.erase(meeting, "701") == 503
        await asyncio.sleep(2)
        async with vital.alongside(read()):
            await asyncio.sleep(60)
            assert not got and venue.withheld == {"701"}
            if then == "the folder is restored":
                await venue.start_the_proxy(backup)
                await asyncio.sleep(30)
            venue.room.archive_is_up = True
            await asyncio.sleep(5)
        assert {type(it) for it in got} == {Gap if then == "the archive is back" else Frame}

    venue.play(story)


def test_a_restored_meeting_of_a_room_whose_clock_is_ahead_is_withheld_after_an_outage(venue: VirtualVenue) -> None:
    async def story() -> None:
        venue.ahead_s["gateway"] = 30 * DAY_S
        await venue.start_the_proxy()
        await venue.open(days=1)
        await venue.speak("701")
        backup = venue.back_up()
        await venue.switch("close")
        await asyncio.sleep(2)
        await venue.start_the_proxy(backup)
        await venue.switch_off_for(2 * DAY_S)
        await venue.start_the_proxy()
        assert venue.whole == venue.withheld == {"701"}

    venue.play(story)


def test_a_restored_meeting_whose_hours_and_retention_are_long_over_expires(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open(days=1)
        await venue.speak("701")
        backup = venue.back_up()
        await venue.switch_off_for(30 * DAY_S)
        await venue.start_the_proxy(backup)
        await asyncio.sleep(30)
        assert "701" not in venue.whole - venue.withheld

    venue.play(story)


async def stop_after_an_unseen_step(venue: VirtualVenue, step_s: float, order: str = "close") -> tuple[str, str]:
    """Returns the meeting, and the stream that was heard in it after the step."""
    await venue.start_the_proxy()
    meeting = await venue.open()
    venue.gateway_answers, venue.ahead_s["gateway"] = False, step_s
    venue.room.recent.opened_at = venue.clock("gateway")  # it begins a new term
    await venue.speak(stream := f"701-{np.base_repr(next_term(0, 1, venue.clock('gateway')), 36).lower()}")
    await venue.switch(order)
    return meeting, stream


@pytest.mark.parametrize("step_s", [8, DAY_S])
@pytest.mark.parametrize("then", ["it expires", "the proxy restarts", "it is deleted before the gateway answers"])
def test_a_meeting_takes_none_of_the_last_ones_sound_that_an_unseen_step_has_dated_into_it(
    venue: VirtualVenue, step_s: float, then: str
) -> None:
    async def story() -> None:
        _, stream = await stop_after_an_unseen_step(venue, step_s)
        following = await venue.open(days=0)
        await asyncio.sleep(10)
        if then == "the proxy restarts":
            await venue.switch("mute")
            await venue.start_the_proxy()
        elif then != "it expires":
            await venue.switch("close")
            await venue.delete(following)
        venue.gateway_answers = True
        await asyncio.sleep(3)
        await venue.switch("close")
        await asyncio.sleep(15)
        assert venue.whole == venue.withheld == {stream} and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("step_s", [0, DAY_S])
def test_a_deletion_is_not_called_done_if_an_unseen_step_has_dated_sound_after_the_close(
    venue: VirtualVenue, step_s: float
) -> None:
    async def story() -> None:
        meeting, _ = await stop_after_an_unseen_step(venue, step_s)
        assert (await venue.delete(meeting) == 200) == (not venue.on_disk)

    venue.play(story)


@pytest.mark.parametrize("step_s", [0, 3600])
def test_a_deletion_is_not_called_done_while_the_next_meetings_doubt_may_hold_its_sound(
    venue: VirtualVenue, step_s: float
) -> None:
    async def story() -> None:
        meeting, _ = await stop_after_an_unseen_step(venue, step_s)
        following = await venue.open()
        venue.gateway_answers = True
        await asyncio.sleep(15)
        assert await venue.delete(meeting) == (409 if step_s else 200)
        if step_s:
            assert following in venue.troubles and "an earlier meeting" in venue.troubles
            assert await venue.settle(following, erase=True) == 200
        assert not venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("proxy_restarts", [False, True])
def test_what_was_said_in_a_missed_mute_is_withheld_if_an_unseen_step_has_dated_it_after_the_unmute(
    venue: VirtualVenue, proxy_restarts: bool
) -> None:
    async def story() -> None:
        _, before = await stop_after_an_unseen_step(venue, DAY_S, "mute")
        await venue.speak(muted := before.replace("701", "702"))
        await venue.switch("unmute")
        await (venue.start_the_proxy() if proxy_restarts else asyncio.sleep(3))
        venue.gateway_answers = True
        await asyncio.sleep(15)
        assert before in venue.whole and muted in venue.withheld and venue.troubles

    venue.play(story)


def test_one_rooms_register_orders_nothing_in_another_room(venue: VirtualVenue) -> None:
    """A stolen gateway can write its own room's."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.hold("701")
        venue.meetings.check("birch", [Entry(1, meeting, 1, 2, deleted_until=2**35)])
        venue.meetings.clocks["birch"].follow(venue.clock("gateway"), venue.elapsed_s)
        venue.meetings.follow_the_register("birch")
        await asyncio.sleep(5)
        assert venue.whole == {"701"} and not venue.withheld

    venue.play(story)


@asynccontextmanager
async def replaced(venue: VirtualVenue) -> AsyncIterator[None]:
    """The proxy hangs while its backup runs. Then it goes on, and reaches the archive but not the gateway."""
    hung, backup = (venue.folder, venue.meetings, venue.reconciler, venue.api), venue.back_up()
    venue.folder = backup
    await venue.start_the_proxy()
    yield
    await venue.stop_the_proxy()
    venue.gateway_answers = False
    venue.folder, venue.meetings, venue.reconciler, venue.api = hung
    venue._running = asyncio.create_task(venue.reconciler.run())
    await asyncio.sleep(40)


@pytest.mark.parametrize("is_closed", [True, False])
def test_a_proxy_that_was_replaced_destroys_no_meeting_of_its_replacements(
    venue: VirtualVenue, is_closed: bool
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.hold("701")
        async with replaced(venue):
            await venue.open()
            await venue.speak("702")
            if is_closed:
                await venue.switch("close")
            await asyncio.sleep(2)
        assert venue.whole == {"701", "702"} and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("is_noted", [True, False])
def test_a_proxy_that_was_replaced_takes_no_unmute_for_a_missed_mute(venue: VirtualVenue, is_noted: bool) -> None:
    """If the replacement cannot reach the archive, only the gateway tells that of the order."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        await venue.switch("mute")
        await asyncio.sleep(2)
        async with replaced(venue):
            with nullcontext() if is_noted else patch.object(venue.archive, "register", side_effect=InputError("")):
                await venue.switch("unmute")
                await venue.speak("701")
                await venue.stop_the_proxy()
            request = Request(1, listens_under=venue.room.listening.state.revision * (not is_noted))
            await Writer(venue.room.archive.open(ROOM)).exchange(request)
        assert venue.whole == {"701"} and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("witness", ["the register", "the gateway"])
def test_a_proxy_whose_hours_ran_out_while_it_was_replaced_destroys_no_later_meeting(
    venue: VirtualVenue, witness: str
) -> None:
    """Its own close outbids the replacement's orders."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open(hours=0.005)
        cut_off = venue.folder, venue.meetings, venue.reconciler, venue.api
        venue.folder = venue.back_up()
        with nullcontext() if witness == "the register" else patch.object(Eraser, "_note", AsyncMock()):
            await venue.start_the_proxy()
            await venue.switch("close")
            await venue.open()
            await asyncio.sleep(20)
            await venue.stop_the_proxy()
        venue.folder, venue.meetings, venue.reconciler, venue.api = cut_off
        venue.meetings.close_by_itself(venue.meetings.find(ROOM, "current"))
        await venue.speak("702")
        venue.gateway_answers = witness == "the gateway"
        with patch.object(Eraser, "_note", AsyncMock()):
            venue._running = asyncio.create_task(venue.reconciler.run())
            await asyncio.sleep(40)
        assert venue.whole == {"702"} and venue.troubles

    venue.play(story)


@pytest.mark.parametrize(("adopts", "is_ordered"), [(True, True), (False, False), (False, True)])
def test_a_replaced_proxy_that_reaches_only_the_archive_destroys_no_later_meeting(
    venue: VirtualVenue, adopts: bool, is_ordered: bool
) -> None:
    """It adopts that meeting if the register has it. Its own is closed by an order, or else by its hours."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open(hours=12 if is_ordered else 0.005)
        cut_off = venue.folder, venue.meetings, venue.reconciler, venue.api
        venue.folder = venue.back_up()
        with nullcontext() if adopts else patch.object(Eraser, "_note", AsyncMock()):
            await venue.start_the_proxy()
            await venue.switch("close")
            await venue.open()
            await asyncio.sleep(20)
            await venue.stop_the_proxy()
        venue.folder, venue.meetings, venue.reconciler, venue.api = cut_off
        venue.gateway_answers = False
        own = venue.meetings.find(ROOM, "current")
        if is_ordered:
            venue.meetings.close(own)
        if adopts:
            venue.meetings.registered(ROOM, await venue.archive.register(ROOM))
            venue.meetings.follow_the_register(ROOM)
        with patch.object(Eraser, "_note", AsyncMock()):
            venue._running = asyncio.create_task(venue.reconciler.run())
            await asyncio.sleep(2)
            await venue.speak("702")
            await asyncio.sleep(40)
        assert own.closed_at and venue.whole == {"702"} and venue.troubles

    venue.play(story)


def test_a_gateway_tells_the_archive_by_which_order_the_room_listens() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.gateway.listening.set(ListeningState(7, "board", room.now), room.now)
        room.run(2)
        at_once((union := room._room.archive.memory.open("stubbed")).look())
        assert union.rules.stop.revision == 7


@pytest.mark.parametrize("as_pcm", [False, True])
def test_no_client_hears_a_talker_who_was_erased_in_an_outage_as_the_gateway_catches_up(
    venue: VirtualVenue, as_pcm: bool
) -> None:
    """Those frames are published for the first time, and are of the past all the same."""
    got: list[object] = []

    async def read() -> None:
        recent, clock = venue.room.recent, venue.room.clock
        if as_pcm:
            async for blocks in LiveApi._stream_audio(
                Mock(_recent=recent, _past=venue.room, _unix_s=clock), "701-2", 0
            ):
                got.extend(blocks)
        else:
            async for run in Feed(recent, venue.room, None, clock).runs():
                got.extend(it for it in run if isinstance(it, Frame))

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701", "702")
        venue.gateway_answers, away_at = False, venue.clock("gateway")
        await asyncio.sleep(15)
        assert await venue.erase(meeting, "701") == 503
        venue.replace_the_gateway()
        venue.gateway_answers, venue.room.archive_is_up = True, False
        assert await venue.reconciler.brief(ROOM)
        async with vital.alongside(read()):
            await asyncio.sleep(1)
            now, last = venue.clock("gateway"), next(it for it in venue.room.history if isinstance(it, Frame))
            for stream in ("701-2", "702-2"):
                venue.room.recent.extend([replace(last, stream=stream, captured_at=away_at, emitted_at=now)], now)
            await asyncio.sleep(5)
            assert not got
            now = venue.clock("gateway")
            live = replace(last, stream="701-2", seq=1, captured_at=now - 0.1, emitted_at=now)
            venue.room.recent.extend([live], now)
            await asyncio.sleep(1)
        assert len(got) == 1, "the present does not wait for the archive"

    venue.play(story)


def test_an_erasure_that_must_wait_for_the_archive_reaches_the_gateway_before_its_answer(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701", "702")
        with patch.object(Eraser, "entomb", AsyncMock(side_effect=InputError("saving has yet to catch up"))):
            assert await venue.erase(meeting, "701") == 503
            assert "701" in {it.stream for it in venue.room.recent.withheld}

    venue.play(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O281: the span ends at the proxy's own, later mute")
def test_a_mute_that_the_folder_lacks_is_not_named_as_a_time_of_listening(tmp_path: Path) -> None:
    """A gateway that has not watched that mute would ask the nodes for that time, and publish `lost` frames."""
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        await venue.speak("1-a")
        backup = venue.back_up()
        await venue.switch("mute")
        muted_at = venue.clock("gateway")
        await asyncio.sleep(5)
        venue.room.archive_is_up = False
        await venue.start_the_proxy(backup)
        await venue.switch("unmute")
        await asyncio.sleep(2)
        assert venue.room.listening.state.earlier[-1][1] <= muted_at

    venue.play(story)


def test_a_gateway_that_tells_a_restarted_proxy_of_a_false_mute_costs_no_sound(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        await asyncio.sleep(1)
        muted_at = venue.clock("gateway")
        await venue.speak("1-a")
        await venue.stop_the_proxy()
        state = venue.room.listening.state
        venue.room.listening.set(replace(state, revision=state.revision + 1, stop=muted_at), venue.clock("gateway"))
        await venue.start_the_proxy()
        await asyncio.sleep(10)
        assert venue.meetings.all()[-1].heard_until > muted_at + 3, "readers get it"
        await venue.switch("unmute")
        await asyncio.sleep(10)
        assert venue.whole == {"1-a"}
        assert all(it.start > muted_at + 3 for it in venue.meetings.all()[-1].withheld)
        assert venue.room.listening.state.earlier[-1][1] > muted_at + 3, "nodes keep it, and gateways owe it"

    venue.play(story)


@pytest.mark.parametrize("has_an_archive", [False, True])
def test_a_backup_of_an_unmute_that_no_gateway_had_answered_does_not_undo_the_close(
    venue: VirtualVenue, has_an_archive: bool
) -> None:
    """The backup has the blind span of an earlier start, which came before that unmute."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        await venue.switch("mute")
        venue.gateway_answers = venue.room.archive_is_up = False
        await venue.start_the_proxy()
        await venue.switch("unmute")
        backup, venue.gateway_answers, venue.room.archive_is_up = venue.back_up(), True, has_an_archive
        await asyncio.sleep(3)
        await venue.switch("close")
        await asyncio.sleep(2)
        await venue.start_the_proxy(backup)
        assert venue.room.listening.state.stop is not None

    venue.play(story)


def test_nor_does_it_if_only_the_archive_knows_of_the_close_and_answers_after_a_new_gateway(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        await venue.switch("mute")
        venue.gateway_answers = venue.room.archive_is_up = False
        await venue.start_the_proxy()
        await venue.switch("unmute")
        backup, venue.gateway_answers, venue.room.archive_is_up = venue.back_up(), True, True
        await asyncio.sleep(3)
        await venue.switch("close")
        await asyncio.sleep(2)
        await venue.stop_the_proxy()
        venue.room.archive_is_up = False
        venue.replace_the_gateway()
        await venue.start_the_proxy(backup)
        venue.room.archive_is_up = True
        await asyncio.sleep(5)
        assert venue.room.listening.state.stop is not None

    venue.play(story)
