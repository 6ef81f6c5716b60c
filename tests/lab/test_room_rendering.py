"""A rendered room: its recording, the truth that goes with it, and the cache."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import soundfile
from scipy import signal

from micmesh.common import RATE_HZ, Floats, InputError, Point, Samples
from micmesh.lab.rooms import render
from micmesh.lab.rooms.acoustics import find_image_sources
from micmesh.lab.rooms.cache import fill_once
from micmesh.lab.scenario import Scenario, parse, random_for
from micmesh.lab.scene import Scene

SMALL = {"size_m": [7, 5, 3], "rt60_s": 0.3, "nodes": 6, "talkers": 2, "at_once": 1.5}


def small(duration_s: float = 8, **keys: Any) -> Scenario:
    return parse({"duration_s": duration_s, "room": [SMALL | keys]})


def rendered(scenario: Scenario, speech: Path | None = None) -> Scene:
    return Scene.load(render(scenario, speech)["aspen"])


def db(samples: Samples | Floats, over: Samples | Floats) -> float:
    return float(20 * np.log10(samples.std() / over.std()))


def noise_at(scene: Scene, node: int, mic: int = 0) -> Samples:
    noise: Samples = scene.recorded(node, 0, scene.samples)[mic]
    for talker in range(scene.room.talkers):
        noise -= scene.image(talker, node, 0, scene.samples, mic)
    return noise


def write_speech(folder: Path, samples: Floats, rate_hz: int = RATE_HZ) -> Path:
    """One reader with one utterance, in LibriSpeech layout."""
    (folder / "7/1").mkdir(parents=True, exist_ok=True)
    soundfile.write(folder / "7/1/7-1-0000.flac", samples, rate_hz)
    (folder / "7/1/7-1.trans.txt").write_text("7-1-0000 ONE LONG NOTE\n")
    return folder


@pytest.mark.slow
def test_a_recording_is_its_images_and_nothing_else_but_noise() -> None:
    scene = rendered(small(17, snr_db=120, mics_per_node=2, nodes=2))
    for mic in range(2):
        assert np.abs(noise_at(scene, 1, mic)).max() < 0.6 / 32768
    assert db(np.subtract(*scene.recorded(1, 0, scene.samples)), scene.mic(1, 0, scene.samples)) > -15
    whole = scene.image(0, 1, -100, scene.samples + 100)
    np.testing.assert_array_equal(scene.image(0, 1, 24_000, 99_999), whole[24_100:100_099])
    assert not whole[:100].any()
    assert not whole[-100:].any()


@pytest.mark.slow
def test_the_noise_is_as_far_below_the_talkers_as_asked_and_partly_shared() -> None:
    scene = rendered(small(snr_db=15))
    noises = [noise_at(scene, node) for node in range(6)]
    snrs_db = [
        [db(scene.image(talker, node, 0, scene.samples)[turns], noises[node]) for node in range(6)]
        for talker in range(2)
        if (turns := scene.in_turn(talker, 0, scene.samples)).any()
    ]
    assert np.max(snrs_db, axis=1).mean() == pytest.approx(15, abs=1)
    hertz, coherence = signal.coherence(noises[0], noises[1], RATE_HZ, nperseg=2048)
    assert coherence[(hertz > 80) & (hertz < 300)].mean() > 0.2  # three vents, so well short of 1
    assert coherence[hertz > 6000].mean() < 0.1


def test_each_nodes_snr_for_each_talker_is_on_record() -> None:
    scene = rendered(small(snr_db=15))
    band = signal.butter(2, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")
    for talker, node in np.ndindex(2, 6):
        both = signal.sosfiltfilt(
            band, [scene.image(talker, node, 0, scene.samples), scene.mic(node, 0, scene.samples)]
        )
        image, heard = both[:, scene.in_turn(talker, 0, scene.samples)]
        explained = image * (image @ heard) / (image @ image)
        assert scene.mic_snr_db[talker, node] == pytest.approx(db(explained, heard - explained), abs=0.7)


def through_a_fixed_response(scene: Scene, time_s: float, echoes_from_m: Point | None = None) -> Floats:
    """Talker 0 at node 0, had the mouth stayed where it was at that moment."""
    x, y, z = scene.mouth_m(0, time_s)[0]
    image_sources = find_image_sources(scene.room, random_for(1, "aspen", "mirrors"))
    path = scene.layout.nodes_m[0], scene.truth.absorption
    direct = image_sources.response((x, y, z), *path) - image_sources.reflections((x, y, z), *path).sum(axis=0)
    response = direct + image_sources.reflections(echoes_from_m or (x, y, z), *path).sum(axis=0)
    heard = signal.fftconvolve(scene.dry(0, 0, scene.samples), response * scene.truth.gains[0][0])
    return np.asarray(heard[: scene.samples], np.float64)


@pytest.mark.slow
def test_a_still_talker_has_one_response_before_a_walk_and_another_after() -> None:
    walks = [{"talker": 0, "at_s": 3, "for_s": 1, "metres": 1.5}]
    scene = rendered(small(nodes=1, talkers=1, at_once=1, sway_cm=0, walks=walks))
    image, before, after = scene.image(0, 0, 0, scene.samples), np.s_[: 3 * RATE_HZ], np.s_[5 * RATE_HZ :]
    assert db((image - through_a_fixed_response(scene, 0))[before], image[before]) < -40
    assert db((image - through_a_fixed_response(scene, 5))[after], image[after]) < -40
    assert db((image - through_a_fixed_response(scene, 0))[after], image[after]) > -3


def test_sway_moves_the_echoes_as_well_as_the_direct_sound() -> None:
    scene = rendered(small(nodes=1, talkers=1, at_once=1, sway_cm=8))
    image = scene.image(0, 0, 0, scene.samples)
    errors_db = []
    for rest_s in [rest_s for rest_s in scene.truth.routes[0].sways_s if 1 < rest_s < 7.5]:
        resting = np.s_[int((rest_s - 0.1) * RATE_HZ) : int((rest_s + 0.2) * RATE_HZ)]
        from_moved = image - through_a_fixed_response(scene, rest_s)
        from_still = image - through_a_fixed_response(scene, rest_s, echoes_from_m=scene.layout.seats_m[0])
        errors_db.append(db(from_moved[resting], from_still[resting]))
    assert np.mean(errors_db) < -6


@pytest.mark.slow
def test_a_moving_talker_makes_no_clicks(tmp_path: Path) -> None:
    note = write_speech(tmp_path, 0.3 * np.sin(2 * np.pi * 500 * np.arange(9 * RATE_HZ) / RATE_HZ))
    scene = rendered(small(nodes=1, talkers=1, at_once=1, walks=[{"talker": 0, "at_s": 1, "for_s": 3}]), note)
    turn = scene.turns[0]
    image = scene.image(0, 0, turn.start + RATE_HZ // 2, turn.stop - RATE_HZ // 10)
    treble = signal.sosfilt(signal.butter(10, 2000, "highpass", fs=RATE_HZ, output="sos"), image)[500:]
    assert np.abs(treble).max() < 1e-3 * image.std()


@pytest.mark.slow
def test_each_kind_of_bad_microphone_is_bad_in_its_own_way() -> None:
    kinds = ["dead", "clipping", "hum", "noisy"]
    good = rendered(small(snr_db=15))
    bad = rendered(small(snr_db=15, bad_mics=[{"node": node, "kind": kind} for node, kind in enumerate(kinds)]))
    assert not bad.mic(0, 0, bad.samples).any()
    assert bad.mic_snr_db[:, 0].max() < -50
    clipped = np.abs(bad.mic(1, 0, bad.samples))
    assert np.mean(clipped == clipped.max()) > 0.05
    hertz, power = signal.periodogram(noise_at(bad, 2), RATE_HZ)
    assert power[hertz % 50 == 0].sum() > 0.9 * power.sum()
    assert db(noise_at(bad, 3), noise_at(good, 3)) > 10
    assert db(noise_at(bad, 4), noise_at(good, 4)) == pytest.approx(0, abs=2)


def test_an_empty_room_has_only_noise() -> None:
    scene = rendered(small(1, talkers=0, nodes=2))
    assert scene.turns == []
    assert scene.mic(1, 0, scene.samples).std() > 1e-4


def test_the_cache_follows_the_content_of_the_speech(tmp_path: Path) -> None:
    scenario, noise = small(1, nodes=1, talkers=1, at_once=1), np.random.default_rng(0).uniform(-1, 1, (2, 9 * RATE_HZ))
    first = render(scenario, write_speech(tmp_path / "here", noise[0]))["aspen"]
    (first / "mark").touch()
    assert (render(scenario, write_speech(tmp_path / "there", noise[0]))["aspen"] / "mark").exists()
    assert render(scenario, write_speech(tmp_path / "here", noise[1]))["aspen"] != first


@pytest.mark.slow
def test_copies_differ_and_any_number_of_workers_makes_the_same_bytes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    document = {"duration_s": 2, "room": [SMALL | {"copies": 2}]}
    alone = render(parse(document))
    monkeypatch.setenv("MICMESH_CACHE", str(tmp_path))
    monkeypatch.setenv("MICMESH_JOBS", "2")
    program = (
        f"from micmesh.lab import scenario; from micmesh.lab import rooms; rooms.render(scenario.parse({document}))"
    )
    subprocess.run([sys.executable, "-c", program], check=True)
    sounds = {name: (folder / "5.wav").read_bytes() for name, folder in alone.items()}
    assert sounds["aspen-1"] != sounds["aspen-2"]
    assert sounds == {name: (tmp_path / "rooms" / folder.name / "5.wav").read_bytes() for name, folder in alone.items()}


def test_a_failed_rendering_leaves_no_room_behind(tmp_path: Path) -> None:
    def fail(folder: Path) -> None:
        (folder / "0.wav").touch()
        raise OSError("disk full")

    with pytest.raises(OSError, match="disk full"):
        fill_once(tmp_path / "room", fail)
    assert not any(path.is_dir() for path in tmp_path.iterdir())


@pytest.mark.parametrize(
    ("keys", "problem"),
    [
        ({"talkers": 49}, "talkers: 49 is more than the 48"),
        ({"rt60_s": 0.02}, "rt60_s"),
        ({"rt60_s": 9}, "rt60_s"),
        ({"rt60_s": 0.12, "size_m": [25, 4, 2.5], "nodes": 12}, "rt60_s: the nearest"),
    ],
)
def test_an_impossible_room_is_refused(keys: dict[str, Any], problem: str) -> None:
    with pytest.raises(InputError, match=problem):
        render(small(**keys))


def test_speech_that_is_missing_silent_or_at_another_rate_is_refused(tmp_path: Path) -> None:
    scenario = small(nodes=1, talkers=1, at_once=1)
    with pytest.raises(InputError, match="--speech: found no"):
        render(scenario, tmp_path / "nowhere")
    with pytest.raises(InputError, match="has no speech"):
        render(scenario, write_speech(tmp_path, np.zeros(RATE_HZ)))
    with pytest.raises(InputError, match="44100 Hz"):
        render(scenario, write_speech(tmp_path, np.full(RATE_HZ, 0.1), 44_100))
    (tmp_path / "7/1/7-1.trans.txt").write_text("7-1-0001 ANOTHER FILE\n")
    with pytest.raises(InputError, match="has no line"):
        render(scenario, tmp_path)
