"""Folders as people bring them: each track is put at its right time, or left out for the right reason."""

import os
import shutil
import tempfile

import numpy as np
import pytest
from scipy.signal import butter, correlate, lfilter, sosfilt

from micmesh.common import RATE_HZ, InputError
from micmesh.offline import report
from micmesh.offline.folder import Folder
from micmesh.offline.tape import Scratch
from tests.offline.recorders import coded, cut, microphones, state_size, wav

pytestmark = pytest.mark.virtual

PANS = np.array([[0.9, 0.7, 0.4, 0.2], [0.2, 0.4, 0.7, 0.9]], np.float32)


class Edit:
    def __init__(self, source, scratch):
        folder = Folder(source, Scratch(scratch))
        folder.read(lambda _: None)
        self.programme = folder.edit(lambda _: None)
        self.lines = [*report.lines(folder, self.programme)]
        summary = report.summary(folder, self.programme)
        self.used = {it["track"]: it for it in summary["devices"]}
        self.left_out = {it["track"]: it["why"] for it in summary["left_out"]}
        print(*self.lines, sep="\n")

    def assert_at(self, track, spans_s, within_s=0.02):
        np.testing.assert_allclose(self.used[track]["spans_s"], spans_s, atol=within_s)

    def assert_has(self, *expected):
        """Its microphones are those of the room, each at the right time in the seconds that start at those times."""
        assert len(self.programme.microphones) == len(expected)
        for sound, times_s in expected:
            errors = [[self._error_ms(mic, sound, at) for at in times_s] for mic in range(len(expected))]
            best = min(errors, key=lambda its: np.abs(its).max())
            assert np.abs(best).max() < 50, best  # a codec's delay, and the travel of sound

    def _error_ms(self, microphone, sound, at_s):
        heard = self.programme.read(microphone, self.programme.span.start + round((at_s - 0.1) * RATE_HZ), 19_200)
        match = correlate(heard, second := cut(sound, (at_s, at_s + 1)), "valid")
        likeness = match.max() / (np.linalg.norm(heard[match.argmax() :][:RATE_HZ]) * np.linalg.norm(second) + 1e-20)
        return (match.argmax() - 1600) / 16 if likeness > 0.9 else np.inf

    def lag(self, a, b, first_s, stop_s):
        """The delay between two microphones, in samples."""
        start, count = self.programme.span.start + first_s * RATE_HZ, (stop_s - first_s) * RATE_HZ
        return lag(*(self.programme.read(it, start, count) for it in (a, b)))


def lag(one, other):
    cross = np.fft.rfft(one) * np.fft.rfft(other).conj()
    return np.roll(np.fft.irfft(cross / (np.abs(cross) + 1e-12), 8 * len(one)), 8000)[:16_000].argmax() / 8


@pytest.fixture
def edit(tmp_path):
    with tempfile.TemporaryFile() as scratch:
        yield lambda: Edit(tmp_path, scratch)


@pytest.fixture
def mics():
    return microphones()


def others(folder, mics, count=2, drifts_ppm=(40, -30, 70, -60)):
    for number, ppm in zip(range(1, count + 1), drifts_ppm, strict=False):
        wav(folder / f"mic{number}.wav", mics[number], ppm)


def hiss(seconds=60):
    return np.random.default_rng(0).normal(0, 3e-5, seconds * RATE_HZ).astype(np.float32)


@pytest.mark.slow
@pytest.mark.parametrize("order", [[0, 1, 2, 3, 4, 5], [2, 3, 4, 5, 0, 1], [2, 0, 3, 4, 1, 5]])
def test_a_polywavs_mix_is_left_out_wherever_it_is(tmp_path, mics, edit, order):
    wav(tmp_path / "T.WAV", np.r_[PANS @ mics[:4] / 2, mics[:4]][order])
    assert edit().left_out == {f"T.WAV, channel {order.index(it) + 1}": "it is a mix of other tracks" for it in (0, 1)}


