"""All of a file's sound is read, at its right time, whatever its header says and whatever has befallen it."""

import os
import struct
import tempfile

import numpy as np
import pytest
import soundfile
import soxr
from scipy.signal import correlate

from micmesh.common import RATE_HZ
from micmesh.offline.files import decode
from micmesh.offline.tape import Scratch
from tests.offline.recorders import coded, cut, state_size, wav

pytestmark = pytest.mark.virtual

SOUND = soxr.resample(np.random.default_rng(0).normal(0, 0.1, 20 * 4000).astype(np.float32), 4000, RATE_HZ)


def channels(file):
    with tempfile.TemporaryFile() as scratch:
        return [tape[:] for stream in decode(file, Scratch(scratch)).streams.values() for tape in stream.channels]


def where_s(heard, at_s):
    """Where the second of SOUND that starts then is."""
    second = cut(SOUND, (at_s, at_s + 1))
    match = correlate(heard, second, "valid")
    assert match.max() > 0.9 * second @ second
    return match.argmax() / RATE_HZ


def assert_whole(heard, within_s=0.005):
    assert where_s(heard, 18) - where_s(heard, 1) == pytest.approx(17, abs=within_s)


@pytest.mark.parametrize("size", [0, 3 * 48_000 * 5, 2**32 - 1], ids=["unfinished", "wrapped", "stopped at its most"])
def test_a_wavs_stated_size_is_not_believed(tmp_path, size):
    (heard,) = channels(state_size(wav(tmp_path / "a.wav", SOUND), size))
    np.testing.assert_allclose(heard[100:-100], SOUND[100:-100], atol=1e-3)


@pytest.mark.slow
def test_a_wav_of_over_4_gb_is_read_to_its_end(tmp_path):
    """It is nearly all a hole, at a rate so high that little comes of it."""
    soundfile.write(file := tmp_path / "a.wav", np.zeros(0), 768_000, "DOUBLE")
    with file.open("r+b") as sink:
        sink.seek(700 * 768_000 * 8, os.SEEK_END)
        sink.write(soxr.resample(cut(SOUND, (0, 3)).astype(float), RATE_HZ, 768_000).tobytes())
        sink.seek(0)
        sink.seek(at := sink.read(200).index(b"data") + 4)
        sink.write(struct.pack("<I", (file.stat().st_size - at - 4) % 2**32))
    assert where_s(*channels(file), 1) == 701


def unfinished(folder, container):
    with soundfile.SoundFile(folder / "a", "w", RATE_HZ, 1, "PCM_16", format=container) as file:
        file.write(SOUND)
        (folder / "unfinished").write_bytes((folder / "a").read_bytes())
    return folder / "unfinished"


@pytest.mark.parametrize("container", ["WAV", "CAF", "RF64", "FLAC"])
def test_a_file_whose_recorder_lost_power_is_read(tmp_path, container):
    assert_whole(*channels(unfinished(tmp_path, container)))


@pytest.mark.parametrize("container", ["AIFF", "W64", "AU"])
def test_where_ffmpeg_believes_an_unfinished_header_that_is_said(tmp_path, container):
    with tempfile.TemporaryFile() as scratch:
        assert decode(unfinished(tmp_path, container), Scratch(scratch)).problem


PICTURE, OLD_TAG = np.random.default_rng(0).bytes(300_000), b"TAG" + b"Board".ljust(125, b"\0")
CHUNK = b"id3 " + struct.pack("<I", len(PICTURE)) + PICTURE
ENDINGS = {
    "a chunk and an old tag": CHUNK + OLD_TAG,
    "a chunk and padding": CHUNK + bytes(1000),
    "a bare tag": b"ID3\3\0\0\0\0\0\0" + PICTURE,
    "an APE tag": b"APETAGEX" + PICTURE + OLD_TAG,
    "an old tag": OLD_TAG,
}


@pytest.mark.parametrize("container", ["WAV", "RF64"])
@pytest.mark.parametrize("ending", ENDINGS)
def test_what_a_tagging_program_adds_to_a_wav_is_not_taken_for_sound(tmp_path, container, ending):
    file = wav(tmp_path / "a.wav", SOUND, container=container)
    (clean,) = channels(file)
    file.write_bytes(file.read_bytes() + ENDINGS[ending])
    np.testing.assert_array_equal(*channels(file), clean)


@pytest.mark.parametrize("subtype", ["PCM_16", "FLOAT"])
def test_the_tags_that_close_a_wav_are_not_taken_for_sound(tmp_path, subtype):
    file, picture = wav(tmp_path / "a.wav", SOUND, subtype=subtype), np.random.default_rng(0).bytes(300_001)
    with file.open("ab") as tags:
        for name, body in (b"id3 ", picture), (b"iXML", b"<SCENE>B\xfchne</SCENE>" * 300):
            tags.write(name + struct.pack("<I", len(body)) + body + bytes(len(body) % 2))
    assert len(*channels(file)) == len(SOUND)


@pytest.mark.parametrize("subtype", ["PCM_U8", "PCM_32", "DOUBLE", "ULAW", "IMA_ADPCM"])
def test_any_coding_of_a_wav_has_its_level(tmp_path, subtype):
    assert_whole(*channels(wav(tmp_path / "a.wav", SOUND, subtype=subtype)))


