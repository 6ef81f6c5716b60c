"""Room time, held against the true clock while masters die, sleep and meet, and the radio misbehaves."""

import math
from functools import cache, partial
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.playout.stream import MOST_DRIFT
from micmesh.lab.emulation.channel import Partition
from micmesh.lab.scenario import Radio
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.timesync import room_clock, timekeeper
from micmesh.protocol.timesync.clock import CountClock
from micmesh.protocol.timesync.follower import TOLERANCE_S, Follower
from micmesh.protocol.timesync.kalman import MinDelayKalman
from micmesh.protocol.timesync.master import Claim
from tests.protocol.bare_link import BareLink
from tests.protocol.clock_room import READING_S, ClockRoom

pytestmark = pytest.mark.virtual

NODES = list(range(8))


def settled_room(seed: int) -> ClockRoom:
    room = ClockRoom(seed)
    room.run_to(20)
    assert room.masters() == {0}
    return room


def assert_in_step(
    room: ClockRoom,
    from_s: float,
    stations: list[int],
    within_s: float = 60e-6,
    steps_at_boot: dict[int, int] | None = None,
) -> None:
    """No station has moved against the others, and none has stepped, either alone or with all the rest."""
    assert np.ptp(room.errors_s(from_s, room.now_s, stations), axis=1).max() < within_s
    for station in stations:
        life = room.lives[station]
        gained_s = np.diff([room_s for at_s, room_s in life.readings.items() if at_s >= from_s]) - READING_S
        assert life.keeper.generation == (steps_at_boot or {}).get(station, 0)
        assert np.ptp(gained_s) < within_s / 2


def assert_agreed(room: ClockRoom, within_s: float = 1e-3) -> None:
    assert len(room.masters()) == 1
    assert np.abs(room.errors_s(room.now_s - 1, room.now_s, list(room.lives))).max() < within_s


@pytest.mark.slow
def test_a_room_is_in_step_from_its_first_sound() -> None:
    room = ClockRoom(seed=1)
    room.run_to(60)
    assert all(min(life.readings) <= -1.5 for life in room.lives.values())
    assert_in_step(room, 0, NODES, within_s=200e-6)
    assert max(room.errors_s(from_s, from_s + 20).std(axis=1).max() for from_s in (20, 40)) < 15e-6
    assert room.rate_error_ppm(30, 60) < 1.5
    assert_agreed(room, within_s=0.5e-3)
    assert room.kbps(1, 2) < 150
    assert room.kbps(30, 60) < 50


@pytest.mark.slow
@pytest.mark.parametrize(
    ("radio", "lateness_s"),
    [
        (Radio(jitter_ms=0), 0),
        (Radio(jitter_ms=10), 0),
        (Radio(loss=0.25), 0),
        (Radio(delay_ms=40), 0),
        (Radio(), 2e-4),
    ],
)
def test_other_radios_and_a_slow_sender_cost_only_precision(radio: Radio, lateness_s: float) -> None:
    room = ClockRoom(2, radio=radio, lateness_s=lateness_s)
    room.run_to(0)
    assert all(room.lives[node].keeper.locked for node in NODES)
    # At such a loss, in one room of seven, a booting node hears nobody and begins a time base that it soon gives up.
    at_boot = {node: room.lives[node].keeper.generation for node in NODES} if radio.loss > 0.2 else {}
    room.run_to(30)
    assert_in_step(room, 15, NODES, within_s=150e-6, steps_at_boot=at_boot)
    assert_agreed(room, within_s=2.5e-3)


def test_a_wrong_first_guess_of_drift_is_not_kept_once_it_has_lost_the_envelope() -> None:
    envelope = MinDelayKalman(0, 0)
    random = np.random.default_rng(0)
    for at_s in np.arange(0, 12, 0.005):
        envelope.add(at_s, (300e-6 * at_s if at_s < 3 else 0) - random.exponential(2e-3))
    assert abs(envelope.drift(12)) < 5e-6


def test_a_follower_carries_on_when_the_master_dies() -> None:
    room = settled_room(3)
    del room.lives[0]
    room.run_to(40)
    assert_in_step(room, 18, NODES[1:])
    assert_agreed(room)


