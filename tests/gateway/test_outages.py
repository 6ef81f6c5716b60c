"""Long outages and dead batteries cost no audio that a living node recorded, and keep no talker from being live."""

import math
from itertools import pairwise
from typing import Any, cast
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Saved, Talkers, plan_id_of
from micmesh.gateway.failover.lease import Lease
from micmesh.gateway.playout import breaks
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator.blindness import Blindness
from micmesh.node.sender import capture_buffer, spool
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Erase, Heartbeat, LogPage, Stay
from micmesh.protocol.plan import GATEWAY_ID, Plan
from micmesh.protocol.station import Arrival, Effect, Note
from tests.gateway.staff import erase_in
from tests.gateway.test_failover import assert_all_is_saved, leader_of, links, streams

pytestmark = pytest.mark.virtual


def spooled(room: StubbedRoom) -> list[str]:
    return [name for disk in room.world.disks.values() for name in disk.files if name.startswith("audio-")]


@pytest.mark.slow
def test_a_dead_battery_does_not_stall_the_room_after_a_blackout() -> None:
    with StubbedRoom() as room:
        room.strike(do="kill", target=5)
        room.run(1)
        old, struck = streams(room), room.now
        room.strike(do="kill", target="any", count=5, for_s=0.5)
        room.run(11)
        assert room.recovery_s(struck) < 9
        assert not any(frame.lost for frame, _ in room.frames), "that node might only be cut off"
        ended = {notice.stream for notice, _ in room.notices if isinstance(notice, End)}
        assert ended >= old and {*map(plan_id_of, ended)} == {*map(plan_id_of, old)}, "the talkers' new streams go on"
        assert max(at - frame.captured_at for frame, at in room.frames) < 8, "no frame waits for it"
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_sound_that_only_a_silent_node_recorded_gets_a_linked_stream_when_it_returns(restarts: bool) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(1)
        room.strike(do="partition", target=3, for_s=12)
        room.run(0.1)
        for node in range(3):
            room.strike(do="pause", target=node, for_s=3)
        room.run(10.5)
        assert moments_missing(room) > 10 and room.recovery_s(room.now - 1.5) < 1
        if restarts:
            room.strike(do="kill", target="gateway", for_s=0.1, disk="empty")
        room.run(4)
        assert not moments_missing(room) and not any(frame.lost for frame, _ in room.frames)
        assert len({Talkers(links(room)).of(stream) for stream in streams(room)}) == 1


@pytest.mark.slow
@pytest.mark.parametrize("wholly", [True, False])
def test_sound_that_is_erased_while_its_only_node_is_cut_off_is_not_fetched(wholly: bool) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(1)
        room.strike(do="partition", target=3, for_s=12)
        for node in range(3):
            room.strike(do="pause", target=node, for_s=3)
        room.run(9)
        (hole,) = leader_of(room)._streams.owed.frontiers
        stop_at = STARTED_AT + 4 if wholly else hole.captured_at + 0.5
        erase_in(room, STARTED_AT + 1, stop_at)
        room.run(2.5)
        assert len(owed := leader_of(room)._streams.owed.frontiers) == (0 if wholly else 1)
        assert all(0.5 <= it.captured_at - hole.captured_at < 0.6 and it.stop_slot == hole.stop_slot for it in owed)


@pytest.mark.slow
@pytest.mark.parametrize("cuts", [1, 3])
def test_a_moment_that_a_living_node_has_had_to_let_go_is_not_called_lost(
    monkeypatch: pytest.MonkeyPatch, cuts: int
) -> None:
    monkeypatch.setattr(capture_buffer, "KEPT_SLOTS", 30)
    for name in "_AWAY_SLOTS", "_JAMMED_BEHIND_SLOTS":  # or their disks would have it
        monkeypatch.setattr(spool, name, spool._BEHIND_SLOTS)
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(1)
        room.strike(do="pause", target="gateway", for_s=4)
        for _ in range(cuts):  # or its socket may keep all of that time
            room.strike(do="radio", loss=1, for_s=0.15)
            room.run(0.5)
        room.run(10 - cuts / 2)
        assert moments_missing(room) and not any(frame.lost for frame, _ in room.frames)
        assert room.recovery_s(room.now - 2) < 1 and not leader_of(room)._streams.owed.frontiers


