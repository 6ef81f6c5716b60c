"""The union of segments over three servers in memory."""

import math
from collections import Counter
from itertools import product
from random import Random
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from micmesh.archive import history
from micmesh.archive.exchange import Answer, Known, Request
from micmesh.archive.expiry import Expiry
from micmesh.archive.history import read_summary
from micmesh.archive.mending import diagnose
from micmesh.archive.scrub import Scrubber
from micmesh.archive.segment import Segment, cut, page_of
from micmesh.archive.summary import Summary
from micmesh.archive.union import ArchiveUnreachableError, Listing, Union, by_name
from micmesh.archive.writer import RECENT_PAGES, Writer
from micmesh.events import End, Event, Frame, Gap, Groups, Saved, digest
from micmesh.lab.emulation.faults import DiskFate
from micmesh.lab.emulation.memory_archive import MemoryArchive, MemoryReplica, at_once
from tests.archive.adversary import attack
from tests.archive.erasures import delete, erasure, publish, retention
from tests.gateway.scripted_room import ScriptedRoom, meeting

pytestmark = pytest.mark.virtual

MEETING = meeting("fir")
REQUESTS = MEETING.requests
EVENTS = [event for page in MEETING.pages for event in page.events]


class Rig:
    def __init__(self, now: float = MEETING.now) -> None:
        self.now = now
        self.archive = MemoryArchive(Random(0), lambda: self.now)
        self.replace_the_gateway()

    def replace_the_gateway(self) -> None:
        self.union = self.archive.open("fir")
        self.writer = Writer(self.union)
        self.scrubber = Scrubber(self.union, self.writer)

    def exchange(self, request: Request) -> Answer:
        return at_once(self.writer.exchange(request))

    def store(self, requests: list[Request]) -> None:
        for request in requests:
            self.now += 0.25
            assert self.exchange(request).stored

    def scrub_for(self, seconds: float) -> Known:
        self.exchange(Request(1))
        until = self.now + seconds
        while self.now < until:
            self.now += at_once(self.scrubber.step())
        known = self.exchange(Request(1)).known
        assert known
        return known

    def reboot(self, server: int, disk: DiskFate) -> None:
        self.archive.servers[server].lose_power(disk)
        self.archive.servers[server].answers_from_s = -math.inf

    def held_by(self, server: int) -> list[bytes]:
        return sorted(segment.label.name for segment in self.archive.servers[server].segments("fir"))

    def events(self) -> list[Event]:
        return [event for page in self.archive.history("fir") for event in page.events]


@pytest.mark.slow
def test_an_adversary_that_schedules_every_request_breaks_nothing() -> None:
    assert attack(range(100)) == {}


def test_the_adversary_finds_a_writer_that_is_content_with_one_server() -> None:
    async def store_once(union: Union, segment: object) -> None:
        if not await union.replicas[0].put(segment):  # type: ignore[arg-type]
            raise ArchiveUnreachableError

    with patch.object(Union, "store", store_once):
        assert any(attack(range(seed, seed + 1)) for seed in range(200))


@pytest.mark.slow
def test_the_adversary_finds_a_reader_that_believes_a_wiped_server() -> None:
    with patch.object(history.History, "_require_sure"):
        assert any(attack(range(seed, seed + 1)) for seed in range(861, 4000, 2))


def test_the_background_scrub_refills_a_wiped_server_and_mends_rot() -> None:
    rig = Rig()
    rig.store(REQUESTS)
    rig.replace_the_gateway()
    rig.reboot(1, "empty")
    rig.scrub_for(2)
    assert rig.held_by(1) == rig.held_by(0) and rig.scrubber.rot_found_at < 0
    for name in rig.held_by(0)[::7]:
        rig.archive.servers[0].rot("fir", name)
    rig.scrub_for(100)
    assert rig.held_by(0) == rig.held_by(1) and rig.scrubber.rot_found_at > 0


