"""A pause is erased and withheld however short it is, and whatever befalls the proxy or is told to it meanwhile."""

import asyncio
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest

from micmesh.orders.facts import Erase, Listen
from micmesh.orders.takes import take_of
from micmesh.protocol.messages.listening import MOST_SPANS
from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.meetings.hidden import hidden_in
from micmesh.proxy.routing.gateways import Gateways
from tests.proxy.knowledge import blindly
from tests.proxy.recognisers import spoken
from tests.proxy.virtual_venue import ROOM, VirtualVenue

pytestmark = pytest.mark.virtual


@pytest.fixture
def venue(tmp_path: Path) -> VirtualVenue:
    return VirtualVenue(tmp_path)


async def begin(venue: VirtualVenue) -> None:
    await venue.start_the_proxy()
    await venue.open()
    await venue.speak("701")


async def say_a_word(venue: VirtualVenue, stream: str) -> None:
    """It takes half a second, whatever the gateway has been told."""
    room = venue.room
    room.now = venue.clock("gateway") + 0.2
    room.begin(venue.id_of(stream))
    room.advance(4)
    room.end(stream)
    room.store()
    await asyncio.sleep(0.5)


@pytest.mark.parametrize("after_s", [0, 0.3, 0.6])
@blindly
def test_a_mute_that_ends_before_the_gateway_is_found_silent_is_erased(venue: VirtualVenue, after_s: float) -> None:
    async def story() -> None:
        await begin(venue)
        await asyncio.sleep(after_s)
        venue.gateway_answers, venue.request_s = False, 0.8
        muting = asyncio.create_task(venue.switch("mute"))
        await say_a_word(venue, "702")
        await asyncio.gather(muting, venue.switch("unmute"))
        venue.gateway_answers, venue.request_s = True, 0.002
        await venue.speak("703")
        assert venue.on_disk == venue.whole == {"701", "703"}

    venue.play(story)


@pytest.mark.parametrize("stop", ["mute", "close"])
@pytest.mark.parametrize("dies", ["as the gateway is told", "as it has answered"])
def test_a_missed_stop_is_erased_though_the_proxy_dies_as_the_room_listens_again(
    venue: VirtualVenue, stop: str, dies: str
) -> None:
    async def story() -> None:
        await begin(venue)
        venue.gateway_answers = False
        await venue.switch(stop)
        await asyncio.sleep(20.2)
        await say_a_word(venue, "702")
        venue.gateway_answers, backups = True, list[Path]()
        venue.room.listening.revised.append(lambda: backups.append(venue.back_up()))
        await (venue.open() if stop == "close" else venue.switch("unmute"))
        await venue.start_the_proxy(backups[0] if dies == "as the gateway is told" else None)
        await asyncio.sleep(5)
        assert venue.on_disk == venue.whole == {"701"}

    venue.play(story)


@pytest.mark.parametrize("stop", ["mute", "close"])
@pytest.mark.parametrize("is_confirmed", [True, False])
def test_what_is_stored_early_after_a_stop_is_erased_though_it_is_never_saved(
    venue: VirtualVenue, stop: str, is_confirmed: bool
) -> None:
    """By a gateway that the proxy does not reach, and whose keepers take nothing."""

    async def story() -> None:
        await begin(venue)
        venue.gateway_answers = is_confirmed
        await venue.switch(stop)
        await asyncio.sleep(2)
        venue.room.now = venue.clock("gateway")
        venue.room.store_early(venue.id_of("702"), 8)
        await asyncio.sleep(10)
        assert not venue.frames_of("702")
        venue.gateway_answers = True
        await asyncio.sleep(5)
        assert venue.on_disk == {"701"} and "701" in venue.whole

    venue.play(story)


@pytest.mark.parametrize("rank", [2, 2**20, 2**20 + 4, 2**62 - 1])
@pytest.mark.parametrize("where", ["report", "archive", "report, and then a restore"])
def test_no_rank_that_a_stolen_gateway_names_keeps_its_successor_from_being_muted(
    venue: VirtualVenue, where: str, rank: int
) -> None:
    async def story() -> None:
        await begin(venue)
        backup, lie = venue.back_up(), Listen("7e1f", "thief", 1, (), venue.clock("gateway"), "l0", rank, None, None)
        venue.room.archive.order(ROOM, lie) if where == "archive" else venue.room.learn(lie)
        await asyncio.sleep(5)
        assert venue.room.listening.state.label != lie.label or venue.room.listening.state.stop
        venue.replace_the_gateway()
        await (venue.start_the_proxy(backup) if "restore" in where else asyncio.sleep(3))
        if venue.meetings.current(ROOM):
            await venue.switch("close")
        await venue.open()
        assert venue.room.listening.state.stop is None
        assert await venue.switch("mute") == 200 and venue.room.listening.state.stop

    venue.play(story)


