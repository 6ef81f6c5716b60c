"""Alignment of made-up recordings, whose true positions are known to a fraction of a sample."""

from dataclasses import replace

import numpy as np
import pytest

from micmesh.dsp.primitives.resample import read_at
from micmesh.dsp.primitives.units import RATE_HZ, Samples
from micmesh.offline.alignment import align
from micmesh.offline.assembly import in_step_and_mended
from micmesh.offline.recording import Recording
from micmesh.offline.takes import Take
from micmesh.offline.timeline import timelines

MINUTE = 60 * RATE_HZ
RANDOM = np.random.default_rng(0)


def bursts(samples: int) -> Samples:
    loudness = np.repeat(RANDOM.exponential(0.02, samples // 2000), 2000)
    return (loudness * RANDOM.normal(size=samples)).astype(np.float32)


def placed(*sounds):
    noisy = [sound + RANDOM.normal(0, 0.01, len(sound)).astype(np.float32) for sound in sounds]
    takes = [Take.of({0: Recording.of("recording", sound)}) for sound in noisy]
    (pieces,) = timelines(takes)
    return [replace(it, device=device) for device, take in enumerate(takes) for it in pieces if it.take is take]


def test_a_drift_that_changes_is_followed_and_a_recording_may_end_early() -> None:
    sound, late = bursts(3 * MINUTE + 10 * RATE_HZ), 9 * RATE_HZ
    steps = 1 + np.array([80e-6, 85e-6, 70e-6])
    knots = late + np.append(0, np.cumsum(steps * MINUTE))
    warming = np.concatenate([read_at(sound, knot, step, MINUTE) for knot, step in zip(knots, steps, strict=False)])
    alignment = align(placed(sound, warming, sound[:MINUTE]), lambda share: None)
    found = [alignment.position(0, alignment.common(1, minute * MINUTE)) for minute in range(4)]
    assert found == pytest.approx(knots, abs=0.7)


def test_the_talker_who_talks_most_does_not_pull_the_starts() -> None:
    most, least, travel = bursts(40 * RATE_HZ), bursts(8 * RATE_HZ), 200
    near_most = np.concatenate([most, np.roll(least, travel) / 2])
    near_least = np.concatenate([np.roll(most, travel) / 2, least])
    alignment = align(placed(near_most, near_least), lambda share: None)
    assert alignment.position(0, 0) == pytest.approx(alignment.position(1, 0), abs=4)


def test_devices_may_start_over_a_minute_apart() -> None:
    sound, late = bursts(100 * RATE_HZ), 70 * RATE_HZ
    alignment = align(placed(sound, sound[late:]), lambda share: None)
    assert alignment.position(0, alignment.common(1, 0)) == pytest.approx(late, abs=1)


@pytest.mark.slow
def test_dropped_blocks_are_found_and_mended_but_a_new_talker_is_no_slip() -> None:
    talkers = bursts(20 * RATE_HZ), bursts(20 * RATE_HZ)
    travels = ((0, 300), (100, 150), (170, 120), (300, 0))  # of each talker's sound to each device
    sounds = [np.concatenate([np.roll(*each) for each in zip(talkers, its, strict=True)]) for its in travels]
    for at_s, samples in ((30, 128), (10, 3000)):
        sounds[2] = np.delete(sounds[2], slice(at_s * RATE_HZ, at_s * RATE_HZ + samples))
    pieces, alignment = in_step_and_mended(placed(*sounds), lambda share: None)
    assert [piece.device for piece in pieces] == [0, 1, 2, 2, 2, 3]
    assert [pieces[row].first / RATE_HZ for row in (3, 4)] == pytest.approx([10, 30], abs=1.5)
    assert -np.diff([alignment.position(row, 20 * RATE_HZ) for row in (2, 3, 4)]) == pytest.approx([3000, 128], abs=1)