def test_a_copy_with_one_wrong_bit_is_passed_over_for_an_intact_one() -> None:
    rig = Rig()
    rig.store(REQUESTS)
    whole, held = rig.events(), rig.archive.servers[0].rooms["fir"].segments
    held.update({key: Segment(it.label, it.body[:-1] + bytes([it.body[-1] ^ 1])) for key, it in held.items()})
    assert rig.events() == whole


def test_one_server_alone_is_not_believed_about_what_a_page_holds() -> None:
    rig = Rig()
    rig.store(REQUESTS)
    rig.archive.stop(0)
    rig.archive.stop(1)
    with pytest.raises(ArchiveUnreachableError):
        at_once(rig.union.listing(page_of(rig.now)))


def test_a_server_that_was_away_for_days_is_refilled_though_the_pages_are_no_longer_recent() -> None:
    rig = Rig()
    rig.archive.stop(2)
    for day in range(RECENT_PAGES + 5):
        room = ScriptedRoom("fir", rig.now + 86_400)
        room.begin(str(day))
        room.advance(4)
        room.close()
        rig.now = room.now
        rig.store(room.requests)
    rig.replace_the_gateway()
    rig.reboot(2, "kept")
    rig.scrub_for(3)
    assert rig.held_by(2) == rig.held_by(0) and rig.union.sure_servers(0, range(3)) == 3


def test_frames_that_only_a_silent_server_has_are_not_called_damaged() -> None:
    rig = Rig()
    rig.store(REQUESTS[:10])
    rig.archive.servers[0].answers_from_s = math.inf
    rig.store(REQUESTS[10:20])
    rig.archive.servers[0].answers_from_s = -math.inf
    rig.reboot(1, "empty")
    rig.replace_the_gateway()
    rig.store(REQUESTS[20:])
    rig.archive.stop(2)
    rig.scrub_for(10)
    with pytest.raises(ArchiveUnreachableError):
        rig.events()
    rig.reboot(2, "kept")
    assert rig.events() == EVENTS


def test_a_gateway_is_told_of_frames_that_every_server_has_lost_and_may_store_them_again() -> None:
    rig = Rig()
    rig.store(REQUESTS)
    rig.replace_the_gateway()
    before = rig.scrub_for(2)
    assert before.is_surveyed
    assert before.holds and (before.holds.runs("1"), before.holds.runs("2")) == ([range(200)], [range(100)])
    for server in rig.archive.servers:
        server.lose_power("old", old_by_s=rig.now - MEETING.now - 0.25 * 30.5)
    after, kept = rig.scrub_for(4), [it for request in REQUESTS[:30] for _, it in request.records]
    assert after.holds and after.losses > before.losses
    assert after.holds.runs("1") == [range(sum(isinstance(it, Saved) and it.stream == "1" for it in kept))]
    rig.store(REQUESTS[:25:-1])
    assert rig.events() == EVENTS


def test_the_last_frames_of_a_stream_are_a_gap_if_only_a_summary_remembers_them() -> None:
    rig = Rig()
    rig.store(REQUESTS)
    rig.scrub_for(3)
    lost = [it.label for it in rig.archive.servers[0].segments("fir") if it.label.frames][-3:]
    for server, label in product(rig.archive.servers, lost):
        server.rot("fir", label.name)
    first = lost[0].settled[0].first
    assert [it for it in rig.events() if isinstance(it, Gap | End)][-2:] == [
        Gap("fir", "1", first, 199, "damaged"),
        End("fir", "1", 199),
    ]


def test_a_successor_learns_the_term_the_epoch_and_how_far_each_stream_came() -> None:
    rig = Rig()
    rig.store([Request(7, request.records) for request in REQUESTS])
    rig.replace_the_gateway()
    known = rig.exchange(Request(0)).known
    assert known and (known.term, known.summary.epoch) == (7, 4)
    assert {stream: (it.frames, it.ended) for stream, it in known.summary.streams.items()} == {
        "1": (200, True),
        "2": (100, True),
    }


