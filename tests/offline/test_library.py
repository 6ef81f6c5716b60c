"""`micmesh.separate` and `micmesh.Pipeline`, as someone would use them after a plain install."""

import doctest
import re
import subprocess
import sys
from functools import cache
from itertools import count
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import pytest
import soxr
from scipy.io import wavfile

import micmesh
from micmesh.common import RATE_HZ, Samples, to_pcm16
from micmesh.dsp.identity.separability import Separability
from micmesh.dsp.native.polyphase import Resampler, resampled
from micmesh.dsp.primitives.units import BLOCK
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.offline import pipeline, programme, separation
from micmesh.offline.stages import Filter, Stages
from tests.documents import python_examples

pytestmark = pytest.mark.virtual

NODES = range(4)
NOISE = np.random.default_rng(0).normal(0, 0.01, (3, 2 * RATE_HZ))
EXTRAS = ("aiohttp", "av", "soundfile", "soxr", "tqdm", "micmesh.lab")


@cache
def room() -> Scene:
    keys = {"nodes": len(NODES), "talkers": 2, "at_once": 1.7, "size_m": [7, 5, 3], "rt60_s": 0.3, "sway_cm": 0}
    return Scene.load(render(parse({"duration_s": 13, "room": [keys]}))["aspen"])


def recorded(rate_hz: int) -> Samples:
    return np.array([soxr.resample(room().mic(node, 0, room().samples), RATE_HZ, rate_hz) for node in NODES])


def least_gain_db(voices: Samples, rate_hz: int) -> float:
    """From 7 to 12 s, with no allowance for delay or level: each talker's best voice over their best microphone."""

    def best_db(signals: Samples, images: Samples) -> float:
        errors = np.square(signals[:, None, 7 * RATE_HZ : 12 * RATE_HZ] - images).sum(axis=2)
        return float(10 * np.log10((np.square(images).sum(axis=1) / errors).max()))

    voices, gains_db = soxr.resample(voices.T, rate_hz, RATE_HZ).T, []
    for talker in range(2):
        images = np.array([room().image(talker, node, 7 * RATE_HZ, 12 * RATE_HZ) for node in NODES])
        gains_db.append(best_db(voices, images) - best_db(recorded(RATE_HZ), images))
    return min(gains_db)


@pytest.mark.slow
@pytest.mark.parametrize("code", python_examples("recording"), ids=count())
def test_the_readme_separates_a_file_with_only_a_plain_install(code: str, tmp_path: Path) -> None:
    wavfile.write(tmp_path / "meeting.wav", 44_100, to_pcm16(recorded(44_100).T))
    without_extras = f"import sys; sys.modules.update(dict.fromkeys({EXTRAS}))\n"
    subprocess.run([sys.executable, "-c", without_extras + code], cwd=tmp_path, check=True)
    voices = np.array([wavfile.read(file)[1] for file in tmp_path.glob("talker-*.wav")])
    assert voices.shape == (2, 13 * 44_100)
    assert least_gain_db(voices, 44_100) > 4


@pytest.mark.slow
def test_recordings_with_their_own_starts_and_clocks_come_back_on_the_first_ones() -> None:
    sounds = list(recorded(RATE_HZ))
    for node, (start_s, ppm) in enumerate([(1.5, 90), (0.3, -60), (0.8, 20)], 1):
        sounds[node] = soxr.resample(sounds[node][round(start_s * RATE_HZ) :], 1, 1 + ppm / 1e6)
    voices = micmesh.separate(sounds, rate_hz=RATE_HZ)
    assert voices.shape == (2, len(sounds[0]))
    spoken = [np.square(room().dry(talker, 0, 13 * RATE_HZ)).reshape(-1, 800).mean(axis=1) for talker in range(2)]
    likeness = np.corrcoef(np.sqrt([*np.square(voices).reshape(2, -1, 800).mean(axis=2), *spoken]))[:2, 2:]
    assert sorted(likeness.argmax(axis=1)) == [0, 1] and likeness.max(axis=1).min() > 0.8


def with_a_broken_microphone(starts: list[int]) -> list[Samples]:
    hiss = np.random.default_rng(0).normal(0, 1e-3, 11 * RATE_HZ).astype(np.float32)
    return [*(room().mic(node, at, at + len(hiss)) for node, at in enumerate(starts)), hiss]


def test_a_broken_microphone_does_not_make_recordings_of_one_length_pass_for_being_in_step() -> None:
    with pytest.raises(ValueError, match="microphone 4 does not match"):
        micmesh.separate(with_a_broken_microphone([0, RATE_HZ, 2 * RATE_HZ, 777]), rate_hz=RATE_HZ)


