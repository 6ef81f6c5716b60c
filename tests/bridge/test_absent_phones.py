"""A phone that is known to be out of the room stays out, whatever the other phones do."""

import numpy as np
import pytest

from micmesh.dsp.primitives.units import RATE_HZ
from tests.bridge.table import Phone, Table

pytestmark = pytest.mark.slow


def carried(sound):
    """From 6 s on, all such phones hear one other room."""
    return np.concatenate([sound[: 6 * RATE_HZ], sound[: 26 * RATE_HZ][::-1]])


def carried_out(seat, at_s):
    def shape(sound):
        seconds = np.arange(len(sound)) / RATE_HZ
        outside = np.random.default_rng(50 + seat).normal(0, 0.02, len(sound)) * (seconds % 0.5 < 0.35)
        return np.where(seconds < at_s, sound, outside + 0.03 * np.roll(outside, RATE_HZ // 4)).astype(np.float32)

    return Phone(seat, shape=shape)


@pytest.mark.parametrize("stops", [False, True])
def test_it_stays_out_when_another_phone_stops(stops):
    table = Table(Phone(0), other := Phone(1), absent := carried_out(2, 5)).run_until(8)
    other.is_stalled = stops
    table.run_until(14)
    assert np.isnan(absent.between(7, 14)).all()


@pytest.mark.parametrize("first_leaves_s", [30, 5])
def test_the_second_of_four_to_leave_is_left_out_too(first_leaves_s):
    Table(Phone(0), Phone(1), carried_out(2, first_leaves_s), second := carried_out(3, 8)).run_until(14)
    assert np.isnan(second.between(11, 14)).all()


def test_phones_that_stay_are_used_though_most_have_left_together():
    table = Table(Phone(0), Phone(1), *(Phone(it, shape=carried) for it in (2, 3, 4))).run_until(12)
    assert not any(np.isnan(it.between(2, 11)).any() for it in table.phones[:2])
    assert all(np.isnan(it.between(7.5, 12)).all() for it in table.phones[2:])
