"""From a simulated room to a trained policy, in miniature."""

from pathlib import Path

import numpy as np

from micmesh.dsp.guard.net import activations
from micmesh.dsp.guard.policy import Policy
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.lab.training.curriculum import scenario_for
from micmesh.lab.training.guard import fitting
from micmesh.lab.training.guard.descent import fit
from micmesh.lab.training.guard.marking import join, mark
from micmesh.lab.training.guard.observing import observe


def test_the_curriculum_varies_every_room() -> None:
    rooms = [scenario_for(seed).rooms[0] for seed in range(60)]
    assert {room.layout for room in rooms} == {"rounds", "boardroom", "classroom"}
    assert len({room.size_m for room in rooms}) == len({room.snr_db for room in rooms}) == len(rooms)


def test_descent_learns_what_no_straight_line_can() -> None:
    features = np.random.default_rng(0).uniform(3, 7, (4096, 2)).astype(np.float32)
    wanted = abs(features[:, :1] - features[:, 1:])
    layers = fit(features, np.arange(4096), (32, 16, 1), lambda outputs, rows: outputs - wanted[rows], 200, seed=0)
    assert abs(activations(layers, features)[-1][0] - wanted).mean() < 0.1


def test_marks_agree_with_the_room_and_a_policy_can_be_fitted(tmp_path: Path) -> None:
    scenario = parse({"seed": 5, "duration_s": 20, "room": [{"nodes": 8, "talkers": 2, "size_m": [7, 6, 3]}]})
    scene = Scene.load(render(scenario)["aspen"])
    lesson = join(list(mark(observe(scenario, scene), scene, first_talker=0)))

    # The reference is one of the nodes used, and often the best. A block marked against the wrong moment is neither.
    shortfall_db = (
        10 * np.log10(lesson.best_snr * lesson.nn.sum(1) / (lesson.image + 1e-12) + 1e-12)[lesson.image > 0.1]
    )
    assert shortfall_db.size > 50
    assert abs(np.percentile(shortfall_db, 25)) < 0.3

    fitting.train(lesson).save(tmp_path / "weights.npz")
    (timid,) = fitting.score(Policy.load(tmp_path / "weights.npz"), lesson, [1e9])
    assert (timid.plain_share, timid.violations) == (1, 0)
