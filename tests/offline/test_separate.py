"""`micmesh separate`, on a rendered room whose files are given their own rates, gains, starts and drifts."""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import docx
import numpy as np
import pytest
import soundfile
import soxr
from scipy.signal import correlate

from micmesh.commands.cli import main
from micmesh.common import RATE_HZ, Samples
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.offline.stages import Stages
from tests.offline.recorders import coded, cut, microphones, wav
from tests.offline.recorders import scene as meeting

pytestmark = pytest.mark.virtual

STARTS_S = [0.0, 1.5, 0.4, 6.0, 2.2]
DRIFTS_PPM = [-90, 100, 20, -55, 25]
FORMATS = [
    ("wav", 48_000, 0.9),
    ("flac", 44_100, 0.1),
    ("wav", 16_000, 0.02),
    ("aiff", 22_050, 0.5),
    ("wav", 32_000, 1),
]


def snr_db(heard: Samples, image: Samples) -> float:
    """Scale-invariant, at the best delay."""
    heard, image = soxr.resample(np.stack([heard, image], 1), 1, 4).T
    likeness = correlate(heard, image).max() ** 2 / (heard @ heard + 1e-20) / (image @ image)
    return float(10 * np.log10(1e-9 + likeness / (1 - likeness)))


def gain_db(voice: Samples, scene: Scene, talker: int) -> float:
    """Over the best microphone, a second at a time, since a stream may pass from one node to another."""
    gains_db = []
    for start in range(7 * RATE_HZ, 25 * RATE_HZ, 2 * RATE_HZ):
        span = start, start + RATE_HZ
        if scene.in_turn(talker, *span).all():
            images = [scene.image(talker, node, *span) for node in range(len(STARTS_S))]
            best_db = max(snr_db(scene.mic(node, *span), image) for node, image in enumerate(images))
            gains_db.append(max(snr_db(voice[slice(*span)], image) for image in images) - best_db)
    return float(np.median(gains_db))


