"""Checks one room, and keeps what the figures need."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from micmesh.common import Floats
from micmesh.lab.check import operations
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import History, read_history
from micmesh.lab.check.labels import check_epochs, check_frame_labels, flag
from micmesh.lab.check.order import check_order
from micmesh.lab.check.run import Run
from micmesh.lab.check.saved import check_content, check_saved, first_saved_s
from micmesh.lab.check.search import search
from micmesh.lab.check.signals import Mask
from micmesh.lab.check.sound import Sound, listen
from micmesh.lab.check.talkers import Microphone, Talker, best_microphone, score_talker
from micmesh.lab.check.truth import Truth
from micmesh.lab.scenario import Room

_NEVER_WORSE_DB = 1.0


@dataclass
class Evidence:
    """Everything that is known about a room. It is large, and stays in the process that gathered it."""

    run: Run
    truth: Truth
    history: History
    sounds: list[Sound]
    best_mics: list[Microphone]  # by talker


@dataclass(frozen=True)
class WordErrors:
    spoken: int
    errors: dict[str, int]  # by the name of the figure


@dataclass
class Outcome:
    """One room's results, in a form that can be pooled with other rooms'."""

    name: str
    scored: bool  # false for a recording
    findings: Findings
    talkers: list[Talker]
    ghosts: list[str]
    counts: Counter[str]
    delays_s: Floats
    saved_delays_s: Floats
    margins_db: Floats
    recoveries_s: list[float | None]
    air_kbps: Floats
    clock_errors_ppm: Floats
    words: WordErrors | None = None


def gather(run: Run, room: Room, findings: Findings) -> Evidence:
    truth, history = Truth(run, room), read_history(run, room, findings)
    searched = [(stream, search(stream, truth)) for stream in history.streams]
    sounds = {stream.id: listen(stream, truth, rough) for stream, rough in searched if not rough.talkers}
    best_mics = []
    for talker in range(len(truth.turns)):  # talker by talker, because a talker's first image costs most
        best_mics.append(best_microphone(truth, talker))
        sounds |= {
            stream.id: listen(stream, truth, rough) for stream, rough in searched if rough.talkers[:1] == [talker]
        }
    return Evidence(run, truth, history, [sounds[stream.id] for stream in history.streams], best_mics)


def judge(evidence: Evidence, findings: Findings) -> Outcome:
    run, truth, history, sounds = evidence.run, evidence.truth, evidence.history, evidence.sounds
    name, faults = truth.room.name, run.faults_in(truth.room.name)
    check_epochs(run, name, history, findings)
    check_saved(run, name, history, findings)
    counts = Counter(streams=len(sounds), epochs=operations.epochs_after_settling(history, truth.duration_s))
    delays_s, saved_delays_s = [np.empty(0)], [np.empty(0)]
    for sound in sounds:
        check_frame_labels(sound, truth, findings)
        check_content(sound.stream, findings)
        check_order(sound, history, truth, faults, findings)
        _check_never_worse(sound, findings)
        frames, speech = sound.stream.frames, speech_frames(sound, truth)
        delays_s.append(sound.delays_s[speech])
        saved_delays_s.append(first_saved_s(history, sound.stream) - sound.timing.starts_s)
        counts.update(
            frames=len(frames),
            speech_samples=int(frames["samples"][speech].sum()),
            degraded=int(frames["degraded"][speech].sum()),
            single_mic=int(sound.stream.single[speech].sum()),
            lost=int(frames["lost"].sum()),
            samples=int(sound.stream.edges[-1]),
        )
    talkers = [
        score_talker(talker, [sound for sound in sounds if sound.talker == talker], best_mic, truth, faults)
        for talker, best_mic in enumerate(evidence.best_mics)
    ]
    ghosts = {sound.stream.id for sound in sounds if sound.talker is None}.union(*(t.doubles for t in talkers))
    return Outcome(
        name=name,
        scored=truth.scene is not None,
        findings=findings,
        talkers=talkers,
        ghosts=sorted(ghosts),
        counts=counts,
        delays_s=np.concatenate(delays_s),
        saved_delays_s=np.concatenate(saved_delays_s),
        margins_db=np.concatenate([np.empty(0), *(margins_db(sound)[sound.checked] for sound in sounds)]),
        recoveries_s=operations.recoveries_s(sounds, faults, truth.duration_s),
        air_kbps=operations.air_kbps(run, name),
        clock_errors_ppm=operations.clock_errors_ppm(run, name, sounds),
    )


def speech_frames(sound: Sound, truth: Truth) -> Mask:
    """The frames in their talker's turns. In a recording, whose turns nobody knows, those that are not muted."""
    return sound.in_turn if truth.scene is not None else ~sound.silent | sound.stream.frames["lost"]


def margins_db(sound: Sound) -> Floats:
    """Each checked frame's SNR over that of the best node that it names."""
    return np.where(sound.checked, sound.snr_db - sound.best_snr_db, np.nan)


def _check_never_worse(sound: Sound, findings: Findings) -> None:
    flag(
        findings,
        "never_worse",
        sound.stream,
        margins_db(sound) < -_NEVER_WORSE_DB,
        at_s=sound.timing.starts_s,
        snr_db=sound.snr_db,
        best_snr_db=sound.best_snr_db,
        best_node=sound.best_node,
        silent=sound.silent,
    )


def write_frames(evidence: Evidence, path: Path) -> None:
    """One line of CSV for each frame, for finding out why a figure is what it is."""
    with path.open("w") as file:
        for index, sound in enumerate(evidence.sounds):
            stream, frames = sound.stream, sound.stream.frames
            columns = {
                "talker": np.full(len(stream), -1 if sound.talker is None else sound.talker),
                "seq": frames["seq"],
                "true_sample": sound.timing.starts.round(3),
                "anchor": sound.timing.anchors,
                "claimed_error_ms": (1000 * (frames["claimed_s"] - sound.timing.starts_s)).round(2),
                "delay_ms": (1000 * sound.delays_s).round(1),
                "reference": frames["reference"],
                "named_nodes": stream.named_counts,
                "degraded": frames["degraded"],
                "silent": sound.silent,
                "in_turn": sound.in_turn,
                "checked": sound.checked,
                "snr_db": np.where(sound.in_turn, sound.snr_db, np.nan).round(2),
                "best_node": sound.best_node,
                "margin_db": margins_db(sound).round(2),
            }
            if index == 0:
                file.write(",".join(["stream", *columns]) + "\n")
            np.savetxt(file, np.column_stack(list(columns.values())), stream.id + ",%.14g" * len(columns))