def moments_missing(room: StubbedRoom) -> int:
    times = sorted(frame.captured_at for frame, _ in room.frames)
    return sum(max(round((later - earlier) / SLOT_S) - 1, 0) for earlier, later in pairwise(times))


_JD1 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="JD1: nodes keep what no tracker has looked at")


@pytest.mark.slow
@pytest.mark.parametrize("looking_s", [20, pytest.param(0, marks=_JD1)])
def test_audio_that_has_left_every_nodes_memory_comes_from_their_disks(
    looking_s: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(capture_buffer, "KEPT_SLOTS", 60)
    monkeypatch.setattr(spool, "_RELEASE_AFTER_S", 1)
    with StubbedRoom(nodes=4) as room:
        room.run(2)
        assert not spooled(room), "nothing is written while the gateway keeps up"
        room.strike(do="kill", target="gateway", for_s=9)
        room.run(6)
        room.strike(do="kill", target="any", count=2, for_s=0.1)
        room.run(5)
        room.run(3)
        assert room.recovery_s(room.now - 2) < 1
        room.run(looking_s)  # the coordinator has rebooted too, so a second tracker must go through all that time
        assert not spooled(room)
        assert not any(frame.lost for frame, _ in room.frames)
        assert_all_is_saved(room)


def test_a_spool_outlives_a_reboot_and_obeys_an_erasure() -> None:
    with patch.object(spool, "_BEHIND_SLOTS", 20), StubbedRoom(nodes=3) as room:
        room.strike(do="kill", target="gateway")
        room.run(4)
        frames = {slot for each in room.node(0)._spool._segments.values() for slot in each}
        first = min(frames)
        time, at_s = room.node(0)._time, room.world.processes[0].clock.local_s(room.world.now_s)
        start, stop = (room.now + time.local_s(slot * SLOT_S) - at_s for slot in (first + 6.5, first + 9.5))
        room.node(0)._receive(Heard(GATEWAY_ID, Erase((), ((start, stop),), room.now), at_s))
        assert room.node(0)._capture.replay(first + 7) is None
        room.run(0.5)
        room.strike(do="kill", target=0, for_s=0.1)
        room.run(2)
        kept = [slot - first for slot in range(first, first + 12) if room.node(0)._spool.get(slot)]
        assert kept == [0, 1, 2, 3, 4, 10, 11]


@pytest.mark.slow
def test_after_a_long_outage_talkers_are_live_at_once_and_the_past_follows(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(breaks, "_MOST_FRAMES_BEHIND", 100)
    monkeypatch.setattr("micmesh.gateway.repair_budget._MOST_KBPS", 120)
    with StubbedRoom(nodes=5) as room:
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=9)
        back = room.now + 9
        room.run(13.5)
        old = {link.stream for link in links(room) if link.takeover}
        assert room.recovery_s(back) < 3.5 and len(old) == 2 and len(links(room)) == 4
        assert max(frame.captured_at for frame, _ in room.frames if frame.stream in old) < back
        monkeypatch.setattr("micmesh.gateway.repair_budget._MOST_KBPS", 2400)
        room.run(4)
        assert all(max(it.captured_at for it, _ in room.frames if it.stream == each) > back for each in old)
        assert not any(frame.lost for frame, _ in room.frames)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [3, 7])
def test_frames_that_the_keepers_miss_while_the_gateway_catches_up_are_sent_again_within_a_second(seed: int) -> None:
    with StubbedRoom(nodes=8, talkers=4, seed=seed, loss=0.1) as room:
        room.run(3)
        room.strike(do="pause", target="gateway", for_s=12)
        room.run(17)
        emitted_at = {(frame.stream, frame.seq): frame.emitted_at for frame, _ in room.frames}
        waits_s = [at - emitted_at[it.stream, it.seq] for it, at in room.notices if isinstance(it, Saved)]
        assert max(wait_s for wait_s in waits_s if wait_s < 11) < 1.25  # those from before the pause wait it out


