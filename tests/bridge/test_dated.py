"""Sound reaches a node through a pipe when it is due, unless the bridge has recalled it."""

import os

import numpy as np
import pytest

from micmesh.bridge.dated import Dated
from micmesh.devices.bridged_sound import BridgedSound, write_dated
from micmesh.devices.sound import SoundEndedError


def test_sound_is_held_until_it_is_due_and_can_be_recalled_until_then():
    reading, writing = os.pipe()
    sound, samples = BridgedSound(reading), np.arange(4000, dtype=np.float32)
    write_dated(writing, Dated(16000, samples, 0.0625))
    assert sound.read(1.06) is None
    first = sound.read(1.125)
    assert (first.first_sample, first.samples.shape, first.wait_s) == (16000, (1, 1001), 0.0625)
    write_dated(writing, Dated(16500, samples[:0], 0.0625))
    assert sound.read(2) is None
    write_dated(writing, Dated(16500, samples[500:], 0.0625))
    assert np.array_equal(np.append(first.samples, sound.read(2).samples), samples)
    os.close(writing)
    with pytest.raises(SoundEndedError):
        sound.read(2)
    os.close(reading)


def test_a_stuck_or_dead_node_does_not_hold_up_the_bridge():
    reading, writing = os.pipe2(os.O_NONBLOCK)
    write_dated(writing, Dated(1, np.ones(10**6, np.float32), 0))
    assert BridgedSound(reading).read(100).samples.all()
    os.close(reading)
    write_dated(writing, Dated(1, np.ones(10, np.float32), 0))
    os.close(writing)
