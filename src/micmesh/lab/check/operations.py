"""Figures about how a room ran rather than how it sounded: recovery, air, clocks, epochs and CPU."""

import math
from collections import defaultdict
from typing import NamedTuple

import msgspec
import numpy as np

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check.history import History, Table
from micmesh.lab.check.run import Fault, Run
from micmesh.lab.check.sound import DEADLINE_S, Sound
from micmesh.lab.check.truth import Truth

SETTLING_S = 30.0
AIR_STEP_S = 0.1
_RECOVERED_FOR_S = 1.0
_AFTERMATH_S = 8.0
_LONGEST_CLOCK_GAP_S = 2.5  # nodes note their clocks about once a second, unless they are dead


class _Air(msgspec.Struct):
    room: str
    at: float
    bytes: int
    datagrams: float = math.nan  # the logs of version 0.2 do not say


class _Clock(msgspec.Struct):
    room: str
    node: int
    at: float
    room_s: float
    true_s: float | None = None  # the same as `at`, from the room's sample 0 and so with more digits


class _Note(msgspec.Struct):
    room: str
    kind: str
    within: str = ""
    update: int = 0
    residual: float = 0.0


class Airtime(NamedTuple):
    kbps: Floats  # for each step of the run
    datagrams_per_s: float | None


class Toll(NamedTuple):
    """Frames of a room, resting streams' too, that were captured in the 8 s after a fault struck."""

    late: int
    degraded: int
    late_under_way: int  # these were captured before it, and not yet due


class Process(msgspec.Struct):
    kind: str
    cpu_s: float
    pss_mb: float
    room: str | None = None


class Usage(msgspec.Struct):
    seconds: float
    processes: list[Process]


def read_usage(run: Run) -> Usage | None:
    path = run.folder / "usage.json"
    return msgspec.json.decode(path.read_bytes(), type=Usage) if path.is_file() else None


def toll_of(fault: Fault, sounds: list[Sound]) -> Toll:
    late = degraded = late_under_way = 0
    for sound in sounds:
        since_s, is_late = sound.timing.starts_s - fault.at_s, (sound.delays_s > DEADLINE_S) & ~sound.backfill
        after = (since_s >= 0) & (since_s < _AFTERMATH_S)
        late += int(np.sum(after & is_late))
        degraded += int(np.sum(after & sound.stream.frames["degraded"] & ~sound.backfill))
        late_under_way += int(np.sum((since_s >= -DEADLINE_S) & (since_s < 0) & is_late))
    return Toll(late, degraded, late_under_way)


def recoveries_s(sounds: list[Sound], faults: list[Fault], truth: Truth) -> list[float | None]:
    """For each fault, the time until a full second of good frames; None if a later fault took over the count."""
    if not sounds:
        return [None] * len(faults)
    starts = np.concatenate([sound.timing.starts_s for sound in sounds])
    stops = starts + np.concatenate([sound.stream.frames["samples"] for sound in sounds]) / RATE_HZ
    bad = np.concatenate([sound.stream.frames["degraded"] | (sound.delays_s > DEADLINE_S) for sound in sounds])
    bad &= ~np.concatenate([sound.backfill for sound in sounds])
    order = np.argsort(starts)
    starts, stops, bad = starts[order], stops[order], bad[order]
    # A stretch with no frames at all is no recovery either.
    covered_until, next_start = np.append(-np.inf, np.maximum.accumulate(stops)), np.append(starts, np.inf)
    hole = (next_start - covered_until > _RECOVERED_FOR_S) & (covered_until < truth.duration_s - _RECOVERED_FOR_S)
    spoiled_from = np.concatenate([starts[bad], covered_until[hole]])
    spoiled = sorted(zip(spoiled_from.tolist(), np.concatenate([stops[bad], next_start[hole]]).tolist(), strict=True))
    return [_recovery_s(fault, faults, spoiled, truth) for fault in faults]