@pytest.mark.slow
def test_a_master_that_wakes_from_a_pause_disturbs_nobody() -> None:
    room = settled_room(4)
    room.lives[0].paused_until_s = 30
    room.run_to(45)
    assert_in_step(room, 18, NODES[1:])
    assert_in_step(room, 18, NODES, within_s=150e-6)
    assert_agreed(room)


@pytest.mark.slow
def test_after_a_long_pause_it_follows_its_stand_in_and_does_not_take_the_room_back_to_its_own_clock() -> None:
    room = settled_room(4)
    room.lives[0].paused_until_s = 45
    room.run_to(49)
    assert 0 not in room.masters() and room.lives[0].keeper.locked
    assert_in_step(room, 18, NODES[1:])


def halted_master(for_s: float) -> ClockRoom:
    """Its clock stands still, as a virtual machine's may. Returns the room 5 s later."""
    room = settled_room(4)
    room.lives[0].paused_until_s = 20 + for_s
    room.run_to(20 + for_s - 1e-3)
    room.lives[0].jump_s = -for_s
    room.run_to(25 + math.ceil(for_s))
    return room


@pytest.mark.parametrize("for_s", [3, 10, 60])
def test_a_master_whose_clock_has_stood_still_does_not_take_the_room_back(for_s: float) -> None:
    room = halted_master(for_s)
    assert_in_step(room, 18, NODES[1:], within_s=150e-6)
    assert_agreed(room)


def test_a_halted_master_gives_way_to_its_stand_ins_beacons_though_no_echo_shows_the_halt(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("micmesh.protocol.timesync.master.TimeMaster.has_stood_still", lambda *_: False)
    room = halted_master(3)
    assert_in_step(room, 18, NODES[1:], within_s=150e-6)
    assert_agreed(room)


@pytest.mark.slow
@pytest.mark.parametrize("behind_s", [0.33, 0.35, 0.37, 0.5, 0.69, 0.7, 0.72])
def test_a_master_and_its_stand_in_become_one_however_far_apart_they_are(behind_s: float) -> None:
    """The radio's delay makes each seem to the other further behind than it is."""
    room = ClockRoom(763001, radio=Radio(delay_ms=20))
    room.run_to(10)
    room.lives[0].paused_until_s = 14
    room.run_to(14 - 1e-3)
    room.lives[0].jump_s = -behind_s
    room.run_to(20)
    assert len(room.masters()) == 1


@pytest.mark.slow
@pytest.mark.parametrize("for_s", [0.02, 0.1, 0.3, 0.7, 1.2])
def test_a_master_whose_clock_has_stood_still_for_a_moment_is_soon_in_step(for_s: float) -> None:
    assert_agreed(room := halted_master(for_s))
    room.run_to(60)
    assert_in_step(room, 18, NODES[1:], within_s=300e-6)
    assert_agreed(room)


_U50 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="U50: the halted master can stay 1.5 ms out")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "nodes", "loss", "for_s"),
    [
        *((seed, 8, 0.02, 0.008) for seed in range(3)),
        *(pytest.param(seed, 3, 0.2, 0.012, marks=_U50 if seed == 21 else ()) for seed in range(41)),
    ],
)
def test_a_halt_that_no_first_echo_shows_does_not_move_room_time(
    seed: int, nodes: int, loss: float, for_s: float
) -> None:
    room = ClockRoom(seed, nodes, Radio(loss=loss))
    room.run_to(20)
    (master,) = room.masters()
    room.lives[master].paused_until_s = 20 + for_s
    room.run_to(20 + for_s - 1e-3)
    room.lives[master].jump_s = -for_s
    room.run_to(70)
    rooms_s = room.lives[(master + 1) % nodes].readings
    assert rooms_s[70] - rooms_s[20] == pytest.approx(5 * (rooms_s[20] - rooms_s[10]), abs=TOLERANCE_S)
    assert_agreed(room)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="U50: so brief a halt looks like a change of the radio")
