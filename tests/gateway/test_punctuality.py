"""A fallback leaves soon enough to be on time at the client, and a starved gateway steps seldom."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Saved
from micmesh.gateway.api.catch_up import CatchUp
from micmesh.gateway.looks import starved_rest_s
from micmesh.gateway.punctuality import STARVED_FALLBACK_AGE_S, Punctuality
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.messages import Frame
from micmesh.protocol.starvation import Starvation
from micmesh.protocol.timing import DEADLINE_S
from tests.gateway.test_catch_up import ON_TIME


@pytest.mark.slow
@pytest.mark.parametrize(("way_s", "is_starved"), [(0.002, False), (0.021, False), (0.027, True)])
def test_the_fallback_for_a_single_lost_frame_is_on_time_at_a_client_that_is_so_far_away(way_s, is_starved):
    with StubbedRoom(nodes=6, talkers=1, loss=0) as room:
        room.run(3)
        if is_starved:
            room.enter_context(patch.object(Starvation, "is_room_starved", True))
        room.gateway.link.open = room.gateway.link.open_in_full
        room.gateway.link.passes_over = lambda message, _: isinstance(message, Frame) and message.slot % 8 == 0
        room.gateway.punctuality.note_round_trip("client", 2 * way_s, room.now)
        since = room.now
        room.run(3)
    ages_s = [it.emitted_at - it.captured_at for it, _ in room.frames if it.degraded and it.captured_at > since]
    assert len(ages_s) >= 4
    assert all(DEADLINE_S - 0.02 < age_s + way_s < DEADLINE_S for age_s in ages_s)


def test_a_steady_gateway_does_its_chores_in_every_second_slot_and_is_on_time():
    with StubbedRoom(nodes=6, talkers=3, loss=0) as room:
        room.run(4)
        leader, first = room.gateway._leader, len(room.frames)
        with patch.object(leader, "step", wraps=leader.step) as whole_steps:
            room.run(50 * SLOT_S)
    assert 25 <= whole_steps.call_count < 45 and len(room.frames) - first >= 3 * 49
    assert not any(frame.late or frame.degraded for frame, _ in room.frames[first:])


@pytest.mark.slow
def test_a_steady_gateway_publishes_each_slot_at_once_and_stores_twice_a_second():
    with StubbedRoom(nodes=10, talkers=4, loss=0) as room:
        room.run(5)
        since = room.now
        room.run(5)
    assert len({at for _, at in room.frames if at > since}) < 1.2 * 5 / SLOT_S
    saves = [(it, at) for it, at in room.notices if isinstance(it, Saved) and at > since]
    assert 8 <= len({at for _, at in saves}) <= 14
    emitted_at = {it.digest: it.emitted_at for it, _ in room.frames}
    assert max(at - emitted_at[it.digest] for it, at in saves) < 1


def test_a_far_client_does_not_degrade_the_frames_of_a_near_one():
    punctuality = Punctuality()
    punctuality.note_round_trip("far", 0.04, 0)
    assert punctuality.margin_s == pytest.approx(0.016)
    punctuality.note_round_trip("near", 0.002, 0)
    assert punctuality.margin_s == 0
    punctuality.forget("near")
    assert punctuality.margin_s == pytest.approx(0.016)


def test_the_way_to_a_client_is_timed_with_one_ping_at_a_time(monkeypatch):
    async def story():
        catch_up = CatchUp(socket := AsyncMock(), trips_s.append)
        for clock[0] in (1.0, 1.02):
            await catch_up.before(ON_TIME)
        (ping,) = socket.ping.call_args_list
        catch_up.on_pong(*ping.args)

    clock, trips_s = [0.0], []
    monkeypatch.setattr("micmesh.gateway.api.catch_up.time", type("Clock", (), {"monotonic": lambda: clock[0]}))
    asyncio.run(story())
    assert trips_s == [pytest.approx(0.02)]


def test_a_starved_gateway_steps_four_times_a_slot_and_once_just_as_a_fallback_is_due():
    steps_s = [1000 * SLOT_S]
    while steps_s[-1] < 1010 * SLOT_S:
        steps_s.append(steps_s[-1] + starved_rest_s(steps_s[-1], STARVED_FALLBACK_AGE_S))
    assert len(steps_s) == pytest.approx(41, abs=1)
    due_s = frame_start_s(1001) + STARVED_FALLBACK_AGE_S
    assert any(0 < at_s - due_s < 0.002 for at_s in steps_s)


@pytest.mark.parametrize(("late_s", "one_in", "margin_s"), [(0.012, 2, 0.012), (0.012, 20, 0), (0.08, 5, 0)])
def test_frames_are_given_up_sooner_for_oversleeps_that_are_common_and_short(late_s, one_in, margin_s):
    punctuality = Punctuality()
    for wake in range(200):
        punctuality.note(wake / 50, wake / 50 + (0 if wake % one_in else late_s))
    assert punctuality.oversleep_s == pytest.approx(margin_s)
