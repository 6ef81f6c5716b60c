"""Plays a room in the whole mesh, and keeps each head's views with the truth about each frame.

No stream is ended as spent here, so what a guard decides does not change what the heads hear. A recording then holds
for any guard, for as long as the filter, the tracker and the coordinator's guesses stay as they are.
"""

import os
import pickle
import zlib
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from micmesh.dsp.guard.view import View
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.purse import Purse
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import read_history
from micmesh.lab.check.run import Run
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.scenario import Scenario
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.run import run_virtual
from micmesh.lab.training.guard.truth import Made, Truth, truth_of
from micmesh.node.head.emitter import Emitter
from micmesh.node.settings import NodeSettings
from micmesh.protocol.plan import Plan


@dataclass
class Recording:
    seed: int
    views: list[dict[int, View]]  # for each life of each head, by slot
    truth: Truth

    def save(self, path: Path) -> None:
        unfinished = path.with_suffix(".unfinished")
        unfinished.write_bytes(zlib.compress(pickle.dumps(self), 1))
        unfinished.rename(path)

    @staticmethod
    def load(path: Path) -> "Recording":
        """Returns the recording in that file, which must be one's own: it is a pickle."""
        recording: Recording = pickle.loads(zlib.decompress(path.read_bytes()))
        return recording


def record(scenario: Scenario, settings: NodeSettings, speech: Path | None, noises: Path | None) -> Recording:
    """Returns the recording of the scenario's one room. Nothing of the run is left on the disk."""
    (room,) = scenario.rooms
    with TemporaryDirectory() as folder, patch.dict(os.environ, MICMESH_CACHE=folder, MICMESH_JOBS="1"):
        with ProcessPoolExecutor(1) as renderer:  # rendering takes most memory, and gives it back this way
            scenes = renderer.submit(render, scenario, speech, noises=noises).result()
        job = Job(scenario, scenes, settings, Path(folder) / "run", clear=False)
        views, made = _play(job)
        history = read_history(Run.load(job.folder), room, Findings())
        return Recording(scenario.seed, views, truth_of(made, history, Scene.load(scenes[room.name])))


def _play(job: Job) -> tuple[list[dict[int, View]], dict[tuple[int, int], Made]]:
    """Returns the heads' views, and the frame that would go out for each track and slot."""
    views = defaultdict[Emitter, dict[int, View]](dict)
    made: dict[tuple[int, int], Made] = {}
    deliver = Emitter.deliver

    def overhear(emitter: Emitter, plan: Plan, slot: int, estimates: dict[int, Estimate], on_probation: bool) -> None:
        deliver(emitter, plan, slot, estimates, on_probation)
        assert emitter.view
        views[emitter][slot] = emitter.view
        sent = emitter.sent(slot)
        for group in plan.groups:
            if not group.nodes or (estimate := estimates.get(group.track)) is None:
                continue
            kept = replace(estimate, outlook=None, voice=estimate.voice.copy())
            frame = Made([*views].index(emitter), group.head == emitter.node, group, kept, sent.get(group.stream))
            rival = made.setdefault((group.track, slot), frame)
            if frame.rank > rival.rank:
                made[group.track, slot] = frame

    bottomless = patch.object(Purse, "after", lambda purse, *_: purse)
    with patch.object(Emitter, "deliver", overhear), patch.object(Talkers, "end"), bottomless:
        run_virtual(job)
    return [*views.values()], made
