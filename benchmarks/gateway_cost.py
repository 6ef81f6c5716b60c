"""Prints what a leader and its twin cost, thread by thread, and what freezes of the leader cost a client.

    python benchmarks/gateway_cost.py --speech DIR --out runs/cost [--freezes 20]

It plays one lively room of 60 nodes and 8 talkers as real processes. It wants four quiet cores.
See journal/twin-cost.md.
"""

import argparse
import json
import statistics
import threading
import time
from collections import defaultdict
from pathlib import Path
from random import Random
from typing import Any, NamedTuple
from unittest.mock import patch

from micmesh.commands.cli import main
from micmesh.lab.realtime.supervisor import Supervisor

_FROM_S = 15
_FREEZE_EVERY_S, _FROZEN_S = 6, 2.8
_DEADLINE_S = 0.25
_FIRST_WORDS_S = 1.0  # a new talker's stream has caught up so long after its first frame left
_ROOM = '[[room]]\nname = "birch"\nrt60_s = 0.55\nat_once = 3\nstandby_gateway = true\n'

Row = dict[str, Any]


class Used(NamedTuple):
    cpu_s: float
    wakes: int
    preemptions: int


def threads_of(pid: int) -> dict[int, Used]:
    """Returns what each has used since it began. The event loop's has the process's id."""
    threads = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        status = dict(line.split(":", 1) for line in (task / "status").read_text().splitlines())
        cpu_s = int((task / "schedstat").read_text().split()[0]) / 1e9
        switches = int(status["voluntary_ctxt_switches"]), int(status["nonvoluntary_ctxt_switches"])
        threads[int(task.name)] = Used(cpu_s, *switches)
    return threads


def print_costs(pids: list[int], seconds: float) -> None:
    before = [threads_of(pid) for pid in pids]
    time.sleep(seconds)
    after = [threads_of(pid) for pid in pids]
    totals = []
    for pid, first, last in zip(pids, before, after, strict=True):
        totals.append(0.0)
        for thread in sorted(first.keys() & last.keys()):
            cores, wakes, preemptions = ((b - a) / seconds for a, b in zip(first[thread], last[thread], strict=True))
            totals[-1] += cores
            if wakes >= 1:
                name = "its loop" if thread == pid else "a thread"
                print(f"{pid} {name}: {cores:.4f} cores, {wakes:.0f} wakes/s, preempted {preemptions:.0f}/s")
    print(f"cores: leader {max(totals):.4f}, twin {min(totals):.4f}, which is {min(totals) / max(totals):.0%}")


def rows_of(path: Path) -> list[Row]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def without_first_words(events: list[Row]) -> list[Row]:
    """Returns the frames, but for those with which a talker's new stream catches up. They are late in any room."""
    successors = {event["stream"] for event in events if event["type"] == "same_talker" and event.get("takeover")}
    frames = [event for event in events if event["type"] == "frame"]
    firsts = (frame for frame in frames if frame["seq"] == 0 and frame["stream"] not in successors)
    caught_up_at = {frame["stream"]: frame["emitted_at"] + _FIRST_WORDS_S for frame in firsts}
    return [frame for frame in frames if frame["emitted_at"] > caught_up_at.get(frame["stream"], 0)]


def print_freezes(run: Path, times_s: list[float]) -> None:
    """Ages are of the first frame that the client had from the twin."""
    started_at = json.loads((run / "run.json").read_text())["started_at"]
    frames = without_first_words(rows_of(run / "events.jsonl"))
    takeovers = [note["at"] for note in rows_of(run / "notes.jsonl") if note["kind"] == "twin"]
    figures = defaultdict[str, list[int]](list)
    for struck_at in (started_at + at_s for at_s in times_s):
        near = [frame for frame in frames if -_DEADLINE_S < frame["captured_at"] - struck_at < _FREEZE_EVERY_S - 1]
        late = [frame for frame in near if frame["received_at"] > frame["captured_at"] + _DEADLINE_S]
        figures["late at the takeover"].append(sum(frame["received_at"] < struck_at + _FROZEN_S for frame in late))
        figures["late after the wake"].append(len(late) - figures["late at the takeover"][-1])
        took_at = next((at for at in takeovers if 0 < at - struck_at < _FROZEN_S), None)
        if took_at is not None:
            old = {frame["stream"] for frame in frames if frame["received_at"] < struck_at}
            first = next(frame for frame in near if frame["stream"] not in old)
            figures["ms old when made"].append(round(1000 * (first["emitted_at"] - first["captured_at"])))
            figures["ms old at the client"].append(round(1000 * (first["received_at"] - first["captured_at"])))
            figures["ms from made to client"].append(round(1000 * (first["received_at"] - first["emitted_at"])))
    for name, values in figures.items():
        print(f"{name}: median {statistics.median(values)} of", *values)
    print(f"{len(takeovers)} takeovers in {len(times_s)} freezes")


def run() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--speech", required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=108)
    parser.add_argument("--calm-s", type=int, default=15, help="for which the costs are measured, before any freeze")
    parser.add_argument("--freezes", type=int, default=0)
    arguments = parser.parse_args()
    random, first_s = Random(arguments.seed), _FROM_S + arguments.calm_s + 1
    times_s = [first_s + _FREEZE_EVERY_S * turn + random.uniform(0, 0.5) for turn in range(arguments.freezes)]
    lines = [f"seed = {arguments.seed}", f"duration_s = {first_s + _FREEZE_EVERY_S * len(times_s)}"]
    lines += [f'[[fault]]\nat_s = {at_s}\ndo = "pause"\ntarget = "gateway"\nfor_s = {_FROZEN_S}' for at_s in times_s]
    arguments.out.mkdir(parents=True)
    (scenario := arguments.out / "room.toml").write_text("\n".join([*lines, _ROOM]))
    start_metering = Supervisor.start_metering

    def measure(supervisor: Supervisor) -> None:
        time.sleep(_FROM_S)
        print_costs([pid for role, pid in supervisor._pids.items() if role.kind == "gateway"], arguments.calm_s)

    def start(supervisor: Supervisor) -> None:
        start_metering(supervisor)
        threading.Thread(target=measure, args=(supervisor,), daemon=True).start()

    options = "--speech", arguments.speech, "--heads", "2", "--proxies-on", "0,0"
    with patch.object(Supervisor, "start_metering", start):
        main(["run", str(scenario), "--out", str(arguments.out / "run"), *options])
    if times_s:
        print_freezes(arguments.out / "run", times_s)


if __name__ == "__main__":
    run()
