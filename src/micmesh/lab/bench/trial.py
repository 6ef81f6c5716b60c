"""One contender in one room, measured by the checker's definitions."""

import math
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import mean

import msgspec
import numpy as np
from scipy.spatial.distance import cdist
from threadpoolctl import threadpool_limits

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.bench.baselines.auxiva import auxiva
from micmesh.lab.bench.baselines.central import central
from micmesh.lab.bench.baselines.given import BaselineInput, BaselineOutput, Stft
from micmesh.lab.bench.baselines.textbook import textbook
from micmesh.lab.bench.baselines.wired import automixer, best_microphone
from micmesh.lab.check.report import check_run
from micmesh.lab.check.run import Run
from micmesh.lab.check.talkers import compare_in_step
from micmesh.lab.check.truth import Truth
from micmesh.lab.check.words import word_error_rate
from micmesh.lab.realtime.launcher import run_real
from micmesh.lab.realtime.placement import on_one_machine
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.scenario import Scenario
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.run import run_virtual
from micmesh.node.settings import NodeSettings

CAUTIONS = {"micmesh": 1.0, "micmesh-unguarded": 0.0}
BASELINES: dict[str, Callable[[BaselineInput], BaselineOutput]] = {
    "central": central,
    "auxiva": auxiva,
    "textbook": textbook,
    "automixer": automixer,
    "best-mic": best_microphone,
}
CONTENDERS = [*CAUTIONS, *BASELINES]

_RAW_KBPS = 16 * RATE_HZ / 1000
_SORTING_WINDOW = 4096


@dataclass(frozen=True)
class BenchRoom:
    """A scenario of one room, and that room's sound."""

    name: str
    scenario: Scenario
    scene: Path


class Result(msgspec.Struct, frozen=True):
    contender: str
    stage: str
    room: str
    seed: int
    gain_db: float | None
    worst_gain_db: float | None
    wer: float | None
    delay_ms: float | None  # None if it needs the whole recording
    kbps: float | None
    cores: float | None
    broken: dict[str, int] | None = None  # only micmesh makes promises
    virtual: bool = False  # then `cores` includes the simulation of clocks and radio


def try_mesh(contender: str, stage: BenchRoom, *, words: bool, virtual: bool) -> Result:
    scenario, (room,) = stage.scenario, stage.scenario.rooms
    with tempfile.TemporaryDirectory(prefix="micmesh-bench-") as folder:
        job = Job(scenario, {room.name: stage.scene}, NodeSettings(CAUTIONS[contender]), Path(folder) / "run")
        began_s = time.process_time()
        manifest = run_virtual(job) if virtual else run_real(job, on_one_machine(scenario, None), None)
        cores = (time.process_time() - began_s) / scenario.duration_s
        report = check_run(job.folder, words=words, html=False)
    failures = {"crashes": len(manifest.crashes), "incomplete": int(not manifest.completed)}
    return Result(
        *(contender, stage.name, room.name, scenario.seed),
        gain_db=report["gain_db"],
        worst_gain_db=report["worst_gain_db"],
        wer=report.get("wer"),
        delay_ms=report["delay_p99_ms"],
        kbps=report["kbps_mean"],
        cores=cores if virtual else report["cores_per_room"],
        broken=report["broken"] | {name: count for name, count in failures.items() if count},
        virtual=virtual,
    )


@threadpool_limits.wrap(1)  # type: ignore[untyped-decorator]
def try_baseline(contender: str, stage: BenchRoom, *, words: bool) -> Result:
    scenario, (room,) = stage.scenario, stage.scenario.rooms
    truth = Truth(Run(Path(), 0, scenario, True, {room.name: str(stage.scene)}, ()), room)
    scene = truth.scene
    assert scene is not None
    given = _given(scene)
    began_s = time.process_time()
    made = BASELINES[contender](given)
    cores = (time.process_time() - began_s) / scenario.duration_s

    voices = _sorted_by_truth(made, scene) if made.unsorted else made.voices
    scores = [compare_in_step(truth, talker, node, voices[talker]) for talker, node in enumerate(made.references)]
    gains_db = [score.gain_db for score in scores if score.gain_db is not None]
    return Result(
        *(contender, stage.name, room.name, scenario.seed),
        gain_db=mean(gains_db) if gains_db else None,
        worst_gain_db=min(gains_db, default=None),
        wer=word_error_rate(scene, partial(_in_turn, scene, voices)) if words else None,
        delay_ms=1000 * made.delay_s if made.delay_s < math.inf else None,
        kbps=made.mics * _RAW_KBPS,
        cores=cores,
    )


def _given(scene: Scene) -> BaselineInput:
    nearness_db = -20 * np.log10(cdist(scene.layout.seats_m, scene.layout.nodes_m))
    nearness_db[:, [bad.node for bad in scene.room.bad_mics]] = -100
    mics = np.array([scene.mic(node, 0, scene.samples) for node in range(scene.room.nodes)])
    return BaselineInput(mics, np.nan_to_num(scene.mic_snr_db, nan=-100).clip(-100, 100), nearness_db)


def _in_turn(scene: Scene, voices: Samples, talker: int, start: int, stop: int) -> Samples:
    """Most baselines have no VAD, so the truth mutes them, as it does the checker's best microphone."""
    inside = voices[talker, max(start, 0) : stop]
    padded = np.pad(inside, (max(-start, 0), stop - max(start, 0) - len(inside)))
    return np.asarray(padded * scene.in_turn(talker, start, stop))


def _sorted_by_truth(made: BaselineOutput, scene: Scene) -> Samples:
    """Each talker's candidate: the closest to its image in its turns, given the best factor at each frequency."""
    stft = Stft(_SORTING_WINDOW)
    candidates, voices = stft.analyse(made.voices), []
    for talker, node in enumerate(made.references):
        image = stft.analyse(scene.image(talker, node, 0, scene.samples)[None])[0]
        frames = scene.in_turn(talker, 0, scene.samples)[stft.middles(scene.samples)]
        products = np.einsum("ft,cft->cf", image[:, frames], candidates[..., frames].conj())
        factors = products / (np.square(abs(candidates[..., frames])).sum(2) + 1e-12)
        best = (factors * products.conj()).real.sum(1).argmax()
        voices.append(stft.synthesise(candidates[best] * factors[best, :, None], scene.samples))
    return np.array(voices)
