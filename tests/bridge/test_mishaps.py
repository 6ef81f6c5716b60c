"""A slow network changes no date and loses no sound, and a phone that leaves the room is left out."""

import numpy as np
import pytest

from micmesh.dsp.primitives.units import RATE_HZ
from tests.bridge.table import Phone, Table
from tests.bridge.test_absent_phones import carried_out
from tests.bridge.test_bridge import table_with

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("slower_s", [0.3, 0.8])
@pytest.mark.parametrize("spells", [1, 3])
def test_spells_of_a_slow_network_lose_no_sound_and_move_no_date(spells, slower_s):
    table = table_with(Phone(2)).run_until(5)
    for change_s in [slower_s, -slower_s] * spells:
        for phone in table.phones:
            phone.delay_s += change_s
        table.run_until(table.elapsed_s + 4)
    for phone in table.phones:
        assert table.status(phone).state == "in_step"
        assert not np.isnan(phone.between(1, table.elapsed_s - 1)).any()
        assert all(abs(phone.lag(it) - phone.lag(4)) < 0.005 * RATE_HZ for it in range(5, int(table.elapsed_s) - 1))


def test_a_phone_that_is_carried_out_gives_nothing_of_what_it_hears_there_once_that_shows():
    def carried(sound):
        return np.concatenate([sound[: 6 * RATE_HZ], sound[: 7 * RATE_HZ][::-1], sound[13 * RATE_HZ :]])

    table = table_with(odd := Phone(2, shape=carried)).run_until(12)
    assert [it for it in table.phones if table.status(it).state != "in_step"] == [odd]
    assert "no other device hears" in table.status(odd).reason
    table.run_until(17)
    assert np.isnan(odd.between(7.5, 13)).all() and not np.isnan(odd.between(14.5, 16.5)).any()


@pytest.mark.xfail(raises=AssertionError, reason="ED2: live sound leaves before a segment of it has been compared")
def test_nor_anything_before_that_shows():
    table_with(odd := carried_out(2, 6)).run_until(9)
    assert np.isnan(odd.between(6, 9)).all()


@pytest.mark.parametrize("stay", [3, 2])
def test_two_phones_that_are_carried_out_together_are_left_out(stay):
    def carried(sound):
        return np.concatenate([sound[: 6 * RATE_HZ], sound[: 26 * RATE_HZ][::-1]])

    table = Table(*map(Phone, range(stay)), odd := Phone(3, shape=carried), Phone(4, shape=carried)).run_until(12)
    assert [table.status(it).state for it in table.phones] == stay * ["in_step"] + 2 * ["left_out"]
    assert np.isnan(odd.between(7.5, 12)).all()
