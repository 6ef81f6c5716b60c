"""Two or three people who take turns, each at a microphone of their own: each gets one file, or the user is told."""

import json
import subprocess
import sys
import warnings
from functools import cache

import numpy as np
import pyroomacoustics
import pytest
import soundfile
from scipy.signal import oaconvolve

import micmesh
from micmesh.common import RATE_HZ
from micmesh.lab.rooms.suppression import suppressed
from micmesh.lab.rooms.synthetic import synthetic_readers

pytestmark = pytest.mark.slow

LENGTH = 36 * RATE_HZ
TURNS_S = [3.5, 3, 0.5, 3, 3.5, 0.5, 3, 0.5, 3.5, 3, 0.5, 3]


@cache
def conversation(talkers):
    """Returns the microphones' sound, their noise, and each turn's talker and samples."""
    box = pyroomacoustics.ShoeBox([6, 5, 3], fs=RATE_HZ, materials=pyroomacoustics.Material(0.3), max_order=15)
    for angle in 2 * np.pi * np.arange(talkers) / talkers + 0.3:
        box.add_source([3 + np.cos(angle), 2.4 + np.sin(angle), 1.2])
        box.add_microphone([3 + 0.85 * np.cos(angle), 2.4 + 0.85 * np.sin(angle), 0.95])
    box.compute_rir()
    random = np.random.default_rng(0)
    scripts = []
    for reader in synthetic_readers()[:talkers]:
        utterances = reader.utterances(random)
        blocks = np.concatenate([next(utterances).samples for _ in range(8)])[: 20 * RATE_HZ].reshape(-1, 320)
        scripts.append(blocks[blocks.std(axis=1) > blocks.std() / 100].ravel() / blocks.std() / 100)
    dry, turns, start = np.zeros((talkers, LENGTH)), [], RATE_HZ
    for number, length_s in enumerate(TURNS_S):
        samples = np.arange(start, start + round(length_s * RATE_HZ))
        dry[number % talkers, samples] = scripts[number % talkers].take(samples, mode="wrap")
        turns.append((number % talkers, samples))
        start = samples[-1] + RATE_HZ // 2
    sounds = np.array(
        [sum(oaconvolve(own, path)[:LENGTH] for own, path in zip(dry, row, strict=True)) for row in box.rir]
    )
    noise = random.normal(0, sounds.std() / 30, sounds.shape)
    return sounds + noise, noise, turns


def as_recorded(talkers, *hazards):
    sounds, noise, turns = conversation(talkers)
    sounds = sounds.copy()
    if "suppressor" in hazards:
        sounds[1] = suppressed(sounds[1], noise[1], 20)
    if "jump" in hazards:
        sounds[1] = np.concatenate([np.roll(sounds[1], 70)[: LENGTH // 2], np.roll(sounds[1], 134)[LENGTH // 2 :]])
    if "clipping" in hazards:
        sounds[1] = sounds[1].clip(-sounds[1].std(), sounds[1].std())
    if "noise" in hazards:
        sounds[1] += 90 * noise[1]
    return sounds, turns


def command(tmp_path, sounds):
    soundfile.write(tmp_path / "receiver.wav", sounds.T, RATE_HZ, "FLOAT")
    words = [sys.executable, "-m", "micmesh", "separate", tmp_path / "receiver.wav"]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    files = [soundfile.read(file)[0] for file in sorted(tmp_path.glob("talkers/talker-*.wav"))]
    return done, files, json.loads((tmp_path / "talkers/separation.json").read_text())


def likeness(one, other):
    return np.abs(oaconvolve(one, other[::-1])).max() / (np.linalg.norm(one) * np.linalg.norm(other) + 1e-20)


def assert_each_turn_is_in_its_talkers_file_alone(files, sounds, turns):
    assert len(files) == len(sounds)
    for talker, samples in turns:
        assert max(likeness(files[talker][samples], sound[samples]) for sound in sounds) > 0.8, samples[0] / RATE_HZ
        others = [file[samples].std() / file.std() for number, file in enumerate(files) if number != talker]
        assert max(others) < 0.2, (talker, samples[0] / RATE_HZ)


@pytest.mark.parametrize(("talkers", "hazards"), [(2, ["suppressor", "jump"]), (3, ["jump"]), (2, ["clipping"])])
def test_each_turn_is_in_its_talkers_file_however_short(tmp_path, talkers, hazards):
    sounds, turns = as_recorded(talkers, *hazards)
    done, files, _ = command(tmp_path, sounds)
    assert done.returncode == 0 and "Warning" not in done.stdout
    assert_each_turn_is_in_its_talkers_file_alone(files, sounds, turns)


def test_the_library_does_as_well_and_has_nothing_to_warn_of():
    sounds, turns = as_recorded(2, "suppressor", "jump")
    with warnings.catch_warnings(action="error"):
        voices = micmesh.separate(sounds, rate_hz=RATE_HZ)
    assert_each_turn_is_in_its_talkers_file_alone(voices, sounds, turns)


def test_the_command_names_the_microphone_that_it_set_aside_and_says_that_too_few_were_left(tmp_path):
    done, _, summary = command(tmp_path, as_recorded(2, "clipping")[0])
    assert "receiver.wav, channel 2: set aside from" in done.stdout and "since it clips" in done.stdout
    assert "Fewer than two" in done.stdout and summary["under_two_microphones_s"]
    assert [(entry["track"], entry["why"]) for entry in summary["set_aside"]] == [
        ("receiver.wav, channel 2", "clipping")
    ]


def test_the_library_names_each_microphone_that_it_does_not_use():
    sounds = np.vstack([as_recorded(2, "noise")[0], np.zeros(LENGTH)])
    with pytest.warns(micmesh.MicrophoneWarning) as caught:
        micmesh.separate(sounds, rate_hz=RATE_HZ)
    said = "\n".join(str(warning.message) for warning in caught)
    assert "microphone 2: not used, since it is silent" in said
    assert "microphone 1: set aside" in said and "drowns the speech" in said and "Fewer than two" in said


def test_a_pipeline_names_a_microphone_that_it_sets_aside():
    pipeline = micmesh.Pipeline(rate_hz=RATE_HZ)
    with pytest.warns(micmesh.MicrophoneWarning) as caught:
        pipeline.push(as_recorded(2, "noise")[0][:, : 8 * RATE_HZ])
    assert pipeline.set_aside == {1: "noisy"}
    assert [str(warning.message)[:14] for warning in caught] == ["microphone 1: ", "Fewer than two"]


def test_two_people_who_speak_from_one_place_are_not_one_file_without_a_word(tmp_path):
    sounds, noise, _ = conversation(2)
    both = sounds.sum(axis=0)
    echo = np.random.default_rng(1).normal(0, 0.02, (2, 2000)) * np.exp(-np.arange(2000) / 500)
    echo[[0, 1], [0, 20]] = 1
    done, files, summary = command(tmp_path, oaconvolve(both[None], echo, axes=1)[:, :LENGTH] + noise[:, ::-1])
    assert len(files) == 1 and summary["talkers"][0]["may_be_several"]
    assert "talker-1.wav sounds like more than one person" in done.stdout