@pytest.mark.slow
def test_catching_up_through_a_jam_does_not_stop_repairs_once_the_channel_is_clear() -> None:
    with StubbedRoom(nodes=16, talkers=8) as room:
        room.run(3)
        room.strike(do="pause", target="gateway", for_s=6.3)
        room.run(6.2)
        room.strike(do="radio", kbps=1500, for_s=3)
        room.run(11)
        reached_at = {frame.stream: frame.captured_at for frame, _ in room.frames}
        assert len(reached_at) == 8 and room.now - min(reached_at.values()) < 1


@pytest.mark.slow
def test_with_a_whole_group_dead_the_fallback_is_the_next_best_microphone_and_not_the_lowest_number() -> None:
    with StubbedRoom(nodes=8, talkers=4) as room:
        room.run(3)
        room.strike(do="partition", target="gateway", for_s=1)
        plan, since = room.gateway._context.plans.newest, room.now
        assert plan
        coordinator = room.node(plan.coordinator)._coordinator
        assert coordinator
        places = coordinator._finder.places
        rankings = {
            group.stream: [it for it in places[group.track].ranking if it not in group.nodes]
            for group in plan.groups
            if plan.coordinator not in group.nodes
        }
        group = next(
            it for it in plan.groups if it.stream in rankings and rankings[it.stream][0] != min(rankings[it.stream])
        )
        for node in group.nodes:
            room.strike(do="kill", target=node)
        room.run(3)
        frames = [
            it for it, _ in room.frames if plan_id_of(it.stream) == group.stream and 0.2 < it.captured_at - since < 0.6
        ]
        assert {frame.reference for frame in frames} == {rankings[group.stream][0]}


@pytest.mark.slow
@pytest.mark.parametrize("do", ["kill", "partition"])
def test_a_talker_who_came_and_went_while_the_gateway_was_away_gets_a_stream(do: str) -> None:
    with StubbedRoom(talkers=1) as room:
        room.cast.append(ScriptedTalker(3.2, 6, math.inf))
        room.run(0.5)
        (old,) = map(plan_id_of, streams(room))
        room.strike(do=do, target="gateway", for_s=6.5)
        room.run(10)
        times_s = [frame.captured_at - STARTED_AT for frame, _ in room.frames if plan_id_of(frame.stream) != old]
        assert 2.4 < times_s[0] < 3.2 and 5.8 < times_s[-1] < 6.8, "with its first words"
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("is_deaf_to", [object, Heartbeat])
def test_a_talker_who_came_and_went_while_the_gateway_was_heard_but_deaf_gets_a_stream(
    is_deaf_to: type, reboots: bool
) -> None:
    def hear(arrival: Arrival) -> Heard | None:
        heard = really_hear(arrival)
        return None if heard and isinstance(heard.message, is_deaf_to) else heard

    with StubbedRoom(talkers=0) as room:
        room.cast.append(ScriptedTalker(6, 14, math.inf))
        room.run(2)
        really_hear = room.gateway.link.open
        with patch.object(room.gateway.link, "open", hear):
            room.run(22)
            if reboots:
                room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(15)
        times_s = [frame.captured_at - STARTED_AT for frame, _ in room.frames]
        assert sum(7 < it < 14 for it in times_s) * SLOT_S > 6.9


@pytest.mark.slow
@pytest.mark.parametrize("reboots", [False, True])
def test_a_talker_who_came_and_went_while_the_gateway_was_away_has_their_first_words(reboots: bool) -> None:
    """They had spoken for 2.5 s when they were found."""
    with StubbedRoom(talkers=0) as room, patch.object(Blindness, "birth", lambda _, slot, *__: (slot, 40)):
        room.cast.append(ScriptedTalker(8, 14, math.inf))
        room.run(2)
        room.strike(do="kill", target="gateway", for_s=24)
        room.run(20)
        if reboots:
            room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(17)
        assert 5.5 < min(frame.captured_at - STARTED_AT for frame, _ in room.frames) < 6.5