def test_a_standby_that_takes_over_knows_what_the_leader_stored_while_it_waited() -> None:
    rig = Rig()
    standby = rig.archive.connect("fir")
    for request in REQUESTS:
        rig.store([request])
        known = standby.exchange(Request(0))[1].known
    assert known and known.holds is None and known.summary.streams["1"].frames == 200
    while not (known and known.holds and known.is_surveyed):
        rig.now += 0.25
        known = standby.exchange(Request(2))[1].known
    assert known.holds.runs("1") == [range(200)]


@pytest.mark.parametrize("full", range(3))
def test_one_server_that_answers_but_takes_no_writes_does_not_stop_saving(full: int) -> None:
    rig = Rig()
    with patch.object(rig.union.replicas[full], "put", AsyncMock(return_value=False)):
        rig.store(REQUESTS)
        rig.scrub_for(10)
    assert rig.events() == EVENTS
    rig.scrub_for(40)
    assert rig.held_by(0) == rig.held_by(1) == rig.held_by(2)


def test_a_frame_that_is_recovered_after_its_deletion_never_reaches_a_disk() -> None:
    rig = Rig()
    rig.archive.order("fir", erasure(0, rig.now, "2"))
    rig.store(REQUESTS)
    assert {it.stream for server in rig.archive.servers for it in server.events("fir") if isinstance(it, Frame)} == {
        "1"
    }


def test_two_servers_that_may_have_forgotten_a_deletion_do_not_answer_alone() -> None:
    rig = Rig()
    rig.store(REQUESTS)
    rig.archive.servers[0].answers_from_s = math.inf
    rig.archive.order("fir", erasure(0, rig.now))
    rig.archive.servers[0].answers_from_s = -math.inf
    rig.reboot(1, "empty")
    rig.archive.stop(2)
    with pytest.raises(ArchiveUnreachableError):
        rig.events()


def test_what_has_expired_is_a_gap_and_history_goes_on() -> None:
    room = ScriptedRoom("fir")
    room.begin("1")
    room.begin("2")
    room.advance(100)
    room.end("2")
    room.advance(600)
    rig = Rig(room.now)
    rig.archive = room.archive
    rig.replace_the_gateway()
    at_once(publish(rig.union, retention(1, 10.0)))
    at_once(Expiry(rig.union).remove(is_ordered=True))
    rig.scrub_for(2)
    assert min(it.label.earliest for it in rig.archive.servers[0].segments("fir")) > room.now - 10 - 15
    gaps = [event for event in rig.events() if isinstance(event, Gap) and event.stream == "1"]
    seqs = [event.seq for event in rig.events() if isinstance(event, Frame)]
    assert {gap.why for gap in gaps} == {"expired"} and len(seqs) == pytest.approx(10 / 0.064, abs=8)
    assert [seq for gap in gaps for seq in range(gap.first, gap.last + 1)] + seqs == list(range(700))
    assert Gap("fir", "2", 0, 99, "expired") in rig.events() and End("fir", "2", 99) in rig.events()
    assert at_once(read_summary(rig.union)).streams["2"].ended


def test_a_plan_that_a_wrong_date_left_in_the_future_hides_no_later_stream():
    room = ScriptedRoom("fir")
    room.begin("1")
    room.advance(100)
    room.end("1")
    room.begin("2")
    room.advance(1000)
    rig, plan = Rig(room.now), next(it for it in EVENTS if isinstance(it, Groups))
    for request in room.requests:
        rig.now = max(at for at, _ in request.records)
        rig.store([request])
    for ahead in room.now + 86_400, room.now + 86_500:
        for segment in cut([(ahead, plan)], Summary(groups=plan), ahead):
            at_once(rig.union.store(segment))
    assert at_once(read_summary(rig.union)).streams.keys() == {"1", "2"}


def test_a_stream_whose_end_is_stored_before_its_frames_is_known_to_have_ended() -> None:
    rig, frame = Rig(), next(event for event in EVENTS if isinstance(event, Frame))
    rig.store([Request(1, ((rig.now, End("fir", frame.stream, frame.seq)),)), Request(1, ((rig.now, frame),))])
    assert (known := rig.exchange(Request(1)).known) and known.summary.streams[frame.stream].ended