def test_a_halt_that_is_shorter_than_a_round_trip_does_not_move_room_time() -> None:
    (room := halted_master(0.004)).run_to(70)
    assert_agreed(room)
    assert_in_step(room, 18, NODES[1:], within_s=300e-6)


@pytest.mark.parametrize("away_s", [0, 0.5, 5])
def test_a_master_that_returns_wiped_takes_the_rooms_time(away_s: float) -> None:
    room = settled_room(5)
    del room.lives[0]
    room.run_to(20 + away_s)
    room.boot(0)
    room.run_to(40)
    assert_in_step(room, 18, NODES[1:])
    assert room.lives[0].keeper.generation == 0
    assert_agreed(room)


def test_a_restarted_node_is_locked_in_a_second_and_steady_in_four() -> None:
    room = settled_room(6)
    room.boot(2)
    room.run_to(35)
    assert min(room.lives[2].readings) <= 21
    assert_in_step(room, 24, NODES, within_s=100e-6)
    assert_agreed(room)


@pytest.mark.parametrize("cut", [Partition(frozenset({2, 3})), Partition(frozenset({0}), one_way=True)])
def test_two_masters_that_meet_after_a_partition_become_one(cut: Partition) -> None:
    room = settled_room(7)
    room.impose(None, cut)
    room.run_to(30)
    assert len(room.masters()) == 2
    room.impose()
    room.run_to(45)
    assert_in_step(room, 18, NODES, within_s=150e-6)
    assert_agreed(room)


@pytest.mark.slow
@pytest.mark.parametrize("radio", [Radio(kbps=1500), Radio(delay_ms=20), Radio(delay_ms=1), Radio(loss=1)])
@pytest.mark.parametrize("for_s", [10, 30])
def test_a_spell_of_bad_radio_moves_no_clock(radio: Radio, for_s: float) -> None:
    room = settled_room(8)
    room.impose(radio)
    room.run_to(20 + for_s)
    room.impose()
    room.run_to(35 + for_s)
    assert_in_step(room, 18, NODES, within_s=15e-6 * for_s)
    assert_agreed(room)


@pytest.mark.parametrize("younger_by_s", [0, 0.1, 5])
def test_of_two_rooms_begun_apart_the_younger_steps_forward(younger_by_s: float) -> None:
    room = ClockRoom(9)
    room.impose(None, Partition(frozenset(NODES[:2])))
    room.run_to(-3 + younger_by_s)
    for node in NODES[:2]:
        room.boot(node)
    room.run_to(10)
    room.impose()
    room.run_to(16)
    assert_agreed(room)
    assert all(np.diff(list(life.readings.values())).min() > 0.24 for life in room.lives.values())
    if younger_by_s > 1:
        assert [room.lives[node].keeper.generation for node in NODES] == [1, 1, 0, 0, 0, 0, 0, 0]


def test_a_station_that_takes_up_another_time_base_gives_up_its_old_time_at_once() -> None:
    room = ClockRoom(13)
    room.impose(None, Partition(frozenset({3})))
    room.run_to(2)
    room.boot(3)
    room.run_to(5)
    room.impose()
    life = room.lives[3]
    while life.link._time_base != room.lives[0].link._time_base:
        room.run_to(room.now_s + 0.01)
    assert (life.keeper.locked, life.keeper.generation) == (False, 1)


@pytest.mark.parametrize("seed", range(3))
def test_a_station_that_boots_behind_a_queue_does_not_take_the_queue_for_an_offset(seed: int) -> None:
    room = ClockRoom(seed)
    room.run_to(5)
    room.impose(Radio(kbps=1900, jitter_ms=30))
    room.run_to(5.5)
    room.boot(2)
    room.run_to(9)
    room.impose()
    room.run_to(16)
    true_s = room.lives[0].readings
    assert max(abs(room_s - true_s[at_s]) for at_s, room_s in room.lives[2].readings.items()) < 5e-3
    assert_agreed(room, within_s=3e-3)


