"""No file's word is taken for its time: an input may be late, and a recorder may lose time or make some up."""

import warnings

import numpy as np
import pyroomacoustics
import pytest
from scipy.signal import oaconvolve

import micmesh
from micmesh.common import RATE_HZ
from tests.offline.recorders import cut, scene, wav
from tests.offline.test_folder import edit, lag, mics

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

__all__ = ["edit", "mics"]

SECONDS = 40


def late(sound, at, length):
    return np.r_[np.zeros(length // 10, np.float32), sound]


def dropped(sound, at, length):
    return np.r_[sound[:at], sound[at + length :]]


def repeated(sound, at, length):
    return np.r_[sound[:at], sound[at - length :]]


def stuttered(sound, at, length):
    return np.r_[sound[:at], np.tile(sound[at - length // 4 : at], 4), sound[at:]]


def filled_with_silence(sound, at, length):
    return np.r_[sound[:at], np.zeros(length, np.float32), sound[at:]]


FAULTS = [late, dropped, repeated, stuttered, filled_with_silence]


def lags_ms(programme, sounds, times_s):
    """(microphone, time): how far each is from where it should be, against the first."""
    by_name = sorted(range(len(sounds)), key=lambda mic: programme.recordings[programme.microphones[mic][0]].name)
    first = round(programme.alignment.common(programme.microphones[by_name[0]][0], 0))
    lags = [
        [lag(programme.read(mic, first + at * RATE_HZ, RATE_HZ), cut(sound, (at, at + 1))) - 1000 for at in times_s]
        for mic, sound in zip(by_name, sounds, strict=True)
    ]
    return np.array(lags) / 16


@pytest.mark.parametrize("is_one_file", [True, False], ids=["channels", "files"])
@pytest.mark.parametrize("seed", range(10))
def test_one_inputs_spoilt_time_is_put_right(tmp_path, edit, mics, seed, is_one_file):
    random, sounds = np.random.default_rng(seed), cut(mics[:4], (0, SECONDS))
    victim, at_s, length_s = random.integers(1, 4), random.uniform(14, 22), np.exp(random.uniform(-1.2, 1.2))
    spoilt = [*mics[:4]]
    spoilt[victim] = FAULTS[seed % len(FAULTS)](mics[victim], round(at_s * RATE_HZ), round(length_s * RATE_HZ))
    if is_one_file:
        wav(tmp_path / "inputs.wav", np.array([sound[: SECONDS * RATE_HZ] for sound in spoilt]))
    else:
        for number, sound in enumerate(spoilt):
            wav(tmp_path / f"{number}.wav", sound[: len(sound) - (60 - SECONDS) * RATE_HZ])
    programme = edit().programme
    assert len(programme.microphones) == 4
    lags = lags_ms(programme, sounds, [2, 5, 8, 29, 32, 35])
    assert np.abs(lags).max() < 25  # sound takes that to cross the room
    assert np.ptp(lags, axis=1).max() < 1


def test_a_channel_that_drops_a_few_hundredths_of_a_second_is_put_in_step_again(tmp_path, edit, mics):
    slipped = dropped(mics[2], 20 * RATE_HZ, 300)
    wav(tmp_path / "inputs.wav", np.array([sound[: SECONDS * RATE_HZ] for sound in (*mics[:2], slipped, mics[3])]))
    assert np.ptp(lags_ms(edit().programme, cut(mics[:4], (0, SECONDS)), [5, 12, 28, 35]), axis=1).max() < 1


def test_the_channels_of_a_sound_file_stay_exactly_as_they_are(tmp_path, edit, mics):
    wav(tmp_path / "inputs.wav", cut(mics, (0, SECONDS)))
    assert not np.ptp(edit().programme.alignment.positions, axis=0).any()


def test_time_that_only_one_recorder_has_is_kept_if_it_holds_new_sound(tmp_path, edit, mics):
    for number, sound in enumerate(mics[:4]):
        wav(tmp_path / f"{number}.wav", cut(sound, (0, 18), (21, SECONDS)) if number else cut(sound, (0, SECONDS)))
    edit().assert_at("0.wav", [[0, SECONDS]])


@pytest.mark.parametrize(("radius_m", "is_one_spot"), [(0.045, True), (1.2, False)])
def test_microphones_in_one_spot_are_warned_of(radius_m, is_one_spot):
    def circle(count, radius_m, height_m):
        turns = 2 * np.pi * np.arange(count) / count
        return np.c_[3.6 + radius_m * np.cos(turns), 2.9 + radius_m * np.sin(turns), np.full(count, height_m)]

    box = pyroomacoustics.ShoeBox([7, 6, 3], fs=RATE_HZ, materials=pyroomacoustics.Material(0.4), max_order=10)
    for seat in circle(3, 1.8, 1.2):
        box.add_source(seat)
    box.add_microphone_array(circle(6, radius_m, 0.8).T).compute_rir()
    dry = [scene().dry(talker, 0, 25 * RATE_HZ) for talker in range(3)]
    sound = np.array(
        [sum(oaconvolve(*pair)[: 25 * RATE_HZ] for pair in zip(dry, rirs, strict=True)) for rirs in box.rir]
    )
    sound += np.random.default_rng(0).normal(0, sound.std() / 30, sound.shape)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        micmesh.separate(sound, rate_hz=RATE_HZ)
    assert any("one spot" in str(warning.message) for warning in caught) == is_one_spot


@pytest.mark.parametrize("spoilt", [1, 2])
def test_a_recorders_microphones_stay_the_same_though_only_one_of_its_files_has_a_late_input(
    tmp_path, edit, mics, spoilt
):
    for number, span_s in (1, (0, 27)), (2, (33, 60)):
        sounds = cut(mics[:4], span_s)
        if number == spoilt:
            sounds[2] = np.roll(sounds[2], 1000)
        wav(tmp_path / f"take{number}.wav", sounds)
    programme = edit().programme
    names = [sorted({programme.recordings[row].name for row in rows}) for rows in programme.microphones]
    assert names == [[f"take{number}.wav, channel {channel}" for number in (1, 2)] for channel in (1, 2, 3, 4)]


def looped_music(seconds, loop_s=4):
    """Returns (microphone, sample), as four microphones hear it, each with its own noise."""
    random, times = np.random.default_rng(0), np.arange(loop_s * RATE_HZ) / RATE_HZ
    loop = random.normal(0, 0.3, len(times)) * np.exp(-20 * (times % 0.5))
    for onset in np.arange(0, loop_s, 0.25):
        loop += np.sin(2 * np.pi * random.uniform(200, 1500) * times) * np.exp(-4 * ((times - onset) % loop_s))
    echoes = random.normal(0, 0.03, (4, 3000)) * np.exp(-np.arange(3000) / 700)
    echoes[:, 0] = 1
    heard = oaconvolve(0.03 * np.resize(loop, (1, seconds * RATE_HZ)), echoes, axes=1)[:, : seconds * RATE_HZ]
    return heard + random.normal(0, 2e-4, heard.shape)


def test_looped_music_is_not_cut_from_the_others_when_one_recorder_pauses_in_it(tmp_path, edit, mics):
    for number, sound in enumerate(np.c_[cut(mics[:4], (0, 25)), looped_music(28), cut(mics[:4], (25, 50))]):
        wav(tmp_path / f"{number}.wav", cut(sound, (0, 35), (43, 78)) if number == 1 else sound)
    assert len(edit().programme.span) / RATE_HZ == pytest.approx(78, abs=0.05)


def test_a_buzz_is_not_cut_from_one_recorder_when_the_other_drops_some_speech(tmp_path, edit, mics):
    sounds, times = cut(mics[:2], (0, SECONDS)), np.arange(SECONDS * RATE_HZ) / RATE_HZ
    sounds[:, 22 * RATE_HZ : 24 * RATE_HZ] = np.random.default_rng(0).normal(0, 1e-4, (2, 2 * RATE_HZ))
    buzz = sum(np.sin(2 * np.pi * 50 * harmonic * times + harmonic**2) / harmonic for harmonic in range(1, 80))
    wav(tmp_path / "0.wav", sounds[0] + 0.004 * buzz)
    wav(tmp_path / "1.wav", dropped(sounds[1], 20 * RATE_HZ, RATE_HZ // 2))
    assert len(edit().programme.span) / RATE_HZ == pytest.approx(SECONDS, abs=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CN3: two repeats in a few seconds look like one pause")
def test_two_repeats_that_are_close_together_are_both_taken_out(tmp_path, edit, mics):
    for number, sound in enumerate(cut(mics[:4], (0, SECONDS))):
        wav(tmp_path / f"{number}.wav", cut(sound, (0, 20), (18, 25), (23, SECONDS)) if number == 1 else sound)
    assert len(edit().programme.span) / RATE_HZ == pytest.approx(SECONDS, abs=0.05)
