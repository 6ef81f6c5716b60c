"""No dates make the archive destroy sound, and none keep a deletion from its work."""

import asyncio
import math
import time
import zlib
from unittest.mock import Mock

import msgspec
import pytest

from micmesh.archive.exchange import Answer
from micmesh.archive.expiry import Expiry
from micmesh.archive.segment import Label, Segment, cut
from micmesh.archive.servers import are_apart
from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers as Archivist
from micmesh.archive.union import Union
from micmesh.common import InputError
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Event, Frame, Gap, Saved
from micmesh.gateway.failover.closed_streams import ClosedStreams
from micmesh.gateway.publisher import Publisher
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.terms import Names
from micmesh.gateway.versions import Unsaved
from micmesh.lab.emulation.memory_archive import MemoryServers, at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.orders.erasing import Sought
from micmesh.orders.facts import ROOM, Erase, Extent
from micmesh.orders.ledger import Ledger
from micmesh.protocol.messages import Frontier
from micmesh.proxy.meetings.archive_reader import ArchiveReader
from tests.archive.erasures import erasure, retention
from tests.archive.fir import archive_command, frames_in, store, this_machines_clock
from tests.archive.servers import TOKEN, Servers
from tests.gateway.scripted_room import ScriptedRoom, meeting

DAY_S, YEAR_S = 86_400, 365 * 86_400


def frames_on_disk(room: ScriptedRoom) -> int:
    return sum(isinstance(it, Frame) for it in room.archive.servers[0].events("fir"))


def erase(archivist: Archivist, until: float) -> None:
    asyncio.run(archivist.delete("fir", 0, until))
    asyncio.run(archivist.sweep("fir"))


def erased_until(archivist: Archivist) -> float:
    erasures = asyncio.run(archivist.orders("fir")).ledger.meeting(ROOM).all(Erase)
    return max(stop for it in erasures for _, stop in it.spans)


def frames_of(room: ScriptedRoom) -> list[Frame]:
    return [it for it in room.history if isinstance(it, Frame)]


def are_gone(union: Union, frames: list[Frame]) -> bool:
    return all((verdict := union.verdicts.of(it.stream, it.captured_at)) and verdict.is_gone for it in frames)


def said_by_a_new_term(began_at: float) -> ScriptedRoom:
    """As long as `meeting`, in a take of its own."""
    room = ScriptedRoom("fir", began_at)
    room.begin("3-abc-x")
    room.advance(300)
    room.close()
    return room


def kept_for_a_day() -> ScriptedRoom:
    room = meeting("fir")
    room.archive.order("fir", retention(1, DAY_S))
    return room


def cared_for(room: ScriptedRoom, for_s: float = 0) -> Union:
    """By a gateway that starts, and runs for so long. Its ledger lasts, as on its disk."""
    uptime_s = vars(room).setdefault("uptime_s", [0.0])
    ledger = vars(room).setdefault("kept", Ledger(lambda: uptime_s[0]))
    at_once((union := room.archive.open("fir", orders=ledger)).look())
    expiry = Expiry(union)
    for _ in range(round(for_s / 20)):
        room.now += 20
        uptime_s[0] += 20
        at_once(union.look())
    at_once(expiry.remove())
    return union


@pytest.mark.parametrize("wrong", ["standby", "every server", "one server"])
def test_one_machines_date_expires_nothing_of_a_rooms_archive(wrong: str) -> None:
    room = kept_for_a_day()
    true, ahead = room.now, room.now + YEAR_S
    room.now = ahead if wrong == "standby" else true
    for at, server in enumerate(room.archive.servers):
        server.now_s = (lambda: ahead) if wrong == "every server" or (wrong, at) == ("one server", 0) else lambda: true
    union = cared_for(room)
    assert frames_on_disk(room) == 300 and not any(union.verdict("1", at) for at in (true - 60, true))
    assert at_once(Expiry(union).is_held_up()) == (wrong != "one server")


