"""A folder of lessons, one file a room, so that many machines can gather them and one can learn from them all."""

import os
import tempfile
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from micmesh.lab.rooms import render
from micmesh.lab.scene import Scene
from micmesh.lab.training.curriculum import scenario_for
from micmesh.lab.training.guard.marking import Lesson, join, mark
from micmesh.lab.training.guard.observing import observe

_TALKERS_A_ROOM = 100


def gather(seed: int, speech: Path | None, folder: Path) -> None:
    """Call it in a process of its own. The room is rendered, run and marked, and only the lesson is kept."""
    scenario = scenario_for(seed)
    with tempfile.TemporaryDirectory(dir=folder) as cache:
        os.environ.update(MICMESH_CACHE=cache, MICMESH_JOBS="1")
        scene = Scene.load(render(scenario, speech)[scenario.rooms[0].name])
        if lessons := list(mark(observe(scenario, scene), scene, first_talker=seed * _TALKERS_A_ROOM)):
            np.savez(unfinished := Path(cache) / "lesson.npz", *join(lessons))
            unfinished.rename(folder / f"{seed}.npz")


def load(files: Iterable[Path]) -> Lesson:
    return join([Lesson(*np.load(file).values()) for file in files])