def _scrubbed_room() -> Rig:
    """Of three pages, which a new gateway has surveyed."""
    room = ScriptedRoom("fir")
    room.begin("1")
    room.begin("2")
    room.advance(700)
    room.close()
    rig = Rig(room.now)
    rig.store(room.requests)
    rig.replace_the_gateway()
    rig.scrub_for(5)
    return rig


def test_a_server_that_takes_no_writes_does_not_stop_the_scrub_of_the_others() -> None:
    rig = _scrubbed_room()
    rotting, read_only = rig.archive.servers[0], rig.union.replicas[2]
    rotting.rot("fir", [it for it in rotting.segments("fir") if it.label.frames][-9].label.name)
    with (
        patch.object(read_only, "put_state", AsyncMock(return_value=None)),
        patch.object(read_only, "put", AsyncMock(return_value=False)),
    ):
        rig.scrub_for(1800)
    assert len(rig.held_by(0)) == len(rig.held_by(1))


def test_copies_that_someone_else_erases_while_they_are_read_are_not_taken_for_rot() -> None:
    """Each time that the gateway has listed a page, another sweeper replaces one more of its segments."""
    rig = _scrubbed_room()
    listing, other = rig.union.hot_listing, rig.archive.open("fir")
    at_once(publish(other, erasure(0, rig.now, "2")))
    page = rig.archive.servers[0].segments("fir")[100].label.page
    lacking = at_once(diagnose(other, page, deep=False)).lacking[:9]

    async def listing_and_then_erasing(number: int) -> tuple[Listing, set[int]]:
        listed, moved = await listing(number)
        for server, segment in lacking[:3] if number == page else ():
            await other.replicas[server].put(segment)
            await other.replicas[server].remove(by_name({server: listed[server]})[segment.label.name][0].handle)
        del lacking[: 3 * (number == page)]
        return listed, moved

    with patch.object(rig.union, "hot_listing", listing_and_then_erasing):
        rig.scrub_for(10)
    assert not lacking and rig.scrubber.rot_found_at < 0 and not rig.scrubber.lost_since(0)


@pytest.mark.parametrize("left", ["an unfinished write", "a late segment that is erased"])
@patch("micmesh.archive.writer.RECENT_PAGES", 2)
def test_what_the_other_gateway_of_a_split_left_in_an_old_page_is_not_taken_for_rot(left: str) -> None:
    rig = _scrubbed_room()
    late = cut(meeting("fir", rig.now - 3600).requests[9].records, None, 0)[0]
    rig.archive.order("fir", *[erasure(0, rig.now - 3000)] * ("erased" in left))
    rig.scrub_for(10)
    for replica in rig.union.replicas[: 3 if "erased" in left else 1]:
        at_once(replica.put(late))
    rig.scrub_for(100)
    assert late.label.name in rig.held_by(2) and rig.scrubber.rot_found_at < 0


@patch("micmesh.archive.writer.RECENT_PAGES", 2)
def test_a_copy_that_a_server_has_dropped_by_itself_is_taken_for_rot() -> None:
    rig = _scrubbed_room()
    old = cut(meeting("fir", rig.now - 3600).requests[9].records, None, 0)[0]
    for replica in rig.union.replicas:
        at_once(replica.put(old))
    rig.scrub_for(100)
    assert rig.scrubber.rot_found_at < 0
    (handle,) = at_once(replica.labels(old.label.page)) or ()
    at_once(replica.remove(handle))
    rig.scrub_for(700)  # until the next pass
    assert rig.scrubber.rot_found_at > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN45: it looks like a write that missed the server")
@patch("micmesh.archive.writer.RECENT_PAGES", 2)
def test_a_copy_that_a_server_drops_before_any_scrub_has_seen_it_is_taken_for_rot_within_100_s() -> None:
    rig = _scrubbed_room()
    old = cut(meeting("fir", rig.now - 3600).requests[9].records, None, 0)[0]
    for replica in rig.union.replicas[:2]:
        at_once(replica.put(old))
    rig.scrub_for(100)
    assert rig.scrubber.rot_found_at > 0