def dated_a_year_behind(is_kept_for_ever_by_now: bool = False, stored_first: int = 0) -> ScriptedRoom:
    """The servers' clocks are right throughout, and the gateway's is set right at the end."""
    said, room = meeting("fir"), ScriptedRoom("fir")
    room.now = said.now
    for server in room.archive.servers:
        server.now_s = lambda: room.now + YEAR_S
    true = room.now + YEAR_S
    client = room.archive.connect("fir")
    assert all(client.exchange(request)[1].stored for request in said.requests[:stored_first])
    room.archive.order("fir", retention(1, DAY_S), *[retention(2, None)] * is_kept_for_ever_by_now)
    assert all(client.exchange(request)[1].stored for request in said.requests[stored_first:])
    room.now = true
    for server in room.archive.servers:
        server.now_s = lambda: room.now
    return room


def frames_read(room: ScriptedRoom) -> int:
    return sum(isinstance(it, Frame) for page in room.archive.history("fir") for it in page.events)


def test_sound_that_a_gateway_has_dated_a_year_behind_is_kept_for_the_rooms_retention() -> None:
    room = dated_a_year_behind()
    for passed_s, frames in (0, 300), (DAY_S - 60, 300), (160, 0):
        cared_for(room, passed_s)
        assert frames_on_disk(room) == frames_read(room) == frames


def test_a_short_retention_withholds_no_new_sound_that_is_dated_two_minutes_behind() -> None:
    said, room = meeting("fir"), ScriptedRoom("fir")
    room.now = said.now + 120
    room.archive.order("fir", retention(1, 60))
    client = room.archive.connect("fir")
    assert all(client.exchange(request)[1].stored for request in said.requests)
    for passed_s, frames in (50, 300), (20, 0):
        room.now += passed_s
        assert frames_read(room) == frames


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Q31: the test before asks the opposite of this archive")
def test_sound_that_keepers_hand_over_a_year_late_expires_by_its_own_date() -> None:
    """A gateway that stores sound of a year ago leaves just what one does whose date is a year behind."""
    cared_for(room := dated_a_year_behind(), 600)
    assert frames_read(room) == 0


def test_sound_that_came_late_raises_an_alarm_and_goes_only_by_a_deletion(monkeypatch: pytest.MonkeyPatch) -> None:
    """It may be new and dated by a wrong clock, or old and handed over by a keeper that was off."""
    room = dated_a_year_behind()
    monkeypatch.setattr(time, "time", lambda: room.now)
    asyncio.run((archivist := MemoryServers(room.archive)).retain("fir", DAY_S, at_once=True))
    assert frames_on_disk(room) == 300 and at_once(Expiry(cared_for(room)).is_held_up())
    erase(archivist, room.now - DAY_S)
    assert frames_on_disk(room) == 0 and not at_once(Expiry(cared_for(room)).is_held_up())


@pytest.mark.parametrize("stored_first", [1, 1000], ids=["stored just after it", "stored before it"])
def test_a_rooms_first_retention_takes_no_new_sound_that_is_dated_a_year_behind(stored_first: int) -> None:
    cared_for(room := dated_a_year_behind(stored_first=stored_first))
    assert frames_on_disk(room) == 300


@pytest.mark.slow
def test_a_leader_that_is_a_year_behind_saves_frames_in_a_room_whose_retention_has_been_changed() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        archive, true = room._room.archive.memory, room.now + YEAR_S
        for server in archive.servers:
            server.now_s = lambda: true
        archive.order("stubbed", retention(1, DAY_S), retention(2, 2 * DAY_S))
        room.run(6)
        due = {frame.digest for frame, at in room.frames if room.now - 4 < at < room.now - 2}
        assert due <= {it.digest for it, _ in room.notices if isinstance(it, Saved)}


def test_a_retention_that_has_been_lifted_takes_no_sound_that_is_dated_a_year_behind() -> None:
    cared_for(room := dated_a_year_behind(is_kept_for_ever_by_now=True))
    assert frames_on_disk(room) == frames_read(room) == 300


def test_a_deletion_from_sound_that_is_dated_a_year_behind_takes_only_what_it_names() -> None:
    room = dated_a_year_behind()
    room.archive.order("fir", erasure(0, room.now, "2"))
    cared_for(room)
    assert frames_on_disk(room) == frames_read(room) == 200


