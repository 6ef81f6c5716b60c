"""Prints what each machine and each role did with its time, from the readings of `meter`."""

import json
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.time_spent.meter import READINGS, Process, Reading
from micmesh.protocol.plan import GATEWAY_ID

_SETTLED_S = 15
_STATES = {
    "Computing": ("user", "nice"),
    "In the kernel": ("system", "irq", "softirq"),
    "On disk": ("iowait",),
    "Taken by the host": ("steal",),
    "Idle": ("idle",),
}
_COUNTERS = "user_s", "kernel_s", "running_s", "queued_s", "wakes"


def _log(path: Path) -> list[Any]:
    lines = path.read_text().splitlines() if path.exists() else []
    return sorted(map(json.loads, lines), key=lambda entry: entry["at"])


def _readings(folder: Path) -> list[Reading]:
    """Returns those that were taken after the start had settled, and while the rooms sounded."""
    manifest = json.loads((folder / "run.json").read_text())
    readings = msgspec.json.Decoder(Reading).decode_lines((folder / READINGS).read_bytes())
    duration_s = manifest["scenario"]["duration_s"]
    return [reading for reading in readings if _SETTLED_S < reading.at - manifest["started_at"] < duration_s]


def _rooms(readings: list[Reading]) -> set[str | None]:
    """Returns the rooms that have nodes on this machine."""
    return {process.room for process in readings[0].processes if process.kind == "node"}


def shares_of_time(folder: Path) -> dict[str, float]:
    """Returns how a machine's cores spent their time, after the start."""
    readings = _readings(folder)
    spent_s = Counter(readings[-1].machine_s)
    spent_s.subtract(readings[0].machine_s)
    by_state = {state: sum(spent_s[name] for name in names) for state, names in _STATES.items()}
    return {state: seconds / sum(by_state.values()) for state, seconds in by_state.items()}


def _print_machine(folder: Path) -> None:
    readings = _readings(folder)
    shares = " | ".join(f"{share:.1%}" for share in shares_of_time(folder).values())
    print(f"| {folder.name} | {readings[0].cores} | {len(_rooms(readings))} | {shares} |")


def _role(process: Process, plan: Any, is_keeper: bool, leader: int | None) -> str:
    if process.kind == "gateway":
        return "leader" if GATEWAY_ID + (process.number or 0) == leader else "twin"
    if process.kind != "node" or plan is None:
        return process.kind
    if process.number in plan["heads"].values():
        return "head"
    if process.number == plan["coordinator"]:
        return "coordinator"
    if is_keeper:
        return "keeper"
    return "member" if any(process.number in nodes for nodes in plan["groups"].values()) else "spare"


def _add_roles(folder: Path, takeovers: list[Any], totals: defaultdict[str, Counter[str]]) -> None:
    """Adds each role's counters to `totals`, as rates over the readings' whole span."""
    readings = _readings(folder)
    plans = _log(folder / "plans.jsonl")
    synced = {(sync["room"], sync["node"], int(sync["at"])) for sync in _log(folder / "syncs.jsonl")}
    span_s = readings[-1].at - readings[0].at
    for before, after in pairwise(readings):
        newest = {plan["room"]: plan for plan in plans if plan["at"] < after.at}
        leaders = {note["room"]: note["node"] for note in takeovers if note["at"] < after.at}
        earlier = {process.pid: process for process in before.processes}
        for process in (process for process in after.processes if process.pid in earlier):
            is_keeper = (process.room, process.number, int(before.at)) in synced
            total = totals[_role(process, newest.get(process.room), is_keeper, leaders.get(process.room))]
            used = {name: getattr(process, name) - getattr(earlier[process.pid], name) for name in _COUNTERS}
            if used["wakes"] < 0:  # a thread has ended and taken its counts along, as when a crowded node changes role
                used["wakes"], used["queued_s"] = process.wakes, process.queued_s
            used["processes"] = after.at - before.at
            used["on_disk_s"] = used["processes"] if process.is_on_disk else 0
            total.update({name: amount / span_s for name, amount in used.items()})


def _print_roles(totals: dict[str, Counter[str]], rooms: int) -> None:
    print("\n| For one room | Processes | Cores | Of those, kernel | Wakes a second, each | Work a wake, ms |", end="")
    print(" Wait for a core a wake, ms | Seen waiting for a disk |\n|---|" + "--:|" * 7)
    for role, total in sorted(totals.items(), key=lambda item: -item[1]["running_s"]):
        kernel_share = total["kernel_s"] / (total["kernel_s"] + total["user_s"] or 1)
        wakes, processes = total["wakes"] or 1, total["processes"]
        print(
            f"| {role} | {processes / rooms:.1f} | {total['running_s'] / rooms:.3f} | {kernel_share:.0%} "
            f"| {wakes / processes:.0f} | {1000 * total['running_s'] / wakes:.2f} "
            f"| {1000 * total['queued_s'] / wakes:.2f} | {total['on_disk_s'] / processes:.1%} |"
        )
    print(f"| All | | {sum(total['running_s'] for total in totals.values()) / rooms:.3f} | | | | | |")


def totals_by_role(folders: list[Path]) -> dict[str, Counter[str]]:
    """Returns each role's counters as rates, summed over all its processes on these machines."""
    notes = [note for folder in folders for note in _log(folder / "notes.jsonl")]
    takeovers = sorted((note for note in notes if note["kind"] == "takeover"), key=lambda note: note["at"])
    totals = defaultdict[str, Counter[str]](Counter)
    for folder in folders:
        _add_roles(folder, takeovers, totals)
    return totals


def main(folders: list[Path]) -> None:
    print("| Machine | Cores | Rooms |", " | ".join(_STATES), "|\n|---|" + "--:|" * (2 + len(_STATES)))
    for folder in folders:
        _print_machine(folder)
    rooms = {room for folder in folders for room in _rooms(_readings(folder))}
    _print_roles(totals_by_role(folders), len(rooms) or 1)


if __name__ == "__main__":
    main([Path(name) for name in sys.argv[1:]])
