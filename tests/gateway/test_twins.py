"""A twin takes over within a frame, and only when its leader has failed."""

import asyncio
import math
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import pytest

from benchmarks.twins import play as play_story
from micmesh.archive import scrub
from micmesh.archive.segment import PAGE_S, page_of
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame, Saved, plan_id_of
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.core import Gateway
from micmesh.lab.emulation.channel import Reception
from micmesh.lab.fuzz import twins
from micmesh.lab.fuzz.promises import ON_TIME_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.trial import play
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Note
from micmesh.terms import term_of
from tests.gateway.served_room import Reader, ServedRoom
from tests.gateway.staff import listening_from_boot
from tests.gateway.stories import without_a_twin
from tests.gateway.test_failover import assert_seamless
from tests.gateway.test_split_rooms import split, standby_seat

pytestmark = pytest.mark.virtual

FAILURES = {
    "ended": lambda room: room.world.restart(room.world.faults.observer.gateway),
    "silent": lambda room: room.strike(do="kill", target="gateway"),
    "cut off": lambda room: room.strike(do="partition", target="gateway", for_s=1),
    "handed over": lambda room: room.strike(do="restart", target="gateway"),
}


@contextmanager
def paired_room(phase_s: float = 0.0, **settings: Any) -> Iterator[tuple[StubbedRoom, list[str]]]:
    """Yields it with the cause of each takeover from then on. One by a gateway that was no twin is "cold"."""
    causes = list[str]()

    def watch(_: int, effect: object) -> None:
        if isinstance(effect, Note) and effect.kind == "takeover":
            causes.append("cold")
        elif isinstance(effect, Note) and effect.kind == "twin":
            causes[-1] = str(effect.fields["cause"])

    with StubbedRoom(standby_gateway=True, **settings) as room:
        room.run(3 + phase_s)
        assert has_a_twin(room)
        room.world.before_effect.append(watch)
        yield room, causes


def has_a_twin(room: StubbedRoom) -> bool:
    return room.gateway.pairing is not None and room.gateway.pairing.has_a_ready_twin(room.now)


def twin_of(room: StubbedRoom) -> Gateway:
    return room.world.processes[standby_seat(room)].station.core


def late_since(room: StubbedRoom, since: float) -> list[Frame]:
    return [frame for frame, at in room.frames if at > since and at - frame.captured_at > ON_TIME_S]


def assert_all_is_saved(room: StubbedRoom, before: float) -> None:
    saved = {(it.stream, it.seq) for it, _ in room.notices if isinstance(it, Saved)}
    stored = {(it.stream, it.seq): it.digest for it in room.archived() if isinstance(it, Frame)}
    for frame in (frame for frame, at in room.frames if at < before):
        assert (frame.stream, frame.seq) in saved and stored[frame.stream, frame.seq] == frame.digest


@pytest.mark.parametrize("phase_s", [0, pytest.param(SLOT_S / 2, marks=pytest.mark.slow)])
@pytest.mark.parametrize("cause", FAILURES)
def test_no_frame_is_late_missing_or_repeated_when_the_leader_fails(cause: str, phase_s: float) -> None:
    with paired_room(phase_s) as (room, causes):
        FAILURES[cause](room)
        struck_at = room.now
        room.run(3)
        assert causes == [cause] and not late_since(room, struck_at)
        assert_seamless(room)
        moments = Counter((plan_id_of(it.stream), round(it.captured_at / SLOT_S * 4)) for it, _ in room.frames)
        assert max(moments.values()) == 1
        assert_all_is_saved(room, struck_at + 1)


def test_a_leader_that_no_node_hears_is_replaced_before_its_lease_runs_out() -> None:
    with paired_room() as (room, causes):
        room.strike(do="partition", target="gateway", one_way=True, for_s=3)
        struck_at = room.now
        room.run(2)
        assert causes == ["cut off"] and not late_since(room, struck_at)