@pytest.mark.slow
def test_unsynchronised_files_become_a_cleaner_file_for_each_talker(tmp_path: Path) -> None:
    room = {"nodes": 5, "talkers": 2, "at_once": 1.6, "size_m": [7, 5, 3], "rt60_s": 0.3, "sway_cm": 0}
    scene = Scene.load(render(parse({"duration_s": 26, "room": [room]}))["aspen"])
    for node, (start_s, ppm, (suffix, rate_hz, peak)) in enumerate(zip(STARTS_S, DRIFTS_PPM, FORMATS, strict=True)):
        sound = soxr.resample(
            scene.mic(node, round(start_s * RATE_HZ), scene.samples), RATE_HZ, rate_hz * (1 + ppm / 1e6)
        )
        sound *= peak / abs(sound).max()
        soundfile.write(tmp_path / f"{node}.{suffix}", np.stack([sound] * (1 + node % 2), 1), rate_hz)

    assert main(["separate", str(tmp_path)]) == 0

    told = json.loads((tmp_path / "talkers/separation.json").read_text())
    assert [device["started_s"] for device in told["devices"]] == pytest.approx(STARTS_S, abs=0.01)
    assert [device["drift_ppm"] for device in told["devices"]] == pytest.approx(DRIFTS_PPM, abs=0.3)
    assert len(told["talkers"]) == 2
    voices = [soundfile.read(tmp_path / "talkers" / each["file"], dtype="float32")[0] for each in told["talkers"]]
    for voice, talker in zip(voices, told["talkers"], strict=True):
        assert talker["sound_s"] < voice[: len(voice) // 1024 * 1024].reshape(-1, 1024).any(axis=1).sum() * 0.064 + 1
    gains_db = np.array([[gain_db(voice, scene, talker) for talker in range(2)] for voice in voices])
    assert sorted(gains_db.argmax(axis=1)) == [0, 1]
    assert gains_db.max(axis=1).min() > 4


def test_a_raw_file_gets_a_message_and_no_traceback(tmp_path: Path) -> None:
    (tmp_path / "take.raw").write_bytes(bytes(900_000))
    assert main(["separate", str(tmp_path / "take.raw")]) == 2


@pytest.mark.slow
def test_a_scratch_disk_that_fills_up_gets_a_message_and_no_bus_error(tmp_path: Path) -> None:
    (small := tmp_path / "small").mkdir()
    mount = ["unshare", "-rm", "sh", "-c", f'mount -t tmpfs -o size=4m small {small} && exec "$@"', "sh"]
    if not shutil.which("unshare") or subprocess.run([*mount, "true"], capture_output=True).returncode:
        pytest.skip("a small disk needs a mount namespace")
    room = {"nodes": 4, "talkers": 2, "at_once": 1.7, "size_m": [7, 5, 3], "rt60_s": 0.3}
    scene = Scene.load(render(parse({"duration_s": 14, "room": [room]}))["aspen"])
    soundfile.write(tmp_path / "all.wav", np.array([scene.mic(node, 0, scene.samples) for node in range(4)]).T, RATE_HZ)
    words = [*mount, sys.executable, "-m", "micmesh", "separate", str(tmp_path / "all.wav"), "--out", str(small)]
    ended = subprocess.run(words, capture_output=True, text=True)
    assert (ended.returncode, "No space left" in ended.stderr) == (2, True)


@pytest.mark.slow
def test_scratch_is_kept_with_the_result_and_nothing_is_left_of_it(tmp_path, monkeypatch):
    wav(tmp_path / "in/all.wav", microphones(14))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
    assert main(["separate", str(tmp_path / "in"), "--out", str(tmp_path / "new/out")]) == 0
    assert {it.suffix for it in tmp_path.rglob("*") if it.is_file()} == {".wav", ".json"}


def test_a_transcript_has_each_talkers_lines_and_a_bad_wish_is_refused_at_once(tmp_path, capsys):
    wav(tmp_path / "Réunion/all.wav", microphones(14))
    words = ["separate", str(tmp_path / "Réunion"), "--transcript", "--recogniser", "tests.proxy.recognisers:Stopwatch"]
    assert main([*words, "--languages", "Klingon"]) == 2 and not capsys.readouterr().out
    assert main(words) == 0
    out = tmp_path / "Réunion/talkers"
    title, _, *turns = (it.text for it in docx.Document(str(out / "Transcript.docx")).paragraphs)
    assert title == "Réunion" and len(turns) == (out / "transcript.txt").read_text().count("] Talker ") > 0
    assert "Talker 1: " in (out / "Subtitles.srt").read_text("utf-8")


def test_a_refusal_still_says_what_became_of_each_file(tmp_path, capsys):
    wav(tmp_path / "a.wav", microphones(14)[0])
    wav(tmp_path / "b.wav", np.zeros(5 * RATE_HZ))
    assert main(["separate", str(tmp_path)]) == 2
    said = capsys.readouterr()
    assert "b.wav: 0:05.0 long; not used: it is silent" in said.out and "too little is left" in said.err
    assert not (tmp_path / "talkers").exists()


def turns_heard(folder, room, start_s=0):
    """The share of the talkers' long turns whose loudness their own file follows."""
    files = sorted(folder.glob("talker-*.wav"))
    voices = [soundfile.read(file, start=start_s * RATE_HZ)[0] for file in files]
    turns = [turn for turn in room.turns if turn.stop - turn.start > 2 * RATE_HZ and turn.stop < len(voices[0])]
    heard = np.zeros((room.room.talkers, len(voices)))
    for turn in turns:
        count = (turn.stop - turn.start) // 800 * 800
        dry = room.dry(turn.talker, turn.start, turn.start + count)
        levels = [it[:count].reshape(-1, 800).std(axis=1) for it in (dry, *(it[turn.start :] for it in voices))]
        heard[turn.talker] += np.nan_to_num(np.corrcoef(levels)[0, 1:]) > 0.7
    assert sorted(heard.argmax(axis=1)) == [*range(len(files))]
    return heard.max(axis=1).sum() / len(turns)


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:invalid value")
def test_no_turn_is_lost_while_devices_come_and_go(tmp_path):
    mics = microphones()
    wav(tmp_path / "T1.WAV", cut(np.r_[[mics[:3].sum(axis=0)], mics[:3]], (0, 33)))
    wav(tmp_path / "T2.WAV", cut(np.r_[[mics[:3].sum(axis=0)], mics[:3]], (33, 60)))
    coded(tmp_path / "call.m4a", cut(mics[3], (1, 20), (40, 60)))
    coded(tmp_path / "flat.ogg", cut(mics[4], (0, 45)))
    coded(tmp_path / "late.mp3", cut(mics[5], (25, 60)))
    assert main(["separate", str(tmp_path)]) == 0
    assert turns_heard(tmp_path / "talkers", meeting()) >= 0.9


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:invalid value")
def test_what_one_microphone_heard_alone_goes_to_its_talkers_by_voice_and_is_also_kept_whole(tmp_path, capsys):
    mics = microphones()
    wav(tmp_path / "early.wav", mics[0])
    wav(tmp_path / "T.WAV", cut(mics[1:], (25, 60)))
    assert main(["separate", str(tmp_path)]) == 0
    assert "At most 1 microphone(s) recorded from 0:00.0 to 0:25.0" in capsys.readouterr().out
    kept, _ = soundfile.read(tmp_path / "talkers/unseparated.wav", dtype="float32")
    assert snr_db(cut(kept, (0, 24)), cut(mics[0], (0, 24))) > 20 and not cut(kept, (27, 60)).any()
    assert turns_heard(tmp_path / "talkers", meeting()) >= 0.8


@pytest.mark.slow
def test_music_is_no_talker(tmp_path, monkeypatch):
    """The stages hear the first voice's segments as they would hear music's."""
    push = Stages.push

    def hearing_music(stages, devices):
        frames = push(stages, devices)
        for stream in sorted(stream for stream, _ in stages.segments)[:1]:
            stages.segments[stream, False] += stages.segments.pop((stream, True), 0)
        return frames

    monkeypatch.setattr(Stages, "push", hearing_music)
    wav(tmp_path / "all.wav", microphones(14))
    assert main(["separate", str(tmp_path)]) == 0
    told = json.loads((tmp_path / "talkers/separation.json").read_text())
    assert [it["file"] for it in told["not_speech"]] == ["not-speech-1.wav"]


@pytest.mark.slow
def test_memory_does_not_grow_with_the_sound(tmp_path, monkeypatch):
    """Up to the stages, whose memory is fixed. A tape that was held or mapped would add 100 MB."""
    monkeypatch.setenv("MALLOC_MMAP_THRESHOLD_", "131072")  # or glibc keeps up to 55 MB of freed arrays, by chance
    peaks_mb, random = [], np.random.default_rng(0)
    for minutes in 2, 12:
        loudness = np.repeat(random.exponential(0.02, minutes * 480), 2000)
        sound = loudness * random.normal(size=len(loudness))
        for name, echo in ("a", 400), ("b", 900):
            heard = sound + np.roll(sound, echo) + random.normal(0, 0.01, len(sound))
            soundfile.write(tmp_path / f"{name}.wav", heard[echo:], RATE_HZ)
        peaks_mb.append(int(subprocess.check_output([sys.executable, "-c", EDIT, tmp_path])) / 1024)
    assert peaks_mb[1] < peaks_mb[0] + 30


EDIT = """
import pathlib, re, sys, tempfile
from micmesh.offline import folder, tape
with tempfile.TemporaryFile() as file:
    edited = folder.Folder(pathlib.Path(sys.argv[1]), tape.Scratch(file))
    edited.read(lambda _: None)
    edited.edit(lambda _: None)
print(re.search(r"VmHWM:\\s+(\\d+)", pathlib.Path("/proc/self/status").read_text())[1])
"""