@pytest.mark.slow
@pytest.mark.parametrize("is_saved", [False, True])
def test_no_span_drops_out_of_the_announcement_before_it_is_saved_though_there_are_two_hundred_mutes(
    venue: VirtualVenue, is_saved: bool
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        venue.room.recent.saving = (
            None if is_saved else Mock(unsaved=None, stranded=None, owed_from=venue.clock("gateway"))
        )
        opened_at = venue.view(await venue.open()).opened_at
        for order in ("mute", "unmute") * 200:
            await asyncio.sleep(0.5)
            if await venue.switch(order) != 200:
                break
        spans = venue.room.listening.state.past_spans
        assert venue.orders.current.state == ("open" if is_saved else "muted") and len(spans) == MOST_SPANS
        assert is_saved or spans[0][0] == pytest.approx(opened_at, abs=0.13)

    venue.play(story)


def test_clients_are_cut_off_by_the_time_that_a_missed_mute_is_answered(venue: VirtualVenue) -> None:
    async def story() -> None:
        await begin(venue)
        venue.gateway_answers, venue.request_s, asked_s = False, 0.8, venue.elapsed_s
        with patch.object(Gateways, "cut_clients") as cut_clients:
            assert await venue.switch("mute") == 503
        assert cut_clients.called and venue.elapsed_s < asked_s + 2.4

    venue.play(story)


def test_clients_are_cut_off_at_a_missed_mute_that_no_request_shields_them_from(venue: VirtualVenue) -> None:
    """So it is with a mute that another proxy has taken."""

    async def story() -> None:
        await begin(venue)
        venue.gateway_answers, venue.request_s = False, 0.8
        unshielded = patch.object(type(venue.liaison), "shielding_the_clients", return_value=nullcontext())
        with unshielded, patch.object(Gateways, "cut_clients") as cut_clients:
            assert await venue.switch("mute") == 503
        assert cut_clients.called

    venue.play(story)


def test_clients_hear_no_more_than_half_a_second_of_a_missed_mute(venue: VirtualVenue) -> None:
    async def story() -> None:
        await begin(venue)
        venue.gateway_answers, venue.request_s, asked_s, cut_s = False, 0.8, venue.elapsed_s, list[float]()
        with patch.object(Gateways, "cut_clients", lambda *_: cut_s.append(venue.elapsed_s)):
            await venue.switch("mute")
        assert cut_s[0] - asked_s < 0.5

    venue.play(story)


@pytest.mark.parametrize("request_s", [0.35, 0.9])
def test_clients_hear_no_more_than_half_a_second_after_a_close_that_first_asks_a_slow_gateway(
    venue: VirtualVenue, request_s: float
) -> None:
    """CS1. One that comes back at once is not served until the gateway has the close."""

    async def story() -> None:
        await begin(venue)
        venue.request_s, asked_s, cut_s = request_s, venue.elapsed_s, list[float]()
        with patch.object(Gateways, "cut_clients", lambda *_: cut_s.append(venue.elapsed_s)):
            closing = asyncio.create_task(venue.switch("close"))
            await asyncio.sleep(0.5)
            assert cut_s and not venue.liaison.has_briefed_since(asked_s - 5)
            assert await venue.meetings.brief(ROOM) and venue.room.listening.state.stop is not None
            assert await closing == 200

    venue.play(story)


def test_a_prompt_close_cuts_no_client_off(venue: VirtualVenue) -> None:
    async def story() -> None:
        await begin(venue)
        with patch.object(Gateways, "cut_clients") as cut_clients:
            assert await venue.switch("close") == 200
            await asyncio.sleep(1)
        assert not cut_clients.called

    venue.play(story)


@pytest.mark.parametrize("request_s", [0.3, 0.7])
def test_a_close_that_waits_for_a_slow_gateway_holds_from_when_it_was_asked(
    venue: VirtualVenue, request_s: float
) -> None:
    async def story() -> None:
        await begin(venue)
        meeting, venue.request_s = venue.orders.current.id, request_s
        closing = asyncio.create_task(venue.switch("close"))
        await asyncio.sleep(0.2)
        venue.room.now = venue.room.clock()
        venue.room.begin(venue.id_of("702"))
        venue.room.advance(2)  # captured 0.08 and 0.15 s after the request
        assert await closing == 200
        venue.room.end("702")
        venue.request_s = 0.002
        venue.room.store()
        await asyncio.sleep(15)
        assert venue.served == {"701"} and not venue.frames_of("702")
        assert not venue.doubts(meeting)

    venue.play(story)


def test_a_missed_mute_is_withheld_beside_hundreds_of_other_erasures(venue: VirtualVenue) -> None:
    async def story() -> None:
        await begin(venue)
        venue.gateway_answers = False
        await venue.switch("mute")
        await venue.speak("702")
        await venue.switch("unmute")
        await asyncio.sleep(3)
        venue.room.archive_is_up = False
        meeting, take = venue.orders.current, take_of(venue.id_of("701"))
        venue.orders.ledger.add(*(Erase(meeting.id, take, ((0.0, meeting.opened_at + n / 1000),)) for n in range(300)))
        venue.gateway_answers = True
        await asyncio.sleep(3)
        assert venue.served == {"701"}

    venue.play(story)


@pytest.mark.parametrize("orders", ["mute", "mute unmute"])
def test_no_caption_of_a_missed_mute_is_shown_while_the_archive_is_away(venue: VirtualVenue, orders: str) -> None:
    async def story() -> bytes:
        await begin(venue)
        board, meeting, now = CaptionBoard(), venue.meetings.find(ROOM, "current"), venue.clock("gateway")
        board.add(spoken(now - 2, now - 1, "701", "for the minutes", True))
        board.tick(meeting)
        venue.gateway_answers, venue.room.archive_is_up, venue.request_s = False, False, 0.8
        for order in orders.split():
            await venue.switch(order)
        board.add(spoken(now + 0.1, now + 0.7, "701", "between ourselves", True))
        board.hidden = hidden_in(venue.orders, meeting := venue.orders.current)
        return (board.tick(meeting) or b"") + board.snapshot()

    shown = venue.play(story)
    assert b"for the minutes" in shown and b"between ourselves" not in shown


@patch("micmesh.proxy.meetings.holders.catch_up", AsyncMock())  # the gateway became slow just after that
def test_a_mute_that_comes_just_after_its_end_hides_later_speech_only_for_seconds(venue: VirtualVenue) -> None:
    async def story() -> set[str]:
        await venue.start_the_proxy()
        meeting, venue.request_s = await venue.open(), 2
        muting = asyncio.create_task(venue.switch("mute"))
        await asyncio.sleep(0.5)
        unmuting = asyncio.create_task(venue.switch("unmute"))
        await say_a_word(venue, "702")
        await asyncio.gather(muting, unmuting)
        venue.request_s = 0.002
        await asyncio.sleep(5)
        venue.room.store()
        assert not venue.doubts(meeting)
        return venue.served

    assert venue.play(story) == venue.whole == {"702"}


def test_an_unmute_that_has_had_to_wait_does_not_undo_a_later_mute(venue: VirtualVenue) -> None:
    async def story() -> None:
        await begin(venue)
        venue.request_s = 0.6
        unmuting = asyncio.create_task(venue.switch("unmute"))
        await asyncio.sleep(0.1)
        await asyncio.gather(venue.switch("mute"), unmuting)
        assert venue.orders.current.state == "muted" and venue.room.listening.state.stop

    venue.play(story)


@blindly
def test_a_mute_that_a_gateway_reads_in_the_archive_destroys_nothing_after_an_unmute_that_is_not_there(
    venue: VirtualVenue,
) -> None:
    async def story() -> None:
        await begin(venue)
        venue.gateway_answers = False
        await venue.switch("mute")
        await asyncio.sleep(2)
        venue.room.archive_is_up = False
        await venue.switch("unmute")
        await venue.speak("702")
        await venue.stop_the_proxy()
        venue.room.archive_is_up = True
        venue.room.store()
        venue.gateway_answers = True
        await venue.start_the_proxy()
        assert venue.whole == {"701", "702"}

    venue.play(story)


def test_a_mute_that_was_slow_on_its_way_is_withheld_by_the_time_that_it_is_answered(venue: VirtualVenue) -> None:
    async def story() -> None:
        await begin(venue)
        venue.request_s, venue.room.archive_is_up = 0.6, False
        await asyncio.gather(venue.switch("mute"), say_a_word(venue, "702"))
        assert venue.answer["confirmed"] and venue.served == {"701"}

    venue.play(story)


def test_a_deleted_meeting_is_withheld_by_each_gateway_that_starts_while_the_archive_is_away(
    venue: VirtualVenue,
) -> None:
    """Each would fetch from the nodes what was said while none was up."""

    async def story() -> None:
        await begin(venue)
        venue.gateway_answers = False
        await venue.switch("close")
        await venue.delete(venue.listed[-1])
        await asyncio.sleep(3)
        venue.room.archive_is_up, venue.gateway_answers = False, True
        for _ in range(2):
            venue.replace_the_gateway()
            await asyncio.sleep(3)
            assert not venue.served

    venue.play(story)
