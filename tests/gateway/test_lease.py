"""Two keepers renew a gateway's lease, and so does the archive. A takeover repeats under a second either way."""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import pytest

from micmesh.archive.replica import UNANNOUNCED
from micmesh.events import End, Frame
from micmesh.gateway.failover.lease import Lease
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.promises import ON_TIME_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.stitching import Stitcher
from tests.gateway.test_failover import assert_all_is_saved, assert_seamless, links, streams
from tests.gateway.test_owed_sound import heard_s, holes_s
from tests.gateway.test_split_rooms import assert_takeovers_repeat_at_most_a_second, repeated_s, takeovers

pytestmark = pytest.mark.virtual

UNHEARD: dict[str, Any] = {"do": "partition", "target": "gateway", "one_way": True}
ONE_NODE_LEFT: dict[str, Any] = {"target": "any", "count": 7}
NO_ARCHIVE: dict[str, Any] = {"do": "partition", "target": "archive", "count": 3}


def worst_delay_s(room: StubbedRoom, since: float) -> float:
    return max(at - frame.captured_at for frame, at in room.frames if frame.captured_at > since)


@contextmanager
def waits_for_the_lease(room: StubbedRoom, counts_fallbacks: bool = True) -> Iterator[list[float]]:
    """For how long each frame waited to reach the client, once it had been chosen and the one before it had.

    A frame that becomes overdue is dropped, and chosen again once a fallback has come. `counts_fallbacks` is
    whether the time between is part of its wait.
    """
    waits_s, chosen_at, first = list[float](), dict[tuple[str, int], float](), len(room.frames)
    push, got_at = StreamPlayout._push, {frame.stream: at for frame, at in room.frames}
    step, dropped_at = StreamPlayout.step, dict[tuple[str, int], float]()

    def pushing(playout: StreamPlayout, version: Any, now_s: float) -> bool:
        key = playout.stream, playout._next.seq
        chosen_at[key] = chosen_at.get(key, room.now) + room.now - dropped_at.pop(key, room.now)
        return push(playout, version, now_s)

    def stepping(playout: StreamPlayout, now_s: float, sound_ends_s: float) -> float:
        if playout._is_overdue(now_s) and not counts_fallbacks:
            for seq in range(playout.published.seq, playout._next.seq):
                dropped_at[playout.stream, seq] = room.now
        return step(playout, now_s, sound_ends_s)

    with patch.object(StreamPlayout, "_push", pushing), patch.object(StreamPlayout, "step", stepping):
        yield waits_s
    for frame, at in room.frames[first:]:
        waits_s.append(at - max(got_at.get(frame.stream, 0), chosen_at.get((frame.stream, frame.seq), 0)))
        got_at[frame.stream] = at


@pytest.mark.slow
@pytest.mark.parametrize("fault", [UNHEARD, ONE_NODE_LEFT, {"do": "radio", "kbps": 300}])
def test_no_frame_is_withheld_while_the_gateway_hears_a_microphone_and_the_archive(fault: dict[str, Any]) -> None:
    with StubbedRoom(nodes=8, talkers=1) as room:
        room.run(4)
        struck_at = room.now
        with waits_for_the_lease(room) as waits_s:
            room.strike(for_s=8, **fault)
            room.run(12)
        assert max(waits_s) < ON_TIME_S
        assert fault is UNHEARD or worst_delay_s(room, struck_at) < 4
        assert_all_is_saved(room)


def longest_wait_in_a_jam_s(seed: int, counts_fallbacks: bool) -> float:
    with StubbedRoom(nodes=8, talkers=1, seed=seed) as room:
        room.run(4)
        with waits_for_the_lease(room, counts_fallbacks) as waits_s:
            room.strike(do="radio", kbps=300, for_s=8)
            room.run(12)
    return max(waits_s)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "counts_fallbacks"), [(4, False), (8, True)])
def test_a_burst_of_frames_in_a_jam_does_not_wait_for_the_keepers_answers_to_get_through(
    seed: int, counts_fallbacks: bool
) -> None:
    assert longest_wait_in_a_jam_s(seed, counts_fallbacks) < ON_TIME_S


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="C7: a frame that the lease made overdue awaits a fallback"
)
def test_no_short_wait_for_the_lease_in_a_jam_becomes_a_long_one() -> None:
    """One room in thirty meets this by itself. Three in ten do if the lease lapses for 0.15 s of each second."""

    def lapsing(lease: Lease, stream: str, seq: int, now_s: float) -> bool:
        return now_s % 1 > 0.15 and permits(lease, stream, seq, now_s)

    permits = Lease.permits
    assert longest_wait_in_a_jam_s(4, counts_fallbacks=True) < ON_TIME_S
    with patch.object(Lease, "permits", lapsing):
        for seed in range(1, 31):
            assert longest_wait_in_a_jam_s(seed, counts_fallbacks=True) < ON_TIME_S