@pytest.mark.slow
@pytest.mark.parametrize("first", [True, False])
def test_a_node_that_rebooted_while_a_talker_spoke_unattended_does_not_cut_their_stream_short(first: bool) -> None:
    """The gateway hears of it from the nodes' disks, and from those that saw it end."""
    with StubbedRoom(talkers=0) as room:
        room.run(2)
        room.strike(do="kill", target="gateway", for_s=14)
        room.run(15.5)
        now_slot = leader_of(room)._streams.now_slot
        whole = Stay(77, now_slot - 180, now_slot - 60, (0, 1), 0, None, 0, has_ended=True)
        short = replace(whole, stop_slot=now_slot - 150, has_ended=False)
        accounts = [(short, (0, 1)), (whole, (2, 3))]
        for stay, nodes in accounts if first else accounts[::-1]:
            for node in nodes:
                room.gateway._context.logs.add(node, LogPage(0, now_slot, (stay,), ()))
            room.run(0.3)
        room.run(3)
        assert len({round(frame.captured_at / SLOT_S) for frame, _ in room.frames}) == len(room.frames) == 120
        assert len(links(room)) == first


@pytest.mark.slow
@pytest.mark.parametrize("kept", [1, 2])
def test_a_talker_who_came_and_went_beyond_the_gateways_last_few_nodes_gets_a_stream(kept: int) -> None:
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast.append(ScriptedTalker(7, 10, math.inf))
        room.run(3)
        (old,) = map(plan_id_of, streams(room))
        room.strike(do="partition", target="any", count=kept, with_gateway=True, for_s=10)
        room.run(20)
        times_s = [frame.captured_at - STARTED_AT for frame, _ in room.frames if plan_id_of(frame.stream) != old]
        assert times_s and times_s[0] < 8 and 9.8 < times_s[-1] < 11
        assert_all_is_saved(room)


@pytest.mark.slow
def test_an_outage_is_fetched_from_the_node_that_was_nearest_though_all_have_rebooted_in_turn() -> None:
    """Node 0 hears the talker best, and is off when they leave."""
    with StubbedRoom(nodes=8, talkers=0) as room:
        room.cast.append(ScriptedTalker(6, 20, math.inf))
        room.run(2)
        room.strike(do="kill", target="gateway", for_s=30)
        room.run(14)
        for nodes, for_s in ((range(4), 5), (range(4, 8), 1)):
            for node in nodes:
                room.strike(do="kill", target=node, for_s=for_s)
            room.run(11)
        room.run(6)
        references = [it.reference for it, _ in room.frames if 7 < it.captured_at - STARTED_AT < 13]
        assert len(references) > 90 and references.count(0) > 0.8 * len(references)


@pytest.mark.slow
@pytest.mark.parametrize("leaves_s", [12, 12.6, 13.2, 13.8, 14.4])
@pytest.mark.parametrize("do", ["kill", "partition"])
def test_a_talker_who_began_in_an_outage_and_leaves_just_as_it_ends_is_fetched_once(do: str, leaves_s: float) -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.cast.append(ScriptedTalker(4, leaves_s, math.inf))
        room.run(2)
        room.strike(do=do, target="gateway", for_s=10)
        room.run(17)
        assert len(room.frames) * SLOT_S == pytest.approx(leaves_s - 3, abs=0.7) and len(streams(room)) == 1


@pytest.mark.slow
@pytest.mark.parametrize(
    ("do", "for_s", "leaves_s"),
    [("kill", 0.9, 4.6), ("pause", 1.7, 4.6), ("pause", 1.8, 3.3), ("partition", 2.4, 5.2), ("partition", 8, 8)],
)
def test_a_talker_who_came_as_the_gateway_fell_silent_is_fetched_once(do: str, for_s: float, leaves_s: float) -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.cast.append(ScriptedTalker(1.8, leaves_s, math.inf))
        room.run(2)
        room.strike(do=do, target="gateway", for_s=for_s)
        room.run(for_s + 6)
        assert len(streams(room)) == 1
        assert room.frames[0][0].captured_at < STARTED_AT + 1.8
        assert room.frames[-1][0].captured_at == pytest.approx(STARTED_AT + leaves_s, abs=0.4)
        assert_all_is_saved(room)


