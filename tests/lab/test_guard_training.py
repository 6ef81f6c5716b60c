"""A room is recorded, learned from and replayed, and the replay says what the checker would."""

import json

import numpy as np
import pytest

pytest.importorskip("torch")

from micmesh.commands.cli import main
from micmesh.dsp.guard.choice import Prices
from micmesh.dsp.guard.net import WEIGHTS_FILE
from micmesh.dsp.mwf.network import SILENCE, load_weights
from micmesh.lab.scenario import parse
from micmesh.lab.training.guard.cases import cases_of
from micmesh.lab.training.guard.fitting import REFINING, Recipe, chances_of
from micmesh.lab.training.guard.hardships import with_hardships
from micmesh.lab.training.guard.lives import Lives
from micmesh.lab.training.guard.recording import record
from micmesh.lab.training.guard.replay import Replay
from micmesh.lab.training.guard.rooms import draw_room
from micmesh.node.settings import NodeSettings


@pytest.fixture(scope="module")
def recording():
    room = {"nodes": 10, "talkers": 2, "size_m": [7, 5, 3], "rt60_s": 0.3, "at_once": 0.9}
    return record(parse({"seed": 4, "duration_s": 25, "room": [room]}), NodeSettings(), None, None)


def replayed(room):
    weights = load_weights(WEIGHTS_FILE)
    return Replay([room], [[chances_of(case, weights) for case in room.cases]])


def test_the_shipped_weights_record_the_recipe_and_rooms_that_can_be_drawn():
    with np.load(WEIGHTS_FILE) as stored:
        provenance = json.loads(str(stored["provenance"]))
    first = provenance["refines"]
    assert (first["recipe"], provenance["recipe"]) == (Recipe()._asdict(), REFINING._asdict())
    rooms = [draw_room(seed, 90) for seed in first["seeds"]]
    assert {scenario.rooms[0].pa for scenario, _ in rooms} == {"none", "presenter", "roving"}
    assert any(scenario.faults for scenario, _ in rooms)
    assert any(settings.heads == "each" for _, settings in rooms)


def test_in_a_replay_a_spent_stream_ends_in_its_persons_silence_and_their_next_turn_opens_another():
    lives, speaks = Lives(2), [True] * 20 + [False] * 30 + [True] * 20
    opened = [lives.step(np.array([frame < 40, False]), np.array([it, it])) for frame, it in enumerate(speaks)]
    assert lives.changes == [[27, 58], []]
    assert np.argwhere(opened).tolist() == [[58, 0]]


@pytest.mark.slow
@pytest.mark.virtual
def test_a_replay_mutes_the_frames_that_the_heads_muted(recording):
    room, truth = cases_of(recording), recording.truth
    (streams,) = replayed(room).play(Prices())
    assert {stream.talker for stream in streams} == {0, 1}
    for plan_id, stream in zip(truth.deliveries, streams, strict=True):
        was_sent = (truth.was_sent & (truth.streams == plan_id)).any(axis=0) & ~stream.case.is_forced
        was_silent = (truth.was_silent & (truth.streams == plan_id)).any(axis=0)
        assert 0.05 < was_silent[was_sent].mean() < 0.95
        assert np.mean(was_silent[was_sent] == (stream.options[was_sent] == SILENCE)) > 0.98


@pytest.mark.slow
@pytest.mark.virtual
def test_a_head_that_hears_only_its_references_or_has_no_guesses_does_not_mute_their_talkers(recording):
    scores = [
        replayed(cases_of(with_hardships(recording, np.random.default_rng(seed)))).score(Prices())[0]
        for seed in range(4)
    ]
    assert sum(score.misses for score in scores) < 0.01 * sum(score.checked for score in scores)


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize("how", [["--steps", "30"], ["--refine", "--steps", "2"]], ids=["afresh", "refined"])
def test_the_command_fits_weights_that_a_head_can_use(recording, tmp_path, how):
    recording.save(tmp_path / "4.room")
    assert main(["train", "guard", str(tmp_path), "--fit", *how, "--out", str(tmp_path / "new.npz")]) == 0
    weights, case = load_weights(tmp_path / "new.npz"), cases_of(recording).cases[0]
    turn = chances_of(case, weights)[:, -1]
    assert turn[case.in_turn[case.made]].mean() > turn[~case.in_turn[case.made]].mean() + 0.3
