"""A count of samples that falls behind in an outage must not carry the window into a mute."""

from random import Random

import pytest

from micmesh.phones.receiver import Receiver
from tests.phones.test_protocol import Pair


@pytest.mark.parametrize("drops", [0, 5])
def test_a_device_that_drops_samples_in_an_outage_sends_nothing_of_a_mute(drops):
    (pair := Pair()).play(300, True)
    pair.loss = 1
    for _ in range(drops):
        pair.play(100, True)
        pair.play(20, True, is_frozen=True)
        pair.captured = pair.tick
    pair.play(100, True)
    pair.play(300, False)
    pair.loss = 0
    pair.play(600, False)
    assert pair.taken and pair.muted.isdisjoint(pair.taken) and pair.muted.isdisjoint(pair.sent)
    assert max(pair.taken) > min(pair.muted) - 40


@pytest.mark.parametrize("restarts", [False, True])
def test_nor_anything_of_its_end(restarts):
    (pair := Pair()).play(300, True)
    pair.loss = 1
    pair.play(300, False)
    for _ in range(5):
        pair.play(100, True)
        pair.play(20, True, is_frozen=True)
        pair.captured = pair.tick
    if restarts:
        pair.receiver = Receiver(Random(1), pair.receiver.count)
    pair.loss = 0
    pair.play(600, True)
    assert pair.muted.isdisjoint(pair.sent) and {*pair.taken} >= {*range(660, 700)}