@pytest.mark.slow
def test_a_gateway_that_no_node_hears_stays_on_time_and_gives_a_new_talker_a_stream() -> None:
    with StubbedRoom(nodes=8, talkers=1, loss=0) as room:
        room.run(4)
        struck_at = room.now
        room.cast.append(ScriptedTalker(struck_at - STARTED_AT + 2, 99, 99))
        room.strike(for_s=8, **UNHEARD)
        room.run(7.9)
        assert len(streams(room)) == 2 and worst_delay_s(room, struck_at + 3) < ON_TIME_S
        assert not links(room) and not any(isinstance(it, End) for it, _ in room.notices)
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_successor_goes_on_from_the_announcement_that_only_the_archive_has(disk: str) -> None:
    with StubbedRoom(loss=0) as room:
        room.run(2)
        room.strike(for_s=5, **UNHEARD)
        room.run(5)
        assert room.frames[-1][1] > room.now - 0.1
        room.strike(do="kill", target="gateway", for_s=0.2, disk=disk)
        room.run(4)
        assert_seamless(room)
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_successor_that_cannot_ask_the_archive_makes_no_takeover_that_repeats_over_a_second(disk: str) -> None:
    with StubbedRoom(loss=0) as room:
        room.run(2)
        room.strike(for_s=5, **UNHEARD)
        room.run(5)
        room.strike(do="kill", target="gateway", for_s=0.2, disk=disk)
        room.strike(for_s=8, **NO_ARCHIVE)
        room.run(7)
        assert room.frames[-1][0].captured_at > room.now - 0.3
        room.run(8)
        assert_takeovers_repeat_at_most_a_second(room)
        assert not holes_s(heard_s(room))
        first = room.frames[0][0].stream.partition("-")[0]
        talker = [it for it in room.archived() if isinstance(it, Frame) and it.stream.startswith(first)]
        assert disk == "empty" or repeated_s(talker) <= 1


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_no_takeover_trusts_servers_that_may_have_lost_the_last_announcement(disk: str) -> None:
    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(2)
        room.strike(for_s=5, **UNHEARD)
        room.run(4.9)
        room.strike(do="kill", target="gateway", for_s=0.6, disk="empty")
        room.strike(do="kill", target="archive", count=3, for_s=0.1, disk=disk)
        room.run(8)
        (link,) = takeovers(room)
        assert repeated_s([it for it, _ in room.frames if it.stream in (link.stream, link.earlier)]) <= 1
        assert not holes_s(heard_s(room))


@pytest.mark.slow
def test_a_leader_that_is_heard_by_the_archive_alone_stops_before_its_successor_repeats_a_second() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True, loss=0) as room:
        room.run(4)
        room.strike(do="partition", target="any", count=1, with_gateway=True, for_s=8)
        room.run(12)
        assert [it.takeover for it in links(room)] == [True] and takeovers(room)[0].stream in streams(room)
        assert_takeovers_repeat_at_most_a_second(room)


@pytest.mark.slow
def test_a_stream_that_ends_while_no_node_hears_the_gateway_is_not_taken_over() -> None:
    """An announcement may have no room for a stream whose end has been told."""
    with StubbedRoom(talkers=0, loss=0) as room, patch("micmesh.gateway.announcing.progress._filling", return_value=[]):
        room.cast.extend([ScriptedTalker(-9, 99, 99), ScriptedTalker(-9, 3, 99)])
        room.run(2)
        room.strike(for_s=6, **UNHEARD)
        room.run(6)
        (end,) = (it for it, _ in room.notices if isinstance(it, End))
        room.strike(do="kill", target="gateway", for_s=0.2, disk="empty")
        assert_all_is_saved(room)
        room.run(3)
        assert end in room.archived() and end.stream not in {link.earlier for link in links(room)}


def test_the_archive_keeps_no_announcement_once_two_keepers_have_heard_a_later_one() -> None:
    with StubbedRoom(loss=0) as room:
        union = room._room.archive.memory.open("stubbed")
        room.run(2)
        room.strike(for_s=2, **UNHEARD)
        for is_held in (True, False):
            room.run(1.9)
            at_once(union.look())
            assert union.rules.announced != UNANNOUNCED and bool(union.rules.announced.packed) == is_held


@pytest.mark.slow
def test_a_gateway_that_has_forsworn_the_archive_keeps_to_that_so_a_takeover_needs_none() -> None:
    with StubbedRoom(loss=0) as room:
        room.run(2)
        room.strike(for_s=3, **NO_ARCHIVE)
        room.run(2.5)
        room.strike(for_s=6, **UNHEARD)
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=0.2, disk="empty")
        room.strike(for_s=5, **NO_ARCHIVE)
        room.run(0.5)
        room.gateway.listening.doubted_until_s = -math.inf  # as the proxy would say: nothing has been erased
        room.run(3.5)
        assert len(takeovers(room)) == 2
        assert_seamless(room)


