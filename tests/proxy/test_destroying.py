"""The proxy destroys only what an order names, whatever its folder and the clocks say. The rest waits for a person."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest

from micmesh.events import Frame
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.orders.facts import LAST, Erase
from micmesh.orders.takes import UNORDERED
from micmesh.protocol.plan import GATEWAY_ID, next_serial
from micmesh.proxy.meetings.archive_reader import Found
from micmesh.upgrade.format_2 import Erasure
from micmesh.web.access import RefusalError
from tests.proxy.earlier import Meeting, kept_on_disk
from tests.proxy.knowledge import blindly
from tests.proxy.virtual_venue import DAY_S, HOUR_S, ROOM, YEAR_S, VirtualVenue

pytestmark = pytest.mark.virtual

MINUTES_10 = 600 / DAY_S  # as a retention


@pytest.fixture
def venue(tmp_path: Path) -> VirtualVenue:
    return VirtualVenue(tmp_path)


@pytest.fixture
def host(tmp_path: Path) -> VirtualVenue:
    return VirtualVenue(tmp_path, one_machine=True)


async def back_up_monday(venue: VirtualVenue, moment: str) -> tuple[str, Path]:
    """Stream 701 is Monday's. One node never confirms a stop."""
    venue.room.deaf_nodes = {4}
    await venue.start_the_proxy()
    monday = await venue.open(hours=0.1)
    await venue.speak("701")
    backups = {"open": venue.back_up()}
    venue.gateway_answers = False
    await venue.switch("mute")
    await asyncio.sleep(2)
    backups["muted in the gateway's absence"] = venue.back_up()
    venue.gateway_answers = True
    await venue.switch("unmute")
    await venue.speak("703")
    await venue.switch("close")
    await asyncio.sleep(2)
    return monday, backups.get(moment) or venue.back_up()


BACKUPS = pytest.mark.parametrize("moment", ["open", "muted in the gateway's absence", "closed"])


@BACKUPS
@pytest.mark.parametrize("off_s", [None, 10, HOUR_S], ids=["gateway remembers", "before closes_at", "after it"])
def test_a_restored_meeting_ends_when_it_really_did_and_takes_no_later_one(
    venue: VirtualVenue, moment: str, off_s: float | None
) -> None:
    async def story() -> None:
        monday, backup = await back_up_monday(venue, moment)
        await venue.hold("702")
        if off_s:
            await venue.switch_off_for(off_s)
        await venue.start_the_proxy(backup)
        assert venue.whole == {"701", "702", "703"} and venue.room.listening.state.stop
        assert await venue.delete(monday) == 200
        await venue.hold("704")
        assert venue.on_disk == venue.whole == {"702", "704"} and not venue.troubles and "702" not in venue.withheld

    venue.play(story)


@BACKUPS
@pytest.mark.parametrize("erase", [False, True])
def test_a_meeting_that_only_its_sound_bears_witness_to_is_withheld_until_a_person_decides(
    venue: VirtualVenue, moment: str, erase: bool
) -> None:
    """The archive is away from the backup until the proxy has died, and the gateway and the nodes then reboot."""

    async def story() -> None:
        await venue.start_the_proxy()
        venue.room.archive_is_up = False
        monday, backup = await back_up_monday(venue, moment)
        await venue.hold("702")
        await venue.switch_off_for(20)
        venue.room.archive_is_up = True
        venue.room.store()
        await venue.start_the_proxy(backup)
        await venue.switch("close")
        assert await venue.delete(monday) == 200
        await asyncio.sleep(3)
        assert "702" in venue.whole & venue.withheld
        await asyncio.sleep(67)
        assert "702" in venue.whole & venue.withheld and "701" not in venue.on_disk and venue.troubles
        assert [await venue.settle(it, erase=erase) for it in venue.listed] in ([200], [200, 200])
        await asyncio.sleep(3)
        assert not venue.troubles
        assert not venue.on_disk if erase else "702" in venue.whole - venue.withheld

    venue.play(story)


@BACKUPS
def test_a_backup_that_is_copied_over_the_folder_harms_no_meeting_that_it_lacks(
    venue: VirtualVenue, moment: str
) -> None:
    async def story() -> None:
        monday, backup = await back_up_monday(venue, moment)
        tuesday = await venue.hold("702")
        await venue.hold("704")
        await venue.start_the_proxy(backup, empties=False)
        assert await venue.delete(tuesday) == 200 and venue.whole == {"701", "703", "704"}
        assert await venue.delete(monday) == 200 and venue.on_disk == venue.whole == {"704"}

    venue.play(story)


@pytest.mark.slow
def test_a_backup_of_a_folder_that_ran_for_longer_ages_no_other_meeting(host: VirtualVenue) -> None:
    async def story() -> None:
        await host.start_the_proxy()
        empty = host.back_up()
        await host.hold("701")
        await asyncio.sleep(700)
        backup = host.back_up()
        await host.start_the_proxy(empty)
        await host.hold("702", days=MINUTES_10)
        await host.start_the_proxy(backup, empties=False)
        assert host.whole == {"701", "702"}

    host.play(story)


async def _closed_with_sound_only_on_a_keeper(venue: VirtualVenue, stream: str) -> str:
    """The keeper is off, and the new gateway has yet to hear from the archive."""
    await venue.start_the_proxy()
    meeting = await venue.open()
    await venue.speak("701")
    await venue.stop_the_proxy()
    venue.room.archive_is_up = venue.room.recovers = False
    await venue.speak(stream)
    venue.replace_the_gateway()
    venue.room.archive_is_up = True
    await venue.start_the_proxy()
    await venue.switch("close")
    return meeting