@pytest.mark.slow
def test_the_gateway_carries_room_time_over_a_reboot_of_every_node() -> None:
    room = settled_room(10)
    before_s = room.lives[0].readings[20]
    for node in NODES:
        room.boot(node)
    room.run_to(45)
    assert all(life.readings[25] == pytest.approx(before_s + 5, abs=0.02) for life in room.lives.values())
    assert all(min(life.readings.values()) > before_s for node, life in room.lives.items() if node != GATEWAY_ID)
    assert_agreed(room, within_s=2.5e-3)


def rebooted_behind_a_queue() -> tuple[ClockRoom, int, float]:
    """All that the nodes have heard is 50 ms old. Also returns the old time base, and its room time less true time."""
    room = ClockRoom(10)
    room.run_to(5)
    master = room.lives[0]
    room.impose(Radio(delay_ms=50))
    for node in NODES[1:]:
        room.boot(node)
    room.run_to(6)
    del room.lives[0]
    return room, master.keeper.time_base, master.readings[6] - 6


def assert_carried_on(room: ClockRoom, time_base: int, ahead_s: float) -> None:
    room.impose()
    room.run_to(15)
    assert_agreed(room, within_s=3e-3)
    for life in room.lives.values():
        assert life.keeper.time_base == time_base
        assert all(room_s - at_s == pytest.approx(ahead_s, abs=0.01) for at_s, room_s in life.readings.items())


def test_nodes_that_heard_their_master_only_through_a_queue_take_the_gateways_answers_once_it_is_dead() -> None:
    assert_carried_on(*rebooted_behind_a_queue())


def test_a_node_that_can_vouch_for_its_time_stands_in_before_those_that_cannot() -> None:
    room, time_base, ahead_s = rebooted_behind_a_queue()
    room.impose(None, Partition(frozenset(NODES[2:])))
    room.run_to(7.5)
    del room.lives[GATEWAY_ID]
    assert_carried_on(room, time_base, ahead_s)


def test_nodes_that_heard_only_through_a_queue_do_not_pass_that_time_on_under_its_old_name() -> None:
    room, time_base, _ = rebooted_behind_a_queue()
    del room.lives[GATEWAY_ID]
    room.impose()
    room.run_to(16)
    assert_agreed(room, within_s=3e-3)
    assert time_base not in {life.keeper.time_base for life in room.lives.values()}


@pytest.mark.parametrize("jump_s", [-100, -0.5, 100])
def test_a_gateway_whose_own_clock_is_set_finds_room_time_again(jump_s: float) -> None:
    room = settled_room(11)
    room.lives[GATEWAY_ID].jump_s = jump_s
    room.run_to(40)
    assert_agreed(room)


def test_a_gateway_whose_own_clock_is_set_ahead_takes_no_node_with_it() -> None:
    """To it the master seems to have been silent for long, so it answers those who ask the time."""
    room = ClockRoom(763003)
    room.run_to(12)
    room.lives[GATEWAY_ID].jump_s = 100
    while room.now_s < 12.5:
        for node in NODES:
            room.lives[node].keeper._bootstrap.verify()
        room.run_to(room.now_s + 0.05)
    room.run_to(16)
    assert_in_step(room, 11, NODES, within_s=150e-6)


@pytest.mark.slow
def test_a_recording_of_an_older_room_is_not_taken_for_room_time() -> None:
    yesterday, room = settled_room(14), ClockRoom(15)
    room.play_back([each for each in yesterday.sent if each[0] > 10], later_by_s=-13)
    room.play_back(yesterday.sent, later_by_s=0)
    room.run_to(10)
    assert room.lives[0].readings[10] < yesterday.lives[0].readings[10] + 2
    assert room.lives[0].link._time_base != yesterday.lives[0].link._time_base
    assert_in_step(room, 3, NODES, within_s=150e-6)


def test_a_wiped_node_is_not_taken_back_by_a_recording_of_its_own_room() -> None:
    room = settled_room(16)
    room.boot(2)
    room.play_back(room.sent, later_by_s=23)
    room.run_to(25)
    assert min(room.lives[2].readings.values()) > room.lives[0].readings[20]
    assert_agreed(room)