def test_full_servers_that_take_no_erased_copy_never_both_give_up_the_stream_that_is_spared() -> None:
    rig = _scrubbed_room()
    spared = [it for it in rig.events() if isinstance(it, Frame) and it.stream == "1"]
    at_once(publish(rig.union, erasure(0, rig.now, "2")))
    with patch.object(MemoryReplica, "put", AsyncMock(return_value=False)):
        rig.scrub_for(40)
    copies = Counter(it for server in rig.archive.servers for it in server.events("fir") if isinstance(it, Frame))
    assert min(copies[it] for it in spared) == 2


@pytest.mark.parametrize("free_bytes", range(-1_000, 20_000, 3_000))
def test_nearly_full_servers_finish_erasing_a_stream_wherever_they_run_out_of_room(free_bytes: int) -> None:
    """Like NATS, they take a segment of any size while they are under their limit."""

    def used_bytes(replica: MemoryReplica) -> int:
        return sum(len(it.body) for it in replica._disk.segments.values())

    async def put_if_there_is_room(replica: MemoryReplica, segment: Segment) -> bool | None:
        return used_bytes(replica) < limit_bytes and await put(replica, segment)

    rig, put = _scrubbed_room(), MemoryReplica.put
    limit_bytes = sum(len(it.body) for it in rig.archive.servers[0].segments("fir")) + free_bytes
    spared = {it for it in rig.events() if isinstance(it, Frame) and it.stream != "2"}
    with patch.object(MemoryReplica, "put", put_if_there_is_room):
        at_once(delete(rig.union, erasure(0, rig.now, "2")))
    for server in rig.archive.servers:
        assert {it for it in server.events("fir") if isinstance(it, Frame)} == spared


def test_a_deletion_gives_up_soon_on_servers_whose_writes_hang() -> None:
    """Each write that gets no answer costs a timeout."""
    rig, unanswered = _scrubbed_room(), AsyncMock(return_value=None)
    with patch.multiple(MemoryReplica, put=unanswered, put_orders=unanswered), pytest.raises(ArchiveUnreachableError):
        at_once(publish(rig.union, erasure(0, rig.now)))
    assert unanswered.await_count <= 9


def test_a_request_that_two_full_servers_refuse_again_and_again_does_not_fill_the_third() -> None:
    rig, full = Rig(), AsyncMock(return_value=False)
    with patch.object(rig.union.replicas[0], "put", full), patch.object(rig.union.replicas[1], "put", full):
        assert not any(rig.exchange(REQUESTS[9]).stored for _ in range(20))
    assert len(rig.held_by(2)) == 1


def test_on_full_servers_saving_gives_way_to_an_erasure_but_not_for_ever() -> None:
    rig = Rig()
    rig.store(REQUESTS[:20])
    with patch.object(MemoryReplica, "put", AsyncMock(return_value=False)):
        assert not rig.exchange(REQUESTS[20]).stored
    at_once(publish(rig.union, erasure(0, rig.now, "2")))
    assert not rig.exchange(REQUESTS[20]).stored
    rig.now += 121
    assert rig.exchange(REQUESTS[20]).stored


def test_of_two_decodings_of_a_frame_the_one_that_fits_its_digest_is_read() -> None:
    frame = Frame(
        "fir", "1", 0, 1, (1,), (), 1, False, False, 1024, "", MEETING.now, MEETING.now, bytes(range(2)) * 1024
    )
    frame = replace(frame, digest=digest("1", 0, 1, (1,), 1, False, frame.audio))
    for last in range(2, 8):  # which segment comes first depends on its hash
        rig = Rig()
        rig.store(
            [Request(1, ((rig.now, it),)) for it in (frame, replace(frame, audio=frame.audio[:-1] + bytes([last])))]
        )
        assert rig.events() == [frame]