@pytest.mark.parametrize("starts", [[0, 0, 0, 0], [0, 100, 200, 300]])
def test_a_broken_channel_of_one_recorder_is_borne_and_the_lags_of_the_others_are_taken_out(starts: list[int]) -> None:
    sounds = dict(enumerate(with_a_broken_microphone(starts)))
    found = separation._programme(sounds, None).alignment
    assert np.ptp(found.positions[NODES, 0] + starts) < 0.006 * RATE_HZ


@pytest.mark.slow
def test_a_microphone_that_is_faint_for_a_second_takes_no_gain_from_the_talkers_afterwards() -> None:
    sounds = recorded(RATE_HZ)
    sounds[3, 11 * RATE_HZ // 2 : 13 * RATE_HZ // 2] *= 1e-3
    assert least_gain_db(micmesh.separate(sounds, rate_hz=RATE_HZ, in_step=True), RATE_HZ) > 4


@pytest.mark.slow
def test_whoever_speaks_first_comes_first_though_another_speaks_to_the_end() -> None:
    images = np.array([[room().image(talker, node, 0, room().samples) for node in NODES] for talker in range(2)])
    images[0, :, 7 * RATE_HZ :] = images[1, :, : 8 * RATE_HZ] = 0
    sounds = images.sum(axis=0) + np.random.default_rng(0).normal(0, 2e-4, images.shape[1:])
    first, second = np.square(micmesh.separate(sounds, rate_hz=RATE_HZ, in_step=True))
    assert first.argmax() < 7.5 * RATE_HZ < second.argmax()


@pytest.mark.parametrize("shorter_by", [0, 100])
def test_a_recording_that_is_given_twice_is_refused(shorter_by: int) -> None:
    """The copy starts later, so it is no copy sample by sample. Recordings of one length may yet share a clock."""
    sounds = [sound[: len(sound) - shorter_by * node] for node, sound in enumerate(recorded(RATE_HZ))]
    with pytest.raises(ValueError, match="copies of one sound"):
        micmesh.separate([*sounds, np.roll(sounds[1], 4000)], rate_hz=RATE_HZ)


@pytest.mark.slow
def test_one_talker_in_a_dry_quiet_room_is_not_taken_for_copies() -> None:
    keys = {"nodes": len(NODES), "talkers": 1, "at_once": 1, "size_m": [7, 5, 3], "rt60_s": 0.15, "snr_db": 45}
    scene = Scene.load(render(parse({"duration_s": 13, "room": [keys]}))["aspen"])
    sounds = [scene.mic(node, 0, scene.samples) for node in NODES]
    assert len(micmesh.separate(sounds, rate_hz=RATE_HZ)) == 1
    with pytest.raises(ValueError, match="copies of one sound"):
        micmesh.separate([*sounds, np.roll(sounds[1], 4000)], rate_hz=RATE_HZ)


@pytest.mark.slow
def test_a_recorders_mix_does_not_take_the_place_of_its_microphones() -> None:
    sounds = recorded(RATE_HZ)
    mix = np.array([[0.9, 0.7, 0.4, 0.2], [0.2, 0.4, 0.7, 0.9]]) @ sounds
    assert least_gain_db(micmesh.separate(np.r_[mix, sounds], rate_hz=RATE_HZ, in_step=True), RATE_HZ) > 4


@pytest.mark.slow
def test_two_microphones_with_no_echoes_and_two_talkers_are_not_taken_for_copies() -> None:
    one, other = (room().dry(talker, 0, room().samples) for talker in range(2))
    sounds = np.array([one + np.roll(other, 40) / 3, np.roll(one, 30) / 3 + other])
    sounds += np.random.default_rng(0).normal(0, sounds.std() / 30, sounds.shape)
    assert micmesh.separate([sounds[0], sounds[1, 500:]], rate_hz=RATE_HZ).shape[1] == room().samples


def test_a_copy_that_has_been_through_a_coarse_codec_is_refused() -> None:
    """Rounding stands in for the codec."""
    sounds = recorded(RATE_HZ)
    step, refusal = sounds[1].std() / 2, ""
    try:
        micmesh.separate([*sounds, np.roll(np.rint(sounds[1] / step) * step, 4000)], rate_hz=RATE_HZ)
    except ValueError as error:
        refusal = str(error)
    assert "copies of one sound" in refusal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="E7: such a copy is as alike as two microphones can be")
