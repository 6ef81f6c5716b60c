"""Each node's clock, and the microphone that samples the room on it."""

from pathlib import Path

import numpy as np
import pytest
import soundfile

from micmesh.common import RATE_HZ
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.recording import Recording
from micmesh.lab.scenario import Room, Scenario


def test_clocks_fill_their_range_of_drift_and_wander_as_asked() -> None:
    clocks = [Clock(Scenario(), Room(drift_ppm=100, wander_ppm=2), node) for node in range(100)]
    rates_ppm = np.array([[clock.rate_ppm(true_s) for true_s in range(0, 600, 10)] for clock in clocks])
    drifts_ppm = rates_ppm.mean(axis=1)
    assert -102 < drifts_ppm.min() < -90
    assert 90 < drifts_ppm.max() < 102
    assert rates_ppm.std(axis=1).mean() == pytest.approx(2, rel=0.1)
    assert np.ptp([clock.local_s(0) for clock in clocks]) > 10_000


@pytest.mark.parametrize("true_s", [-3, 0, 77.7, 30_000])
def test_true_time_local_time_and_rate_agree(true_s: float) -> None:
    clock = Clock(Scenario(), Room(wander_ppm=20), 4)
    assert clock.true_s(clock.local_s(true_s)) == pytest.approx(true_s, abs=1e-9)
    gained_s = clock.local_s(true_s + 0.5) - clock.local_s(true_s - 0.5) - 1
    assert clock.rate_ppm(true_s) == pytest.approx(1e6 * gained_s, abs=0.01)


def test_a_restart_keeps_the_crystal_but_not_the_offset() -> None:
    before, after = (Clock(Scenario(), Room(), 4, boot) for boot in (0, 1))
    assert before.rate_ppm(50) == after.rate_ppm(50)
    assert abs(before.local_s(50) - after.local_s(50)) > 1


@pytest.mark.parametrize("tone_hz", [100, 3000, 7000])
@pytest.mark.parametrize("drift_ppm", [100, 2000])
def test_the_microphone_hears_a_tone_on_its_own_clock_within_60_db(
    tmp_path: Path, tone_hz: int, drift_ppm: int
) -> None:
    soundfile.write(tmp_path / "0.wav", 0.5 * np.sin(2 * np.pi * tone_hz * np.arange(50_000) / RATE_HZ), RATE_HZ)
    clock = Clock(Scenario(), Room(drift_ppm=drift_ppm, wander_ppm=10), 2)
    assert abs(clock.rate_ppm(0)) > drift_ppm / 3
    microphone = LabMicrophone(Recording(tmp_path), 0, clock, duration_s=3)
    samples = range(microphone.first_sample + 100, microphone.end_sample)
    expected = 0.5 * np.sin(2 * np.pi * tone_hz * np.array([clock.true_s(sample / RATE_HZ) for sample in samples]))
    error = microphone.read(samples.start, samples.stop)[0] - expected
    assert 20 * np.log10(error.std() / expected.std()) < -60


def test_each_sound_card_is_late_by_its_own_fixed_time(tmp_path: Path) -> None:
    soundfile.write(tmp_path / "0.wav", 0.5 * np.eye(1, RATE_HZ, 4000)[0], RATE_HZ)
    clocks = [Clock(Scenario(), Room(capture_delay_ms=80), node) for node in range(20)]
    assert 0.06 < np.ptp([clock.capture_delay_s for clock in clocks]) < 0.08
    microphone = LabMicrophone(Recording(tmp_path), 0, clocks[0], duration_s=1)
    click = microphone.read(microphone.first_sample, microphone.end_sample).argmax()
    assert click == pytest.approx(4000 + clocks[0].capture_delay_s * RATE_HZ, abs=2)


def test_the_microphone_gives_the_same_clipped_samples_however_it_is_read(tmp_path: Path) -> None:
    soundfile.write(tmp_path / "0.wav", np.random.default_rng(0).uniform(-1, 1, (30_000, 2)), RATE_HZ)
    microphone = LabMicrophone(Recording(tmp_path), 0, Clock(Scenario(), Room(), 0), duration_s=2)
    start = microphone.first_sample
    whole = microphone.read(start, start + 20_000)
    blocks = [microphone.read(first, first + 1000) for first in range(start, start + 20_000, 1000)]
    np.testing.assert_array_equal(np.concatenate(blocks, axis=1), whole)
    assert abs(whole).max() == 1
    assert whole.shape == (2, 20_000)


def test_a_recording_quieter_than_one_16_bit_step_is_still_heard(tmp_path: Path) -> None:
    soundfile.write(tmp_path / "0.wav", 1e-5 * np.sin(np.arange(30_000) / 9), RATE_HZ, "FLOAT")
    microphone = LabMicrophone(Recording(tmp_path), 0, Clock(Scenario(), Room(), 0), duration_s=2)
    heard = microphone.read(microphone.first_sample + 100, microphone.first_sample + 9000)
    assert heard.max() == pytest.approx(1e-5, rel=0.01)
