"""Each key of a real room sounds as docs/reference/scenarios.md says, and the truth still explains the recording."""

import os
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import soundfile
from numpy.random import default_rng
from scipy import fft, signal

from micmesh.common import RATE_HZ, Floats, InputError, Samples
from micmesh.lab.rooms import render
from micmesh.lab.rooms.cache import evict
from micmesh.lab.rooms.conversation import plan_turns
from micmesh.lab.rooms.devices import draw_devices
from micmesh.lab.rooms.equaliser import equalised
from micmesh.lab.rooms.layouts import lay_out
from micmesh.lab.rooms.routes import plan_route
from micmesh.lab.rooms.sounds import Sounds
from micmesh.lab.rooms.speech import librispeech_readers
from micmesh.lab.scenario import Change, Layout, Room, parse
from micmesh.lab.scene import Scene
from micmesh.lab.scene.propagation import Emission, voice_span
from micmesh.lab.scene.truth import Glide, Posture, Route

pytestmark = pytest.mark.virtual

SMALL = {"size_m": [8, 6, 3], "rt60_s": 0.25, "nodes": 4, "talkers": 2, "at_once": 1.9, "snr_db": 120}


@pytest.fixture(scope="module")
def speech(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Three readers in Ogg with no transcripts. Each has 3 s of noise with a spectrum like speech, between silences."""
    folder = tmp_path_factory.mktemp("speech")
    for reader in range(3):
        (folder / f"{reader}/1").mkdir(parents=True)
        band = signal.butter(1, (150, 800), "bandpass", fs=RATE_HZ, output="sos")
        voice = signal.sosfilt(band, default_rng(reader).normal(0, 0.2, 3 * RATE_HZ))
        soundfile.write(folder / f"{reader}/1/0.ogg", np.pad(voice, RATE_HZ), RATE_HZ)
    return folder


def rendered(speech: Path, duration_s: float = 6, noises: Path | None = None, **keys: Any) -> Scene:
    scenario = parse({"duration_s": duration_s, "room": [SMALL | keys]})
    return Scene.load(render(scenario, speech, noises=noises)["aspen"])


def db(samples: Samples | Floats) -> float:
    return float(20 * np.log10(samples.std()))


def images(scene: Scene, talker: int) -> Floats:
    return np.array([scene.image(talker, node, 0, scene.samples) for node in range(scene.room.nodes)])


def noises_re_talker(scene: Scene) -> Floats:
    """(node, sample): all but the images, before each node's gain, with a talker at its best node as 1."""
    gains, talkers = np.array(scene.truth.gains)[:, :1], range(scene.room.talkers)
    voices = [images(scene, talker) / gains for talker in talkers]
    levels = [voices[talker][:, scene.in_turn(talker, 0, scene.samples)].std(axis=1).max() for talker in talkers]
    recorded = np.array([scene.mic(node, 0, scene.samples) for node in range(scene.room.nodes)]) / gains
    return np.asarray((recorded - sum(voices)) / np.exp(np.log(levels).mean()))


def test_short_readers_fill_long_turns_without_their_silences(speech: Path) -> None:
    turns, voices = plan_turns(
        Room(talkers=1, at_once=0.9), librispeech_readers(speech)[:1], 60 * RATE_HZ, default_rng(0)
    )
    assert max(turn.stop - turn.start for turn in turns) > 5 * RATE_HZ
    assert not any(turn.text for turn in turns)
    assert np.mean(voices[0][:-1].reshape(-1, 160).std(axis=1) < 0.1) < 0.1


def test_interjections_are_short_and_uneven(speech: Path) -> None:
    room = Room(talkers=3, at_once=1.5, interjections=1)
    turns, voices = plan_turns(room, librispeech_readers(speech), 60 * RATE_HZ, default_rng(0))
    lengths = np.array([turn.stop - turn.start for turn in turns if turn.stop < 60 * RATE_HZ])
    levels_db = [db(voices[turn.talker][turn.speech_start :][: turn.stop - turn.start]) for turn in turns]
    assert 0.3 <= lengths.min() / RATE_HZ < 1 < 2 < lengths.max() / RATE_HZ <= 3
    assert 12 < np.ptp(levels_db) < 16.5
    assert lengths.sum() / (60 * RATE_HZ) == pytest.approx(1.5, abs=0.2)


def test_people_leave_arrive_and_swap_seats_in_silence(speech: Path) -> None:
    changes = Change(1, 30, "swap", 0), Change(0, 60, "leave"), Change(2, 70, "arrive", 0)
    room = Room(talkers=3, at_once=1.5, sway_cm=0, changes=changes)
    turns, _ = plan_turns(room, librispeech_readers(speech), 120 * RATE_HZ, default_rng(0))
    layout = lay_out(room, default_rng(0))
    seats: list[list[int]] = [[], [], []]
    for turn in turns:
        span_s = np.array([turn.start, turn.stop]) / RATE_HZ
        start_m, stop_m = plan_route(room, layout, turn.talker, 120, default_rng(0)).mouth_m(span_s).tolist()
        assert start_m == stop_m
        assert not (turn.talker == 0 and span_s[1] > 60) and not (turn.talker == 2 and span_s[0] < 70)
        seats[turn.talker].append(layout.seats_m.index(tuple(start_m)))
    assert [list(dict.fromkeys(each)) for each in seats] == [[0, 1], [1, 0], [1]]


def test_a_restless_talker_turns_and_leans_as_far_as_asked() -> None:
    room = Room(restless=0.5, sway_cm=0)
    route, times_s = plan_route(room, lay_out(room, default_rng(0)), 0, 600, default_rng(0)), np.arange(0, 600, 0.02)
    facing, mouth_m = route.facing(times_s), route.mouth_m(times_s)
    assert facing is not None
    assert np.degrees(np.ptp(np.unwrap(np.arctan2(facing[:, 1], facing[:, 0])))) == pytest.approx(90, abs=4)
    assert np.linalg.norm(mouth_m - route.places_m[0], axis=1).mean() == pytest.approx(0.105, abs=0.015)
    assert np.linalg.norm(np.diff(mouth_m, axis=0), axis=1).max() < 0.02


@pytest.mark.parametrize(("hertz", "behind_db"), [(250, -3), (1000, -8.5), (4000, -14)])
def test_a_voice_is_duller_behind_the_head(hertz: float, behind_db: float) -> None:
    posture = Posture([0], Glide([0, 1], [[0], [0]]), Glide([0, 1], [[0, 0, 0]] * 2))
    route = Route([(0, 0, 0)], [-1], [0], [0, 1], [(0, 0, 0)] * 2, posture)
    voice = np.sin(2 * np.pi * hertz * np.arange(*voice_span(1, 1024)) / RATE_HZ).astype(np.float32)
    front, behind = (Emission(voice, route, 1, 1024).direct(np.array([x, 0, 0])) for x in (1, -1))
    assert db(front) == pytest.approx(db(voice), abs=0.2)
    assert db(behind) - db(front) == pytest.approx(behind_db, abs=0.4)


def test_microphones_differ_in_level_phase_polarity_and_direction() -> None:
    spectra = fft.rfft(draw_devices(Room(nodes=100, mic_spread=1), default_rng(0))[:, 0])
    levels_db, at_500_hz, at_4_khz = 20 * np.log10(np.abs(spectra) + 1e-9), 16, 128
    assert 1.5 < levels_db[:, :, at_500_hz].std() < 5
    assert np.median(levels_db[:, :, 1]) < -10
    assert np.median(np.ptp(levels_db[:, :, at_4_khz], axis=1)) > 2
    assert np.mean(spectra[:, 0, at_500_hz].real < 0) == pytest.approx(0.25, abs=0.12)
    assert np.abs(np.mean(np.exp(2j * np.angle(spectra[:, 0, at_4_khz])))) < 0.7


def test_microphones_can_be_cut_from_measured_responses(tmp_path: Path) -> None:
    measured = np.zeros((1, 1, 800))
    measured[0, 0, [300, 310, 500]] = 1e-3, -5e-4, 9e-4
    np.save(tmp_path / "measured.npy", measured)
    device = draw_devices(Room(nodes=1, mic_responses=str(tmp_path / "measured.npy")), default_rng(0))[0, 0, 0]
    first, second = np.flatnonzero(np.abs(device) > 0.1)
    assert second - first == 10
    assert device[second] / device[first] == pytest.approx(-0.5)


def test_a_lectern_and_a_crowd_keep_their_distance_even_in_a_full_room() -> None:
    layout = lay_out(Room(size_m=(13, 9, 3), lectern_m=3.5, crowd_db=-15), default_rng(0))
    nearest_m = np.linalg.norm(np.array([layout.seats_m[0], *layout.crowd_m])[:, None] - layout.nodes_m, axis=2).min(1)
    assert nearest_m[0] == pytest.approx(3.5, abs=0.15)
    assert len(nearest_m[1:]) == 30 and nearest_m[1:].min() >= 2


@pytest.mark.slow
def test_loudspeakers_are_late_and_loud_and_part_of_the_image(speech: Path) -> None:
    plain, loud = rendered(speech), rendered(speech, pa="presenter")
    added = images(loud, 0) - images(plain, 0)
    assert db(added) - db(images(plain, 0)) == pytest.approx(10, abs=2)
    start = next(turn.start for turn in loud.turns if turn.talker == 0)
    assert np.abs(added[:, : start + RATE_HZ // 100]).max() < 1e-5
    np.testing.assert_array_equal(images(loud, 1), images(plain, 1))
    assert db(noises_re_talker(loud)) < -60


def test_the_desk_hears_the_amplified_talker_dry_and_the_room_20_db_down(speech: Path) -> None:
    hall, fed = rendered(speech, pa="presenter"), rendered(speech, pa="presenter", desk_feed=True)
    desk = fed.truth.desk_node
    assert desk is not None
    for talker in 0, 1:
        assert not np.delete(images(fed, talker) - images(hall, talker), desk, 0).any()
    assert db(images(fed, 1)[desk]) - db(images(hall, 1)[desk]) == pytest.approx(-20, abs=0.01)
    feed = images(fed, 0)[desk] - images(hall, 0)[desk] / 10
    assert np.corrcoef(feed, fed.dry(0, 0, fed.samples))[0, 1] > 0.9999


@pytest.mark.parametrize("layout", ["rounds", "boardroom", "classroom"])
def test_nodes_can_lie_at_one_end_while_forty_talkers_sit_everywhere(layout: Layout) -> None:
    everywhere, at_one_end = (
        lay_out(Room(layout=layout, talkers=40, node_spread=spread), default_rng(0)) for spread in (1, 0.33)
    )
    assert (len(at_one_end.nodes_m), len(at_one_end.seats_m)) == (60, 40)
    assert np.ptp(at_one_end.nodes_m, axis=0)[0] < 0.55 * np.ptp(everywhere.nodes_m, axis=0)[0]
    nearest_m = np.linalg.norm(np.array(at_one_end.seats_m)[:, None] - at_one_end.nodes_m, axis=2).min(axis=1)
    assert 0.5 <= nearest_m.min() < 1.2 < 4 < nearest_m.max()


def test_a_room_with_more_talkers_than_readers_retunes_them(speech: Path) -> None:
    assert len(set(rendered(speech, 2, talkers=7, nodes=2, layout="boardroom").truth.readers)) == 7


def test_equal_voices_share_one_spectrum_and_keep_their_levels() -> None:
    white = default_rng(0).standard_normal((2, 20 * RATE_HZ), np.float32)
    voices = [white[0], signal.lfilter([3], [1, -0.8], white[1]).astype(np.float32), np.zeros(1, np.float32)]
    first, second, _ = equalised(voices)
    assert db(second) == pytest.approx(db(voices[1]), abs=0.01)
    assert np.ptp(10 * np.log10(signal.welch(first)[1] / signal.welch(second)[1])[2:-1]) < 2


@pytest.mark.slow
def test_a_roving_microphone_has_one_talker_at_a_time(speech: Path) -> None:
    scene = rendered(speech, 16, pa="roving", nodes=2)
    amplified = [part for turn in scene.turns if (part := turn.amplified_part)]
    assert {turn.talker for turn in amplified} == {0, 1}
    assert all(0 <= other.start - one.stop < RATE_HZ // 2 for one, other in pairwise(amplified))
    assert db(noises_re_talker(scene)) < -60


@pytest.mark.slow
@pytest.mark.parametrize(("keys", "level_db"), [({"crowd_db": -15}, -15), ({"music_db": -20}, -20)])
def test_a_background_is_as_far_below_a_talker_as_asked(speech: Path, keys: dict[str, Any], level_db: float) -> None:
    assert np.median([db(noise) for noise in noises_re_talker(rendered(speech, **keys))]) == pytest.approx(
        level_db, abs=2
    )


@pytest.mark.slow
def test_applause_is_everywhere_at_71_db_and_joins_up_across_stretches(speech: Path) -> None:
    scene = rendered(speech, 20, applause_per_min=12, nodes=2)
    noises = noises_re_talker(scene)
    for event in scene.truth.disturbances:
        assert np.mean([db(noise[event.start :][: 5 * RATE_HZ]) for noise in noises]) == pytest.approx(71 - 64, abs=2)
    assert noises[0, 245_760 - 3200 : 245_760 + 3200].reshape(-1, 1600).std(axis=1).min() > 0.3


@pytest.mark.slow
def test_clatter_comes_from_the_recorded_noises_that_there_are(speech: Path, tmp_path: Path) -> None:
    (tmp_path / "knock").mkdir()
    soundfile.write(tmp_path / "knock/a.wav", 0.5 * np.sin(2 * np.pi * 3000 * np.arange(800) / 8000), 8000)
    made_up, recorded = (rendered(speech, clatter_per_min=150, noises=noises) for noises in (None, tmp_path))
    assert len({event.kind for event in recorded.truth.disturbances}) > 3
    assert 20 * np.log10(np.abs(noises_re_talker(made_up)).max()) == pytest.approx(88 - 64, abs=6)
    hertz, power = signal.welch(noises_re_talker(recorded), RATE_HZ)
    assert hertz[power.sum(axis=0).argmax()] == pytest.approx(3000, rel=0.11)


@pytest.mark.parametrize("kind", ["knock", "cup", "typing", "paper", "cough", "door", "applause", "music"])
def test_every_kind_of_noise_can_be_made_up(kind: str) -> None:
    sound = Sounds().draw(kind, 2, default_rng(0))
    assert 0 < len(sound) <= 2 * RATE_HZ and 0 < sound.std() < np.inf


@pytest.mark.slow
def test_a_moved_node_hears_its_handling_and_then_another_response(speech: Path) -> None:
    still, scene = rendered(speech, 12), rendered(speech, 12, moved_mics_per_min=5)
    (move,) = scene.truth.moves
    node, start, stop = move.to.node, int(move.start_s * RATE_HZ), int(move.stop_s * RATE_HZ)
    assert 0.3 <= np.linalg.norm(np.subtract(*scene.mic_m(node, [0, 12]))) <= 0.5
    before, after = images(still, 0), images(scene, 0)
    np.testing.assert_array_equal(np.delete(before, node, 0), np.delete(after, node, 0))
    np.testing.assert_allclose(before[node, : start - 64], after[node, : start - 64], atol=1e-6)
    assert db((before - after)[node, stop:]) > db(before[node, stop:]) - 3
    noises = noises_re_talker(scene)
    assert db(noises[node, start:stop]) == pytest.approx(72 - 64, abs=2)
    assert db(np.delete(noises, node, 0)) < -60


def test_measured_responses_take_the_place_of_the_room(speech: Path, tmp_path: Path) -> None:
    measured = default_rng(0).normal(0, 1e-4, (2, 4, 300))
    np.save(tmp_path / "measured.npy", measured)
    scene = rendered(speech, responses=str(tmp_path / "measured.npy"))
    expected = signal.fftconvolve(scene.dry(1, 0, scene.samples), measured[1, 3])[: scene.samples]
    assert np.corrcoef(expected, images(scene, 1)[3])[0, 1] > 0.99999
    assert images(scene, 1).std() > 0.003
    assert db(noises_re_talker(scene)) < -50


@pytest.mark.slow
def test_with_every_hazard_that_is_not_noise_a_recording_is_still_its_images(speech: Path) -> None:
    walks = [{"talker": 0, "at_s": 2, "for_s": 2, "metres": 1}]
    scene = rendered(speech, restless=1, mic_spread=1, interjections=0.5, lectern_m=2, pa="roving", walks=walks)
    assert -41 < min(map(db, noises_re_talker(scene))) < max(map(db, noises_re_talker(scene))) < -27  # self-noise


def test_a_folder_without_noises_is_refused(speech: Path, tmp_path: Path) -> None:
    with pytest.raises(InputError, match="--noises: found no"):
        rendered(speech, noises=tmp_path)


def test_the_cache_evicts_its_oldest_rooms_but_none_that_is_open(
    speech: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("MICMESH_CACHE", str(tmp_path))
    scenario = parse({"duration_s": 1, "room": [SMALL | {"talkers": 0, "nodes": 1, "copies": 3}]})
    folders = list(render(scenario, speech).values())
    for age, folder in enumerate(folders):
        os.utime(folder, (age, age))
    size = sum(file.stat().st_size for file in folders[0].iterdir())
    monkeypatch.setenv("MICMESH_CACHE_GB", f"{2.5 * size / 1e9:.9f}")
    oldest = Scene.load(folders[0])
    evict(keep=[])
    assert [folder.exists() for folder in folders] == [True, False, True]
    assert len(oldest.mic(0, 0, 100)) == 100
