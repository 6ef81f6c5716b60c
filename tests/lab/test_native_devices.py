"""The native devices of a real run, against those of virtual time."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.realtime._devices import StationClock, Tangent, TrueClock
from micmesh.lab.realtime.card import card_for
from micmesh.lab.scenario import Room, Scenario

CLOCK = Clock(Scenario(seed=1), Room(wander_ppm=1), 3)


def test_a_stations_clock_follows_its_crystal_and_never_runs_backwards():
    offset_s, host = memoryview(bytearray(8)).cast("d"), SimpleNamespace(now_s=0.0)
    tangent = Tangent(CLOCK.local_s)
    clock = StationClock(TrueClock(lambda: host.now_s, offset_s, 5).now_s, tangent.local_s)
    for host.now_s in np.arange(0, 300, 0.37):
        assert clock.now_s() == pytest.approx(CLOCK.local_s(host.now_s - 5), abs=2e-8)
        assert tangent.true_s(clock.now_s()) == pytest.approx(host.now_s - 5, abs=1e-9)
    before_s, offset_s[0] = clock.now_s(), -0.5
    assert clock.now_s() == before_s
    offset_s[0] = 0.5
    assert clock.now_s() == pytest.approx(before_s + 0.5, abs=1e-3)


def test_a_card_that_reads_ahead_gives_the_same_sound_through_overruns_and_to_the_end():
    sound = SimpleNamespace(recorded=lambda _, start, stop: np.sin(np.arange(start, stop) / [[9], [17]]))
    native, twin = (card(LabMicrophone(sound, 3, CLOCK, 20)) for card in (card_for, SoundCard))
    random, now_s, count = Random(0), CLOCK.local_s(-1), 0
    while (now_s := now_s + random.choice([0, 0.064, 0.256] * 15 + [2.5])) < CLOCK.local_s(24):
        got, expected = native.read(now_s), twin.read(now_s)
        assert (got and got.first_sample) == (expected and expected.first_sample)
        assert got is None or np.allclose(got.samples, expected.samples, atol=1e-5)
        count += got is not None
    assert count > 30
