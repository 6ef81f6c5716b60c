"""Rooms that share a machine find a step that it can carry, and stay there."""

import os
from itertools import groupby
from pathlib import Path

import numpy as np
import pytest

from micmesh.devices import hardware
from micmesh.devices.hardware import ProcessorTimes, load_between
from micmesh.node.coordinator.head_choice import HeadChoice
from micmesh.node.coordinator.lateness import Lateness, LatenessGauge
from micmesh.node.coordinator.load_shedding import LoadShedder, Step
from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.grouping import Limits
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Overloaded, OverloadLevel, Sketches
from micmesh.protocol.messages.groups import Hardship, Shortage
from micmesh.protocol.plan import Group, Plan

PLAN = Plan(1, 0, 0, (Group(1, 0, (1, 2), 1),), pair=(1,))
COSTS = dict(zip(Step, (1.0, 0.95, 0.75, 0.68, 0.56, 0.5), strict=True))  # not quite what the controller supposes
TICK_S = 0.25


class Machine:
    """Its nodes wait as in a queue. `share` is of the processor time that its rooms need with nothing shed."""

    def __init__(self, share: float, rooms: int = 10, is_load_known: bool = True) -> None:
        self.share, self.now_s = share, 0.0
        self.rooms = [LoadShedder(HeadChoice("2", None, 0), 0) for _ in range(rooms)]
        self.changes_s: list[list[float]] = [[] for _ in self.rooms]
        self.overloaded_s = 0.0
        self._is_load_known = is_load_known
        self._random = np.random.default_rng(0)

    def play(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now_s += TICK_S
            demand = float(np.mean([COSTS[room.step] for room in self.rooms])) / self.share
            self.overloaded_s += TICK_S * (demand > 1)
            late_s = 0.002 * demand / max(1 - demand, 0.01)
            for room, changes_s in zip(self.rooms, self.changes_s, strict=True):
                noise = self._random.uniform(0.7, 1.3)
                room.lateness = Lateness(late_s * noise, min(late_s, 0.025 * demand) * noise / 2, True)
                room.load = min(demand + self._random.uniform(-0.02, 0.02), 1) * self._is_load_known
                before = room.step
                room.update(PLAN, self.now_s)
                changes_s += [self.now_s] * (room.step != before)

    @property
    def steps(self) -> set[Step]:
        return {room.step for room in self.rooms}


@pytest.mark.parametrize("share", [0.6, 0.7, 0.8, 0.9, 1.0, 1.1])
def test_the_rooms_of_a_machine_settle_on_like_steps_that_it_can_carry(share: float) -> None:
    machine = Machine(share)
    machine.play(60)
    machine.overloaded_s = 0
    machine.play(600)
    assert max(machine.steps) - min(machine.steps) <= 1 and Step.FLOOR not in machine.steps
    assert np.mean([COSTS[room.step] for room in machine.rooms]) / share > 0.7, "it sheds more than it must"
    assert machine.overloaded_s < 0.03 * 600
    assert max(sum(at_s > 60 for at_s in changes_s) for changes_s in machine.changes_s) <= 10


@pytest.mark.parametrize("is_load_known", [True, False])
def test_all_the_work_is_back_within_seconds_of_a_shortage_and_in_one_leap(is_load_known: bool) -> None:
    machine = Machine(0.6, is_load_known=is_load_known)
    machine.play(60)
    assert machine.steps == {Step.SMALL}
    machine.share = 2.0
    machine.play(20)
    assert machine.steps == {Step.FULL} and not machine.rooms[0].shortage
    assert sum(at_s > 60 for at_s in machine.changes_s[0]) <= 2


def test_a_room_that_is_starved_again_whenever_it_stops_saving_work_tries_ever_less_often() -> None:
    room, tries_s = LoadShedder(HeadChoice("2", None, 0), 0), []
    for now_s in np.arange(0, 240, TICK_S).tolist():
        room.lateness = Lateness(0.005, 0.005) if room.shortage else Lateness(0.02, 0.015)
        room.update(PLAN, now_s)
        tries_s += [now_s] * (not room.shortage)
    assert np.diff([0, *tries_s]) == pytest.approx([4, 16, 64, 64, 64], abs=0.5)


def test_a_room_filters_again_within_25_s_however_often_it_has_relapsed() -> None:
    room, tries_s = LoadShedder(HeadChoice("2", None, 0), 0), []
    for now_s in np.arange(0, 200, TICK_S).tolist():
        room.lateness = Lateness(0.005, 0.005) if room.step is Step.FLOOR else Lateness(0.05, 0.05)
        room.update(PLAN, now_s)
        tries_s += [now_s] * (room.step is not Step.FLOOR)
    assert 19 < np.diff([*tries_s, 200]).max() < 21  # and a report tells of the last 3 s


def test_a_room_that_has_often_relapsed_is_soon_back_once_its_machine_is_idle() -> None:
    room = LoadShedder(HeadChoice("2", None, 0), 0)
    for now_s in np.arange(0, 170, TICK_S).tolist():
        room.lateness = Lateness(0.005, 0.005) if room.shortage or now_s > 150 else Lateness(0.02, 0.015)
        room.load = 0.2 * (now_s > 150)
        room.update(PLAN, now_s)
    assert not room.shortage


@pytest.mark.parametrize(("spares_ms", "limits"), [(40, Limits(2)), (200, Limits(1, 8))])
def test_late_spares_do_not_stop_punctual_senders_and_the_shortage_ends_with_their_lateness(spares_ms, limits) -> None:
    room, members, gauge = LoadShedder(HeadChoice("2", None, 0), 0), Membership(0), LatenessGauge()
    for now_s in np.arange(0, 40, TICK_S).tolist():
        for node in range(9):
            late_ms = 0 if now_s >= 30 else spares_ms if node > 2 else 8
            members.note(Heard(node, Sketches(0, (b"",), 0, 0, 0, late_ms=late_ms), now_s))
        room.lateness = gauge.read(members, range(3), 0.0, now_s)
        room.update(PLAN, now_s)
        if now_s < 30:
            assert room.shortage == Shortage.STARVED
        if 15 < now_s < 30:
            assert room.limits == limits
        assert now_s < 36 or (room.shortage, room.limits) == (Shortage.NONE, Limits(2))


@pytest.mark.parametrize("shares_the_machine", [True, False])
def test_a_room_that_is_only_woken_late_sheds_nothing_and_says_why(shares_the_machine: bool) -> None:
    room = LoadShedder(HeadChoice("2", None, 0), 0)
    room.lateness, room.load, room.shares_the_machine = Lateness(0.03, 0.025), 0.3, shares_the_machine
    for now_s in range(60):
        room.note(Heard(1, Overloaded(OverloadLevel.LOSING_FRAMES), now_s))
        room.update(PLAN, now_s)
    expected = (Step.FULL, Hardship.WOKEN_LATE) if shares_the_machine else (Step.SMALL, Hardship.FEWER_SENDERS)
    assert (room.step, room.hardship(60)) == expected


def steps_on_a_stolen_machine(used: float, stolen: float) -> list[Step]:
    """Its nodes are very late, and its heads lose frames. `used` is the share of its time that the full step takes."""
    room, steps = LoadShedder(HeadChoice("2", None, 0), 0), []
    for now_s in np.arange(0, 90, TICK_S).tolist():
        idle = max(1 - stolen - used * COSTS[room.step], 0)
        room.load = load_between(ProcessorTimes(0, 0, 0), ProcessorTimes(1, idle, stolen))
        room.lateness = Lateness(0.06, 0.05, True)
        room.note(Heard(1, Overloaded(OverloadLevel.LOSING_FRAMES), now_s))
        room.update(PLAN, now_s)
        steps.append(room.step)
    return steps


@pytest.mark.parametrize(("used", "stolen"), [(0.55, 0.25), (0.4, 0.45), (0.65, 0.0)])
def test_a_late_room_keeps_its_second_head_while_its_machine_has_time_to_spare(used: float, stolen: float) -> None:
    assert max(steps_on_a_stolen_machine(used, stolen)) is Step.THRIFTY


def test_a_machine_that_is_left_too_little_by_its_host_sheds_no_more_than_it_must() -> None:
    assert steps_on_a_stolen_machine(0.67, 0.25)[-1] is Step.ONE_HEAD


@pytest.mark.parametrize(("used", "stolen"), [(1.8, 0.0), (1.35, 0.25), (0.55, 0.7)])
def test_a_machine_with_no_idle_time_sheds_whoever_has_taken_it(used: float, stolen: float) -> None:
    steps = steps_on_a_stolen_machine(used, stolen)
    assert steps[round(5 / TICK_S)] >= Step.SMALL and Step.FLOOR in steps


def test_a_stalled_room_that_has_shed_for_a_burst_climbs_back_to_two_heads_and_stays() -> None:
    room, steps = LoadShedder(HeadChoice("2", PLAN, 0), 0, Shortage.STARVED, PLAN), []
    for now_s in np.arange(0, 90, TICK_S).tolist():
        room.load = (0.45 if now_s % 6 < 3 else 0.6) * COSTS[room.step]
        room.lateness = Lateness(0.06, 0.05, True)
        room.note(Heard(1, Overloaded(OverloadLevel.SLOW), now_s))
        room.update(PLAN, now_s)
        steps.append(room.step)
    assert [step for step, _ in groupby(steps)] == [Step.SMALL, Step.THRIFTY]


def test_the_kernels_count_of_stolen_time_is_read(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    ticks = os.sysconf("SC_CLK_TCK")
    rows = [f"cpu{number} 1 2 3 {4 * ticks} {ticks} 6 7 {8 * ticks} 9 10" for number in os.sched_getaffinity(0)]
    (stat := tmp_path / "stat").write_text("\n".join(["cpu  1 1 1 1 1 1 1 1 1 1", *rows, "intr 5"]))
    monkeypatch.setattr(hardware, "_TIMES", stat)
    assert hardware.read_times()[1:] == pytest.approx((5, 8))


def test_a_starved_room_that_has_settled_finds_time_for_a_second_look() -> None:
    machine = Machine(0.7)
    machine.play(3)
    assert not machine.rooms[0].has_time_to_spare
    machine.play(20)
    assert machine.rooms[0].shortage and machine.rooms[0].has_time_to_spare
    machine.share = 0.6
    machine.play(20)
    assert not machine.rooms[0].has_time_to_spare


def test_a_room_whose_head_has_taken_it_down_is_starved_once_its_nodes_are_late_too() -> None:
    room = LoadShedder(HeadChoice("2", None, 0), 0)
    room.note(Heard(1, Overloaded(OverloadLevel.RESTING), 2))
    room.update(PLAN, 2)
    assert (room.step, room.shortage) == (Step.SMALL, Shortage.NONE)
    room.lateness = Lateness(0.03, 0.01)
    room.update(PLAN, 3)
    assert (room.step, room.shortage) == (Step.SMALL, Shortage.STARVED)


def test_a_room_on_a_machine_that_seems_full_climbs_a_step_at_a_time() -> None:
    room, steps = LoadShedder(HeadChoice("2", PLAN, 0), 0, Shortage.STARVED, PLAN), []
    room.load = 1.0
    for now_s in range(20):
        room.update(PLAN, now_s)
        steps.append(room.step)
    assert [*dict.fromkeys(steps)] == [Step(it) for it in range(Step.SMALL, -1, -1)]


def test_a_burst_just_after_a_climb_does_not_keep_a_room_on_the_floor() -> None:
    room, floor_s = LoadShedder(HeadChoice("2", PLAN, 0), 0, Shortage.STARVED, PLAN), []
    for now_s in np.arange(0, 40, TICK_S).tolist():
        room.lateness = Lateness(0.08, 0.08) if 6 < now_s < 15 else Lateness()
        room.update(PLAN, now_s)
        floor_s += [now_s] * (room.step is Step.FLOOR)
    assert 15 < max(floor_s) < 20


@pytest.mark.parametrize(("late_from_s", "step"), [(4, Step.SMALL), (30, Step.THRIFTY)])
def test_a_late_room_on_a_full_machine_leaps_down_at_once_only_while_its_groups_are_new(late_from_s, step) -> None:
    room = LoadShedder(HeadChoice("2", None, 0), 0)
    room.load = 0.93
    for now_s in range(late_from_s + 1):
        room.lateness = Lateness(0.03, 0.01) if now_s == late_from_s else Lateness()
        room.update(PLAN if now_s >= 2 else Plan(1, 0, 0, ()), now_s)
    assert room.step is step


def test_a_new_coordinator_goes_on_from_the_same_step() -> None:
    assert LoadShedder(HeadChoice("2", PLAN, 0), 0, Shortage.STARVED, PLAN).limits == Limits(1, 8)
