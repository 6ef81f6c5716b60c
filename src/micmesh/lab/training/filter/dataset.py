"""Makes training examples. Each is a function of its seed, so machines that train together share no files."""

import os
import shutil
from contextlib import nullcontext
from pathlib import Path
from typing import NamedTuple

from numpy.random import Generator

from micmesh.common import InputError
from micmesh.lab.replay.sketched_room import sketch_scene
from micmesh.lab.rooms import render
from micmesh.lab.scenario import Scenario, random_for
from micmesh.lab.scene import Scene
from micmesh.lab.training.filter.example import Energies, Example
from micmesh.lab.training.filter.oracle_tracks import oracle_tracks
from micmesh.lab.training.filter.real_tracks import real_tracks
from micmesh.lab.training.filter.recipe import Stage
from micmesh.lab.training.noises import recast
from micmesh.lab.training.rooms import draw_room


class Sounds(NamedTuple):
    speech: Path | None
    noises: Path | None
    responses: Path | None

    def render(self, seed: int, duration_s: float, tidy_share: float) -> tuple[Scenario, Path] | None:
        """A training room and its rendered scene, or None if this seed's room cannot be furnished."""
        os.environ["MICMESH_JOBS"] = "1"  # rooms are built side by side
        recordings = sorted(self.noises.glob("*/*")) if self.noises else []
        try:
            scenario = draw_room(seed, duration_s, tidy_share, self.responses)
            with recast(recordings, random_for(seed, "noises")) if recordings else nullcontext() as noises:
                (rendered,) = render(scenario, self.speech, noises=noises).values()
        except InputError:
            return None
        return scenario, rendered


class Dataset(NamedTuple):
    folder: Path
    sounds: Sounds
    stage: Stage

    def build(self, seed: int) -> bool:
        """Makes an example unless it is there. False if this seed's room cannot be furnished, or has no track."""
        if Example.is_in(self.folder / str(seed)):
            return self.example(seed).has_tracks
        is_synthetic = random_for(seed, "voices").random() < self.stage.synthetic_share
        sounds = self.sounds._replace(speech=None) if is_synthetic else self.sounds
        if not (room := sounds.render(seed, self.stage.duration_s, self.stage.tidy_share)):
            return False
        _, rendered = room
        is_helped = random_for(seed, "help").random() < self.stage.oracle_share
        write_example(self.folder / str(seed), rendered, is_helped, random_for(seed, "tracks"))
        return self.example(seed).has_tracks

    def example(self, seed: int) -> Example:
        return Example(self.folder / str(seed))


def write_example(folder: Path, rendered: Path, is_helped: bool, random: Generator) -> None:
    """Turns a rendered room into an example, and deletes the room. If `is_helped`, the truth makes the tracks."""
    scene = Scene.load(rendered)
    energies = Energies.of(scene)
    if is_helped:
        tracks = oracle_tracks(scene, energies, random)
    else:
        images, rests = energies.image.transpose(2, 0, 1), energies.noise.transpose(2, 0, 1)
        tracks = real_tracks(sketch_scene(scene, images, rests, random.uniform(0.005, 0.05), random))
    Example.write(folder, scene, energies, tracks)
    shutil.rmtree(rendered)