def _recovery_s(fault: Fault, faults: list[Fault], spoiled: list[tuple[float, float]], truth: Truth) -> float | None:
    from_s = fault.until_s if fault.target == "gateway" or not fault.stops_process else fault.at_s
    if from_s == math.inf and fault.target == "gateway" and truth.room.standby_gateway:
        from_s = fault.at_s  # the fault has no end, but the standby should take over
    if from_s >= (end_s := truth.duration_s):
        return None
    good_s = from_s
    for start_s, stop_s in spoiled:
        if start_s >= good_s + _RECOVERED_FOR_S:
            break
        good_s = max(good_s, stop_s)
    if any(max(from_s, fault.at_s + AIR_STEP_S) < later.at_s < good_s for later in faults):
        return None
    return min(good_s, end_s) - from_s


def airtime(run: Run, room: str) -> Airtime:
    """What was offered to the radio while the room sounded."""
    sent_bytes, datagrams = np.zeros((2, round(run.scenario.duration_s / AIR_STEP_S)))
    for entry in run.log("air.jsonl", _Air, room):
        if 0 <= (step := math.floor((entry.at - run.started_at) / AIR_STEP_S + 0.01)) < len(sent_bytes):
            sent_bytes[step] += entry.bytes
            datagrams[step] += entry.datagrams
    if not sent_bytes.any():
        return Airtime(np.empty(0), None)
    per_s = float(datagrams.mean() / AIR_STEP_S)
    return Airtime(sent_bytes * 8 / 1000 / AIR_STEP_S, None if math.isnan(per_s) else per_s)


def clock_errors_ppm(run: Run, room: str, sounds: list[Sound]) -> Floats:
    """For each second in which there was filtering: the rms difference in rate between two nodes of one frame."""
    notes: defaultdict[int, Table] = defaultdict(lambda: Table(true_s="d", room_s="d"))
    for note in run.log("clocks.jsonl", _Clock, room):
        notes[note.node].add(note.at - run.started_at if note.true_s is None else note.true_s, note.room_s)
    seconds = np.arange(SETTLING_S, run.scenario.duration_s - 1) + 0.5
    rates_ppm = {node: _rates_ppm(np.sort(table.array()), seconds) for node, table in notes.items()}
    squares, counts = np.zeros(len(seconds)), np.zeros(len(seconds))
    for sound in sounds:
        rows = np.flatnonzero(~sound.stream.single & ~sound.stream.frames["lost"])
        indices, firsts = np.unique(np.floor(sound.timing.starts_s[rows] - SETTLING_S).astype(int), return_index=True)
        for index, row in zip(indices.tolist(), rows[firsts].tolist(), strict=True):
            if 0 <= index < len(seconds):
                rates = np.array([rates_ppm[node][index] for node in sound.stream.label(row).named & rates_ppm.keys()])
                if len(rates := rates[np.isfinite(rates)]) > 1:
                    squares[index] += 2 * rates.var(ddof=1)  # the mean square difference over all pairs
                    counts[index] += 1
    return np.sqrt(squares[counts > 0] / counts[counts > 0])


def _rates_ppm(notes: np.ndarray, seconds: Floats) -> Floats:
    """How fast a node's room time ran against true time at those moments, or NaN."""
    gaps_s = np.diff(notes["true_s"])
    rates = np.diff(notes["room_s"] - notes["true_s"]) / np.maximum(gaps_s, 1e-3) * 1e6
    padded = np.concatenate([[np.nan], np.where(gaps_s < _LONGEST_CLOCK_GAP_S, rates, np.nan), [np.nan]])
    return np.asarray(padded[np.searchsorted(notes["true_s"], seconds)])


def fusion_residuals(run: Run, room: str) -> dict[str, dict[int, list[float]]]:
    """What nodes noted at each update of DANSE: by what they fuse (a node or a group), then by the update's number."""
    residuals = defaultdict[str, dict[int, list[float]]](dict)
    for note in run.log("notes.jsonl", _Note, room):
        if note.kind == "danse":
            residuals[note.within].setdefault(note.update, []).append(note.residual)
    return residuals


def epochs_after_settling(history: History, duration_s: float) -> int:
    early = {grouping.epoch for grouping in history.groupings if grouping.received_s < SETTLING_S}
    return len({grouping.epoch for grouping in history.groupings if grouping.received_s < duration_s} - early)