def test_a_desks_many_channels_keep_their_order(tmp_path):
    gains = np.linspace(0.1, 1, 72)
    soundfile.write(tmp_path / "a.wav", SOUND[: 3 * RATE_HZ, None] * gains, RATE_HZ)
    assert np.std(channels(tmp_path / "a.wav"), axis=1) == pytest.approx(gains * SOUND[: 3 * RATE_HZ].std(), rel=0.01)


@pytest.mark.parametrize("kind", ["mp3", "ogg", "aac", "ts", "mkv"])
def test_files_that_were_joined_are_read_to_the_end(tmp_path, kind):
    parts = [coded(tmp_path / f"{at}.{kind}", cut(SOUND, (at, at + 10))) for at in (0, 10)]
    (tmp_path / "joined").write_bytes(b"".join(part.read_bytes() for part in parts))
    assert_whole(*channels(tmp_path / "joined"), within_s=0.1)


def test_an_mp3_with_no_index_is_read_past_the_length_that_its_first_frames_suggest(tmp_path):
    options = {"write_xing": "0", "id3v2_version": "0"}
    rich = coded(tmp_path / "a.mp3", cut(SOUND, (0, 2)), bit_rate=320_000, options=options)
    poor = coded(tmp_path / "b.mp3", cut(SOUND, (2, 20)), bit_rate=48_000, options=options)
    rich.write_bytes(rich.read_bytes() + poor.read_bytes())
    assert_whole(*channels(rich), within_s=0.1)


def test_a_change_of_rate_and_channels_loses_nothing(tmp_path):
    one = coded(tmp_path / "a.aac", cut(SOUND, (0, 10)))
    two = coded(tmp_path / "b.aac", cut(np.array([SOUND, -SOUND]), (10, 20)), rate_hz=32_000)
    one.write_bytes(one.read_bytes() + two.read_bytes())
    mono, left, _ = channels(one)
    assert (where_s(mono, 8), where_s(left, 18)) == pytest.approx((8, 8), abs=0.05)


@pytest.mark.parametrize("kind", ["mkv", "ts", "m4a"])
def test_lost_packets_leave_silence_by_the_time_stamps(tmp_path, kind):
    file = coded(tmp_path / f"a.{kind}", SOUND, stamp=lambda at_s: None if 5 < at_s < 8 or 12 < at_s < 12.05 else at_s)
    assert_whole(*channels(file))


def test_stamps_that_jitter_are_no_gaps(tmp_path):
    random = np.random.default_rng(0)
    file = coded(tmp_path / "a.mkv", SOUND, stamp=lambda at_s: at_s + random.uniform(0, 0.018))
    assert_whole(*channels(file), within_s=1e-4)


def test_a_wild_stamp_does_not_fill_the_disk(tmp_path):
    (heard,) = channels(coded(tmp_path / "a.mkv", SOUND, stamp=lambda at_s: at_s + 1e5 * (at_s > 10)))
    assert where_s(heard, 18) < 80


@pytest.mark.parametrize("fill", [bytes, np.random.default_rng(0).bytes], ids=["zeros", "noise"])
@pytest.mark.parametrize("kind", ["m4a", "ts", "mkv", "ogg", "mp3", "aac"])
def test_reading_goes_on_past_bad_sectors(tmp_path, kind, fill):
    data = bytearray((file := coded(tmp_path / f"a.{kind}", SOUND)).read_bytes())
    data[len(data) // 2 : len(data) // 2 + 8192] = fill(8192)
    file.write_bytes(data)
    assert_whole(channels(file)[0], within_s=1.5 if kind in ("mp3", "aac") else 0.005)  # those have no stamps


def test_a_copy_that_was_cut_short_gives_what_it_has(tmp_path):
    file = coded(tmp_path / "a.m4a", SOUND, options={"movflags": "+faststart"})
    os.truncate(file, file.stat().st_size * 97 // 100)
    assert_whole(*channels(file))


def test_samples_that_are_no_numbers_are_silence(tmp_path):
    sound = SOUND.copy()
    sound[[100_000, 100_500, 101_000]] = np.nan, np.inf, 1e30
    soundfile.write(tmp_path / "a.wav", sound, RATE_HZ, "FLOAT")
    assert_whole(*channels(tmp_path / "a.wav"))


def test_a_playlist_opens_no_other_file(tmp_path, monkeypatch):
    wav(tmp_path / "a.wav", SOUND)
    (tmp_path / "list").write_text("ffconcat version 1.0\nfile a.wav\n")
    monkeypatch.chdir(tmp_path)
    assert not channels(tmp_path / "list")


def test_tapes_are_read_and_written_like_arrays():
    with tempfile.TemporaryFile() as file:
        scratch, random = Scratch(file), np.random.default_rng(0)
        tapes, arrays = [scratch.tape(900_000), scratch.tape(900_000)], np.zeros((2, 900_000), np.float32)
        for step in range(20):
            first, stop = sorted(random.integers(0, 900_000, 2).tolist())
            for sound in tapes[step % 2], arrays[step % 2]:
                sound[first:stop] += np.arange(stop - first, dtype=np.float32)
            np.testing.assert_array_equal([tape[:] for tape in tapes], arrays)