@pytest.mark.slow
def test_a_mix_in_a_file_of_its_own_is_left_out_though_it_was_filtered_limited_and_late(tmp_path, mics, edit):
    mix = sosfilt(butter(2, 120, "high", fs=RATE_HZ, output="sos"), PANS @ mics[:4])
    wav(tmp_path / "ZOOM0001_LR.WAV", np.roll(np.tanh(3 * mix) / 3, 32, axis=1))
    for track in range(4):
        wav(tmp_path / f"ZOOM0001_Tr{track + 1}.WAV", mics[track])
    assert [*edit().left_out] == ["ZOOM0001_LR.WAV, channel 1", "ZOOM0001_LR.WAV, channel 2"]


def test_a_mix_is_left_out_though_its_faders_moved(tmp_path, mics, edit):
    seconds = np.arange(mics.shape[1]) / RATE_HZ
    faders = 2 ** np.array([np.sin(seconds / (2 + track) + track) for track in range(4)])
    wav(tmp_path / "T.WAV", np.r_[PANS @ (faders * mics[:4]) / 3, mics[:4]])
    assert [*edit().left_out] == ["T.WAV, channel 1", "T.WAV, channel 2"]


@pytest.mark.slow
def test_a_mixdown_is_left_out_though_it_was_trimmed_compressed_and_coded(tmp_path, mics, edit):
    others(tmp_path, mics, 3, drifts_ppm=(0, 0, 0))
    mix = cut(mics[1:4].sum(axis=0), (3, 58))
    level = lfilter([1e-3], [1, -0.999], np.abs(mix))
    coded(tmp_path / "mixdown.mp3", mix * (np.median(level) / (level + 1e-4)) ** 0.6, bit_rate=128_000)
    assert edit().left_out == {"mixdown.mp3": "it is a mix of other tracks"}


@pytest.mark.slow
def test_a_camera_that_was_fed_the_mix_is_used_only_where_the_recorder_was_off(tmp_path, mics, edit):
    wav(tmp_path / "T.WAV", cut(mics[:4], (15, 60)), ppm=50)
    coded(tmp_path / "camera.m4a", PANS[0] @ mics[:4], bit_rate=128_000)
    found = edit()
    found.assert_at("camera.m4a", [(0, 15)], 0.05)
    assert found.programme.stretches(1) == [range(15 * RATE_HZ)]


@pytest.mark.slow
def test_every_stream_of_a_file_is_read_and_its_mix_left_out(tmp_path, mics, edit):
    coded(tmp_path / "obs.mkv", mics[:3].sum(axis=0), *mics[:3], bit_rate=160_000)
    assert [*edit().used] == [f"obs.mkv, stream {it}" for it in (2, 3, 4)]


