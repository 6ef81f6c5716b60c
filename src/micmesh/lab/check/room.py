"""Checks one room, and keeps what the figures need."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.common import Floats
from micmesh.lab.check import operations
from micmesh.lab.check.archived import read_archive, read_room_track
from micmesh.lab.check.chains import answerable
from micmesh.lab.check.clear import clear_counts
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.fallbacks import fallback_losses_db
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import History, read_history
from micmesh.lab.check.identity import causes_of_misses, identity_counts
from micmesh.lab.check.labels import check_epochs, check_frame_labels, flag
from micmesh.lab.check.left_out import check_nobody_left_out
from micmesh.lab.check.order import check_order
from micmesh.lab.check.presence import find_presence
from micmesh.lab.check.remarks import remark_counts
from micmesh.lab.check.run import Run
from micmesh.lab.check.saved import check_content, check_saved, first_saved_s
from micmesh.lab.check.search import search
from micmesh.lab.check.signals import Mask
from micmesh.lab.check.sound import Sound, measure_stream
from micmesh.lab.check.takeovers import check_joins, check_takeovers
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
    answerable: dict[str, list[Sound]]  # by stream: against each talker that it answers for


class WordErrors(NamedTuple):
    errors: int
    spoken: int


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
    fallback_losses_db: Floats
    recoveries_s: list[float | None]
    tolls: list[operations.Toll]
    airtime: operations.Airtime
    clock_errors_ppm: Floats
    words: dict[str, WordErrors] = field(default_factory=dict)  # by the name of the figure


def gather(run: Run, room: Room, findings: Findings) -> Evidence:
    truth, history = Truth(run, room), read_history(run, room, findings)
    searched = [(stream, search(stream, truth)) for stream in history.streams]
    sounds = {stream.id: measure_stream(stream, truth, rough) for stream, rough in searched if not rough.talkers}
    best_mics = []
    for talker in range(len(truth.turns)):  # talker by talker, because a talker's first image costs most
        best_mics.append(best_microphone(truth, talker))
        sounds |= {
            stream.id: measure_stream(stream, truth, rough)
            for stream, rough in searched
            if rough.talkers[:1] == [talker]
        }
    promised = answerable(history, sounds, {it.id: rough for it, rough in searched}, truth, Damage(run, room))
    return Evidence(run, truth, history, [sounds[stream.id] for stream in history.streams], best_mics, promised)


def judge(evidence: Evidence, findings: Findings) -> Outcome:
    run, truth, history, sounds = evidence.run, evidence.truth, evidence.history, evidence.sounds
    name, faults = truth.room.name, run.faults_in(truth.room.name)
    check_epochs(run, name, history, findings)
    archived, damage = read_archive(run, name, findings), Damage(run, truth.room)
    by_id = {sound.stream.id: sound for sound in sounds}
    unsaved = check_saved(run, name, history, by_id, archived, damage, findings)
    check_takeovers(history, {name: its[0] for name, its in evidence.answerable.items()}, faults, findings)
    check_joins(history, by_id, archived, damage, findings)
    counts = Counter(streams=len(sounds), epochs=operations.epochs_after_settling(history, truth.duration_s))
    counts.update(unsaved=unsaved, takeovers=len(history.takeovers))
    delays_s, saved_delays_s, all_margins_db = [np.empty(0)], [np.empty(0)], [np.empty(0)]
    presence = find_presence(sounds, truth)
    for index, sound in enumerate(sounds):
        check_frame_labels(sound, truth, findings)
        check_content(sound.stream, findings)
        check_order(sound, history, truth, damage, findings)
        for each, counted in _worse_of(evidence.answerable[sound.stream.id]):
            counts.update(_check_never_worse(each, counted, causes_of_misses(each, index, presence), findings))
            all_margins_db.append(margins_db(each)[counted])
        counts.update(missed_by_all_sound=int(np.sum(margins_db(sound) < -_NEVER_WORSE_DB)))
        delays_s.append(sound.delays_s[speech_frames(sound, truth)])
        until_saved_s = first_saved_s(history, sound.stream) - sound.timing.starts_s
        saved_delays_s.append(until_saved_s[np.isfinite(until_saved_s) & ~sound.backfill])
        counts.update(_frame_counts(sound, truth), saved=int(np.isfinite(until_saved_s).sum()))
    talkers = [
        score_talker(talker, [sound for sound in sounds if sound.talker == talker], best_mic, truth, faults)
        for talker, best_mic in enumerate(evidence.best_mics)
    ]
    check_nobody_left_out(talkers, truth, damage, findings)
    counts.update(clear_counts(run, name, [(sound, speech_frames(sound, truth)) for sound in sounds]))
    counts.update(_link_counts(evidence, talkers))
    counts.update(identity_counts(sounds, truth, presence, history.identity))
    if truth.scene:
        counts.update(remark_counts(sounds, read_room_track(run, name), truth.scene, damage, run.started_at))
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
        margins_db=np.concatenate(all_margins_db),
        fallback_losses_db=np.concatenate([np.empty(0), *(fallback_losses_db(each, truth, faults) for each in sounds)]),
        recoveries_s=operations.recoveries_s(sounds, faults, truth),
        tolls=[operations.toll_of(fault, sounds) for fault in faults],
        airtime=operations.airtime(run, name),
        clock_errors_ppm=operations.clock_errors_ppm(run, name, sounds),
    )


def speech_frames(sound: Sound, truth: Truth) -> Mask:
    """The frames in their talker's turns, less backfill. In a recording, which has no turns, those not muted."""
    spoken = sound.in_turn if truth.scene is not None else ~sound.silent | sound.stream.frames["lost"]
    return np.asarray(spoken & ~sound.backfill)