def test_frames_that_only_the_twin_has_had_are_saved() -> None:
    with paired_room() as (room, _):
        room.strike(do="pause", target="archive", count=3, for_s=1)
        room.strike(do="partition", target="gateway", one_way=True, for_s=1)
        room.run(0.2)
        room.strike(do="kill", target="gateway", disk="empty")
        killed_at = room.now
        room.run(5)
        assert_all_is_saved(room, killed_at + 1)


def test_a_deposed_leader_is_the_twin_within_two_seconds() -> None:
    with paired_room() as (room, causes):
        struck_at = room.now
        for _ in range(2):
            room.strike(do="pause", target="gateway", for_s=0.3)
            room.run(0.5)
            assert not has_a_twin(room)
            room.run(1.8)
            assert has_a_twin(room)
        assert causes == ["silent", "silent"] and not late_since(room, struck_at)


@pytest.mark.parametrize("fault", [{"do": "kill"}, {"do": "pause", "for_s": 2.1}, {"do": "partition", "for_s": 2}])
def test_a_twins_own_failure_costs_nothing(fault: dict[str, Any]) -> None:
    with paired_room() as (room, causes):
        room.world.wire.follows_the_radio = True
        room.strike(target="standby", **fault)
        struck_at = room.now
        room.run(1.5)
        assert not has_a_twin(room)
        room.run(2)
        assert not causes and not late_since(room, struck_at)


@pytest.mark.slow
@pytest.mark.parametrize("phase_s", [0, 0.02, 0.04])
def test_a_twin_that_a_split_leaves_with_few_nodes_and_no_wire_does_not_take_over(phase_s: float) -> None:
    with paired_room(phase_s, nodes=12, talkers=3) as (room, causes):
        split(room, nodes_with_the_leader=9, for_s=2)
        room.run(3)
        assert not causes


