"""The heavy roles follow the hardware, in whole rooms on virtual time."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest

from micmesh.events import Frame, Saved
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.scenario import Wifi, parse
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.fitness import Hardware, Standing, tiers
from tests.node.toy_room import ToyRoom

pytestmark = pytest.mark.virtual

WIRED = {0, 1, 2}


def boards(wired: int = 3, **keys: Any) -> StubbedRoom:
    return StubbedRoom(9, wifi=Wifi(wired_nodes=wired, unicast_up_to=1), slow_nodes=1.0, **keys)


def keepers(room: StubbedRoom) -> set[int]:
    assert room.gateway._leader
    return {*room.gateway._leader._keepers.keepers}


def heavy_roles(room: StubbedRoom) -> set[int | None]:
    node = room.node(max(it for it in room.world.processes if it < 100))
    plan = node._plans.newest
    heads = [group.head for group in plan.published] if plan else []
    return {plan and plan.coordinator, node._time.master, *keepers(room), *(heads or [None])}


def run_until(room: StubbedRoom, done: Callable[[], bool], within_s: float) -> None:
    deadline = room.now + within_s
    while not done():
        assert room.now < deadline
        room.run(0.5)


def is_on_time_and_saved(room: StubbedRoom, since: float) -> bool:
    saved = {(it.stream, it.seq) for it, _ in room.notices if isinstance(it, Saved)}
    frames = [it for it, _ in room.frames if since < it.captured_at < room.now - 3]
    is_whole = len(frames) > 25 * (room.now - 3 - since) and all((it.stream, it.seq) in saved for it in frames)
    return is_whole and sum(it.late or it.lost for it in frames) < 0.05 * len(frames)


def test_speed_counts_before_the_link_and_the_link_before_the_power() -> None:
    alike = [Hardware(), Hardware(slowness=2.5)]
    worse = [Hardware(on_battery=True), Hardware(on_wifi=True), Hardware(1, True, True), Hardware(slowness=10)]
    handicaps = dict(enumerate(it.handicap for it in alike + worse))
    assert tiers(handicaps, handicaps) == {0: 0, 1: 0, 2: 1, 3: 2, 4: 3, 5: 4}


def test_a_fitter_node_that_keeps_rebooting_soon_moves_no_office() -> None:
    standing, gave_way = Standing(), []
    standing.hardware = Hardware(on_wifi=True)
    for back_s in range(0, 600, 20):
        standing.hear(0, back_s)
        gave_way.append(standing.should_give_way(0, back_s + 15))
        standing.hear(standing.hardware.handicap, back_s + 15)
    assert gave_way == [True] * 2 + [False] * 28


@pytest.mark.slow
def test_slow_boards_go_on_without_the_wired_nodes_and_give_every_role_back() -> None:
    with boards() as room:
        room.run(4)
        assert heavy_roles(room) == WIRED
        killed_at = room.now
        for node in WIRED:
            room.strike(do="kill", target=node, for_s=8)
        room.run(8)
        run_until(room, lambda: heavy_roles(room) == WIRED, within_s=90)
        assert is_on_time_and_saved(room, killed_at)
        assert room.recovery_s(killed_at + 8) < 8


@pytest.mark.slow
def test_slow_boards_alone_find_a_new_talker_under_one_coordinator() -> None:
    with boards(wired=0) as room:
        room.run(5)
        first, since = room.node(0)._plans.newest, room.now
        room.cast.append(room.cast[0])
        room.run(20)
        last = room.node(0)._plans.newest
        assert first and last and last.coordinator == first.coordinator
        assert len(last.published) == len(last.senders) == 3 and not last.filterers
        assert is_on_time_and_saved(room, since)


@pytest.mark.slow
def test_roles_leave_nodes_that_lose_their_cables_for_ones_that_have_them() -> None:
    with StubbedRoom(9) as room:
        room.run(2)
        for node in range(6):
            room.node(node).standing.hardware = Hardware(on_wifi=True)
        run_until(room, lambda: heavy_roles(room) == {6, 7, 8}, within_s=150)


def test_keepers_are_on_four_machines_though_one_machine_has_most_of_the_nodes() -> None:
    machines = [1] * 6 + [2, 3, 4]
    with StubbedRoom(9) as room:
        for node, machine in enumerate(machines):
            room.node(node).standing.hardware = Hardware(machine=machine, on_wifi=machine > 1)
        room.run(1)
        run_until(room, lambda: sorted(machines[it] for it in keepers(room)) == [1, 2, 3, 4], within_s=30)


@pytest.mark.slow
def test_nodes_without_microphones_filter_and_cover_for_each_other() -> None:
    toy = ToyRoom(16)
    for from_s in range(0, 16, 4):
        toy.talk(from_s, from_s + 2, (1, 1))
        toy.talk(from_s + 2, from_s + 4, (5, 3))

    class Sound:
        def recorded(self, node: int, start: int, stop: int) -> Any:
            return toy.sound[node - 3][None].take(np.arange(start, stop), axis=1, mode="wrap").astype(np.float32)

    keys = {"nodes": len(toy.sound) + 3, "nodes_without_microphone": 3}
    scenario = parse({"room": [keys], "duration_s": 16, "fault": [{"at_s": 12, "target": "head"}]})
    frames = list[Frame]()
    rig = VirtualRoom(
        scenario,
        scenario.rooms[0],
        lambda boot: Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files, boot.hardware),
        lambda node, clock: SoundCard(LabMicrophone(Sound(), node, clock, scenario.duration_s)),
        lambda event, _: frames.append(event) if isinstance(event, Frame) else None,
    )
    rig.world.run_until(11.9)
    node = rig.world.processes[3].station
    assert isinstance(node, Node) and (plan := node._plans.newest) and {*plan.pair} < WIRED and len(plan.pair) == 2
    rig.run()
    assert all(WIRED.isdisjoint(it.nodes) for it in frames)
    last = [it for it in frames if it.captured_at > STARTED_AT + 12]
    assert np.mean([it.degraded for it in last]) < 0.15 and any(len(it.nodes) > 1 for it in last)