def _frame_counts(sound: Sound, truth: Truth) -> dict[str, int]:
    stream, frames, speech = sound.stream, sound.stream.frames, speech_frames(sound, truth)
    treatments = np.where(sound.silent, 0, np.where(stream.single, 1, 2))
    rated = ~np.isnan(frames["active"])
    out_of_turn = rated & ~sound.in_turn & ~sound.silent
    tallies = {
        "speech_samples": frames["samples"][speech],
        "degraded": frames["degraded"][speech],
        "single_mic": stream.single[speech],
        "lost": frames["lost"],
        "backfill": sound.backfill,
        "checked_filtered": sound.checked & ~stream.single,
        "switches": (np.diff(treatments) != 0) & speech[1:] & speech[:-1],
        "rated_speech": rated & sound.checked,
        "active_missed": (frames["active"] < 0.5) & sound.checked,
        "rated_out_of_turn": out_of_turn,
        "active_false": (frames["active"] >= 0.5) & out_of_turn,
    }
    whole = {"frames": len(frames), "samples": int(stream.edges[-1])}
    return whole | {name: int(tally.sum()) for name, tally in tallies.items()}


def _link_counts(evidence: Evidence, talkers: list[Talker]) -> dict[str, int]:
    """How well `same_talker` events mend the changes of stream."""
    history = evidence.history

    def wrong_links(sounds: Iterable[Sound]) -> int:
        owners = {sound.stream.id: sound.talker for sound in sounds if sound.talker is not None}
        return sum(len({owners[it] for it in pair}) > 1 for pair in history.links if owners.keys() >= set(pair))

    changes = [pair for talker in talkers for pair in pairwise(map(history.identity, talker.streams))]
    return {
        "wrong_links": wrong_links(evidence.sounds),
        "wrong_links_by_chain": wrong_links(its[0] for its in evidence.answerable.values()),
        "unlinked_changes": sum(before != after for before, after in changes),
        "talkers_listed": len({history.identity(stream.id) for stream in history.streams}),
    }


def margins_db(sound: Sound) -> Floats:
    """Each checked frame's SNR over that of the best node that it names."""
    return np.where(sound.checked, sound.snr_db - sound.best_snr_db, np.nan)


def _worse_of(measured: list[Sound]) -> list[tuple[Sound, Mask]]:
    """Of one stream against each talker: the checked frames whose margin is the worst there."""
    worst = np.argmin([np.where(each.checked, np.nan_to_num(margins_db(each)), np.inf) for each in measured], axis=0)
    return [(each, each.checked & (worst == index)) for index, each in enumerate(measured)]


def _check_never_worse(sound: Sound, counted: Mask, causes: NDArray[np.str_], findings: Findings) -> Counter[str]:
    """Counts the misses by cause."""
    missed = counted & (margins_db(sound) < -_NEVER_WORSE_DB)
    flag(
        findings,
        "never_worse",
        sound.stream,
        missed,
        cause=causes,
        at_s=sound.timing.starts_s,
        snr_db=sound.snr_db,
        best_snr_db=sound.best_snr_db,
        best_node=sound.best_node,
        silent=sound.silent,
    )
    return Counter(f"missed_{cause}" for cause in causes[missed])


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
                "backfill": sound.backfill,
                "active": frames["active"].round(3),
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