def test_dead_inputs_and_safety_tracks_are_left_out(tmp_path, mics, edit):
    hum = 0.01 * np.sin(2 * np.pi * 50 / RATE_HZ * np.arange(mics.shape[1])) + hiss()
    time_code = np.repeat(np.random.default_rng(0).choice([-0.3, 0.3], mics.shape[1] // 4), 4)
    wav(tmp_path / "T.WAV", np.array([hiss(), mics[0], 0 * hum, mics[0] / 4, hum, mics[1] / 50, time_code, mics[2]]))
    wav(tmp_path / "unused.wav", hiss(50))
    found = edit()
    assert [*found.used] == [f"T.WAV, channel {it}" for it in (2, 6, 8)]
    assert found.left_out["T.WAV, channel 4"] == "it is a copy of T.WAV, channel 2"
    assert "dead input" in found.left_out["unused.wav"]


@pytest.mark.slow
def test_a_polywav_and_a_phone_are_a_microphone_for_each_track(tmp_path, mics, edit):
    wav(tmp_path / "T.WAV", mics[:5])
    coded(tmp_path / "phone.m4a", cut(np.array([mics[5], mics[5]]), (2, 60)))
    found = edit()
    found.assert_has(*((mic, [3, 55]) for mic in mics))
    assert not any(it["slips"] for it in found.used.values())


@pytest.mark.slow
@pytest.mark.parametrize(("kind", "bit_rate"), [("mp3", 64_000), ("m4a", 24_000), ("ogg", 12_000)])
def test_a_copy_that_was_trimmed_and_sent_on_is_left_out(tmp_path, mics, edit, kind, bit_rate):
    others(tmp_path, mics)
    coded(tmp_path / f"a.{kind}", cut(mics[1], (7, 50)), bit_rate=bit_rate)
    assert edit().left_out == {f"a.{kind}": "it is a copy of mic1.wav"}


@pytest.mark.slow
def test_one_recording_and_its_coarse_copy_are_too_little(tmp_path, mics, edit):
    wav(tmp_path / "a.wav", mics[1])
    coded(tmp_path / "a.ogg", cut(mics[1], (1, 60)), bit_rate=12_000)
    with pytest.raises(InputError, match="too little is left"):
        edit()


@pytest.mark.slow
def test_cards_are_read_as_they_were_copied_whatever_the_names(tmp_path, mics, edit):
    coded(tmp_path / "camera/PRIVATE/STREAM/00001.MTS", mics[0], kind="ts")
    state_size(wav(tmp_path / "card1/REC0001.bwf", mics[1]), 0)
    wav(tmp_path / "card2/REC0001.bwf", mics[2])
    shutil.copytree(tmp_path / "card2", tmp_path / "card2 copy")
    wav(tmp_path / "a.wav", mics[3]).rename(tmp_path / os.fsdecode(b"B\xfchne\x1b:%d.mp3"))
    wav(tmp_path / "card1/._REC0001.bwf", mics[4])
    wav(tmp_path / "talkers/talker-1.wav", mics[5])
    for name in "talkers/separation.json", "notes.txt", "empty.wav":
        (tmp_path / name).write_text("" if "empty" in name else "[]\n" * 999)
    (tmp_path / "camera/THUMB.BIN").write_bytes(np.random.default_rng(0).bytes(99_999))
    (tmp_path / "card1/loop").symlink_to(tmp_path)
    (tmp_path / "gone.wav").symlink_to("nowhere")
    os.mkfifo(tmp_path / "pipe.wav")
    found = edit()
    found.assert_has(*((mic, [3, 55]) for mic in mics[:4]))
    assert r"B\xfchne\x1b:%d.mp3" in found.used
    junk = {"camera/THUMB.BIN", "empty.wav", "gone.wav", "notes.txt", "pipe.wav", "talkers"}
    assert found.left_out.keys() == junk | {"card2 copy/REC0001.bwf"}


@pytest.mark.slow
def test_a_recording_of_something_else_is_left_out_though_it_is_the_longest(tmp_path, mics, edit):
    others(tmp_path, cut(mics, (0, 30)))
    wav(tmp_path / "yesterday.wav", microphones(seed=2)[0])
    coded(tmp_path / "record.mp3", microphones(seed=3)[:2])
    assert [*edit().used] == ["mic1.wav", "mic2.wav"]


@pytest.mark.slow
@pytest.mark.parametrize(
    "spans_s",
    [[(0, 20), (35, 60)], [(0, 30), (30.3, 60)], [(3, 14), (20, 33), (34, 45), (50, 60)], [(45, 60)], [(20, 28)]],
    ids=["a call", "a dropout", "three pauses", "late", "a short clip"],
)
def test_a_phone_is_put_in_its_places(tmp_path, mics, edit, spans_s):
    others(tmp_path, mics)
    coded(tmp_path / "phone.m4a", cut(mics[0], *spans_s))
    times_s = [at for first, stop in spans_s for at in (first + 2, stop - 3)]
    edit().assert_has((mics[0], times_s), (mics[1], [1, 58]), (mics[2], [1, 58]))


@pytest.mark.slow
def test_the_longest_recording_may_be_the_one_that_was_paused(tmp_path, mics, edit):
    wav(tmp_path / "long.wav", cut(mics[0], (0, 25), (32, 60)))
    wav(tmp_path / "a.wav", cut(mics[1], (10, 50)))
    wav(tmp_path / "b.wav", cut(mics[2], (12, 55)))
    edit().assert_has((mics[0], [1, 22, 34, 58]), (mics[1], [11, 28, 48]), (mics[2], [13, 28, 53]))


def test_each_of_two_devices_may_have_been_paused(tmp_path, mics, edit):
    wav(tmp_path / "a.wav", cut(mics[0], (0, 15), (20, 60)))
    wav(tmp_path / "b.wav", cut(mics[1], (0, 38), (45, 60)))
    edit().assert_has((mics[0], [1, 12, 22, 41, 58]), (mics[1], [1, 17, 35, 47, 58]))


@pytest.mark.slow
def test_recordings_that_only_overlap_their_neighbours_make_a_chain(tmp_path, mics, edit):
    spans_s = [(0, 24), (36, 60), (10, 33), (22, 45)]
    for name, mic, span_s in zip(["anna", "bo", "cyril", "dee"], mics, spans_s, strict=False):
        wav(tmp_path / name, cut(mic, span_s))
    found = edit()
    for name, span_s in zip(["anna", "bo", "cyril", "dee"], spans_s, strict=True):
        found.assert_at(name, [span_s])


@pytest.mark.slow
@pytest.mark.parametrize("resumed_s", [30, 36.37])
def test_a_device_that_comes_back_hears_the_room_at_the_same_delays(tmp_path, mics, edit, resumed_s):
    others(tmp_path, mics)
    wav(tmp_path / "REC_0009.WAV", cut(mics[0], (0, 30)), ppm=90)
    wav(tmp_path / "REC_0010.WAV", cut(mics[0], (resumed_s, 60)), ppm=90)
    found = edit()
    found.assert_has((mics[0], [1, 28, 37, 58]), (mics[1], [1]), (mics[2], [1]))
    errors = [found.lag(0, 1, *span) - lag(*cut(mics[:2], span)) for span in ((5, 25), (40, 58))]
    assert np.ptp(errors) <= 0.5


@pytest.mark.slow
def test_a_recorder_that_starts_a_new_file_often_stays_one_microphone(tmp_path, mics, edit):
    others(tmp_path, mics)
    for number in range(6):
        wav(tmp_path / f"REC{number}.WAV", cut(mics[0], (10 * number, 10 * number + 10)))
    edit().assert_has((mics[0], range(4, 60, 10)), (mics[1], [1]), (mics[2], [1]))


def test_a_lone_recorders_files_follow_each_other_by_their_numbers(tmp_path, mics, edit):
    for number, span_s in (9, (0, 25)), (10, (25, 57)), (11, (57, 60)):
        wav(tmp_path / f"T{number}.WAV", cut(mics[:3], span_s))
    edit().assert_has(*((mic, [1, 24.5, 56.5, 58.5]) for mic in mics[:3]))


@pytest.mark.slow
def test_devices_that_were_all_stopped_for_a_break_go_on_after_it(tmp_path, mics, edit):
    for card, mic in enumerate(mics[:3]):
        wav(tmp_path / f"card{card}/REC1.WAV", cut(mic, (card, 25)), ppm=30 * card)
        wav(tmp_path / f"card{card}/REC2.WAV", cut(mic, (35 - card, 60)), ppm=30 * card)
    edit().assert_has(*((cut(mic, (0, 25), (33, 60)), [3, 23, 28, 50]) for mic in mics[:3]))


@pytest.mark.slow
def test_a_device_may_start_minutes_late_and_after_a_long_silence(tmp_path, mics, edit):
    quiet = np.random.default_rng(0).normal(0, 1e-4, (3, 150 * RATE_HZ)).astype(np.float32)
    day = np.hstack([cut(mics[:3], (0, 30)), quiet, cut(mics[:3], (30, 60))])
    others(tmp_path, day)
    coded(tmp_path / "phone.m4a", cut(day[0], (160, 210)))
    edit().assert_has((day[0], [182, 208]), (day[1], [1, 208]), (day[2], [1, 208]))


@pytest.mark.slow
def test_sound_that_comes_round_again_does_not_mislead(tmp_path, mics, edit):
    looped = cut(mics, (0, 12), (0, 12), (0, 12), (0, 12), (12, 40))
    others(tmp_path, looped)
    wav(tmp_path / "late.wav", cut(looped[0], (14, 76)))
    edit().assert_at("late.wav", [(14, 76)])