def test_the_two_ways_of_the_map_agree_and_its_past_is_kept() -> None:
    room = ClockRoom(12)
    room.run_to(0)
    life = room.lives[3]
    locals_s = life.clock.local_s(0) - np.linspace(0, 1.2, 20)
    rooms_s = [life.keeper.room_s(local_s) for local_s in locals_s[5:]]
    room.run_to(3)
    assert [life.keeper.room_s(local_s) for local_s in locals_s[5:]] == rooms_s
    assert [life.keeper.local_s(room_s) for room_s in rooms_s] == pytest.approx(locals_s[5:], abs=1e-9, rel=0)


def test_a_rebooted_node_is_steady_within_seconds_but_not_while_it_slews() -> None:
    room, rebooted = settled_room(seed=3), NODES[1:]
    for node in rebooted:
        room.boot(node)
    errors_ppm: dict[bool, list[float]] = {False: [], True: []}
    for to_s in np.arange(21.25, 26.1, READING_S).tolist():
        steady = [room.lives[node].keeper.steady for node in rebooted]
        room.run_to(to_s)
        rooms_s = room.errors_s(to_s - READING_S, to_s, NODES)
        for was_steady, error_s in zip(steady, np.diff(rooms_s[1:] - rooms_s[0]).ravel(), strict=True):
            errors_ppm[was_steady].append(abs(error_s) / READING_S * 1e6)
    assert all(life.keeper.steady for life in room.lives.values())
    assert max(errors_ppm[True]) < 40 < max(errors_ppm[False]) / 2


def true_rate_ppm(room: ClockRoom, node: int, from_s: float) -> float:
    readings = room.lives[node].readings
    return 1e6 * ((readings[room.now_s] - readings[from_s]) / (room.now_s - from_s) - 1)


@pytest.mark.parametrize("master_dies_s", [1.0, 8.0])
def test_room_time_runs_at_the_mean_of_the_crystals_and_not_at_the_first_masters(master_dies_s: float) -> None:
    room = ClockRoom(seed=1, nodes=12)
    crystals_ppm = [room.lives[node].clock.rate_ppm(10) for node in range(12)]
    assert abs(crystals_ppm[0] - np.mean(crystals_ppm)) > 60
    room.run_to(master_dies_s)
    room.boot(0)
    room.run_to(20)
    assert_agreed(room)
    assert_in_step(room, 2, list(range(1, 12)), within_s=200e-6)
    assert true_rate_ppm(room, 0, 15) == pytest.approx(np.mean(crystals_ppm), abs=15)


def test_a_node_that_was_cut_off_when_the_correction_was_set_takes_it_up_later() -> None:
    room = ClockRoom(seed=1, nodes=12)
    room.run_to(1)
    room.lives[5].paused_until_s = 12
    room.run_to(20)
    assert_agreed(room)
    assert true_rate_ppm(room, 5, 17) == pytest.approx(true_rate_ppm(room, 0, 17), abs=30)


def test_no_clock_is_steady_before_the_correction_has_begun() -> None:
    room = ClockRoom(seed=1, nodes=12)
    while not any(life.keeper.steady for life in room.lives.values()):
        room.run_to(room.now_s + READING_S)
    steady_s = room.now_s
    room.run_to(steady_s + 1)
    first_ppm = true_rate_ppm(room, 0, steady_s)
    room.run_to(15)
    assert steady_s < 5
    assert first_ppm == pytest.approx(true_rate_ppm(room, 0, 10), abs=2)


@pytest.mark.parametrize("kbps", [1500, 1900])
def test_nodes_that_reboot_into_a_long_jam_have_no_room_time_until_it_is_confirmed(kbps: int) -> None:
    """They once took half of a queue for the radio's delay, and its draining for drift, and ended up 14 ms apart."""
    room = ClockRoom(1)
    room.run_to(5)
    room.impose(Radio(kbps=kbps, loss=0.1))
    room.run_to(7)
    for node in range(4, 8):
        room.boot(node)
    room.run_to(16)
    room.impose()
    room.run_to(21)
    true_s = room.lives[GATEWAY_ID].readings
    for node in range(4, 8):
        assert room.lives[node].keeper.locked
        assert max(abs(room_s - true_s[at_s]) for at_s, room_s in room.lives[node].readings.items()) < 2e-3


