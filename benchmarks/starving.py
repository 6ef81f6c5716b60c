"""Runs a scenario as real processes, and prints how its rooms fare while they lack processor time.

    taskset -c 0-2 python -m benchmarks.starving scenarios/meetings.toml --out runs/starved [options of `micmesh run`]

It prints what each role ran and queued for by the kernel's counters, each room's steps of shedding, and the late and
degraded frames of every five seconds. See journal/one-ladder.md.
"""

import json
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

from benchmarks.roles import _log, _role_of
from micmesh.commands.cli import main
from micmesh.events import is_nameless
from micmesh.lab.realtime.supervisor import Role, Supervisor
from micmesh.protocol.timing import DEADLINE_S

_SPAN_S = 5
_BACKFILL_FRAMES = 47


class Counters(NamedTuple):
    ran_s: float
    threads: dict[str, tuple[float, int]]  # how long each has queued, and how often it has run


Reading = tuple[float, dict[Role, Counters]]


def counters_of(pid: int) -> Counters:
    stats = {path.parent.name: path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")}
    ran_s = time.clock_gettime(~pid << 3 | 2)  # that process's clock, which counts threads that have ended too
    return Counters(ran_s, {thread: (int(it[1]) / 1e9, int(it[2])) for thread, it in stats.items()})


def used_between(before: Counters, after: Counters) -> tuple[float, float, int]:
    """The seconds that a process ran and queued, and how often it ran."""
    pairs = [(before.threads.get(thread, (0, 0)), now) for thread, now in after.threads.items()]
    return (
        after.ran_s - before.ran_s,
        sum(now[0] - then[0] for then, now in pairs),
        sum(now[1] - then[1] for then, now in pairs),
    )


def run() -> list[Reading]:
    readings: list[Reading] = []
    start_metering = Supervisor.start_metering

    def read(supervisor: Supervisor) -> None:
        while True:
            with suppress(OSError):
                readings.append((time.time(), {role: counters_of(pid) for role, pid in {**supervisor._pids}.items()}))
            time.sleep(_SPAN_S)

    def start(supervisor: Supervisor) -> None:
        start_metering(supervisor)
        threading.Thread(target=read, args=(supervisor,), daemon=True).start()

    with patch.object(Supervisor, "start_metering", start):
        main(["run", *sys.argv[1:]])
    return readings


def print_roles(folder: Path, readings: list[Reading], started_at: float, duration_s: float) -> None:
    """A line for each span. Each role has its cores a room, and the milliseconds that it queued for each run."""
    plans = _log(folder / "plans.jsonl")
    synced = {(it["room"], it["node"], int(it["at"])) for it in _log(folder / "syncs.jsonl")}
    rooms = len({it["room"] for it in plans})
    roles = "head", "member", "spare", "keeper", "coordinator", "gateway", "radio", "other"
    print("from s " + "".join(f"{role:>13}" for role in roles) + "   all")
    for (start, before), (stop, after) in pairwise(readings):
        if not -_SPAN_S < start - started_at < duration_s - 2:
            continue
        newest = {it["room"]: it for it in plans if it["at"] < (start + stop) / 2}
        used = defaultdict[str, list[tuple[float, float, int]]](list)
        for it in after.keys() & before.keys():
            role: str = it.kind if it.kind in roles else "other"
            if it.kind == "node":
                is_keeper = (it.room, it.number, int((start + stop) / 2)) in synced
                role = _role_of(it.number, newest[it.room], is_keeper) if it.room in newest else "spare"
            if after[it].ran_s >= before[it].ran_s:
                used[role].append(used_between(before[it], after[it]))
        cells, all_cores = [], 0.0
        for role in roles:
            ran_s, queued_s, runs = map(sum, zip(*used[role] or [(0, 0, 0)], strict=True))
            all_cores += (cores := ran_s / (stop - start) / rooms)
            cells.append(f"{cores:7.3f}/{1000 * queued_s / max(runs, 1):<5.1f}")
        print(f"{start - started_at:6.0f} {''.join(cells)} {all_cores:5.2f}")


def print_steps(folder: Path, started_at: float) -> None:
    steps = defaultdict[str, list[str]](list)
    for note in _log(folder / "notes.jsonl"):
        if note["kind"] in ("processors", "rest", "congestion"):
            steps[note["room"]].append(f"{note['at'] - started_at:.0f}:{_summary(note)}")
    for room, notes in sorted(steps.items()):
        print(room, *notes)


def print_frames(folder: Path, started_at: float) -> None:
    """Of talkers' frames that may have speech, less their first words. Only the checker knows the true turns."""
    spans = defaultdict[int, list[tuple[bool, bool, bool]]](list)
    for event in map(json.loads, (folder / "events.jsonl").read_text().splitlines()):
        if event["type"] != "frame" or is_nameless(event["stream"]) or event["active"] < 0.4:
            continue
        if not (event["degraded"] and event["seq"] < _BACKFILL_FRAMES):
            ages_s = event["received_at"] - event["captured_at"], event["emitted_at"] - event["captured_at"]
            span = int((event["captured_at"] - started_at) // _SPAN_S)
            spans[span].append((ages_s[0] > DEADLINE_S, ages_s[1] > DEADLINE_S, event["degraded"]))
    print(f"{'from s':14}", *(f"{span * _SPAN_S:5}" for span in sorted(spans)))
    for column, name in enumerate(("late %", "at the gateway", "degraded %")):
        shares = (sum(it[column] for it in frames) / len(frames) for _, frames in sorted(spans.items()))
        print(f"{name:14}", *(f"{100 * share:5.1f}" for share in shares))


def _summary(note: dict[str, Any]) -> str:
    if note["kind"] == "rest":
        return "rest"
    if note["kind"] == "congestion":
        return f"jam{note['congestion_level']}"
    return str(note.get("step", note["shortage"]))


if __name__ == "__main__":
    taken, out = run(), Path(sys.argv[sys.argv.index("--out") + 1])
    manifest = json.loads((out / "run.json").read_text())
    print_roles(out, taken, manifest["started_at"], manifest["scenario"]["duration_s"])
    print_steps(out, manifest["started_at"])
    print_frames(out, manifest["started_at"])
