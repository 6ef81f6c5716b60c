"""`micmesh separate`, on a rendered room whose files are given their own rates, gains, starts and drifts."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import av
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
from micmesh.offline.files import load, load_channels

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


def test_a_scratch_disk_that_fills_up_gets_a_message_and_no_bus_error(tmp_path: Path) -> None:
    (small := tmp_path / "small").mkdir()
    mount = ["unshare", "-rm", "sh", "-c", f'mount -t tmpfs -o size=4m small {small} && TMPDIR={small} exec "$@"', "sh"]
    if not shutil.which("unshare") or subprocess.run([*mount, "true"], capture_output=True).returncode:
        pytest.skip("a small disk needs a mount namespace")
    room = {"nodes": 4, "talkers": 2, "at_once": 1.7, "size_m": [7, 5, 3], "rt60_s": 0.3}
    scene = Scene.load(render(parse({"duration_s": 14, "room": [room]}))["aspen"])
    soundfile.write(tmp_path / "all.wav", np.array([scene.mic(node, 0, scene.samples) for node in range(4)]).T, RATE_HZ)
    words = [*mount, sys.executable, "-m", "micmesh", "separate", str(tmp_path / "all.wav")]
    ended = subprocess.run(words, capture_output=True, text=True)
    assert (ended.returncode, "No space left" in ended.stderr) == (2, True)


def test_copied_and_empty_channels_are_not_taken_for_microphones(tmp_path: Path) -> None:
    left, right = np.random.default_rng(0).normal(0, 0.1, (2, 11 * RATE_HZ))
    soundfile.write(tmp_path / "a.wav", np.stack([0 * left, left, left / 2, right], 1), RATE_HZ)
    assert load(tmp_path / "a.wav", tmp_path).microphones == [1, 3]


def test_a_phone_memo_is_decoded_to_its_sound(tmp_path: Path) -> None:
    sound = np.random.default_rng(0).normal(0, 0.1, 11 * 4000).astype(np.float32)
    with av.open(tmp_path / "memo.m4a", "w") as container:
        stream = container.add_stream("aac", rate=44_100, layout="mono")
        frame = av.AudioFrame.from_ndarray(soxr.resample(sound, 4000, 44_100)[None], "fltp", "mono")
        frame.sample_rate = 44_100
        container.mux([*stream.encode(frame), *stream.encode(None)])
    heard = load(tmp_path / "memo.m4a", tmp_path).read(0, 1, 10 * RATE_HZ)[0]
    assert snr_db(heard, soxr.resample(sound, 4000, RATE_HZ)[: len(heard)]) > 15


def test_each_channel_of_a_multitrack_file_is_a_device_whatever_its_gain(tmp_path: Path) -> None:
    tracks = np.random.default_rng(0).normal(0, 0.1, (11 * RATE_HZ, 10)) * [1, 0, 0.01, *[1] * 7]
    soundfile.write(tmp_path / "desk.wav", tracks, RATE_HZ)
    devices = load_channels(tmp_path / "desk.wav", tmp_path)
    assert [device.name for device in devices] == [f"channel {n}" for n in (1, *range(3, 11))]
    assert np.ptp([device.read(0, 1, RATE_HZ).std() for device in devices]) < 2e-4
