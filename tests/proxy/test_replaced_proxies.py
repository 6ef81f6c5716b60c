"""A proxy goes on after it has been replaced. Its replacement held a meeting, and never reached the archive."""

import asyncio
from pathlib import Path
from random import Random
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from micmesh.archive.exchange import Request
from micmesh.archive.moments import Moments
from micmesh.archive.register import last_deferred
from micmesh.archive.writer import Writer
from micmesh.common import InputError
from micmesh.gateway.stamps import listening_stamp
from micmesh.gateway.terms import next_term
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.listening import ListeningGate
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Listening, ListeningReply, ListeningState
from micmesh.protocol.messages.listening import MOST_OVERHEARD
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.proxy.eraser import Eraser
from micmesh.proxy.gateways import Gateways
from micmesh.proxy.meetings import Meeting
from micmesh.proxy.witnesses import Witnesses
from micmesh.terms import every_stream_of
from micmesh.web.access import RefusalError
from micmesh.web.status import ListeningReport
from tests.proxy.virtual_venue import ROOM, VirtualVenue


@pytest.fixture
def venue(tmp_path: Path) -> VirtualVenue:
    return VirtualVenue(tmp_path)


async def replace_in_a_meeting(venue: VirtualVenue) -> Meeting:
    """The first proxy has stream 701 in its meeting, and stays stopped. The room listens for the next, and has 702."""
    await venue.start_the_proxy()
    await venue.open()
    await venue.speak("701")
    cut_off = venue.folder, venue.meetings, venue.reconciler, venue.api
    venue.folder = venue.back_up()
    with patch.object(Eraser, "_note", AsyncMock()):
        await venue.start_the_proxy()
        await venue.switch("close")
        await venue.open()
        await asyncio.sleep(10)
        await venue.speak("702")
        await venue.stop_the_proxy()
    venue.folder, venue.meetings, venue.reconciler, venue.api = cut_off
    venue.gateway_answers = False
    return venue.meetings.find(ROOM, "current")


def go_on(venue: VirtualVenue) -> None:
    venue._running = asyncio.create_task(venue.reconciler.run())


@pytest.mark.parametrize("reaches", ["the archive", "the gateway", "both, after a restart"])
@pytest.mark.parametrize("stop", ["mute", "close"])
def test_a_stop_at_a_replaced_proxy_destroys_no_later_meeting(venue: VirtualVenue, stop: str, reaches: str) -> None:
    async def story() -> None:
        await replace_in_a_meeting(venue)
        await venue.switch(stop)
        await venue.speak("703")
        venue.gateway_answers = reaches != "the archive"
        await venue.start_the_proxy() if "restart" in reaches else go_on(venue)
        await asyncio.sleep(40)
        assert venue.whole == {"701", "702", "703"} and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("reaches_the_gateway", ["never", "before the close", "after the close"])
def test_a_deletion_at_a_replaced_proxy_takes_only_its_own_meeting(
    venue: VirtualVenue, reaches_the_gateway: str
) -> None:
    async def story() -> None:
        meeting = await replace_in_a_meeting(venue)
        venue.gateway_answers = reaches_the_gateway == "before the close"
        go_on(venue)
        await asyncio.sleep(3)
        await venue.switch("close")
        venue.gateway_answers = reaches_the_gateway != "never"
        await asyncio.sleep(3)
        assert await venue.delete(meeting.id) == 409
        await asyncio.sleep(15)
        assert venue.on_disk == venue.whole == {"702"} and venue.troubles

    venue.play(story)


def test_a_gateway_that_has_found_the_stop_in_the_archive_still_tells_of_the_other_proxy(venue: VirtualVenue) -> None:
    async def story() -> None:
        meeting = await replace_in_a_meeting(venue)
        await venue.switch("close")
        await venue.speak("703")
        venue.room.listening.set(meeting.listening, venue.clock("gateway"), is_hearsay=True)
        venue.gateway_answers, venue.room.archive_is_up = True, False
        go_on(venue)
        await venue.open()
        venue.room.archive_is_up = True
        await asyncio.sleep(40)
        assert venue.whole == {"701", "702", "703"} and venue.troubles

    venue.play(story)