@pytest.mark.parametrize("verdict", ["the date is right", "keep it all"])
def test_dates_that_have_all_jumped_only_withhold_the_archive(monkeypatch: pytest.MonkeyPatch, verdict: str) -> None:
    room = kept_for_a_day()
    room.now += YEAR_S
    union = cared_for(room, 600)
    assert frames_on_disk(room) == 300 and frames_read(room) == 0 and at_once(Expiry(union).is_held_up())
    assert not union.verdicts.gone("1")
    monkeypatch.setattr(time, "time", lambda: room.now)
    archivist, is_right = MemoryServers(room.archive), verdict == "the date is right"
    assert asyncio.run(archivist.has_sound_before("fir", room.now - DAY_S))
    asyncio.run(archivist.retain("fir", DAY_S if is_right else math.inf, at_once=is_right))
    assert frames_on_disk(room) == frames_read(room) == (0 if is_right else 300)


@pytest.mark.slow
def test_sound_that_was_stored_while_every_date_was_behind_outlives_their_mending() -> None:
    """The room's count was far beyond its retention by then."""
    room = kept_for_a_day()
    cared_for(room, 2 * DAY_S)
    room.now -= YEAR_S
    client = room.archive.connect("fir")
    assert all(client.exchange(request)[1].stored for request in said_by_a_new_term(room.now - 20).requests)
    room.now += YEAR_S
    cared_for(room, DAY_S - 60)
    assert frames_on_disk(room) == 300


def test_an_order_to_expire_at_once_takes_nothing_that_is_stored_after_it(monkeypatch: pytest.MonkeyPatch) -> None:
    """No gateway has counted in between, and every clock has gone back."""
    room = meeting("fir")
    monkeypatch.setattr(time, "time", lambda: room.now)
    room.now += YEAR_S
    asyncio.run(MemoryServers(room.archive).retain("fir", DAY_S, at_once=True))
    room.now -= 2 * YEAR_S
    client = room.archive.connect("fir")
    assert all(client.exchange(request)[1].stored for request in said_by_a_new_term(room.now - 20).requests)
    asyncio.run(MemoryServers(room.archive).scrub("fir", repair=True))
    assert frames_on_disk(room) == 300


def test_retaining_says_so_if_it_leaves_sound_that_is_dated_before_its_limit(
    servers: Servers, capsys: pytest.CaptureFixture[str]
) -> None:
    asyncio.run(store(servers, meeting("fir", time.time() - YEAR_S).requests))
    assert archive_command("retain", servers, "--days", 30, "--yes") == 1 and "is kept:" in capsys.readouterr().err
    assert asyncio.run(frames_in(servers)) == 300


def test_a_retention_that_would_destroy_sound_needs_a_yes_though_the_archivists_date_is_behind(
    servers: Servers, capsys: pytest.CaptureFixture[str]
) -> None:
    asyncio.run(store(servers, meeting("fir", time.time() - 80).requests))
    with this_machines_clock(-3600):
        assert archive_command("retain", servers, "--days", 30 / DAY_S) == 2 and "--yes" in capsys.readouterr().err
    assert asyncio.run(frames_in(servers)) == 300


