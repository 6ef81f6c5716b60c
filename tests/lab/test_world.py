"""The virtual world gives stations what real devices would, and faults do what they say."""

import math
import time
from collections.abc import Sequence
from itertools import count, pairwise
from typing import Literal

import pytest

from micmesh.lab.emulation.equipment import Boot
from micmesh.lab.emulation.slow_nodes import SlowStation
from micmesh.lab.scenario import Fault, Radio, Room, Scenario
from micmesh.lab.simulator.world import World
from micmesh.protocol.station import Append, Arrival, Effect, Input, Send, Synced, Tune


class Chatter:
    """Node 0 sends and writes ten times a second. Node 1 listens urgently, and node 2 lazily."""

    def __init__(self, boot: Boot) -> None:
        self.boot = boot
        self.wake_at_s = -math.inf if boot.me == 0 else math.inf
        self.steps: list[tuple[float, Sequence[Input]]] = []

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        self.steps.append((now_s, inputs))
        if self.boot.me:
            return [Tune(frozenset({7}), frozenset({7} if self.boot.me == 1 else ()))]
        if now_s < self.wake_at_s:
            return []
        self.wake_at_s = now_s + 0.1
        return [Send(7, self.boot.random.randbytes(1000)), Append("log", bytes(100), len(self.steps))]

    def waits_s(self) -> list[float]:
        return [now_s - each.at_s for now_s, inputs in self.steps for each in inputs if isinstance(each, Arrival)]


def world_of(*faults: Fault, seed: int = 1) -> World:
    return World(Scenario(seed, radio=Radio(loss=0), faults=faults), Room(nodes=3), Chatter, gateway=False)


def chatter(world: World, me: int) -> Chatter:
    station = world.processes[me].station
    assert isinstance(station, Chatter)
    return station


def test_a_seed_fixes_everything() -> None:
    def history(seed: int) -> object:
        world = world_of(Fault(1, "kill", "any", for_s=1), seed=seed)
        world.run_until(5)
        return [chatter(world, me).steps for me in range(3)]

    assert history(1) == history(1) != history(2)


def test_urgent_topics_wake_a_station_and_lazy_ones_wait() -> None:
    world = world_of()
    world.run_until(7)
    assert len(chatter(world, 1).waits_s()) > 95
    assert all(-0.0001 < wait_s < 0.0011 for wait_s in chatter(world, 1).waits_s())
    assert len(chatter(world, 2).waits_s()) > 85
    assert len(chatter(world, 2).steps) <= 11


def test_a_slow_node_takes_ten_times_its_cpu_time_over_each_step(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(time, "thread_time", count(0, 0.03).__next__)  # every step seems to take 30 ms
    world = World(Scenario(radio=Radio(loss=0)), Room(nodes=2, slow_nodes=1), Chatter, gateway=False)
    sent_s: list[float] = []
    world.before_effect.append(lambda _, effect: sent_s.append(world.now_s) if isinstance(effect, Send) else None)
    world.run_until(3)
    assert -2.7 <= sent_s[0] <= -2.6
    assert [later - earlier for earlier, later in pairwise(sent_s)] == pytest.approx([0.3] * 18)

    slept_s: list[float] = []
    SlowStation(chatter(world, 0), slept_s.append).step(0, [])
    assert slept_s == pytest.approx([0.27])


def test_a_paused_station_wakes_to_a_buffer_that_overflowed() -> None:
    world = world_of(Fault(0, "pause", 1, for_s=60))
    world.run_until(60)
    waits_s = [wait_s for wait_s in chatter(world, 1).waits_s() if wait_s > 0.01]
    assert len(waits_s) == 200
    assert min(waits_s) > 39  # the newest were dropped


@pytest.mark.parametrize(("disk", "seconds_kept"), [("kept", 33), ("old", 13), ("empty", 0)])
def test_a_killed_station_restarts_with_the_disk_that_the_fault_names(
    disk: Literal["kept", "old", "empty"], seconds_kept: int
) -> None:
    world = world_of(Fault(30, "kill", 0, for_s=5, disk=disk))
    world.run_until(34)
    assert 0 not in world.processes
    world.run_until(36)
    assert len(chatter(world, 0).boot.files.get("log", b"")) == pytest.approx(1000 * seconds_kept, abs=100)


def test_a_kill_tears_the_write_in_progress() -> None:
    world = world_of()
    world.disks[0].mean_sync_s = 1000
    world.run_until(0)
    world.strike(Fault(target=0))
    world.run_until(10_000)
    assert 0 < len(world.disks[0].files["log"]) < 100


def test_a_hook_can_kill_a_station_between_two_effects() -> None:
    def before_the_first_write(me: int, effect: Effect) -> None:
        if isinstance(effect, Append):
            world.strike(Fault(target=me))

    world = world_of()
    world.before_effect.append(before_the_first_write)
    world.run_until(1)
    assert [offered for _, offered, *_ in world.channel.read_meter()] == [1028]
    assert world.disks[0].files == {}


def test_a_full_disk_says_so() -> None:
    world = world_of()
    world.disks[0].capacity_bytes = 250
    world.run_until(0)
    results = [each.ok for _, inputs in chatter(world, 0).steps for each in inputs if isinstance(each, Synced)]
    assert results[:4] == [True, True, False, False]


def test_a_station_stays_down_until_the_last_fault_on_it_ends() -> None:
    world = world_of(Fault(1, "kill", 1, for_s=2), Fault(2, "kill", 1, for_s=3), Fault(4, "pause", 1, for_s=3))
    world.run_until(4.9)
    assert 1 not in world.processes
    world.run_until(6.9)
    assert chatter(world, 1).steps == []
    world.run_until(7.1)
    assert chatter(world, 1).steps


def test_a_restart_lets_a_station_leave_by_itself_and_ends_one_that_stays() -> None:
    class Stayer(Chatter):
        was_told = False

        def terminate(self) -> None:
            self.was_told = True

    scenario = Scenario(faults=(Fault(1, "restart", 0), Fault(1, "restart", 1)))
    world = World(scenario, Room(nodes=3), lambda boot: (Stayer if boot.me else Chatter)(boot), gateway=False)
    world.run_until(2.9)
    stayer = chatter(world, 1)
    assert 0 not in world.processes
    assert isinstance(stayer, Stayer)
    assert stayer.was_told
    world.run_until(3.1)
    assert 0 in world.processes
    assert chatter(world, 1) is not stayer