@pytest.mark.parametrize(("error_s", "is_given_up"), [(0.002, False), (0.004, True), (-0.004, True)])
def test_a_follower_gives_up_a_clock_that_is_too_far_out_to_slew(error_s: float, is_given_up: bool) -> None:
    claim = Claim(0, 1, 9)
    follower = Follower(BareLink(2), Random(0), claim, claim.beacon(1000, 0.003, None), 0)
    follower.steer(20, CountClock(20, follower.count_s(20) + error_s))
    assert follower.out_of_step == is_given_up


def ahead_s(room: ClockRoom, station: int, of: int = 0) -> float:
    return room.lives[station].readings[room.now_s] - room.lives[of].readings[room.now_s]


@pytest.mark.slow
def test_a_gateway_that_was_cut_off_for_half_an_hour_finds_room_time_again(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(ClockRoom, "_crowd", lambda *_: None)  # this and the pause only make the test quick
    room = ClockRoom(seed=7, nodes=1)
    room.run_to(60)
    room.lives[0].paused_until_s = 1855
    room.impose(None, Partition(frozenset({GATEWAY_ID})))
    room.run_to(1860)
    room.impose()
    room.run_to(1860 + 300)
    assert abs(ahead_s(room, GATEWAY_ID)) < 2e-3


def booted_while_the_radio_was_slow(until_s: float) -> ClockRoom:
    room = ClockRoom(seed=0)
    room.run_to(10)
    room.impose(Radio(delay_ms=5.5))
    room.run_to(10.5)
    for node in NODES[4:]:
        room.boot(node)
    room.run_to(until_s)
    room.impose()
    return room


def worst_error_s(room: ClockRoom, nodes: list[int]) -> float:
    """Of all the room time that they have ever had."""
    true_s = room.lives[0].readings
    return max(abs(room_s - true_s[at_s]) for node in nodes for at_s, room_s in room.lives[node].readings.items())


@pytest.mark.slow
@pytest.mark.parametrize("until_s", [13, 20])
def test_nodes_that_boot_while_the_radio_is_slow_do_not_keep_that_error(until_s: float) -> None:
    (room := booted_while_the_radio_was_slow(until_s)).run_to(until_s + 90)
    assert max(abs(ahead_s(room, node)) for node in NODES[4:]) < 2e-3


def test_nodes_that_boot_in_a_brief_spell_of_slow_radio_wait_and_are_never_out() -> None:
    (room := booted_while_the_radio_was_slow(13)).run_to(16)
    assert all(life.keeper.locked for life in room.lives.values())
    room.run_to(30)
    assert worst_error_s(room, NODES[4:]) < 2e-3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="G3: a node that has waited needs 2 s to be sure")
def test_nodes_that_boot_in_a_brief_spell_of_slow_radio_have_the_right_time_a_second_after_it() -> None:
    (room := booted_while_the_radio_was_slow(13)).run_to(14)
    assert all(life.keeper.locked for life in room.lives.values())
    assert max(abs(ahead_s(room, node)) for node in NODES[4:]) < 2e-3


def test_nodes_that_boot_in_a_long_spell_of_slow_radio_are_never_out() -> None:
    (room := booted_while_the_radio_was_slow(20)).run_to(30)
    assert worst_error_s(room, NODES[4:]) < 2e-3


@pytest.mark.slow
@pytest.mark.parametrize("is_in_use", [False, True])
def test_a_clock_that_is_proven_to_be_6_ms_out_is_given_up_unless_its_signal_is_in_use(is_in_use: bool) -> None:
    room = settled_room(8)
    life = room.lives[3]
    life.jump_s, life.keeper.is_exacting = 0.006, is_in_use
    room.run_to(70)
    assert abs(ahead_s(room, 3)) < 1e-3
    assert life.keeper.generation == (0 if is_in_use else 1)