@pytest.mark.slow
def test_a_talker_who_is_dated_back_to_a_blind_spell_is_fetched_though_the_sound_stops_as_they_are_found() -> None:
    with StubbedRoom(talkers=0) as room:
        room.run(4)
        with patch.object(Blindness, "lacks_sketches", return_value=True):
            room.run(5)
        room.cast.append(ScriptedTalker(9, math.inf, math.inf))
        while not ((plan := leader_of(room)._streams._plan) and plan.published):
            room.run(0.1)
        room.gateway.close(room.now + 1)
        room.run(5)
        assert room.frames and room.frames[0][0].captured_at < STARTED_AT + 5


def reboot_in_halves(room: StubbedRoom, off_s: float, rounds: int) -> None:
    """From 16 s on, in an outage of the gateway that ends when they are all back."""
    room.run(2)
    room.strike(do="kill", target="gateway", for_s=18 + 2 * rounds * (off_s + 3))
    room.run(14)
    for nodes in (range(3), range(3, 6)) * rounds:
        for node in nodes:
            room.strike(do="kill", target=node, for_s=off_s)
        room.run(off_s + 3)
    room.run(12)


@pytest.mark.slow
@pytest.mark.parametrize(("off_s", "rounds", "leaves_s"), [(1, 1, 26), (5, 1, 28), (1, 3, 29)])
def test_a_talker_who_spoke_through_a_rolling_reboot_in_an_outage_is_fetched_to_their_end(
    off_s: float, rounds: int, leaves_s: float
) -> None:
    with StubbedRoom(talkers=0) as room:
        room.cast.append(ScriptedTalker(6, leaves_s, math.inf))
        reboot_in_halves(room, off_s, rounds)
        slots = {round((it.captured_at - STARTED_AT) / SLOT_S) for it, _ in room.frames}
        assert len(slots) * SLOT_S > leaves_s - 6 and max(slots) * SLOT_S == pytest.approx(leaves_s, abs=1)


@pytest.mark.slow
def test_a_stream_that_ended_before_a_rolling_reboot_in_an_outage_does_not_repeat_the_next_talker() -> None:
    with StubbedRoom(talkers=0) as room:
        room.cast.extend([ScriptedTalker(-math.inf, 12, math.inf), ScriptedTalker(12, math.inf, math.inf)])
        reboot_in_halves(room, off_s=1, rounds=1)
        first = plan_id_of(room.frames[0][0].stream)
        last_at = max(it.captured_at for it, _ in room.frames if plan_id_of(it.stream) == first)
        assert last_at - STARTED_AT == pytest.approx(12, abs=0.5)


@pytest.mark.slow
def test_a_gateway_that_restarted_in_a_split_fetches_a_talker_among_nodes_that_it_had_never_heard() -> None:
    """After a power cut each side takes itself for the whole room. Only the larger one hears the talker."""

    def refresh(finder: stubs._ScriptedFinder, *arguments: Any) -> None:
        finder._cast = room.cast if len(finder._nodes) > 2 else []
        really_refresh(finder, *arguments)

    really_refresh = stubs._ScriptedFinder.refresh
    with StubbedRoom(nodes=6, talkers=0) as room, patch.object(stubs._ScriptedFinder, "refresh", refresh):
        room.cast.append(ScriptedTalker(10, math.inf, math.inf))
        room.run(2)
        room.strike(do="partition", target="any", count=2, with_gateway=True, for_s=42)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(54)
        times_s = [it.captured_at - STARTED_AT for it, _ in room.frames if not it.lost]
        assert min(times_s) < 10 and len(times_s) * SLOT_S > 45


