"""The sample clock, against a card that is late by half a millisecond on average, and against a phone."""

import numpy as np
import pytest

from micmesh.devices.sample_clock import SampleClock
from micmesh.devices.steady_clock import SteadyClock
from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.protocol.station import Capture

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


def test_a_phones_uneven_pieces_give_a_steady_clock_and_sound_that_keeps_to_it() -> None:
    """Pieces of 20 ms of a tone come up to 30 ms late. The tone's phase shows when each sample was truly taken."""
    random, card, steady, delivered_s, captures = np.random.default_rng(0), SampleClock(500), None, 0.0, []
    for piece in range(1, 120 * 50):
        delivered_s = max(delivered_s, 501 + piece / 50 / (1 + 80e-6) + random.uniform(0, 0.03))
        first = card.deliver(320, delivered_s)
        steady = steady or (SteadyClock(card, delivered_s) if piece == 200 else None)
        tone = np.exp(2j * np.pi * np.arange(320 * piece - 320, 320 * piece) / 64)
        if steady and (capture := steady.retime(Capture(first, np.array([tone.real, tone.imag], np.float32)))):
            captures.append(capture)
    assert steady and card.slips == 0
    sound = np.hstack([capture.samples for capture in captures])
    assert captures[-1].first_sample + captures[-1].samples.shape[1] - captures[0].first_sample == sound.shape[1]
    taken_s = np.unwrap(np.arctan2(*sound[::-1].astype(float))) * 64 / (2 * np.pi) / RATE_HZ / (1 + 80e-6)
    assert np.abs(np.diff(taken_s) * RATE_HZ - 1).max() < 0.01
    local_s_a_second = 30 / (taken_s[-1] - taken_s[-1 - 30 * RATE_HZ])
    assert local_s_a_second == pytest.approx(steady.local_s(601) - steady.local_s(600), abs=5e-6)
    assert steady.local_s(601) - steady.local_s(600) == pytest.approx(
        steady.local_s(507) - steady.local_s(506), abs=1e-9
    )