def test_sound_that_is_old_only_by_the_count_would_expire_once_the_dates_are_mended(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    cared_for(room := meeting("fir"), DAY_S)
    room.now -= YEAR_S
    monkeypatch.setattr(time, "time", lambda: room.now)
    archivist = MemoryServers(room.archive)
    assert asyncio.run(archivist.would_expire("fir", DAY_S / 2))
    assert not asyncio.run(archivist.would_expire("fir", 2 * DAY_S))


def test_no_retention_is_set_unasked_while_only_a_silent_server_may_have_old_sound() -> None:
    room = meeting("fir")
    for server in room.archive.servers[:2]:
        server.lose_power("empty")
    room.archive.stop(2)
    archivist = MemoryServers(room.archive)
    with pytest.raises(InputError, match="silent, and may have older sound"):
        asyncio.run(archivist.would_expire("fir", DAY_S))
    assert not asyncio.run(archivist.would_expire("fir", math.inf))


def test_nothing_expires_while_only_a_silent_server_may_know_that_the_retention_was_lifted() -> None:
    """One server was off at that order, and another has since been wiped."""
    room = kept_for_a_day()
    cared_for(room, 100)
    room.archive.stop(0)
    room.archive.order("fir", retention(2, None))
    room.archive.stop(2)
    room.archive.servers[1].lose_power("empty")
    room.now += 1
    room.archive.start(0)
    room.archive.start(1)
    room.now += 1
    cared_for(room, 2 * DAY_S)
    room.archive.start(2)
    cared_for(room, 100)
    assert frames_on_disk(room) == frames_read(room) == 300


def test_expired_sound_raises_the_alarm_behind_older_sound_that_was_stored_under_a_late_date() -> None:
    """The gateway's clock has stood still since, so only the servers' date shows it."""
    room, ahead_s = ScriptedRoom("fir"), 2.0 * DAY_S
    for server in room.archive.servers:
        server.now_s = lambda: room.now + ahead_s
    room.archive.order("fir", retention(1, DAY_S))
    for _ in range(2):
        said, client = meeting("fir", room.now + 60), room.archive.connect("fir")
        room.now = said.now
        assert all(client.exchange(request)[1].stored for request in said.requests)
        ahead_s = 0
    ahead_s = 2.0 * DAY_S
    assert at_once(Expiry(cared_for(room)).is_held_up())


@pytest.mark.slow
def test_sound_that_the_dates_withhold_can_be_deleted(servers: Servers) -> None:
    """Or a longer retention would bring it back."""
    asyncio.run(store(servers, meeting("fir", time.time() - 80).requests))
    asyncio.run(Archivist(servers.urls, TOKEN).retain("fir", 1))
    assert asyncio.run(frames_in(servers)) == 0 and archive_command("delete", servers, "--stream", "2", "--yes") == 0
    assert archive_command("retain", servers, "--days", "inf") == 0 and asyncio.run(frames_in(servers)) == 200


@pytest.mark.slow
def test_a_search_for_a_talkers_speech_reads_what_the_dates_withhold(servers: Servers) -> None:
    """It takes what it is not given for their speech, which is then erased from every stream."""
    asyncio.run(store(servers, meeting("fir", began_at := time.time() - 80).requests))
    reader, span = ArchiveReader(servers.urls, TOKEN, None), Span(began_at, began_at + 20)
    sought = Sought(["2"], is_an_order=True)
    found = asyncio.run(reader.speech("fir", ROOM, span, sought))
    asyncio.run(Archivist(servers.urls, TOKEN).retain("fir", 1))
    assert asyncio.run(frames_in(servers)) == 0 and asyncio.run(reader.speech("fir", ROOM, span, sought)) == found


def test_what_a_gateway_dates_before_sound_that_has_expired_is_served_and_saved() -> None:
    room = kept_for_a_day()
    cared_for(room, DAY_S + 120)
    room.now -= YEAR_S
    client, said = room.archive.connect("fir"), said_by_a_new_term(room.now - 20)
    assert all(client.exchange(request)[1].stored for request in said.requests)
    assert not any(client.union.verdicts.of(it.stream, it.captured_at, room.now) for it in frames_of(said))
    assert frames_on_disk(room) == frames_read(room) == 300


def test_the_archive_expires_by_the_time_that_gateways_have_seen_pass() -> None:
    room = kept_for_a_day()
    for half in range(2):
        assert frames_on_disk(room) == 300, half
        union = cared_for(room, DAY_S / 2 + 60)
    assert not at_once(Expiry(union).is_held_up()) and frames_on_disk(room) == 0
    assert are_gone(union, frames_of(room))


@pytest.mark.parametrize("then", ["the retention grows", "it is lifted", "a gateway's date is behind"])
def test_keepers_are_told_what_has_expired_whatever_follows(then: str) -> None:
    room = kept_for_a_day()
    cared_for(room, DAY_S + 120)
    if then == "a gateway's date is behind":
        room.now -= YEAR_S
    else:
        room.archive.order("fir", retention(2, None if then == "it is lifted" else 30 * DAY_S))
    assert frames_on_disk(room) == 0 and are_gone(cared_for(room), frames_of(room))


def ended_a_year_before_its_frames(later_streams: int = 0) -> list[Event]:
    """By a successor whose date was behind, and which knew nothing of the archive."""
    room = meeting("fir")
    last = next(it for it in reversed(room.history) if isinstance(it, Frame))
    for stream in map(str, range(10, 10 + later_streams)):
        room.begin(stream)
        room.advance(2)
        room.end(stream)
    room.store()
    (segment,) = cut([(room.now - YEAR_S, End("fir", last.stream, last.seq))], None, room.now)
    at_once(room.archive.open("fir").store(segment))
    return [it for page in room.archive.history("fir") for it in page.events]


def test_an_end_that_is_dated_before_its_stream_hides_none_of_its_frames() -> None:
    assert sum(isinstance(it, Frame) for it in ended_a_year_before_its_frames()) == 300


@pytest.mark.parametrize("later_streams", [0, 400])
def test_an_end_that_is_dated_before_its_stream_makes_no_gap(later_streams: int) -> None:
    events = [
        it
        for it in ended_a_year_before_its_frames(later_streams)
        if isinstance(it, Frame | Gap | End) and it.stream == "1"
    ]
    assert [type(it) for it in events] == [Frame] * 200 + [End]


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_a_gateway_whose_date_is_behind_closes_its_predecessors_stream_without_making_a_gap(
    is_taken_over: bool,
) -> None:
    room = meeting("fir")
    last, now_s = next(it for it in reversed(room.history) if isinstance(it, Frame)), room.now - YEAR_S
    writer = ArchiveWriter("fir", 2, None, {1: now_s, 2: now_s}, room.orders.verdicts)
    writer.answered(Answer(True, None), now_s)

    def save(end: Unsaved, _: float) -> None:
        end.synced_by |= {1, 2}
        writer.add(end)

    publisher = Publisher(
        "fir", Mock(link=Mock(keys=Mock(pair_key=lambda _: bytes(32)))), Names(2), writer, Mock(), save
    )
    closed = ClosedStreams("fir", writer, publisher.save_end, Mock())
    place = last.stream, last.seq + 1, 0, last.captured_at + SLOT_S, 0
    closed.add(Frontier(*place, has_ended=not is_taken_over, successor="9-b" if is_taken_over else None))
    closed.announced(1)
    (notice,) = closed.publish(1, now_s)
    for segment in cut(writer.request(now_s).records, None, now_s):
        at_once(room.archive.open("fir").store(segment))
    history = [it for page in room.archive.history("fir") for it in page.events]
    assert notice in history and not any(isinstance(it, Gap) for it in history)


def test_two_gateways_do_not_count_the_same_time_twice() -> None:
    room = meeting("fir")
    unions = [room.archive.open("fir") for _ in range(2)]
    for second in range(1000):
        room.now += 1
        at_once(unions[second % 2].look())
    ledger = unions[0].orders.ledger
    assert 900 < ledger.age_s(ledger.meeting(ROOM).all(Extent)[0]) <= 1000 + 30


def test_time_that_one_gateway_has_counted_does_not_age_what_another_has_just_stored() -> None:
    room = kept_for_a_day()
    away = cared_for(room)
    room.now += 2 * DAY_S
    room.uptime_s[0] += 2 * DAY_S
    client = room.archive.connect("fir")
    assert all(client.exchange(request)[1].stored for request in said_by_a_new_term(room.now - 20).requests)
    at_once(Expiry(away).remove())
    assert {it.stream for it in room.archive.servers[0].events("fir") if isinstance(it, Frame)} == {"3-abc-x"}


@pytest.mark.parametrize("behind_s", [0, YEAR_S], ids=["set on afterwards", "behind meanwhile"])
def test_the_count_does_not_leap_over_what_was_stored_while_the_only_server_that_had_it_was_silent(
    behind_s: float,
) -> None:
    """One server has been off for two days, another is wiped, and every date is wrong."""
    room = kept_for_a_day()
    cared_for(room, 100)
    room.archive.stop(0)
    cared_for(room, 2 * DAY_S)
    room.archive.stop(2)
    room.archive.servers[1].lose_power("empty")
    room.now += 1 - behind_s
    room.archive.start(0)
    room.archive.start(1)
    room.now += 1
    client = room.archive.connect("fir")
    said = said_by_a_new_term(room.now - 20)
    assert all(client.exchange(request)[1].stored for request in said.requests)
    times = {it.captured_at for it in said.history if isinstance(it, Frame)}
    room.archive.start(2)
    room.now += YEAR_S
    for passed_s, frames in (DAY_S - 60, 300), (240, 0):
        cared_for(room, passed_s)
        held = room.archive.servers[1].events("fir")
        assert sum(isinstance(it, Frame) and it.captured_at in times for it in held) == frames


def test_a_server_that_was_away_brings_nothing_back_that_expired_under_a_shorter_retention() -> None:
    room = kept_for_a_day()
    room.archive.stop(0)
    cared_for(room, DAY_S + 120)
    room.archive.order("fir", retention(2, None))
    room.archive.start(0)
    room.now += 1
    assert frames_read(room) == 0
    asyncio.run(MemoryServers(room.archive).scrub("fir", repair=True))
    assert frames_on_disk(room) == 0


@pytest.mark.parametrize("addresses_differ", [False, True], ids=["on the loopback", "in containers"])
def test_no_server_drops_sound_by_its_own_date_and_those_of_one_machine_confirm_none(
    servers: Servers, monkeypatch: pytest.MonkeyPatch, addresses_differ: bool
) -> None:
    monkeypatch.setattr("micmesh.archive.stores.are_apart", lambda _: addresses_differ)

    async def max_age() -> float | None:
        async with await servers.connect(servers.urls[0], "fir") as client:
            return (await client.jetstream(timeout=30).stream_info("micmesh-fir-segments")).config.max_age

    asyncio.run(store(servers, meeting("fir", time.time() - 80).requests))
    assert archive_command("retain", servers, "--days", 30) == 0 and not asyncio.run(max_age())
    assert asyncio.run(Archivist(servers.urls, TOKEN).agreed_unix_s("fir")) is None
    assert not are_apart(["nats://127.0.0.1:1", "nats://localhost:2", "nats://alder:3"])
    assert are_apart(["nats://127.0.0.1:1", "nats://birch:1", "nats://alder:1"])


@pytest.mark.parametrize("words", [("scrub",), ("retain", "--days", "inf")])
def test_an_archivists_date_expires_nothing(servers: Servers, words: tuple[str, ...]) -> None:
    asyncio.run(store(servers, meeting("fir", time.time() - 80).requests))
    assert archive_command("retain", servers, "--days", 30) == 0
    with this_machines_clock(YEAR_S):
        archive_command(words[0], servers, *words[1:])
    assert asyncio.run(frames_in(servers)) == 300


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [-300, YEAR_S])
@pytest.mark.parametrize("into_the_page_s", [2.28, 9], ids=["it ends just after a page", "within one"])
def test_a_deletion_takes_all_of_the_past_and_none_of_the_future_whatever_the_archivists_date(
    servers: Servers, ahead_s: float, into_the_page_s: float
) -> None:
    asyncio.run(store(servers, meeting("fir", (time.time() - 80) // 15 * 15 + into_the_page_s).requests))
    with this_machines_clock(ahead_s):
        assert archive_command("delete", servers, "--stream", "2", "--yes") == 0
    assert asyncio.run(frames_in(servers)) == 200
    assert erased_until(Archivist(servers.urls, TOKEN)) <= time.time()


@pytest.mark.parametrize("ahead_s", [-YEAR_S, YEAR_S])
def test_on_one_machine_a_deletion_goes_by_the_newest_frame(ahead_s: float) -> None:
    room = meeting("fir", 1_700_000_000 // 15 * 15 + 2.28)
    true, room.now = room.now, room.now + ahead_s
    archivist = MemoryServers(room.archive, have_own_clocks=False)
    erase(archivist, math.inf)
    assert frames_on_disk(room) == 0 and erased_until(archivist) < true + 61


@pytest.mark.parametrize("have_own_clocks", [False, True])
def test_a_deletion_spares_what_a_room_whose_clock_is_behind_says_next(have_own_clocks: bool) -> None:
    room = meeting("fir")
    for server in room.archive.servers:
        server.now_s = lambda: room.now + DAY_S
    erase(MemoryServers(room.archive, have_own_clocks=have_own_clocks), math.inf)
    room.restart(after_s=1)
    room.begin("3")
    room.advance(20)
    room.close()
    assert frames_on_disk(room) == 20


def test_the_segments_of_the_last_version_are_intact() -> None:
    segment = cut(meeting("fir").requests[9].records, None, 0)[0]
    label, packed = msgspec.msgpack.encode(msgspec.structs.astuple(segment.label)[:8]), segment.body[4:]
    body = zlib.crc32(packed, zlib.crc32(label)).to_bytes(4) + packed
    assert Segment(msgspec.msgpack.decode(label, type=Label), body).is_intact
