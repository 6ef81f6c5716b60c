"""Sound that a device captured while its network or its bridge was away, and its room listened, reaches the bridge."""

from random import Random

import numpy as np
import pytest

from micmesh.phones.receiver import Receiver
from micmesh.phones.sender import Sender
from tests.phones.test_protocol import BLOCK, RATE_HZ, Pair


def played(*spells):
    """Each has its ticks, whether the room listens, and whether anything passes."""
    pair = Pair()
    for ticks, is_listening, passes in spells:
        pair.loss = 1 - passes
        pair.play(ticks, is_listening)
    assert pair.muted.isdisjoint(pair.sent)
    return {*pair.taken}


@pytest.mark.parametrize("away", [30, 600, 11_000])
def test_every_block_comes_in_the_end(away):
    taken = played((300, True, True), (away, True, False), (max(200 + away // 2, 1200 - away), True, True))
    assert taken >= {*range(100, max(400 + away + away // 2, 1400))}


def test_a_stop_in_an_outage_keeps_what_came_before_it():
    assert played((300, True, True), (600, True, False), (300, False, False), (800, False, True)) >= {*range(305, 860)}


@pytest.mark.parametrize("knew_of_the_mute", [False, True])
def test_an_unmute_in_an_outage_keeps_what_came_after_it(knew_of_the_mute):
    taken = played((300, True, True), (300, False, knew_of_the_mute), (600, True, False), (400, True, True))
    assert taken >= {*range(660, 1500)}


@pytest.mark.parametrize("muted", [0, 100])
def test_a_new_bridge_gets_what_the_room_has_listened_to_without_a_break(muted):
    (pair := Pair()).play(300, True)
    pair.loss = 1
    pair.play(muted, False)
    pair.play(700 - muted, True)
    pair.loss, pair.receiver = 0, Receiver(Random(1))
    pair.play(600, True)
    assert {*pair.taken} >= {*range(460 if muted else 100, 1500)} and pair.muted.isdisjoint(pair.sent)


def test_a_whole_mute_in_an_outage_keeps_both_sides():
    away = (500, True, False), (300, False, False), (500, True, False)
    assert played((300, True, True), *away, (800, True, True)) >= {*range(305, 760), *range(1160, 2300)}


@pytest.mark.parametrize("knew_of_the_first", [False, True])
@pytest.mark.parametrize("listens_again", [False, True])
def test_what_lies_between_two_mutes_in_one_outage_is_kept(knew_of_the_first, listens_again):
    away = (300, False, knew_of_the_first), (500, True, False), (300, False, False)
    assert played((300, True, True), *away, (800, listens_again, True)) >= {*range(660, 1060)}


def test_a_freeze_in_an_outage_loses_nothing():
    (pair := Pair()).play(300, True)
    pair.loss = 1
    for is_frozen in False, True, False:
        pair.play(200, True, is_frozen)
    pair.loss = 0
    pair.play(600, True)
    assert {*pair.taken} >= {*range(100, 1400)}


def around_a_freeze_that_drops_samples(buffered=0):
    """The microphone keeps the first `buffered` ticks of the freeze, and gives them after it."""
    (pair := Pair()).play(300, True)
    pair.loss = 1
    pair.play(200, True)
    pair.play(200, True, is_frozen=True)
    for tick in range(501, 501 + buffered):
        pair.sender.capture(np.full(BLOCK, tick, "<i2").tobytes(), 7.01)
    pair.captured = pair.tick
    pair.play(200, True)
    pair.loss = 0
    pair.play(600, True)
    return pair


@pytest.mark.parametrize("buffered", [0, 50])
def test_one_that_drops_samples_sends_none_that_its_count_would_misdate(buffered):
    pair = around_a_freeze_that_drops_samples(buffered)
    numbers = [number for piece in pair.pieces for number in range(*piece, BLOCK)]
    assert {*pair.taken} >= {*range(705, 1400)}
    assert all(abs(number / BLOCK + 1 - tick) <= 1 for number, tick in zip(numbers, pair.taken, strict=True))


def test_nor_does_that_lose_what_came_before_it():
    assert {*around_a_freeze_that_drops_samples().taken} >= {*range(100, 500)}


@pytest.mark.xfail(raises=AssertionError, reason="ED3: a backlog is only in the page's memory")
def test_nor_does_a_reload():
    (pair := Pair()).play(300, True)
    pair.loss = 1
    pair.play(200, True)
    pair.loss, pair.sender = 0, Sender(7, RATE_HZ)
    pair.play(600, True)
    assert {*pair.taken} >= {*range(100, 500)}


@pytest.mark.parametrize("seed", range(8))
def test_nor_do_any_such_freezes_get_a_mute_sent(seed):
    pair, random = Pair(seed, delays=(1, 1, 2, 30), replays=0.1), Random(seed)
    for _ in range(60):
        pair.loss, is_frozen = random.choice([0, 0, 0.1, 1]), random.random() < 0.3
        pair.play(random.choice([40, 60, 200]), random.random() < 0.6, is_frozen)
        pair.captured = pair.tick
        pair.play(40, pair.since_s is not None)
    assert len(pair.sent) > 1000 and pair.muted.isdisjoint(pair.sent)


@pytest.mark.parametrize("has_closed", [False, True])
def test_a_new_bridge_gets_all_that_the_last_had_not_released_and_little_else(has_closed):
    (pair := Pair()).play(1500, True)
    pair.receiver.release(6.0)
    pair.play(20, True)
    pair.play(50 * has_closed, False)
    pair.receiver, pair.taken = Receiver(Random(1)), []
    if has_closed:
        pair.receiver.stop_listening(15.21, 15.7, 0.01)
    pair.play(600, not has_closed)
    assert {*pair.taken} >= {*range(600, 1480)} and min(pair.taken) > 550 and pair.muted.isdisjoint(pair.sent)


def test_a_new_bridge_gets_the_end_of_a_meeting_that_has_closed():
    (pair := Pair()).play(300, True)
    pair.loss = 1
    pair.play(500, True)
    pair.play(200, False)
    pair.loss, pair.receiver = 0, Receiver(Random(1))
    pair.receiver.stop_listening(8.01, 10.0, 0.01)
    pair.play(600, False)
    assert {*pair.taken} >= {*range(100, 760)} and pair.muted.isdisjoint(pair.sent)


@pytest.mark.parametrize("seed", range(8))
def test_no_run_of_outages_mutes_freezes_and_restarts_gets_a_mute_sent(seed):
    pair, random = Pair(seed, delays=(1, 1, 2, 30), replays=0.1), Random(seed)
    for _ in range(80):
        pair.loss = random.choice([0, 0, 0.1, 1])
        if random.random() < 0.1:
            pair.receiver = Receiver(Random(random.random()))
        pair.play(random.choice([10, 60, 200, 500]), random.random() < 0.6, random.random() < 0.1)
        pair.play(30, pair.since_s is not None)
    assert len(pair.sent) > 1000 and pair.muted.isdisjoint(pair.sent)


def test_a_device_sends_nothing_from_before_it_first_reached_the_room():
    assert min(played((600, True, False), (300, True, True))) > 600