def test_a_deletion_in_a_blind_span_outlasts_a_restore_while_a_keeper_is_off(venue: VirtualVenue) -> None:
    async def story() -> None:
        meeting = await _closed_with_sound_only_on_a_keeper(venue, "701-later")
        venue.room.store()
        backup = venue.back_up()
        status = await venue.delete(meeting)
        await venue.stop_the_proxy()
        await venue.start_the_proxy(backup)
        venue.room.recovers = True
        venue.room.store()
        await asyncio.sleep(15)
        assert status != 200 or not venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("has_the_archive", [False, True])
@pytest.mark.parametrize("stream", ["701-later", "702"])
def test_sound_that_a_keeper_hands_over_after_a_deletion_is_not_kept(
    venue: VirtualVenue, stream: str, has_the_archive: bool
) -> None:
    async def story() -> None:
        meeting = await _closed_with_sound_only_on_a_keeper(venue, stream)
        if has_the_archive:
            venue.room.store()  # the gateway hears from it
        assert await venue.delete(meeting) == 200
        venue.room.recovers = True
        venue.room.store()
        assert not venue.on_disk and not venue.served and not venue.troubles

    venue.play(story)


@pytest.mark.slow
@pytest.mark.parametrize("folder", ["kept", "lost"])
def test_a_gateway_that_has_lost_its_date_does_not_move_a_guessed_mute_back_over_saved_sound(
    venue: VirtualVenue, folder: str
) -> None:
    """It goes on from the last frame that it knows of, though it was off for ten minutes."""

    async def story() -> None:
        await venue.start_the_proxy()
        empty = venue.back_up()
        await venue.open()
        await venue.speak("701")
        await venue.stop_the_proxy()
        await venue.speak("701-later")
        venue.gateway_answers = False
        await venue.start_the_proxy(empty if folder == "lost" else None)
        if folder == "lost":
            await venue.open()
        await venue.switch("mute")
        await asyncio.sleep(600)
        venue.ahead_s["gateway"], venue.gateway_answers = -604, True
        venue.replace_the_gateway()
        await asyncio.sleep(5)
        assert venue.whole == {"701", "701-later"}

    venue.play(story)