def test_a_missed_mute_is_erased_again_once_the_room_obeys_only_this_proxy(venue: VirtualVenue) -> None:
    async def story() -> None:
        await replace_in_a_meeting(venue)
        await venue.switch("close")
        venue.gateway_answers = True
        go_on(venue)
        await asyncio.sleep(3)
        meeting = await venue.open()
        venue.gateway_answers = False
        await venue.switch("mute")
        await venue.speak("703")
        await asyncio.sleep(15)
        assert venue.on_disk == {"701", "702"} and not venue.doubts(meeting)

    venue.play(story)


def test_a_revision_that_a_stolen_gateway_has_noted_far_ahead_puts_no_deletion_in_doubt(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await Writer(venue.room.archive.open(ROOM)).exchange(Request(1, listens_under=2**51))
        assert await venue.delete(await venue.hold("701")) == 200 and not venue.on_disk

    venue.play(story)


@pytest.mark.parametrize("is_back", ["the archive", "the gateway"])
@pytest.mark.parametrize("order", ["delete", "open"])
def test_a_replaced_proxy_destroys_no_later_meeting_that_only_the_gateway_knows_of(
    venue: VirtualVenue, order: str, is_back: str
) -> None:
    """The gateway and the replacement are on one side of a cut, and the archive and the first proxy on the other."""

    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
            go_on(venue)
            await venue.switch("close")
            await venue.speak("703")
            await (venue.open() if order == "open" else venue.delete(meeting.id))
            await asyncio.sleep(3)
        venue.gateway_answers = is_back == "the gateway"
        await asyncio.sleep(3)
        venue.room.store()
        await asyncio.sleep(15)
        assert venue.whole >= {"702", "703"} and venue.troubles

    venue.play(story)


def restart_the_gateway(venue: VirtualVenue, state: ListeningState) -> None:
    """A node hands it that state."""
    venue.replace_the_gateway()
    reply = ListeningReply(state, listening_stamp(state, venue.room.keys))
    venue.room.listening.receive(Heard(0, reply, venue.clock("gateway")))


@pytest.mark.parametrize("then", ["the proxy stays cut off", "the proxy is back", "it restarts again"])
def test_a_gateway_that_has_restarted_still_shows_that_another_proxy_held_a_meeting(
    venue: VirtualVenue, then: str
) -> None:
    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
        held, venue.room.archive_is_up = venue.room.listening.state, False
        restart_the_gateway(venue, replace(held, revision=held.revision + 1, meeting="", stop=venue.clock("gateway")))
        await asyncio.sleep(1)
        await venue.switch("close")
        venue.room.archive_is_up = True
        venue.room.store()
        venue.room.listening.set(meeting.listening, venue.clock("gateway"), is_hearsay=True)
        if then == "it restarts again":
            restart_the_gateway(venue, meeting.listening)
            venue.room.store()
        venue.gateway_answers = then != "the proxy stays cut off"
        await venue.reconciler.tell(ROOM)
        go_on(venue)
        await venue.delete(meeting.id)
        await asyncio.sleep(5)
        assert "702" in venue.whole and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("first", ["the first proxy's order to listen", "the first proxy's close"])
@pytest.mark.parametrize("is_back", [False, True])
def test_a_gateway_shows_another_proxys_close_whatever_it_held_before(
    venue: VirtualVenue, first: str, is_back: bool
) -> None:
    """It was a standby that was out of range, or has restarted and been told of the close before any node spoke."""

    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
        held, opened, venue.room.archive_is_up = venue.room.listening.state, meeting.listening, False
        closed = replace(held, revision=held.revision + 1, meeting="", stop=venue.clock("gateway"))
        await asyncio.sleep(1)
        await venue.switch("close")
        restart_the_gateway(venue, meeting.listening if "close" in first else opened)
        venue.room.listening.overhear(closed, venue.clock("gateway"))
        venue.room.archive_is_up, venue.gateway_answers = True, is_back
        venue.room.store()
        await venue.reconciler.tell(ROOM)
        go_on(venue)
        await venue.delete(meeting.id)
        await asyncio.sleep(5)
        assert "702" in venue.whole and venue.troubles

    venue.play(story)


def test_a_gateway_shows_another_proxys_close_after_many_later_stops(venue: VirtualVenue) -> None:
    listening, now = venue.room.listening, venue.clock("gateway")
    for revision in range(10, 30):
        listening.set(ListeningState(revision, "own", now, now), now)
    listening.overhear(ListeningState(9, "", now - 20, now - 10), now)
    assert 9 in listening.overheard


def test_a_trace_that_any_number_of_mutes_has_pushed_out_still_saves_the_meeting(venue: VirtualVenue) -> None:
    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
        for _ in range(MOST_OVERHEARD):
            venue.meetings.mute(meeting)
            venue.room.listening.set(meeting.listening, venue.clock("gateway"))
            venue.meetings.unmute(meeting)
            venue.room.listening.set(meeting.listening, venue.clock("gateway"))
        venue.room.store()
        venue.gateway_answers = True
        go_on(venue)
        await venue.switch("close")
        assert await venue.delete(meeting.id) == 409
        assert "702" in venue.whole and venue.troubles

    venue.play(story)


def start_a_new_term(venue: VirtualVenue) -> str:
    """No station remembers an order. Returns the id of a stream in that term."""
    venue.room._term = next_term(0, 0, venue.clock("gateway"))
    venue.replace_the_gateway()
    return "703" + every_stream_of(venue.room._term)[1:]


@pytest.mark.parametrize("keepers", ["on at once", "on after the deletion"])
@pytest.mark.parametrize("is_back", [False, True])
def test_a_replaced_proxy_destroys_no_later_meeting_of_which_no_trace_is_left(
    venue: VirtualVenue, keepers: str, is_back: bool
) -> None:
    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
        start_a_new_term(venue)
        venue.room.recovers, venue.gateway_answers = keepers == "on at once", is_back
        venue.room.store()
        go_on(venue)
        await asyncio.sleep(7)
        await venue.switch("close")
        await venue.delete(meeting.id)
        await asyncio.sleep(5)
        venue.room.recovers = venue.gateway_answers = True
        venue.room.store()
        await asyncio.sleep(15)
        assert venue.on_disk == venue.whole == {"702"} and venue.troubles

    venue.play(story)


@pytest.mark.parametrize("has_its_disk", [False, True])
def test_a_meeting_in_which_the_gateway_was_off_is_deleted_with_no_doubt(
    venue: VirtualVenue, has_its_disk: bool
) -> None:
    """The next gateway fetches the outage from the nodes. With its disk it shows that no span was blind."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        overheard, venue.gateway_answers = venue.room.listening.overheard, False
        await asyncio.sleep(30)
        stream = start_a_new_term(venue)
        venue.room.listening.recalled = overheard * has_its_disk
        venue.room.now -= 15
        venue.room.begin(stream)
        venue.room.advance(16)
        venue.room.end(stream)
        venue.room.store()
        venue.gateway_answers = True
        await asyncio.sleep(7)
        assert any(it.own_from for it in venue.meetings.find(ROOM, meeting).blind_spans) != has_its_disk
        await venue.switch("close")
        assert await venue.delete(meeting) == 200 and not venue.on_disk and not venue.troubles

    venue.play(story)


def test_no_export_has_a_missed_mute_that_keepers_have_just_handed_over(venue: VirtualVenue) -> None:
    """Its span is blind, so no tombstone names that stream."""

    async def story() -> None:
        await venue.start_the_proxy()
        meeting, venue.gateway_answers = await venue.open(), False
        with patch.object(venue.room, "store"):
            await venue.switch("mute")
            await asyncio.sleep(20)
            await venue.speak("702")
        await venue.switch("unmute")
        venue.room.recovers, venue.gateway_answers = False, True
        start_a_new_term(venue)
        await asyncio.sleep(15)
        venue.room.recovers = True
        venue.room.store()
        with pytest.raises(RefusalError, match="withheld"):
            await venue.api.settle_for_reading(venue.meetings.find(ROOM, meeting))

    venue.play(story)


_UNFETCHED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="O207: nodes erase for any stream's tombstone"
)


@pytest.mark.parametrize("gateway", ["is fetching", pytest.param("is away", marks=_UNFETCHED)])
def test_no_tombstone_reaches_the_nodes_while_only_they_have_sound_of_a_blind_span(
    venue: VirtualVenue, gateway: str
) -> None:
    async def story() -> None:
        meeting = await replace_in_a_meeting(venue)
        venue.room.recent.saving = saving = Mock(owed_from=(owed_from := venue.clock("gateway") - 5))
        venue.gateway_answers = gateway == "is fetching"
        go_on(venue)
        await asyncio.sleep(10)
        await venue.switch("close")
        await venue.delete(meeting.id)
        assert not any(it.overlaps(owed_from, owed_from + 1) for it in await venue.archive.tombstones(ROOM))
        saving.owed_from, venue.gateway_answers = venue.clock("gateway"), True
        await asyncio.sleep(5)
        assert venue.on_disk == {"702"}

    venue.play(story)


def test_a_listed_stream_stays_the_meetings_own_however_many_the_next_gateway_adds(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("703")
        venue.gateway_answers = False
        await asyncio.sleep(20)
        stream, venue.gateway_answers = start_a_new_term(venue), True
        await venue.speak(stream)
        await venue.speak(f"{stream}-1")
        assert [it.streams for it in venue.meetings.find(ROOM, meeting).blind_spans if it.own_from] == [["703"]]

    venue.play(story)


def test_a_gateway_keeps_its_orders_through_a_power_cut() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(2)
        room.gateway.listening.set(ListeningState(7, "the spare's", room.now), room.now)
        room.run(2)
        room.strike(do="kill", target="gateway", for_s=1)
        room.strike(do="kill", target="any", count=4, for_s=1)
        room.run(8)
        at_once((union := room._room.archive.memory.open("stubbed")).look())
        assert room.gateway.listening.recalled == room.gateway.listening.overheard == union.rules.obeyed == (7,)


def test_a_standby_that_is_away_may_have_led_for_another_proxy() -> None:
    witnesses, report = Witnesses(), ListeningReport(0, 7, 1, 6, {}, {}, [], overheard=(7,))
    for place in (0, 1):
        witnesses.note(place, report, 0)
    witnesses.signed_at_s = 0
    witnesses.note(0, replace(report, boot=2, recalled=(7,)), 60)
    assert not witnesses.remember_the_silence(2, 60)
    witnesses.note(1, report, 60)
    assert witnesses.remember_the_silence(2, 60)


def test_a_proxy_heeds_what_only_a_standby_has_overheard(venue: VirtualVenue) -> None:
    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
        venue.gateway_answers = True
        with patch.object(Gateways, "standbys", lambda *_: [0]):
            await venue.reconciler._tell_standbys(ROOM)
        assert any(it.is_anothers for it in meeting.blind_spans)

    venue.play(story)


@pytest.mark.parametrize("stop", [None, 5.0])
def test_a_node_hands_over_an_order_that_the_next_knows_nothing_of_more_than_once(stop: float | None) -> None:
    gate, spares = ListeningGate(link := Mock(), Random(0), True, Mock(), Mock()), ListeningState(8, "spare's", 3.0)
    gate.receive(Heard(GATEWAY_ID, Listening(spares, 4.0), 4.0))
    for _ in range(10):
        gate.receive(Heard(GATEWAY_ID, Listening(ListeningState(9, "", 1.0, stop), 6.0), 6.0))
    assert [it.args[1] for it in link.send.call_args_list].count(ListeningReply(spares, b"")) == 3


def test_a_standby_shows_a_close_that_another_proxy_gave_it(venue: VirtualVenue) -> None:
    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
        held, now = venue.room.listening.state, venue.clock("gateway")
        restart_the_gateway(venue, meeting.listening)
        venue.room.listening.set(replace(held, revision=held.revision + 1, meeting="", stop=now), now)
        venue.room.store()
        await asyncio.sleep(1)
        await venue.switch("close")
        go_on(venue)
        await venue.delete(meeting.id)
        await asyncio.sleep(5)
        assert "702" in venue.whole and venue.troubles

    venue.play(story)


def test_a_missed_stop_waits_for_the_nodes_word_though_the_next_meeting_is_open(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open()
        await asyncio.sleep(6)
        venue.gateway_answers = False
        await venue.switch("close")
        await asyncio.sleep(15)
        spares = ListeningState(round(1000 * (now := venue.clock("gateway"))), "", now, now + 3)
        with patch.object(venue.room, "store"):
            await venue.speak("702")
        await venue.order("POST", "meetings", {"title": "Next", "retention_days": 1})
        venue.replace_the_gateway()
        venue.gateway_answers = True
        await asyncio.sleep(3)
        venue.room.listening.overhear(spares, venue.clock("gateway"))
        venue.room.store()
        await asyncio.sleep(10)
        assert "702" in venue.whole and venue.troubles

    venue.play(story)


def test_a_meeting_that_is_opened_before_the_nodes_are_on_is_deleted_with_no_doubt(venue: VirtualVenue) -> None:
    """The folder has no meeting, and the archive still has the revisions of yesterday's."""

    async def story() -> None:
        await Writer(venue.room.archive.open(ROOM)).exchange(Request(1, listens_under=7))
        venue.room.deaf_nodes, venue.room.recent.opened_at = {*range(6)}, None
        await venue.start_the_proxy()
        meeting = await venue.open()
        await asyncio.sleep(3)
        venue.room.deaf_nodes = set()
        venue.room.recent.open(venue.clock("gateway"))
        await venue.speak("701")
        assert not any(it.is_anothers for it in venue.meetings.find(ROOM, meeting).blind_spans)
        await venue.switch("close")
        assert await venue.delete(meeting) == 200 and not venue.on_disk and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("has_had_a_meeting", [False, True])
def test_a_meeting_that_is_opened_before_the_gateway_is_on_is_deleted_with_no_doubt(
    venue: VirtualVenue, has_had_a_meeting: bool
) -> None:
    """The folder has no meeting, and the gateway's disk still has the revisions of yesterday."""

    async def story() -> None:
        await venue.start_the_proxy()
        if has_had_a_meeting:
            assert await venue.delete(await venue.hold("700")) == 200
        await asyncio.sleep(5)
        overheard, venue.gateway_answers = venue.room.listening.overheard, False
        await venue.switch_off_for(3600)
        await venue.start_the_proxy()
        meeting = await venue.open()
        venue.replace_the_gateway()
        venue.room.listening.overheard, venue.gateway_answers = overheard, True
        await venue.speak("701")
        await asyncio.sleep(5)
        await venue.switch("close")
        assert await venue.delete(meeting) == 200 and not venue.on_disk and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("is_a_stop", [False, True])
def test_nodes_tell_a_new_gateway_of_a_meeting_that_its_first_order_knows_nothing_of(is_a_stop: bool) -> None:
    """The order to listen is a control: a stopped node obeys none until it has answered the takeover with its own."""
    with StubbedRoom(nodes=4, talkers=1) as room:
        began_at = room.now
        room.run(2)
        room.gateway.listening.set(ListeningState(7, "the spare's", room.now), room.now)
        room.run(2)
        room.gateway.listening.set(ListeningState(8, "", room.now - 2, room.now), room.now)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=1, disk="empty")
        room.run(1.05)
        room.gateway.listening.set(ListeningState(9, "", began_at, room.now if is_a_stop else None), room.now)
        room.run(4)
        at_once((union := room._room.archive.memory.open("stubbed")).look())
        assert 8 in room.gateway.listening.overheard and 8 in union.rules.obeyed