@cache
def after_masters_died_every_five_seconds(seed: int) -> tuple[float, float]:
    """The error of room time's rate in the end, and the furthest that two stations were apart."""
    room, apart_s = settled_room(seed), 0.0
    for at_s in range(20, 500, 5):
        for master in [station for station, life in room.lives.items() if life.keeper.master == station]:
            del room.lives[master]
            room._at(at_s + 1, partial(room.boot, master))
        room.run_to(at_s + 5)
        apart_s = max(apart_s, np.ptp([it.readings[at_s + 5] for it in room.lives.values() if at_s + 5 in it.readings]))
    room.run_to(560)
    return 1e-6 * true_rate_ppm(room, 0, 530), apart_s


@pytest.mark.slow
def test_room_time_keeps_its_rate_while_the_master_dies_again_and_again() -> None:
    assert abs(after_masters_died_every_five_seconds(2)[0]) < MOST_DRIFT * 0.75


@pytest.mark.slow
def test_clocks_stay_together_while_the_master_dies_again_and_again() -> None:
    assert all(after_masters_died_every_five_seconds(seed)[1] < 2e-3 for seed in (2, 1, 0))


@pytest.mark.slow
def test_clocks_stay_together_in_every_such_storm() -> None:
    assert all(after_masters_died_every_five_seconds(seed)[1] < 2e-3 for seed in range(4, 12))


def rebooted_with_the_disk_of(owner: int) -> ClockRoom:
    room = settled_room(seed=1)
    room.disks[3] = dict(room.disks[owner])
    room.boot(3)
    return room


def test_a_node_that_reboots_knows_its_rate_at_once() -> None:
    room = rebooted_with_the_disk_of(3)
    room.run_to(20.5)
    assert abs(room.lives[3].keeper._follower.kalman.drift(room.lives[3].local_s(20.5)) - true_drift(room, 3)) < 8e-6
    assert room.lives[3].keeper._follower.kalman.drift_std < 8e-6


def true_drift(room: ClockRoom, node: int) -> float:
    return 1e-6 * (room.lives[0].clock.rate_ppm(room.now_s) - room.lives[node].clock.rate_ppm(room.now_s))


@pytest.mark.slow
def test_a_stored_rate_of_another_crystal_is_given_up_before_it_does_harm() -> None:
    """As when a sound card has been changed."""
    room = settled_room(seed=1)
    other = max(NODES[1:], key=lambda node: abs(true_drift(room, node) - true_drift(room, 3)))
    assert abs(true_drift(room, other) - true_drift(room, 3)) > 80e-6
    room = rebooted_with_the_disk_of(other)
    room.run_to(50)
    assert np.abs(room.errors_s(23, 50)).max() < 250e-6


@pytest.mark.slow
def test_nodes_that_are_upgraded_one_by_one_do_not_keep_an_older_versions_young_time_base() -> None:
    """That began at a count of 1,000."""
    with (
        patch.multiple(timekeeper, FIRST_COUNT_S=1000.0, _LEAST_COUNT_S=0.0, _CORRECTED_BY_S=1006.0),
        patch.multiple(room_clock, FIRST_COUNT_S=1000.0),
    ):
        room = settled_room(seed=1)
    for station in [GATEWAY_ID, *NODES]:
        room.boot(station)
        room.run_to(room.now_s + 5)
    room.run_to(room.now_s + 20)
    assert_agreed(room)


def test_followers_that_have_learned_their_rates_ask_for_no_dense_beacons_though_few_come() -> None:
    room = ClockRoom(seed=1)
    room.run_to(20)
    for life in room.lives.values():
        life.keeper.is_starved = True
    room.run_to(70)
    (master,) = room.masters()
    assert sum(sender == master and at_s > 40 for at_s, sender, _ in room.sent) < 1.25 * 30 / SLOT_S


def test_a_node_whose_steps_are_slower_than_a_round_trip_finds_room_time() -> None:
    room = settled_room(seed=1)
    room.steps_s[3] = 0.01
    room.boot(3)
    room.run_to(room.now_s + 8)
    assert room.lives[3].keeper.locked