@pytest.mark.slow
def test_nor_does_one_if_the_split_comes_just_after_the_senders_turn() -> None:
    assert not play_story("split and wire, the leader with 9", has_a_twin=True, seed=3)["takeovers"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TW2: at first a stall looks like a power cut")
def test_one_brief_stall_of_the_leader_changes_no_ids() -> None:
    with paired_room() as (room, causes):
        room.strike(do="pause", target="gateway", for_s=0.12)
        room.run(0.5)
        assert not causes


@pytest.mark.slow
def test_gateways_that_lose_only_each_other_do_not_keep_deposing_each_other() -> None:
    with paired_room() as (room, causes):
        transmit = room.world.channel.transmit

        def apart(sender: int, *datagram: Any) -> list[Reception]:
            return [it for it in transmit(sender, *datagram) if min(sender, it[0]) < GATEWAY_ID]

        with without_a_twin(), patch.object(room.world.channel, "transmit", apart):
            room.world.wire.unplug(standby_seat(room), closes=False)
            room.run(8)
        assert len(causes) <= 1 and not late_since(room, room.now - 8)


def test_a_new_leader_does_not_count_its_twins_frames_as_live_ones() -> None:
    async def story() -> None:
        with ServedRoom([], standby_gateway=True) as room:
            await room.serve(3)
            twin = room.world.processes[standby_seat(room)].station
            monitor = Monitor("stubbed", twin.core.link, twin.recent, twin.core.alarms)
            extend = twin.recent.extend
            with patch.object(twin.recent, "extend", lambda events, now: (extend(events, now), monitor.count(events))):
                room.strike(do="kill", target="gateway")
                await room.serve(4)
            own = [frame for frame, _ in room.frames if term_of(frame.stream) == twin.core.term]
            assert monitor.totals.frames == len(own) > 0

    asyncio.run(story())


def test_a_stall_of_both_gateways_is_no_failure_of_the_leader() -> None:
    with paired_room() as (room, causes):
        room.strike(do="pause", target="standby", for_s=0.13)
        room.strike(do="pause", target="gateway", for_s=0.14)
        room.run(1)
        assert not causes


@pytest.mark.slow
@pytest.mark.parametrize("for_s", [0.3, 0.6, 0.95, 1.2, 3])
def test_nor_is_a_stall_of_the_whole_machine(for_s: float) -> None:
    with paired_room() as (room, causes):
        room.strike(do="pause", target="any", count=6, for_s=for_s)
        room.strike(do="pause", target="standby", for_s=for_s)
        room.strike(do="pause", target="gateway", for_s=for_s + 0.02)
        room.run(for_s + 3)
        assert not causes


@pytest.mark.slow
def test_nor_is_a_long_stall_of_both_gateways() -> None:
    with paired_room() as (room, causes):
        room.strike(do="pause", target="standby", for_s=3)
        room.strike(do="pause", target="gateway", for_s=3.02)
        room.run(6)
        assert not causes


@pytest.mark.slow
def test_leaders_that_keep_stalling_start_no_chain_of_takeovers() -> None:
    with paired_room() as (room, causes):
        for _ in range(16):
            room.strike(do="pause", target="gateway", for_s=0.12)
            room.run(0.53)
        assert len(causes) <= 1


@pytest.mark.parametrize("order", ["mute", "close"])
@pytest.mark.parametrize("cause", ["ended", "silent", "handed over"])
@pytest.mark.slow
def test_a_stop_that_only_the_leader_was_told_holds_through_a_takeover(cause: str, order: str) -> None:
    with paired_room() as (room, causes):
        staff, leader = listening_from_boot(room), room.world.faults.observer.gateway
        room.run(1.5)
        staff.reaches = lambda seat: seat == leader
        room.strike(do="partition", target="gateway", one_way=True, for_s=1)  # so that no node can pass it on
        getattr(staff, order)()
        stopped_at, staff.is_connected = room.now, False
        room.run(0.001)
        FAILURES[cause](room)
        room.run(3)
        assert causes and room.gateway.listening.state.stop is not None
        assert max(frame.captured_at + SLOT_S for frame, _ in room.frames) < stopped_at


def test_a_client_resumes_at_the_new_leader_from_its_memory() -> None:
    async def story() -> None:
        readers = [Reader(only_from=False), Reader(only_from=True)]
        with ServedRoom(readers, standby_gateway=True) as room:
            await room.serve(3)
            room.strike(do="pause", target="archive", count=3, for_s=1)
            room.strike(do="kill", target="gateway")
            await room.serve(0.25)
            published = {(frame.stream, frame.seq) for frame, at in room.frames if at < room.now - 0.02}
            for reader in readers:
                assert {(it.stream, it.seq) for it in reader.got if isinstance(it, Frame)} >= published
            await room.serve(3)
            for reader in readers:
                reader.leave()
                assert not reader.late_takeovers()
                assert {(it.stream, it.seq) for it in reader.got if isinstance(it, Saved)} >= published

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, 189, 766, 1080, 1107, 2116])
def test_explored_twins_keep_every_promise(seed: int) -> None:
    assert not play(twins.draw(seed)).broken


def test_a_twin_stays_ready_between_meetings() -> None:
    with paired_room() as (room, causes):
        listening_from_boot(room).close()
        for _ in range(40):
            room.run(0.1)
            assert has_a_twin(room)
        room.strike(do="kill", target="gateway")
        room.run(0.5)
        assert causes == ["silent"]


@pytest.mark.slow
def test_a_twin_does_not_read_again_the_pages_that_its_leader_has_read_back() -> None:
    with paired_room(nodes=4, talkers=1) as (room, _):
        room.run(2 * PAGE_S)
        room.strike(do="kill", target="gateway")
        with patch.object(scrub, "mend", wraps=scrub.mend) as mend:
            room.run(2)
        read = {call.args[1] for call in mend.call_args_list if call.kwargs["deep"]}
        assert math.inf > room.gateway.all_offered_since and page_of(STARTED_AT) < min(read)