def test_a_deletion_waits_until_a_new_gateway_has_heard_a_node(venue: VirtualVenue) -> None:
    """Only they can tell it whether the room has listened for another proxy."""

    async def story() -> None:
        with patch.object(venue.room, "store"):
            meeting = await replace_in_a_meeting(venue)
        held = venue.room.listening.state
        await venue.switch("close")
        assert await venue.delete(meeting.id) == 503
        venue.room.deaf_nodes, venue.gateway_answers = {*range(6)}, True
        venue.replace_the_gateway()
        go_on(venue)
        await asyncio.sleep(3)
        with pytest.raises(InputError, match="hears no node"):
            await venue.reconciler.eraser.require_seen(meeting)
        venue.room.listening.overhear(held, venue.clock("gateway"))
        venue.room.store()
        await asyncio.sleep(10)
        assert "702" in venue.whole and venue.troubles

    venue.play(story)


def test_a_deletion_is_called_done_only_when_a_gateway_that_has_long_been_silent_is_back(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        venue.gateway_answers = False
        await asyncio.sleep(20)
        with patch.object(venue.room, "store"):
            await venue.speak("702")
        await venue.switch("close")
        assert await venue.delete(meeting) == 503 and not venue.on_disk
        venue.gateway_answers = True
        await asyncio.sleep(3)
        venue.room.store()
        assert not venue.on_disk and not venue.troubles

    venue.play(story)


@pytest.mark.parametrize("folder", ["kept", "restored", "lost"])
def test_a_missed_mute_whose_erasure_waits_for_the_gateway_is_never_read(venue: VirtualVenue, folder: str) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        empty, meeting = venue.back_up(), await venue.open()
        backup, venue.gateway_answers = venue.back_up(), False
        with patch.object(venue.room, "store"):
            await venue.switch("mute")
            await asyncio.sleep(20)
            await venue.speak("702")
            await venue.switch("unmute")
            with pytest.raises(RefusalError, match="waits for the gateway"):
                await venue.api.settle_for_reading(venue.meetings.find(ROOM, meeting))
            await asyncio.sleep(2)
        if folder != "kept":
            await venue.start_the_proxy(empty if folder == "lost" else backup)
        venue.gateway_answers = True
        await asyncio.sleep(3)
        venue.room.store()
        await asyncio.sleep(15)
        assert not venue.on_disk if folder == "kept" else venue.withheld == {"702"} and meeting in venue.troubles

    venue.play(story)


def test_a_register_that_cannot_hold_every_pause_still_covers_them_all() -> None:
    pauses = [(10.0 * it, 10.0 * it + 5) for it in range(20)]
    assert len(held := last_deferred(pauses)) == 8 and not Moments(pauses).without(Moments(held))
    assert last_deferred([*held, *pauses]) == held


async def delete_in_a_split(venue: VirtualVenue) -> ListeningState:
    """The room's other gateway answers no more, and records stream 702. Returns a state from that time."""
    await venue.start_the_proxy()
    meeting = await venue.open()
    await venue.speak("701")
    with patch.object(Gateways, "terms", return_value=(1, -1)):
        await asyncio.sleep(20)
        far = ListeningState(round(1000 * (now := venue.clock("gateway"))), "", now, now + 3)
        with patch.object(venue.room, "store"):
            await venue.speak("702")
        venue.room.recovers = False
        venue.room._unrecovered, venue.room._unstored = venue.room._unstored, []
        await venue.switch("close")
        await venue.delete(meeting)
    venue.room.recovers = True
    return far


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O205: the tombstone is made before the split heals")
def test_a_deletion_in_a_split_room_spares_a_meeting_that_another_proxy_held_beyond_it(venue: VirtualVenue) -> None:
    async def story() -> None:
        venue.room.listening.overhear(await delete_in_a_split(venue), venue.clock("gateway"))
        venue.room.store()
        await asyncio.sleep(15)
        assert "702" in venue.whole

    venue.play(story)


def test_what_a_deleted_meeting_recorded_beyond_a_split_never_reaches_the_archive(venue: VirtualVenue) -> None:
    async def story() -> None:
        await delete_in_a_split(venue)
        venue.room.store()
        assert not venue.on_disk

    venue.play(story)
