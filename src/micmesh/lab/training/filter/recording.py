"""Runs the whole mesh in one room, and keeps what each head's guard was told, beside how each option would have fared.

Frames are judged as the checker judges them: a stream belongs to one talker for the whole run.
"""

import json
import shutil
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from micmesh.common import RATE_HZ, Floats
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.guard.decision import GuardDecision
from micmesh.dsp.guard.judge import Verdict
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.network import EVIDENCE, PASSTHROUGH, SILENCE
from micmesh.dsp.primitives.units import BLOCK, Samples
from micmesh.lab.check.run import Run
from micmesh.lab.check.signals import Mask, Reader, decibels, in_band, runs, windows_between_samples
from micmesh.lab.check.sound import span_energies
from micmesh.lab.check.truth import Truth
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.simulator.run import run_virtual
from micmesh.lab.training.filter.dataset import Sounds
from micmesh.lab.training.filter.episode import CHECKED, WARM_UP_FRAMES
from micmesh.lab.training.filter.recipe import Calibration
from micmesh.lab.training.filter.scoring import Recorded, save_room
from micmesh.node.head.emitter import Emitter
from micmesh.node.settings import NodeSettings
from micmesh.protocol.plan import Group

_LEAST_SHARE = 1 / 3  # of a stream's energy that its talker must explain
_LEAST_MATCH_DB = 12  # between a head's reference and the microphone; under it, the frame's true time is in doubt
_LEAST_FRAMES = 16


class _Seen(NamedTuple):
    slot: int
    reference: int
    estimate: Estimate


def record_seed(folder: Path, sounds: Sounds, recipe: Calibration, seed: int) -> Path | None:
    """The file for that seed's room, which is made unless it is there. None if the room cannot be furnished."""
    folder.mkdir(parents=True, exist_ok=True)
    file = folder / f"{seed}.pickle"
    if not file.exists() and (room := sounds.render(seed, recipe.duration_s, recipe.tidy_share)):
        scenario, rendered = room
        with TemporaryDirectory(dir=folder) as run:
            job = Job(scenario, {scenario.rooms[0].name: rendered}, NodeSettings(danse=recipe.danse), Path(run) / "run")
            save_room(file, record_room(job))
        shutil.rmtree(rendered)
    return file if file.exists() else None


def record_room(job: Job) -> list[Recorded]:
    (room,) = job.scenario.rooms
    streams = _run(job)
    truth, true_time = Truth(Run.load(job.folder), room), _TrueTime(job)
    judged = (_judge(frames, truth, true_time) for frames in streams if len(frames) >= _LEAST_FRAMES)
    return [each for each in judged if each]


def _run(job: Job) -> list[list[_Seen]]:
    """The frames of each published stream, as its acting head's guard saw them."""
    streams: defaultdict[int, dict[int, _Seen]] = defaultdict(dict)

    class Tapped(Emitter):
        def _decide(self, group: Group, slot: int, estimate: Estimate, verdict: Verdict) -> GuardDecision | None:
            if group.head == self._link.me and estimate.reference is not None and not group.is_candidate:
                streams[group.stream][slot] = _Seen(slot, group.reference, estimate)
            return super()._decide(group, slot, estimate, verdict)

    with patch("micmesh.node.head.head.Emitter", Tapped):
        run_virtual(job)
    return [[frames[slot] for slot in sorted(frames)] for frames in streams.values()]


class _TrueTime:
    """From each node's room time to the scene's samples, by the readings that the lab logged."""

    def __init__(self, job: Job) -> None:
        self._readings: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)
        for line in (job.folder / "clocks.jsonl").read_text().splitlines():
            entry = json.loads(line)
            delay_s = Clock(job.scenario, job.scenario.rooms[0], entry["node"]).capture_delay_s
            self._readings[entry["node"]].append((entry["room_s"], entry["true_s"] - delay_s))

    def starts(self, frames: list[_Seen], later_slots: int = 0) -> Floats:
        references = np.array([frame.reference for frame in frames])
        room_s = np.array([frame_start_s(frame.slot + later_slots) for frame in frames])
        for node in np.unique(references).tolist():
            known_room_s, true_s = np.array(self._readings[node]).T
            room_s[references == node] += np.interp(room_s[references == node], known_room_s, true_s - known_room_s)
        return np.asarray(room_s * RATE_HZ)


