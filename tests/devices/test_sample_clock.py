"""The sample clock, against a card that is late by half a millisecond on average, and against a phone."""

import numpy as np
import pytest

from micmesh.devices.sample_clock import SampleClock
from micmesh.dsp.primitives.units import RATE_HZ

PERIOD = 128


def play(
    ppm: float, seconds: int, dropped: range = range(0), stalled: range = range(0)
) -> tuple[SampleClock, np.ndarray]:
    """For each period, how far ahead the clock is of its last sample's number, at the moment that it was taken."""
    random, clock, errors_s, delivered_s = np.random.default_rng(1), SampleClock(500), [], 0.0
    for period in range(1, seconds * RATE_HZ // PERIOD):
        taken_s = 501 + period * PERIOD / RATE_HZ / (1 + ppm * 1e-6)
        held_s = (stalled.stop - period) * PERIOD / RATE_HZ if period in stalled else 0
        delivered_s = max(delivered_s, taken_s + held_s + random.exponential(5e-4))
        if period not in dropped:
            first = clock.deliver(PERIOD, delivered_s)
            errors_s.append(clock.local_s(taken_s) - (first + PERIOD) / RATE_HZ)
    return clock, np.array(errors_s)


@pytest.mark.parametrize("ppm", [-100, 0, 250])
def test_it_follows_the_card_far_more_closely_than_deliveries_do(ppm: float) -> None:
    clock, errors_s = play(ppm, 40)
    assert np.ptp(errors_s[len(errors_s) // 2 :]) < 20e-6
    assert clock.drift_ppm == pytest.approx(ppm, abs=1)


def test_sound_that_is_only_held_up_moves_nothing() -> None:
    clock, errors_s = play(50, 30, stalled=range(2000, 2250))
    assert np.ptp(errors_s[1500:]) < 50e-6
    assert clock.slips == 0


def test_dropped_samples_leave_a_gap_in_the_numbering_and_no_step_in_the_clock() -> None:
    clock, errors_s = play(50, 30, dropped=range(2000, 2010))
    assert errors_s[2001] == pytest.approx(0.08, abs=1e-3)
    assert abs(errors_s[2400:]).max() < 3e-4
    assert clock.local_s(531) == pytest.approx(play(50, 30)[0].local_s(531), abs=3e-4)


def test_a_phones_uneven_pieces_are_no_slips_and_give_its_rate_in_the_end() -> None:
    """Pieces of 20 ms come up to 30 ms late."""
    random, clock, delivered_s, errors_s = np.random.default_rng(0), SampleClock(500), 0.0, []
    for piece in range(1, 120 * 50):
        taken_s = 501 + piece / 50 / (1 + 80e-6)
        delivered_s = max(delivered_s, taken_s + random.uniform(0, 0.03))
        first = clock.deliver(320, delivered_s)
        errors_s.append(clock.local_s(taken_s) - first / RATE_HZ)
    assert clock.slips == 0
    assert np.ptp(errors_s[-30 * 50 :]) < 30 * 5e-6
