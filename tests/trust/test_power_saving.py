"""A Wi-Fi client that dozes costs the filtering, but no stream and no true label, and the status names it."""

import numpy as np
import pytest

from micmesh.lab.scenario import Radio, Wifi
from micmesh.protocol.timesync.hold import Clumps, Reading
from tests.protocol.clock_room import ClockRoom
from tests.trust.watched_room import WatchedRoom

pytestmark = pytest.mark.virtual

DTIM_MS = 102.4
NETWORKS = {
    "all wireless": Wifi(driver_us=300, dtim_ms=DTIM_MS),
    "three wired": Wifi(driver_us=300, dtim_ms=DTIM_MS, wired_nodes=3, unicast_up_to=1),
}


@pytest.mark.slow
@pytest.mark.parametrize("network", NETWORKS)
def test_a_room_that_starts_beside_a_dozing_client_gives_degraded_frames_on_time_and_says_why(network):
    with WatchedRoom(nodes=8, talkers=2, wifi=NETWORKS[network]) as room:
        room.run(8)
        assert all(frame.degraded and not frame.lost for frame, _ in room.frames)
        delays_s = [at - frame.captured_at for frame, at in room.frames if at > room.now - 4]
        assert len(delays_s) > 120 and np.quantile(delays_s, 0.95) < 0.25
        assert room.status.alarms == ["power_saving", "frames_degraded"]
        assert "saves power" in room.status.troubles[0]


@pytest.mark.slow
def test_frames_are_degraded_within_two_seconds_of_a_clients_dozing_and_filtered_again_once_it_has_gone():
    with WatchedRoom(nodes=8, talkers=2, wifi=Wifi(driver_us=300)) as room:
        room.run(6)
        assert "power_saving" not in room.status.alarms
        began = room.now
        room.strike(do="radio", dtim_ms=DTIM_MS, for_s=6)
        room.run(6)
        assert "power_saving" in room.status.alarms
        assert {frame.degraded for frame, _ in room.frames if frame.captured_at > began + 2} == {True}
        room.run(16)
        assert "power_saving" not in room.status.alarms
        assert room.recovery_s(began + 6) < 13


@pytest.mark.parametrize("network", NETWORKS)
def test_clocks_are_close_enough_for_a_stream_to_change_microphones_while_multicast_is_held(network):
    room = ClockRoom(seed=1, nodes=6, radio=Radio(loss=0, wifi=NETWORKS[network]))
    room.run_to(20)
    assert np.ptp(room.errors_s(2, 20, list(room.lives)), axis=0).max() < 2e-3
    assert [life.keeper.generation for life in room.lives.values()] == [0] * 7
    assert all(life.keeper.hold_s == pytest.approx(DTIM_MS / 1000, abs=0.005) for life in room.lives.values())


def test_two_clumps_that_losses_have_joined_do_not_put_a_clock_ahead():
    clumps, hold_s = Clumps(Reading(0, 0)), 0.3072
    for clump in range(12):
        for sent_s in np.arange(0, 0.01 if clump == 8 else hold_s, 0.005):
            beacon = Reading((clump + 1) * hold_s + sent_s / 10, clump * hold_s + sent_s)
            assert (reading := clumps.take(beacon)) is None or reading.count_s <= reading.at_s
    assert clumps.hold.at(beacon.at_s)


def test_two_time_bases_that_begin_during_a_hold_become_one():
    room = ClockRoom(seed=7, nodes=12, radio=Radio(loss=0.02, wifi=Wifi(driver_us=300, dtim_ms=307.2)))
    room.run_to(5)
    assert len({life.keeper.time_base for life in room.lives.values()}) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN35: beacons that are held so long leave clocks apart")
def test_they_are_also_if_it_is_held_for_three_beacons():
    for seed in range(1, 41):  # only some rooms show it
        room = ClockRoom(seed=seed, nodes=12, radio=Radio(loss=0.02, wifi=Wifi(driver_us=300, dtim_ms=307.2)))
        room.run_to(20)
        assert np.ptp(room.errors_s(10, 20, list(room.lives)), axis=0).max() < 2e-3


@pytest.mark.parametrize(
    "radio",
    [
        Radio(kbps=2200),
        Radio(kbps=1500),
        Radio(loss=0.3, burst_ms=100, jitter_ms=20),
        Radio(wifi=Wifi(driver_us=300, batch_us=4000, neighbour_mbps=20)),
    ],
    ids=["narrow", "jammed", "lossy", "neighbour"],
)
def test_a_poor_radio_is_not_taken_for_power_saving(radio):
    room = ClockRoom(seed=2, nodes=4, radio=radio)
    for second in range(15):
        room.run_to(second)
        assert not any(life.keeper.hold_s for life in room.lives.values())
