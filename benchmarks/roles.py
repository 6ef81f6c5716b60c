"""Runs a scenario as real processes, and prints what each role costs a room in processor time.

    python benchmarks/roles.py scenarios/lively.toml --out runs/roles [other options of `micmesh run`]

It reads the kernel's counters once a second, from 15 s into the run, so the stations do no work for it. A node's role
in each second comes from the run's logs. They do not name the time master: it is the plain node that wakes most.
"""

import json
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

from micmesh.commands.cli import main
from micmesh.lab.realtime.supervisor import Role, Supervisor

_FROM_S = 15
_MASTERS_WAKES = 50  # a second, at least


class Counters(NamedTuple):
    cpu_s: float
    wakes: int


def counters_of(pid: int) -> Counters:
    threads = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return Counters(sum(int(it[0]) for it in threads) / 1e9, sum(int(it[2]) for it in threads))


def run() -> list[tuple[float, dict[Role, Counters]]]:
    """Each reading's Unix time, and the counters."""
    readings: list[tuple[float, dict[Role, Counters]]] = []
    start_metering = Supervisor.start_metering

    def read(supervisor: Supervisor) -> None:
        while True:
            with suppress(OSError):
                readings.append((time.time(), {role: counters_of(pid) for role, pid in {**supervisor._pids}.items()}))
            time.sleep(1)

    def start(supervisor: Supervisor) -> None:
        start_metering(supervisor)
        threading.Thread(target=read, args=(supervisor,), daemon=True).start()

    with patch.object(Supervisor, "start_metering", start):
        main(["run", *sys.argv[1:]])
    return readings


def _log(path: Path) -> list[Any]:
    return sorted(map(json.loads, path.read_text().splitlines()), key=lambda it: it["at"])


def _role_of(node: int | None, plan: Any, is_keeper: bool) -> str:
    if node in plan["heads"].values():
        return "head"
    if node == plan["coordinator"]:
        return "coordinator"
    if is_keeper:
        return "keeper"
    return "member" if any(node in nodes for nodes in plan["groups"].values()) else "spare"


def report(folder: Path, readings: list[tuple[float, dict[Role, Counters]]]) -> None:
    manifest, plans = json.loads((folder / "run.json").read_text()), _log(folder / "plans.jsonl")
    synced = {(it["room"], it["node"], int(it["at"])) for it in _log(folder / "syncs.jsonl")}
    readings = [it for it in readings if _FROM_S < it[0] - manifest["started_at"] < manifest["scenario"]["duration_s"]]
    seconds = defaultdict[str, list[Counters]](list)  # by role: what one process used in one second
    for (start, before), (stop, after) in pairwise(readings):
        newest = {it["room"]: it for it in plans if it["at"] < stop}
        used = {
            it: Counters((now.cpu_s - before[it].cpu_s) / (stop - start), now.wakes - before[it].wakes)
            for it, now in after.items()
            if it in before and now >= before[it]
        }
        masters = Counter[str | None]()
        for it in sorted(used, key=lambda it: -used[it].wakes):
            role: str = it.kind
            if role == "node" and it.room in newest:
                role = _role_of(it.number, newest[it.room], (it.room, it.number, int(start)) in synced)
            if role in ("member", "spare") and used[it].wakes > _MASTERS_WAKES and not masters[it.room]:
                role, masters[it.room] = "time master", 1
            seconds[role].append(used[it])
    count = (len(readings) - 1) * len({it["room"] for it in plans})
    print(f"{'role':12} {'processes':>9} {'cores':>7} {'thousandths each':>17} {'median':>7} {'wakes/s':>8}")
    for role, rows in sorted(seconds.items()):
        cores, wakes = sorted(it.cpu_s for it in rows), sum(it.wakes for it in rows) / len(rows)
        each = f"{1000 * sum(cores) / len(rows):17.2f} {1000 * cores[len(rows) // 2]:7.2f}"
        print(f"{role:12} {len(rows) / count:9.1f} {sum(cores) / count:7.3f} {each} {wakes:8.1f}")
    print(f"{'a room':22} {sum(it.cpu_s for rows in seconds.values() for it in rows) / count:7.3f}")


if __name__ == "__main__":
    if taken := run():
        report(Path(sys.argv[sys.argv.index("--out") + 1]), taken)