@pytest.mark.slow
def test_a_gateway_with_too_few_nodes_tells_its_successor_to_look_back_to_when_it_lost_the_rest() -> None:
    with StubbedRoom(nodes=10, talkers=0) as room:
        room.run(3)
        cut_slot = leader_of(room)._streams.now_slot
        room.strike(do="partition", target="any", count=2, with_gateway=True, for_s=10)
        room.run(9)
        assert 0 < leader_of(room).progress.update(room.now).needed_from_slot <= cut_slot
        room.run(15)
        assert leader_of(room).progress.update(room.now).needed_from_slot > cut_slot + 20 / SLOT_S


@pytest.mark.slow
def test_a_node_that_is_heard_and_never_answers_holds_nothing_up_for_good(monkeypatch: pytest.MonkeyPatch) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(1)
        monkeypatch.setattr(room.node(3)._member, "_backfill", lambda *_: None)
        room.strike(do="partition", target=3, for_s=1)
        room.run(0.1)
        for node in range(3):
            room.strike(do="kill", target=node, for_s=0.3)
        room.run(11)
        assert any(isinstance(notice, End) for notice, _ in room.notices) and room.recovery_s(room.now - 2) < 1
        assert not any(frame.lost for frame, _ in room.frames), "that node lives, and recorded it"


def test_a_stream_that_began_long_ago_is_dated_by_one_that_was_open_then_and_not_by_a_young_clock() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(1)
        open_streams = leader_of(room)._streams
        (playout,) = open_streams.playouts
        slot = playout.published.slot - 10_000
        by_the_clock = open_streams.playouts.captured_at(slot)
        reached_at = by_the_clock + 0.06  # 94 ppm
        playout.published = replace(playout.published, slot=slot + 1, reached_at=reached_at)
        assert open_streams.playouts.captured_at(slot) == pytest.approx(reached_at, abs=1e-3)


def test_streams_end_when_the_room_takes_another_time_base_however_close() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(1)
        old = streams(room)
        with patch.object(type(room.gateway._context.time), "time_base", 7):
            room.run(0.1)
        room.run(1)
        assert {notice.stream for notice, _ in room.notices if isinstance(notice, End)} >= old


@pytest.mark.slow
def test_no_stream_goes_on_across_a_step_of_room_time() -> None:
    """In two hours apart, two time masters drift by 54 ms. Here that takes half a second."""
    with StubbedRoom() as room:
        room.run(8)
        (master,) = [node for node in range(6) if room.node(node)._time._master]
        room.strike(do="partition", target=master, for_s=6)
        room.run(4)
        time = room.node(master)._time
        time._clock.steer(time._stepped_s, time._clock._knots[0].drift, slew=0.108)
        room.run(8)
        for stream in streams(room):
            times = [frame.captured_at for frame, _ in room.frames if frame.stream == stream]
            assert all(abs(later - earlier - SLOT_S) < 0.02 for earlier, later in pairwise(times))
        assert len(links(room)) == 2


def test_a_talker_who_is_found_just_as_the_sound_ends_gets_one_stream() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(1)
        room.gateway.close(end := room.now + 0.7)
        room.cast.append(ScriptedTalker(room.world.now_s, math.inf, math.inf))
        permits = Lease.permits
        with patch.object(Lease, "permits", lambda *it: it[-1] > end and permits(*it)):  # the keepers answer late
            room.run(4)
        assert len({frame.stream for frame, _ in room.frames}) == 2


@pytest.mark.slow
def test_a_node_that_has_just_booted_does_not_lead_with_an_older_epoch_than_its_neighbour_has() -> None:
    def see(_: int, effect: Effect) -> None:
        if isinstance(effect, Note) and "coordinator" in effect.fields:
            epochs.append(cast(int, effect.fields["epoch"]))

    epochs: list[int] = []
    with StubbedRoom(talkers=1) as room:
        room.run(3)
        plan = cast(Plan, room.node(0)._plans.newest)
        for node in set(range(6)) - {min(plan.senders - {plan.coordinator})}:
            room.strike(do="kill", target=node, for_s=0.05)
        room.node(min(plan.senders - {plan.coordinator}))._election._patience_s = 3  # it is slow to stand
        room.world.before_effect.append(see)
        room.run(4)
        assert min(epochs) >= plan.epoch