def test_a_copy_through_the_coarsest_codec_is_refused_among_two_recordings() -> None:
    """Keeping only each sample's sign stands in for the codec."""
    sound, refusal = recorded(RATE_HZ)[1], ""
    try:
        micmesh.separate([sound, np.roll(np.sign(sound) * sound.std(), 4000)], rate_hz=RATE_HZ)
    except ValueError as error:
        refusal = str(error)
    assert "copies of one sound" in refusal


@pytest.mark.parametrize("kind", [np.float32, np.int64])
def test_the_pipeline_refuses_16_bit_values_of_another_type(kind: type) -> None:
    with pytest.raises(ValueError, match="full scale of 1"):
        micmesh.Pipeline(rate_hz=RATE_HZ).push((NOISE * 32768).astype(kind))


def test_a_talker_whom_the_rehearsal_did_not_meet_keeps_their_first_words(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(programme, "_REHEARSAL", 0)
    voices = micmesh.separate(recorded(RATE_HZ)[:, : 5 * RATE_HZ], rate_hz=RATE_HZ)
    assert np.flatnonzero(np.abs(voices[0]) > 1e-6)[0] <= room().turns[0].start


@pytest.mark.slow
def test_the_pipeline_gives_as_much_as_it_takes_a_fixed_time_later() -> None:
    live, sound = micmesh.Pipeline(rate_hz=48_000), recorded(48_000)
    blocks = np.hsplit(sound, np.sort(np.random.default_rng(0).integers(0, sound.shape[1], 400)))
    given = [live.push(block) for block in blocks]
    assert [each.shape[1] for each in given] == [block.shape[1] for block in blocks]
    voices = np.hstack([np.pad(each, ((0, 2 - len(each)), (0, 0))) for each in given])
    assert live.delay < 0.1 * 48_000
    assert least_gain_db(voices[:, live.delay :], 48_000) > 3
    with pytest.raises(ValueError, match="3 microphones and the first had 4"):
        live.push(sound[:3, :100])


@pytest.mark.parametrize(("from_hz", "to_hz"), [(44_100, 16_000), (16_000, 48_000), (8000, 16_000), (16_000, 16_000)])
def test_a_tone_is_resampled_within_70_db_in_blocks_of_any_size(from_hz: int, to_hz: int) -> None:
    tone, true = (np.sin(2 * np.pi * 3000 * np.arange(hz) / hz).astype(np.float32)[None] for hz in (from_hz, to_hz))
    whole, resampler = resampled(tone, from_hz, to_hz), Resampler(from_hz, to_hz)
    assert np.abs(whole - true)[:, 300:-300].max() < 10 ** (-70 / 20)
    pieces = np.hstack([resampler.push(block) for block in np.hsplit(tone, [1, 2, 50, 51, 3000])])
    np.testing.assert_allclose(pieces, whole[:, : pieces.shape[1]], atol=1e-6)


@pytest.mark.parametrize(
    ("microphones", "options", "problem"),
    [
        (NOISE.T, {}, "give its transpose"),
        (NOISE[0], {}, "takes 2 to 250 microphones"),
        (NOISE[:1], {}, "takes 2 to 250 microphones"),
        ([], {}, "takes 2 to 250 microphones"),
        (NOISE * [[1], [np.nan], [1]], {}, "NaN"),
        (NOISE[[0, 0]], {}, "silent or copies"),
        (NOISE * [[1], [0], [0]], {}, "silent or copies"),
        (NOISE[:, :1000], {}, "0.06 s of sound"),
        ([NOISE[0], NOISE[1, 100:]], {}, "10 s from each microphone"),
        (NOISE * 1j, {}, "real numbers"),
        (NOISE, {"rate_hz": 16}, "rate_hz"),
        (NOISE, {"caution": -1}, "caution"),
        (NOISE, {"caution": "1"}, "caution"),
    ],
)
def test_bad_input_gets_a_clear_answer(microphones: Any, options: dict[str, Any], problem: str) -> None:
    options = {"rate_hz": RATE_HZ} | options
    with pytest.raises(ValueError, match=problem):
        micmesh.separate(microphones, **options)


def test_noise_has_no_talkers_and_the_examples_run() -> None:
    assert micmesh.separate(NOISE, rate_hz=RATE_HZ).shape == (0, 2 * RATE_HZ)
    assert [tuple(doctest.testmod(module)) for module in (separation, pipeline)] == [(0, 1), (0, 2)]
    guide = (Path(__file__).parents[2] / "docs/reference/library.md").read_text()
    (code,) = re.findall(r"```python\n(.*?)```", guide, re.DOTALL)
    exec(code, {})


@pytest.mark.slow
def test_where_people_cannot_be_told_apart_one_row_has_them_all(monkeypatch: pytest.MonkeyPatch) -> None:
    def keep_lost(separability: Separability, _: bool) -> bool:
        separability.assume_lost()
        return False

    monkeypatch.setattr(Separability, "update", keep_lost)
    live, sound = micmesh.Pipeline(rate_hz=RATE_HZ), recorded(RATE_HZ)
    row = live.push(sound).sum(axis=0)[live.delay :]
    seconds = len(row) // RATE_HZ
    given, heard = (it[: seconds * RATE_HZ].reshape(seconds, -1).std(axis=1)[4:] for it in (row, sound[0]))
    assert (given / heard)[heard > heard.max() / 3].min() > 0.2


@pytest.mark.slow
def test_the_filter_keeps_a_reference_that_is_away_for_some_seconds_but_not_for_good() -> None:
    stages, sounds, is_kept = Stages(0), np.tile(recorded(RATE_HZ), 2), []
    for slot in range(210):
        blocks = sounds[:, None, slot * BLOCK : (slot + 1) * BLOCK].astype(np.float32)
        if slot == 70:
            stages.away = {gone := stages.cue.groups[0].reference}
        blocks[[*stages.away]] = 0
        stages.push([*blocks])
        if stages.away and stages.cue.arrangement:
            is_kept.append((gone, 0) in stages.cue.arrangement.channels)
            assert all(gone not in group.nodes for group in stages.cue.groups)
    assert all(is_kept[:20]) and not is_kept[-1]


def test_a_device_that_comes_back_is_in_a_group_at_once() -> None:
    stages, sounds = Stages(0), recorded(RATE_HZ)
    for slot in range(88):
        stages.away = {1, 2, 3} if 70 <= slot < 76 else {3} if 76 <= slot < 82 else set()
        stages.push([*sounds[:, None, slot * BLOCK : (slot + 1) * BLOCK].astype(np.float32)])
    assert {node for group in stages.cue.groups for node in group.nodes} == {*NODES}


@pytest.mark.slow
def test_the_filter_keeps_nothing_of_the_seconds_in_which_the_devices_were_started() -> None:
    """It has far references then, and what it learned with those cost a decibel over the next minute."""
    references, arrange = [], Filter.arrange

    def noting(self: Filter, arrangement: Any) -> None:
        self.had = {*getattr(self, "had", ()), frozenset(arrangement.plan.senders)}
        references.append(self.had)
        arrange(self, arrangement)

    sounds = [sound[(node > 0) * 3 * RATE_HZ // 2 :] for node, sound in enumerate(recorded(RATE_HZ))]
    with patch.object(Filter, "arrange", noting):
        voices = micmesh.separate(sounds, rate_hz=RATE_HZ)
    assert any({0} in had for had in references) and {0} not in references[-1]
    heard, given = (it[: 48 * BLOCK].reshape(-1, BLOCK).std(axis=1) for it in (sounds[0], voices.sum(axis=0)))
    assert (given / heard)[heard > heard.max() / 3].min() > 0.1  # no words are lost there, nor at the seam


def test_a_recorders_offset_is_not_in_the_first_words_of_a_talker_who_is_found_late() -> None:
    with patch.object(programme, "_rehearsal", lambda _: range(0)):
        voices = micmesh.separate(recorded(RATE_HZ)[:, : 6 * RATE_HZ] + 0.02, rate_hz=RATE_HZ)
    assert len(voices) and abs(voices.reshape(len(voices), -1, RATE_HZ // 4).mean(axis=2)).max() < 0.001


def test_nor_does_it_click_where_the_recordings_begin_and_end() -> None:
    sound = recorded(RATE_HZ)[:, : 6 * RATE_HZ]
    plain, offset = (micmesh.separate(sound + it, rate_hz=RATE_HZ) for it in (0, 0.05))
    assert abs(plain).max() > 0.01 and abs(offset - plain)[:, np.r_[:2000, -2000:0]].max() < 0.001


@pytest.mark.slow
def test_four_microphones_give_no_more_talkers_than_there_are() -> None:
    def talkers_found(seed):
        keys = {"nodes": 4, "talkers": 3, "at_once": 1.2, "size_m": [7, 5, 3], "rt60_s": 0.35, "restless": seed % 3 / 2}
        room = Scene.load(render(parse({"seed": seed, "duration_s": 30, "room": [keys]}))["aspen"])
        return len(micmesh.separate([room.mic(it, 0, 479_232) for it in range(4)], rate_hz=RATE_HZ, in_step=False))

    assert [talkers_found(seed) for seed in (1, 5)] == [3, 3]