@pytest.mark.slow
def test_the_archive_renews_the_lease_again_after_an_outage_that_began_while_no_node_heard_the_gateway() -> None:
    with StubbedRoom(loss=0) as room:
        room.run(2)
        room.strike(for_s=10, **UNHEARD)
        room.run(2)
        room.strike(for_s=2, **NO_ARCHIVE)
        room.run(7)
        assert worst_delay_s(room, room.now - 2) < ON_TIME_S


@pytest.mark.slow
def test_no_frame_waits_behind_one_that_was_lost_while_no_node_can_be_asked_for_it() -> None:
    with StubbedRoom(nodes=8, talkers=1, loss=0) as room:
        room.run(4)
        room.strike(for_s=8, **UNHEARD)
        room.run(1)
        room.strike(do="radio", loss=1, for_s=0.3)
        room.run(11)
        assert worst_delay_s(room, room.now - 10) < 4
        assert len(streams(room)) == 2 and [it.takeover for it in links(room)] == [False]
        stitcher = Stitcher()
        events = sorted([*room.notices, *room.frames], key=lambda it: it[1])
        given = [it for event, _ in events for it in stitcher.stitch(event) if isinstance(it, Frame)]
        assert len(given) == len(room.frames) and not repeated_s(given) and not holes_s(heard_s(room))
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_successor_fetches_the_slots_that_an_unheard_gateway_has_stepped_over(disk: str) -> None:
    with StubbedRoom(nodes=8, talkers=1, loss=0) as room:
        room.run(4)
        room.strike(for_s=8, **UNHEARD)
        for _ in range(2):
            room.run(1)
            room.strike(do="radio", loss=1, for_s=0.3)
            room.run(2.5)
        assert len(streams(room)) == 3
        room.strike(do="kill", target="gateway", for_s=1, disk=disk)
        room.run(10)
        assert not holes_s(heard_s(room))
        assert_takeovers_repeat_at_most_a_second(room)
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="C7: only so many streams may wait for their lost slots")
def test_no_frame_waits_however_many_slots_are_lost_while_no_node_can_be_asked() -> None:
    with StubbedRoom(nodes=8, talkers=1, loss=0) as room, patch("micmesh.gateway.playout.breaks._MOST_ENDING", 1):
        room.run(4)
        room.strike(for_s=12, **UNHEARD)
        for _ in range(2):
            room.run(1)
            room.strike(do="radio", loss=1, for_s=0.3)
            room.run(4)
        assert room.frames[-1][0].captured_at > room.now - 2


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="C7: the nodes have been told that it uses no archive")
def test_no_frame_waits_for_an_archive_that_came_back_while_no_node_heard_the_gateway() -> None:
    with StubbedRoom(loss=0) as room:
        room.run(2)
        room.strike(for_s=3, **NO_ARCHIVE)
        room.run(2.5)
        room.strike(for_s=6, **UNHEARD)
        room.run(5.5)
        assert room.frames[-1][1] > room.now - 1


@pytest.mark.slow
def test_frames_that_an_unheard_gateway_publishes_as_the_archive_fails_outlive_its_disk() -> None:
    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(2)
        room.strike(for_s=5, **UNHEARD)
        room.run(2.5)
        room.strike(for_s=2.5, **NO_ARCHIVE)
        room.run(2.5)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        live = {frame.digest for frame, at in room.frames if at < room.now - 1}
        room.run(6)
        assert live <= {it.digest for it in room.archived() if isinstance(it, Frame)}


@pytest.mark.slow
def test_a_frame_that_waits_for_a_slow_archive_is_degraded_and_comes_before_its_streams_end() -> None:
    with StubbedRoom(talkers=0, loss=0) as room:
        room.cast.extend([ScriptedTalker(-9, 99, 99), ScriptedTalker(-9, 3, 99)])
        room.run(1)
        room.strike(for_s=6, **UNHEARD)
        with patch("micmesh.lab.emulation.memory_archive._MEAN_ANSWER_S", 0.1):
            room.run(6)
        assert all(frame.degraded or at - frame.captured_at < ON_TIME_S for frame, at in room.frames)
        ((end, ended_at),) = ((it, at) for it, at in room.notices if isinstance(it, End))
        assert [it.seq for it, at in room.frames if it.stream == end.stream and at <= ended_at][-1] == end.seq


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Y72: no keeper can be given those frames")
def test_frames_that_an_unheard_gateway_has_stored_outlive_its_disk_and_all_the_servers() -> None:
    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(2)
        room.strike(for_s=4, **UNHEARD)
        room.run(4)
        room.strike(do="kill", target="archive", count=3, for_s=0.5, disk="old")
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        live = {frame.digest for frame, at in room.frames if at < room.now - 1}
        room.run(8)
        assert live <= {it.digest for it in room.archived() if isinstance(it, Frame)}
