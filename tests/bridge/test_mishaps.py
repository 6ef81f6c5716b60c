"""A slow network changes no date and loses no sound, and a phone that leaves the room is left out."""

from functools import cache

import numpy as np
import pytest

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.orders.spans import Moments
from tests.bridge.table import BEGINS_S, Phone, Table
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


@pytest.mark.parametrize("queue_s", [2.5, 6.0])
def test_a_starved_host_that_falls_seconds_behind_loses_no_sound_and_moves_no_date(queue_s):
    table = table_with(Phone(2)).run_until(5)
    for change_s in [queue_s / 50] * 50 + [-queue_s / 25] * 25:
        for phone in table.phones:
            phone.delay_s += change_s
        table.run_until(table.elapsed_s + 0.2)
    table.run_until(24)
    for phone in table.phones:
        assert not np.isnan(phone.between(1, 23)).any()
        assert all(abs(phone.lag(it) - phone.lag(4)) < 0.005 * RATE_HZ for it in range(5, 22))
        assert table.status(phone).state == "in_step" and not table.bridge.unproved(phone.name)


def test_phones_that_all_fail_to_count_a_long_pause_are_dated_anew():
    table = table_with(Phone(2)).run_until(5)
    for is_muted, until_s in (True, 9), (False, 18):
        for phone in table.phones:
            phone.is_muted, phone.counts_while_muted = is_muted, False
        table.run_until(until_s)
    for phone in table.phones:
        assert np.isnan(phone.between(5.1, 8.9)).all()
        assert abs(phone.lag(16) - phone.lag(4)) < 0.02 * RATE_HZ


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


def is_served(table, phone, start_s, stop_s):
    """Returns whether its node has had any sound of that time which the gateway is not told to withhold."""
    rest = Moments([(BEGINS_S + start_s, BEGINS_S + stop_s)]) - table.bridge.unproved(phone.name)
    return any(not np.isnan(phone.between(start - BEGINS_S, stop - BEGINS_S)).all() for start, stop in rest)


@cache
def speech(seed):
    keys = {"nodes": 2, "talkers": 2, "size_m": [7, 5, 3], "rt60_s": 0.3, "at_once": 1.0}
    sound = Scene.load(render(parse({"seed": seed, "duration_s": 20, "room": [keys]}))["aspen"]).mic(0, 0, 16 * RATE_HZ)
    return (0.02 * sound / sound.std())[2 * RATE_HZ :]


def overhearing(seat, from_s):
    """Returns a phone that hears a conversation of its own from then on."""

    def shape(sound):
        sound = sound.copy()
        sound[round(from_s * RATE_HZ) :][: len(speech(seat))] = speech(seat)
        return sound

    return Phone(seat, shape=shape)


@pytest.mark.parametrize("leaves_s", [6, 6.3, 6.7])
def test_but_what_it_gave_before_that_showed_is_withheld(leaves_s):
    table = table_with(odd := overhearing(2, leaves_s)).run_until(9)
    assert not is_served(table, odd, leaves_s, 9) and is_served(table, odd, 3, 4)
    assert not any(table.bridge.unproved(it.name) for it in table.phones if it is not odd)


def test_of_two_phones_that_part_both_are_saved_and_withheld():
    table = Table(overhearing(0, 6), overhearing(1, 6)).run_until(12)
    for phone in table.phones:
        assert not np.isnan(phone.between(3, 11)).any() and not is_served(table, phone, 6, 10)


@pytest.mark.parametrize("stay", [3, 2])
def test_two_phones_that_are_carried_out_together_are_left_out(stay):
    def carried(sound):
        return np.concatenate([sound[: 6 * RATE_HZ], sound[: 26 * RATE_HZ][::-1]])

    table = Table(*map(Phone, range(stay)), odd := Phone(3, shape=carried), Phone(4, shape=carried)).run_until(12)
    assert [table.status(it).state for it in table.phones] == stay * ["in_step"] + 2 * ["left_out"]
    assert np.isnan(odd.between(7.5, 12)).all() and not is_served(table, odd, 6, 12)
