"""Faults find the nodes that their targets name."""

import numpy as np

from micmesh.events import Frame, Saved, to_audio
from micmesh.lab.emulation.faults import PROXIES, fault_schedule
from micmesh.lab.emulation.targets import RoleObserver
from micmesh.lab.scenario import Fault, parse

EVERYONE = range(10)
PLAN = {"epoch": 5, "coordinator": 9, "groups": {"1": [0, 1], "2": [2, 3, 4]}, "heads": {"1": 1, "2": 3}}


def observer_of(*levels: tuple[float, float]) -> RoleObserver:
    observer = RoleObserver()
    for node in EVERYONE:
        observer.see_plan(node, PLAN)
    for seq, pair in enumerate(levels):
        for stream, level in zip("12", pair, strict=True):
            audio = to_audio(np.full(1024, level))
            observer.see_event(Frame("a", stream, seq, 5, (0,), (), 0, False, False, 1024, "", seq, seq, audio))
            observer.see_event(Saved("a", stream, seq, "", (int(stream) + 4, 7 + seq % 2)))
    return observer


def aim(observer: RoleObserver, fault: Fault, running: range = EVERYONE) -> tuple[list[int], str | None]:
    return observer.aim(fault, running, np.random.default_rng(1))


def test_roles_belong_to_the_stream_that_is_loudest_just_then() -> None:
    observer = observer_of(*[(0.9, 0.0)] * 20, *[(0.1, 0.2)] * 10)
    assert aim(observer, Fault(target="head")) == ([3], "2")
    assert aim(observer, Fault(target="head", count=2)) == ([3, 1], "2")
    assert aim(observer, Fault(target="group")) == ([2, 3, 4], "2")
    assert aim(observer, Fault(target="keepers")) == ([6], "2")
    assert aim(observer, Fault(target="keepers", count=2)) == ([6, 8], "2")


def test_in_silence_whoever_spoke_last_is_loudest() -> None:
    assert aim(observer_of((0.9, 0.0), (0.0, 0.1), *[(0.0, 0.0)] * 20), Fault(target="head")) == ([3], "2")


def test_the_coordinator_is_the_one_that_most_nodes_follow() -> None:
    observer = observer_of()
    observer.see_plan(0, PLAN | {"epoch": 6, "coordinator": 0})
    assert aim(observer, Fault(target="coordinator")) == ([9], None)


def test_chance_picks_only_among_running_nodes() -> None:
    half, _ = aim(RoleObserver(), Fault(target="half"), range(4, 10))
    assert len(set(half) & set(range(4, 10))) == 3
    assert aim(RoleObserver(), Fault(target="any", count=5), range(2)) == ([0, 1], None)


def test_a_role_that_nobody_has_yet_strikes_nobody() -> None:
    assert aim(RoleObserver(), Fault(target="head")) == ([], None)


def test_a_timetable_covers_copies_and_repeats_and_keeps_the_archive_apart() -> None:
    faults = [{"at_s": 30, "every_s": 40, "room": "a"}, {"at_s": 5, "target": "archive"}]
    scenario = parse({"room": [{"name": "a", "copies": 2}, {"name": "b"}], "fault": faults})
    times_s = {room: [at_s for at_s, _ in fault_schedule(scenario, room)] for room in ("a-2", "b", None)}
    assert times_s == {"a-2": [30, 70, 110], "b": [], None: [5]}


def test_a_proxys_fault_is_no_rooms_and_not_the_archives() -> None:
    scenario = parse({"fault": [{"at_s": 5, "target": "proxy"}]})
    assert [len(fault_schedule(scenario, place)) for place in ("aspen", None, PROXIES)] == [0, 0, 1]
    assert aim(RoleObserver(), Fault(target="proxy"), range(1, 3)) == ([1], None)


def test_the_standby_is_whichever_gateway_does_not_lead() -> None:
    observer = RoleObserver()
    first, second = observer.gateway, aim(observer, Fault(target="standby"))[0][0]
    observer.gateway = second
    assert first != second
    assert aim(observer, Fault(target="standby")) == ([first], None)


def test_the_time_master_is_the_running_one_that_most_nodes_follow() -> None:
    observer = RoleObserver()
    for node in EVERYONE:
        observer.see_clock(node, {"master": 9 if node > 2 else 1})
    assert aim(observer, Fault(target="time_master")) == ([9], None)
    assert aim(observer, Fault(target="time_master"), range(9)) == ([1], None)