def _judge(frames: list[_Seen], truth: Truth, true_time: _TrueTime) -> Recorded | None:
    """None for a ghost."""
    references, starts = np.array([frame.reference for frame in frames]), true_time.starts(frames)
    slopes = ((true_time.starts(frames, 1) - starts) / BLOCK - 1).clip(-1e-3, 1e-3)
    estimates = [frame.estimate for frame in frames]

    def read(source: Reader) -> Samples:
        return windows_between_samples(source, references, starts, slopes, BLOCK)

    active = np.array([each.active for each in estimates], np.float32)
    voices, heard = np.array([each.voice for each in estimates]), np.array([each.reference for each in estimates])
    if not (owner := _owner(voices * (active[:, None] > 0.5), starts, truth, read)):
        return None
    (talker, image), mic = owner, read(truth.mic)
    in_turn = truth.in_turn(talker, starts + BLOCK / 2)
    errors = np.stack([_energy_in_band(error) for error in (voices - image, image, mic - image)], 1) + 1e-14
    heard_energy = _energy_in_band(mic)
    is_placed = decibels(heard_energy, _energy_in_band(heard - mic)) > _LEAST_MATCH_DB
    nodes, which = np.unique(references, return_inverse=True)
    is_audible = errors[:, SILENCE] > CHECKED * BLOCK * truth.mean_image_powers(talker, nodes.tolist())[which]
    best_db = _best_snrs_db(truth, talker, starts, in_turn, estimates)
    reference_db = decibels(errors[:, SILENCE], errors[:, PASSTHROUGH])
    margins_db = decibels(errors[:, [SILENCE]], errors) - np.stack([best_db, reference_db, reference_db], 1)
    turn_starts, turn_stops = truth.turns[talker].T
    is_warm = (np.minimum(starts[:, None], turn_stops) - turn_starts).clip(0).sum(1) > WARM_UP_FRAMES * BLOCK
    assert truth.scene
    return Recorded(
        talker,
        float(10 ** (np.nanmax(truth.scene.mic_snr_db[talker]) / 10)),
        np.array([frame.slot for frame in frames]),
        np.array([each.outlook is not None for each in estimates]),
        np.array([each.outlook.evidence if each.outlook else np.zeros(EVIDENCE) for each in estimates], np.float16),
        active,
        _energy(heard) / np.array([each.usual_energy for each in estimates]),
        heard_energy,
        errors,
        margins_db,
        in_turn,
        in_turn & is_placed & is_warm,
        in_turn & is_placed & is_audible,
    )


def _owner(
    spoken: Samples, starts: Floats, truth: Truth, read: Callable[[Reader], Samples]
) -> tuple[int, Samples] | None:
    """The talker who explains most of the frames, if that is enough, and that talker's image in them."""
    energies, owner, most = _energy(spoken), None, _LEAST_SHARE
    for talker in range(truth.room.talkers):
        if energies[truth.in_turn(talker, starts + BLOCK / 2)].sum() > most * energies.sum():
            image = read(truth.image(talker))
            if (share := np.vdot(spoken, image) ** 2 / (_energy(image).sum() * energies.sum())) > most:
                owner, most = (talker, image), share
    return owner


def _best_snrs_db(truth: Truth, talker: int, starts: Floats, in_turn: Mask, estimates: list[Estimate]) -> Floats:
    """Of the microphones that shaped each estimate, in the talker's turns."""
    named = np.zeros((len(estimates), truth.room.nodes), bool)
    for row, estimate in zip(named, estimates, strict=True):
        row[[node for node, _ in estimate.channels]] = True
    best_db = np.full(len(estimates), -100.0)
    for turn in runs(in_turn):
        for node in np.flatnonzero(named[turn].any(0) & in_turn[turn.start]).tolist():
            rows = turn.start + np.flatnonzero(named[turn, node])
            snrs_db = decibels(*span_energies(truth, talker, node, starts[rows], np.full(len(rows), BLOCK)))
            best_db[rows] = np.maximum(best_db[rows], snrs_db)
    return best_db


def _energy(frames: Samples) -> Floats:
    return np.asarray(np.vecdot(frames, frames) + 1e-20)


def _energy_in_band(frames: Samples) -> Floats:
    return _energy(in_band(frames.ravel()).reshape(frames.shape))
