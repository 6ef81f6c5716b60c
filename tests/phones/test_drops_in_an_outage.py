"""A count of samples that falls behind in an outage must not carry the window into a mute."""

import pytest

from tests.phones.test_protocol import Pair

SLIPS = pytest.mark.xfail(raises=AssertionError, reason="GP3: the window allows for only 0.3 s of drops")


@pytest.mark.parametrize("drops", [0, pytest.param(5, marks=SLIPS)])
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