@blindly
def test_a_meeting_that_a_backup_dates_by_a_guess_is_not_called_deleted_while_sound_of_it_is_left(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        venue.gateway_answers = False
        await venue.start_the_proxy()
        meeting, backup = await venue.open(), venue.back_up()
        venue.gateway_answers = True
        await venue.speak("701")
        await venue.switch("close")
        await asyncio.sleep(30)
        await venue.start_the_proxy(backup)
        await venue.switch("close")
        assert await venue.delete(meeting) == 200 and not venue.on_disk

    venue.play(story)


def test_the_sound_of_a_mute_that_a_wrong_clock_has_ended_is_not_served(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        venue.gateway_answers = False
        await venue.switch("mute")
        await asyncio.sleep(20)
        await venue.speak("701")
        venue.ahead_s["proxy"] = -HOUR_S
        await venue.start_the_proxy()
        await venue.switch("unmute")
        await asyncio.sleep(1)
        venue.ahead_s["proxy"] = 0
        await venue.start_the_proxy()
        venue.gateway_answers = True
        await asyncio.sleep(5)
        assert not venue.served and not venue.frames_of("701")

    venue.play(story)


def test_a_gateway_that_was_cut_off_during_a_deletion_is_told_of_it_though_it_reaches_no_archive(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.hold("701")
        venue.gateway_answers = False
        assert await venue.delete(meeting) == 200 and venue.served == {"701"}
        await venue.start_the_proxy()
        venue.gateway_answers = True
        await asyncio.sleep(3)
        assert not venue.served and not venue.listed

    venue.play(story)


def test_an_old_folders_stop_that_was_taken_for_missed_while_the_archive_was_away_is_dropped(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        _, backup = await back_up_monday(venue, "muted in the gateway's absence")
        await venue.hold("702")
        await venue.switch_off_for(20)
        venue.room.archive_is_up = False
        await venue.start_the_proxy(backup)
        venue.room.archive_is_up = True
        await asyncio.sleep(5)
        assert venue.whole - venue.withheld == {"701", "702", "703"} and not venue.troubles

    venue.play(story)


@BACKUPS
@pytest.mark.parametrize("closes", [False, True])
def test_what_one_restore_has_told_the_gateway_and_the_archive_does_not_vouch_for_the_next(
    venue: VirtualVenue, moment: str, closes: bool
) -> None:
    async def story() -> None:
        venue.room.archive_is_up = False
        monday, backup = await back_up_monday(venue, moment)
        await venue.hold("702")
        await venue.switch_off_for(20)
        venue.room.archive_is_up = True
        venue.room.store()
        for _ in range(2):
            await venue.start_the_proxy(backup)
            if closes:
                await venue.switch("close")
                await asyncio.sleep(2)
        await venue.switch("close")
        await venue.delete(monday)
        assert "702" in venue.whole

    venue.play(story)


@blindly
def test_a_later_meetings_talker_is_not_erased_from_a_restored_one(venue: VirtualVenue) -> None:
    async def story() -> None:
        monday, backup = await back_up_monday(venue, "open")
        await venue.hold("702")
        await venue.switch_off_for(20)
        venue.room.archive_is_up = False
        await venue.start_the_proxy(backup)
        await asyncio.sleep(10)
        assert await venue.erase(monday, "702") == 404
        venue.room.archive_is_up = True
        venue.room.store()
        await asyncio.sleep(5)
        assert "702" in venue.whole - venue.withheld

    venue.play(story)


def test_a_mute_that_the_proxy_only_presumed_withholds_and_does_not_erase(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        venue.gateway_answers = False
        venue.orders.giver.presume(venue.orders.current.facts, closes=False)
        await asyncio.sleep(2)
        await venue.speak("701")
        venue.gateway_answers = True
        await asyncio.sleep(3)
        assert venue.whole == venue.withheld == {"701"} and "after a mute" in venue.troubles

    venue.play(story)


def test_a_meeting_that_the_archive_hears_of_late_is_spared_with_no_doubt(venue: VirtualVenue) -> None:
    async def story() -> None:
        _, backup = await back_up_monday(venue, "closed")
        venue.room.archive_is_up = False
        await venue.hold("702")
        venue.room.archive_is_up = True
        venue.room.store()
        await asyncio.sleep(3)
        await venue.switch_off_for(20)
        await venue.start_the_proxy(backup)
        assert "702" in venue.whole - venue.withheld and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("gateway", ["remembers", "has rebooted"])
def test_a_mere_restart_in_a_meeting_leaves_nothing_of_it_undeleted(venue: VirtualVenue, gateway: str) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.stop_the_proxy()
        await venue.speak("701-later" if gateway == "has rebooted" else "702")
        if gateway == "has rebooted":
            venue.replace_the_gateway()
        await venue.start_the_proxy()
        await venue.speak("703")
        await venue.switch("close")
        assert await venue.delete(meeting) == 200 and not venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("wrong_s", [(-HOUR_S, 0), (0, YEAR_S), (YEAR_S, 0)])
def test_a_mute_that_an_earlier_start_dated_by_a_guess_destroys_nothing_before_it(
    venue: VirtualVenue, wrong_s: tuple[float, float]
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        await venue.speak("701")
        await venue.stop_the_proxy()
        await venue.speak("702")
        venue.gateway_answers = False
        for venue.ahead_s["proxy"] in wrong_s:
            await venue.start_the_proxy()
            await venue.switch("mute")
        venue.gateway_answers = True
        await asyncio.sleep(5)
        assert venue.whole == {"701", "702"}

    venue.play(story)


@pytest.mark.parametrize("order", ["open", "close"])
@pytest.mark.parametrize("leads", [False, True])
def test_an_order_that_is_given_while_the_gateways_clock_is_behind_takes_no_earlier_meeting(
    venue: VirtualVenue, order: str, leads: bool
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.hold("701")
        meeting = await venue.open() if order == "close" else ""
        venue.ahead_s["gateway"] = -DAY_S
        await venue.switch_off_for(5)
        venue.room.recent.opened_at = venue.room.recent.opened_at if leads else None
        await venue.start_the_proxy()
        await venue.switch("close") if meeting else (meeting := await venue.open())
        venue.ahead_s["gateway"] = 0
        venue.replace_the_gateway()
        await asyncio.sleep(3)
        await venue.switch("close")
        assert await venue.delete(meeting) == 200 and venue.whole == {"701"} and not venue.troubles

    venue.play(story)


def test_two_meetings_that_share_a_time_do_not_take_each_other(venue: VirtualVenue) -> None:
    """The folder is lost and the archive is away, so nothing can tell the gateway that its clock has gone back."""

    async def story() -> None:
        await venue.start_the_proxy()
        empty = venue.back_up()
        await asyncio.sleep(10)
        await venue.hold("701")
        venue.room.archive_is_up, venue.ahead_s["gateway"] = False, -12
        await venue.switch_off_for(0)
        await venue.start_the_proxy(empty)
        later = await venue.open()
        await venue.speak("702")
        await asyncio.sleep(20)
        await venue.switch("close")
        venue.room.archive_is_up = True
        venue.room.store()
        assert await venue.delete(later) == 200 and venue.on_disk == venue.whole == {"701"} and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("proxy_restarts", [False, True])
def test_a_gateway_that_boots_once_a_year_ahead_erases_no_future(venue: VirtualVenue, proxy_restarts: bool) -> None:
    async def story() -> None:
        venue.room.deaf_nodes = {4}
        await venue.start_the_proxy()
        await venue.hold("701")
        for venue.ahead_s["gateway"] in (YEAR_S, 0):
            venue.replace_the_gateway()
            await (venue.start_the_proxy() if proxy_restarts else asyncio.sleep(4))
        await venue.hold("702")
        assert venue.whole == {"701", "702"} and not venue.withheld
        assert not any(it.facts.all(Erase) for it in venue.orders)

    venue.play(story)


def test_a_deletion_covers_sound_that_is_saved_later_though_the_room_is_ahead_of_the_servers(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        venue.ahead_s["servers"] = -HOUR_S
        await venue.start_the_proxy()
        venue.room.archive_is_up = venue.room.recovers = False
        meeting = await venue.hold("701")
        venue.replace_the_gateway()
        venue.room.archive_is_up = True
        assert await venue.delete(meeting) == 200 and not venue.answer["erasing"]
        venue.room.recovers = True
        venue.room.store()
        assert not venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("machine", ["proxy", "gateway", "servers"])
@pytest.mark.parametrize(("at_the_close_s", "later_s"), [(0, YEAR_S), (-YEAR_S, 0)])
def test_one_wrong_clock_neither_expires_a_meeting_nor_withholds_it(
    venue: VirtualVenue, machine: str, at_the_close_s: float, later_s: float
) -> None:
    async def story() -> None:
        venue.ahead_s[machine] = at_the_close_s
        venue.replace_the_gateway()
        await venue.start_the_proxy()
        await venue.hold("701", days=30)
        venue.ahead_s[machine] = later_s
        await venue.switch_off_for(60)
        await venue.start_the_proxy()
        assert venue.whole == {"701"} and not venue.withheld

    venue.play(story)


async def _hold_a_meeting_while_every_clock_is_behind(venue: VirtualVenue) -> str:
    venue.ahead_s = dict.fromkeys(venue.ahead_s, -YEAR_S)
    venue.replace_the_gateway()
    await venue.start_the_proxy()
    meeting = await venue.hold("701", days=30)
    await asyncio.sleep(3)
    return meeting


@pytest.mark.parametrize("erases", [False, True])
def test_clocks_that_are_set_on_together_while_the_proxy_runs_only_withhold_a_meeting(
    venue: VirtualVenue, erases: bool
) -> None:
    async def story() -> None:
        meeting = await _hold_a_meeting_while_every_clock_is_behind(venue)
        venue.ahead_s = dict.fromkeys(venue.ahead_s, 0)
        await asyncio.sleep(15)
        await venue.start_the_proxy()
        assert venue.whole == venue.withheld == {"701"} and "has expired" in venue.troubles
        assert await venue.settle(meeting, erase=erases) == 200
        await asyncio.sleep(15)
        assert venue.on_disk == venue.whole - venue.withheld == (set() if erases else {"701"}) and not venue.troubles

    venue.play(story)


def test_clocks_that_are_set_on_together_while_the_proxy_is_off_destroy_no_meeting(venue: VirtualVenue) -> None:
    async def story() -> None:
        await _hold_a_meeting_while_every_clock_is_behind(venue)
        await venue.switch_off_for(60)
        venue.ahead_s = dict.fromkeys(venue.ahead_s, 0)
        await venue.start_the_proxy()
        assert venue.whole == {"701"}

    venue.play(story)


def test_clocks_that_are_set_on_together_while_a_restarted_proxy_runs_destroy_no_meeting(venue: VirtualVenue) -> None:
    async def story() -> None:
        await _hold_a_meeting_while_every_clock_is_behind(venue)
        await venue.start_the_proxy()
        await asyncio.sleep(15)
        venue.ahead_s = dict.fromkeys(venue.ahead_s, 0)
        await asyncio.sleep(15)
        assert venue.whole == {"701"}

    venue.play(story)


@pytest.mark.slow
@pytest.mark.parametrize("servers_ahead_s", [0, -YEAR_S])
def test_after_an_outage_a_meeting_raises_an_alarm_and_expires_once_the_proxy_has_run_for_its_retention(
    venue: VirtualVenue, servers_ahead_s: float
) -> None:
    """An outage looks just like clocks that were set on together. If they agree, the meeting is withheld meanwhile."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.hold("701", days=MINUTES_10)
        venue.ahead_s["servers"] = servers_ahead_s
        await venue.switch_off_for(31 * DAY_S)
        await venue.start_the_proxy()
        assert venue.whole == {"701"} and "has expired" in venue.troubles
        assert bool(venue.withheld) == (not servers_ahead_s)
        await asyncio.sleep(600)
        assert not venue.on_disk and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("then", ["the date is mended", "keep", "erase", "the time passes"])
def test_on_one_machine_a_date_that_has_jumped_only_withholds_a_meeting(host: VirtualVenue, then: str) -> None:
    async def story() -> None:
        await host.start_the_proxy()
        meeting = await host.hold("701", days=MINUTES_10)
        host.ahead_s["proxy"] = YEAR_S
        await host.switch_off_for(5)
        await host.start_the_proxy()
        assert host.whole == host.withheld == {"701"} and "has seen so much time" in host.troubles
        with pytest.raises(RefusalError, match="withheld"):
            await host.api.settle_for_reading(host.meetings.find(ROOM, meeting))
        if then == "the date is mended":
            host.ahead_s["proxy"] = 0
        elif then == "the time passes":
            await asyncio.sleep(600)
        else:
            assert await host.settle(meeting, erase=then == "erase") == 200
        await asyncio.sleep(3)
        is_kept = then in ("the date is mended", "keep")
        assert host.on_disk == host.whole - host.withheld == ({"701"} if is_kept else set()) and not host.troubles

    host.play(story)


def test_a_meeting_that_a_wrong_date_withheld_is_served_again_if_the_proxy_restarts_to_mend_it(
    host: VirtualVenue,
) -> None:
    async def story() -> None:
        await host.start_the_proxy()
        await host.hold("701", days=30)
        await host.hold("702")
        host.ahead_s["proxy"] = YEAR_S
        await asyncio.sleep(3)
        assert host.withheld == {"701"}
        await host.stop_the_proxy()
        host.ahead_s["proxy"] = 0
        await host.start_the_proxy()
        assert not host.withheld

    host.play(story)


@pytest.mark.parametrize("one_machine", [False, True])
def test_a_meeting_expires_by_itself_across_a_restart(tmp_path: Path, one_machine: bool) -> None:
    host = VirtualVenue(tmp_path, one_machine=one_machine)

    async def story() -> None:
        await host.start_the_proxy()
        await host.hold("701", days=MINUTES_10)
        await asyncio.sleep(400)
        await host.start_the_proxy()
        await asyncio.sleep(180)
        assert host.whole == {"701"} and not host.withheld
        await asyncio.sleep(80)
        assert not host.on_disk and not host.troubles and not host.listed

    host.play(story)


def test_the_archives_own_token_reads_what_waits_for_a_search(venue: VirtualVenue) -> None:
    """Or its export would call that sound deleted, and itself whole."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701", "702")
        venue.gateway_answers = False
        assert await venue.erase(meeting, "701") == 503
        venue.archive.sight = "doubted"
        read = [it async for page in venue.archive.pages(ROOM) for it in page.events if isinstance(it, Frame)]
        assert len(read) == 32 and not venue.frames_of("702")

    venue.play(story)


def test_a_meeting_whose_nodes_listen_from_their_boot_has_the_time_of_its_opening(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        venue.orders.open("Lab", None, None, UNORDERED, opened_at := venue.clock("proxy"))
        await asyncio.sleep(2)
        await venue.speak("701")
        assert venue.orders.latest.opened_at == venue.orders.latest.span[0] == opened_at

    venue.play(story)


@blindly
def test_an_erasure_that_is_held_up_raises_an_alarm(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.hold("701")
        venue.room.archive_is_up = False
        assert await venue.delete(meeting) == 503
        await asyncio.sleep(310)
        assert "held up: the archive does not answer" in venue.troubles

    venue.play(story)


@pytest.mark.parametrize("linked", ["after the order", "before it"])
@pytest.mark.parametrize("verdict", ["named Bob", "keep", "erase"])
def test_a_link_by_the_voice_never_widens_an_erasure(venue: VirtualVenue, linked: str, verdict: str) -> None:
    def link() -> None:
        venue.link("702", "701")
        venue.room.store()

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.speak("702")
        if verdict == "named Bob":
            await venue.change(meeting, "702", name="Bob")
        if linked != "after the order":
            link()
        await venue.erase(meeting, "701")
        link()
        await asyncio.sleep(4)
        assert "701" not in venue.on_disk and venue.frames_on_disk("702") >= 15
        is_told_apart = (verdict, linked) == ("named Bob", "after the order")
        assert ("702" in venue.withheld) == ("stream 702" in venue.troubles) != is_told_apart
        if not is_told_apart:
            assert await venue.settle(meeting, erase=verdict == "erase") == 200
            await asyncio.sleep(4)
            assert ("702" in venue.on_disk) == (verdict != "erase") and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("erase", [False, True])
def test_a_nameless_stream_from_a_jam_is_withheld_when_a_talker_is_erased(venue: VirtualVenue, erase: bool) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        for stream in ("701", nameless := str(next_serial(0, GATEWAY_ID, 7)), "702"):
            await venue.speak(stream)
        await venue.erase(meeting, "701")
        await asyncio.sleep(4)
        assert nameless in venue.withheld & venue.on_disk and "it is nameless" in venue.troubles
        assert await venue.settle(meeting, erase=erase) == 200
        await asyncio.sleep(4)
        assert venue.on_disk - {nameless} == {"702"} and (nameless in venue.on_disk) != erase and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("then", ["it is open", "the next is open"])
def test_a_nameless_stream_that_is_published_after_a_talkers_erasure_is_withheld(
    venue: VirtualVenue, then: str
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await asyncio.sleep(10)
        jammed_at = venue.clock("gateway") + 0.5
        await venue.speak("702")  # so that the archive has those moments, and the erasure spares them
        if await venue.erase(meeting, "701") != 200:
            pytest.fail("the erasure was meant to be done")
        venue.id_of(nameless := str(next_serial(0, GATEWAY_ID, 7)))
        if then == "the next is open":
            await venue.switch("close")
            await asyncio.sleep(5)
            await venue.open()
        venue.room.now = jammed_at
        venue.room.begin(venue.id_of(nameless))
        venue.room.advance(16)
        venue.room.end(nameless)
        venue.room.store()
        await asyncio.sleep(60)
        assert nameless in venue.withheld & venue.on_disk and "it is nameless" in venue.troubles
        assert await venue.settle(meeting, erase=False) == 200
        await asyncio.sleep(30)
        assert not venue.withheld and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("late", ["701-b", str(next_serial(0, GATEWAY_ID, 7))])
def test_an_erased_talkers_stream_that_is_fetched_after_a_restore_is_not_served(venue: VirtualVenue, late: str) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        backup, said_at = venue.back_up(), venue.clock("gateway")
        await asyncio.sleep(10)
        venue.gateway_answers = False
        assert await venue.erase(meeting, "701") == 503
        await asyncio.sleep(3)
        await venue.start_the_proxy(backup)
        venue.gateway_answers = True
        await asyncio.sleep(5)
        venue.room.now = said_at
        venue.room.begin(venue.id_of(late))
        venue.room.advance(16)
        venue.room.end(late)
        venue.room.store()
        await asyncio.sleep(20)
        assert not venue.served and not venue.frames_of("701") and not venue.frames_of(late)

    venue.play(story)


def test_a_wrong_link_from_before_the_order_does_not_erase_an_unnamed_talker(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.speak("702")
        venue.link("702", "701")
        await venue.speak()
        await venue.erase(meeting, "701")
        assert "702" in venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("named", ["", "701", "702", "701,702"])
def test_of_streams_that_the_mesh_has_joined_only_those_go_that_a_person_names(venue: VirtualVenue, named: str) -> None:
    """Whoever gave the name may have heard any of them."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        for stream in (streams := ["701", "702", "703"]):
            await venue.speak(stream)
        for stream in streams[1:]:
            venue.link(stream, "701")
        await venue.speak()
        await venue.change(meeting, "1", name="Ada")
        assert venue.left_a_doubt(await venue.erase(meeting, "1", named))
        await asyncio.sleep(3)
        assert venue.on_disk == {*streams} - {*named.split(",")} <= venue.withheld
        *hers, bobs = venue.doubts(meeting)
        for doubt in hers:
            assert await venue.settle(meeting, erase=True, doubts=[doubt]) == 200
        assert await venue.settle(meeting, erase=False, doubts=[bobs]) == 200
        await asyncio.sleep(3)
        assert venue.on_disk == venue.whole == {"703"} and "703" not in venue.withheld and not venue.troubles
        assert "Ada" not in venue.names(meeting).values()

    venue.play(story)


@pytest.mark.parametrize("named", ["", "702"])
def test_an_order_that_is_given_again_destroys_no_joined_stream_that_it_does_not_name(
    venue: VirtualVenue, named: str
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.speak("702")
        venue.link("702", "701")
        await venue.speak()
        assert venue.left_a_doubt(await venue.erase(meeting, "1"))
        status = await venue.erase(meeting, "1", named)
        assert status == 409 if named else venue.left_a_doubt(status)
        await asyncio.sleep(3)
        assert venue.on_disk == {"701", "702"} <= venue.withheld and len(venue.doubts(meeting)) == 2
        await venue.erase(meeting, "1", "701")
        await asyncio.sleep(3)
        assert venue.on_disk == {"702"}

    venue.play(story)


def test_an_order_that_names_only_anothers_streams_erases_nobody(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.speak("702")
        assert await venue.erase(meeting, "1", "702") == 409
        await asyncio.sleep(3)
        assert venue.whole == {"701", "702"} and not venue.withheld

    venue.play(story)


@pytest.mark.parametrize("joined_by", ["staff", "the mesh"])
def test_a_talker_whose_streams_a_person_vouches_for_goes_at_once(venue: VirtualVenue, joined_by: str) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.speak("702")
        if joined_by == "staff":
            await venue.change(meeting, "2", same_as=1)
        venue.link("702", "701")
        await venue.speak()
        assert await venue.erase(meeting, "1", "" if joined_by == "staff" else "701,702") == 200
        assert not venue.on_disk and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("between_s", [0, 30])
def test_a_verdict_on_the_rest_of_a_restored_meeting_spares_the_next(venue: VirtualVenue, between_s: float) -> None:
    async def story() -> None:
        await asyncio.sleep(6)  # so that no page ends between the two meetings
        await venue.start_the_proxy()
        venue.room.archive_is_up = False
        monday, backup = await back_up_monday(venue, "open")
        await asyncio.sleep(between_s)
        await venue.hold("702")
        await venue.switch_off_for(20)
        venue.room.archive_is_up = True
        venue.room.store()
        await venue.start_the_proxy(backup)
        await venue.switch("close")
        assert await venue.delete(monday) == 200
        await asyncio.sleep(70)
        of = {venue.short(it.streams[0]): id for id in venue.listed for it in venue.custodian.doubts[id].values()}
        assert await venue.settle(of["703"], erase=True, doubts=[]) == 409 and venue.whole == {"702", "703"}
        assert await venue.settle(of["703"], erase=True) == 200
        assert venue.on_disk == venue.whole == {"702"} and "702" in venue.withheld
        assert await venue.settle(of["702"], erase=False) == 200
        await asyncio.sleep(3)
        assert "702" in venue.whole - venue.withheld and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("is_deleted_at_once", [False, True])
def test_a_proxy_that_is_behind_does_not_move_the_close_that_the_register_gave(
    venue: VirtualVenue, is_deleted_at_once: bool
) -> None:
    async def story() -> None:
        monday, backup = await back_up_monday(venue, "open")
        closed_at = venue.meetings.find(ROOM, monday).closed_at
        await venue.hold("702")
        venue.gateway_answers, venue.ahead_s["proxy"] = False, -DAY_S
        await venue.start_the_proxy(backup)
        meeting = venue.meetings.find(ROOM, monday)
        if is_deleted_at_once:
            await venue.delete(monday)
        venue.gateway_answers = True
        await asyncio.sleep(4)
        assert meeting.closed_at == closed_at and not venue.troubles
        assert venue.on_disk == ({"702"} if is_deleted_at_once else {"701", "702", "703"})

    venue.play(story)


def test_a_verdict_that_is_repeated_does_not_decide_the_meetings_expiry(host: VirtualVenue) -> None:
    async def story() -> None:
        await host.start_the_proxy()
        meeting = await host.open(days=1)
        for stream in ("701", "702", "703"):
            await host.speak(stream)
        await host.erase(meeting, "701")
        host.link("702", "701")
        await host.speak()
        await host.switch("close")
        host.ahead_s["proxy"] = YEAR_S
        await host.start_the_proxy()
        doubts = host.doubts(meeting)
        assert [await host.settle(meeting, erase=True, doubts=doubts) for _ in range(2)] == [200, 409]
        assert host.on_disk == {"703"}

    host.play(story)


@pytest.mark.slow
def test_every_overdue_meeting_is_withheld_however_many_there_are(host: VirtualVenue) -> None:
    async def story() -> None:
        await host.start_the_proxy()
        for stream in range(701, 803):
            await host.hold(str(stream), days=1)
        await host.switch_off_for(2 * DAY_S)
        await host.start_the_proxy()
        assert len(host.withheld) == 102

    host.play(story)


def test_an_upgrade_expires_no_meeting_of_a_room_whose_clock_was_behind(venue: VirtualVenue) -> None:
    async def story() -> None:
        venue.ahead_s["gateway"] = -YEAR_S
        venue.follow_the_gateways_date()
        venue.room.begin("701")
        venue.room.advance(16)
        venue.room.end("701")
        venue.room.store()
        closed_at = venue.room.now
        kept_on_disk(venue.folder, Meeting("b0a2d", ROOM, "Board", closed_at - 4, 30, closed_at=closed_at))
        await venue.start_the_proxy()
        assert venue.whole == {"701"} and "has seen so much time" in venue.troubles

    venue.play(story)


def test_a_link_does_not_overrule_two_names_and_a_number_is_never_given_again(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701", "702", "703")
        await venue.change(meeting, "1", name="Ada")
        await venue.change(meeting, "2", name="Bob")
        for stream in ("702", "703"):
            venue.link(stream, "701")
        await venue.speak()
        await venue.speak("704")
        assert venue.names(meeting) == {"701": "Ada", "703": "Ada", "702": "Bob", "704": "Talker 4"}
        assert await venue.erase(meeting, "3") == 404

    venue.play(story)


@pytest.mark.parametrize("forgotten_by", ["a restore", "a takeover"])
def test_erasing_a_talker_again_takes_nothing_for_the_frames_that_went_the_first_time(
    venue: VirtualVenue, forgotten_by: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Nobody says anything, so Bob's frames are in no moment of Ada's."""
    monkeypatch.setattr("micmesh.archive.moments._MAY_SPEAK", 2)
    monkeypatch.setattr("micmesh.archive.moments._SURE", 2)

    def bobs() -> int:
        return sum(isinstance(it, Frame) and it.stream[:3] == "702" for page in venue.room.pages for it in page.events)

    async def talk() -> None:
        venue.room.advance(320)
        venue.room.store()
        await asyncio.sleep(venue.room.now - venue.clock("gateway"))

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        venue.room.now = venue.clock("gateway") + 0.3
        venue.room.begin(venue.id_of("701"))
        venue.room.begin(venue.id_of("702"))
        await talk()
        backup = venue.back_up()
        await venue.erase(meeting, "701")
        await talk()
        if forgotten_by == "a restore":
            await venue.start_the_proxy(backup)
        else:
            venue.room.archive_is_up = False
        await venue.erase(meeting, "701")
        venue.room.archive_is_up = True
        venue.room.restart()
        await talk()
        assert bobs() > 850 and not venue.custodian.is_erasing(venue.view(meeting))

    venue.play(story)


def test_erasing_a_talker_waits_for_what_an_outage_has_left_unsaved(venue: VirtualVenue) -> None:
    """Whatever the archive lacks counts as their speech."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await asyncio.sleep(10)
        venue.room.archive_is_up, venue.room.now = False, venue.clock("gateway")
        venue.room.recent.saving = Mock(unsaved=((venue.room.now, LAST),), owed_from=venue.room.now, stranded=None)
        venue.room.begin(venue.id_of("702"))
        venue.room.advance(160)
        await asyncio.sleep(12)
        venue.room.archive_is_up = True
        assert await venue.erase(meeting, "701") == 503
        venue.room.end("702")
        venue.room.store()
        venue.room.recent.saving = None
        await asyncio.sleep(5)
        assert venue.on_disk == {"702"} and venue.frames_of("702") > 150

    venue.play(story)


async def leave_a_deletion_on_a_silent_server(venue: VirtualVenue, delete: Callable[[], Awaitable[object]]) -> None:
    """Server 2 is off at the order. Then everything restarts: server 0 with a new disk, and server 1 not at all."""
    servers = venue.room.archive
    servers.stop(2)
    await delete()
    await asyncio.sleep(30)
    await venue.stop_the_proxy()
    servers.stop(1)
    servers.servers[0].lose_power("empty")
    servers.start(0)
    servers.start(2)
    await venue.switch_off_for(60)
    await venue.start_the_proxy()


def test_a_deleted_meeting_is_withheld_while_the_only_server_that_has_the_order_is_off(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        deleted, _ = await venue.hold("701"), await venue.hold("702")
        await leave_a_deletion_on_a_silent_server(venue, lambda: venue.delete(deleted))
        assert venue.served == {"702"} and not venue.frames_of("701")
        venue.room.archive.start(1)
        await asyncio.sleep(30)
        assert venue.on_disk == {"702"} and deleted not in venue.listed

    venue.play(story)


def test_a_deletion_is_carried_out_again_if_the_only_servers_that_had_it_lose_their_disks(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        deleted, _ = await venue.hold("701"), await venue.hold("702")
        archive = venue.room.archive
        archive.stop(2)
        archive.servers[2].last_gasp = False
        assert await venue.delete(deleted) == 200
        await venue.stop_the_proxy()
        for server in archive.servers[:2]:
            server.lose_power("empty")
        archive.start(2)
        await venue.switch_off_for(10)
        venue.archive = MemoryServers(archive)  # which remembers no deletion
        await venue.start_the_proxy()
        await asyncio.sleep(30)
        assert venue.on_disk == {"702"} and deleted not in venue.listed

    venue.play(story)


def test_an_archivists_deletion_holds_while_the_only_server_that_has_it_is_off(venue: VirtualVenue) -> None:
    """`gateway/test_unvouched_history.py` has the case in which no proxy has heard of it."""

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.hold("701")
        await leave_a_deletion_on_a_silent_server(venue, lambda: venue.archive.delete(ROOM, 0, math.inf))
        assert not venue.served and not venue.frames_of("701")

    venue.play(story)


@pytest.mark.parametrize("gateway_answers", [True, False])
def test_a_restore_gives_an_erased_talker_neither_their_name_nor_the_stream_that_was_in_doubt(
    venue: VirtualVenue, gateway_answers: bool
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        board = await venue.open()
        await venue.speak("701", "703")
        venue.link("702", "701")
        await venue.speak("702")
        await venue.switch("close")
        await venue.change(board, "701", name="Ada")
        backup = venue.back_up()
        assert venue.names(board)["702"] == "Ada"
        assert venue.left_a_doubt(await venue.erase(board, "701"))
        await asyncio.sleep(3)
        await venue.switch_off_for(10)
        venue.gateway_answers = gateway_answers
        await venue.start_the_proxy(backup)
        assert "Ada" not in venue.names(board).values() and "stream 702" in venue.troubles
        venue.gateway_answers = True
        await asyncio.sleep(5)
        assert "702" in venue.withheld & venue.whole and len(venue.doubts(board)) == 1
        assert await venue.settle(board, erase=False) == 200
        await venue.start_the_proxy()
        assert "702" in venue.whole - venue.withheld and not venue.troubles

    venue.play(story)


def test_a_restore_lists_no_meeting_that_has_been_deleted(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        deleted, kept = await venue.hold("701"), await venue.hold("702")
        backup = venue.back_up()
        assert await venue.delete(deleted) == 200
        await asyncio.sleep(3)
        await venue.start_the_proxy(backup)
        await asyncio.sleep(15)
        assert venue.listed == [kept] and venue.whole == {"702"}

    venue.play(story)


@pytest.mark.parametrize("has_a_page", [False, True])
def test_an_erasure_takes_no_other_talkers_sound_that_only_a_silent_server_has(
    venue: VirtualVenue, has_a_page: bool
) -> None:
    """The first server is cut off while the second talker speaks. Then the second is wiped, and the third goes off."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting, servers = await venue.open(), venue.room.archive.servers
        servers[0].answers_from_s = -math.inf if has_a_page else math.inf
        await venue.speak("701")
        await asyncio.sleep(20)
        servers[0].answers_from_s = math.inf
        await venue.speak("702")
        await venue.switch("close")
        await asyncio.sleep(20)
        servers[0].answers_from_s, servers[2].answers_from_s = -math.inf, math.inf
        servers[1].lose_power("empty")
        venue.replace_the_gateway()
        await asyncio.sleep(20)
        venue.room.store()
        status = await venue.erase(meeting, "1")
        servers[2].answers_from_s = -math.inf
        await asyncio.sleep(15)
        assert venue.on_disk == venue.whole == {"702"} and status == 503

    venue.play(story)


def test_a_gateway_knows_every_moment_of_an_erasure_before_its_search_is_over(venue: VirtualVenue) -> None:
    """Its clients may hold pages that they read before, and it has yet to look at the archive again."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        began_at = venue.clock("gateway")
        await venue.speak("701", "702")
        moments = [(began_at + it / 50, began_at + it / 50 + 0.01) for it in range(150)]
        with patch.object(venue.custodian._reader, "speech", AsyncMock(return_value=Found([], moments, 1, 1))):
            await venue.erase(meeting, "1")
        await asyncio.sleep(2)
        verdicts = [venue.room.orders.verdicts.of(venue.id_of("702"), start) for start, _ in moments]
        assert all(it and it.is_gone for it in verdicts)

    venue.play(story)


def test_a_search_of_a_time_with_no_sound_waits_for_no_server_that_the_others_vouch_for(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.switch("mute")
        venue.room.archive.servers[2].answers_from_s = math.inf
        for _ in range(2):
            await asyncio.sleep(40)
            assert await venue.erase(meeting, "1") == 200

    venue.play(story)


@pytest.mark.slow
def test_what_an_earlier_version_had_only_noted_is_carried_out_after_an_upgrade(venue: VirtualVenue) -> None:
    async def story() -> None:
        meetings = []
        for stream, days in (("701", MINUTES_10), ("702", 30), ("703", 30)):
            at = venue.room.now = venue.clock("gateway")
            erasures = [Erasure(at - 0.5, at + 3)] * (stream == "702")
            meetings.append(Meeting(stream, ROOM, stream, at - 0.5, days, closed_at=at + 3, erasures=erasures))
            meetings[-1].deleted = bool(erasures)
            venue.room.begin(stream)
            venue.room.advance(16)
            venue.room.end(stream)
            venue.room.store()
            await asyncio.sleep(4)
        await venue.switch_off_for(2 * DAY_S)
        kept_on_disk(venue.folder, *meetings)
        await venue.start_the_proxy()
        assert venue.on_disk == {"701", "703"} and "701" in venue.withheld
        await asyncio.sleep(600)
        assert venue.on_disk == venue.whole == {"703"} and not venue.troubles

    venue.play(story)
