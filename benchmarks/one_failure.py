"""Counts the late frames after each fault of scenarios/one-failure.toml, in three short real rooms at once.

    python benchmarks/one_failure.py --speech DIR --out runs/one-failure

It wants 30 quiet cores. It imports nothing of micmesh, so the Python of an older release can run it too, with `--old`.
"""

import argparse
import json
import os
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

_SCENARIO = Path(__file__).parents[1] / "scenarios/one-failure.toml"
_PARTS = slice(0, 4), slice(4, 8), slice(8, None)
_FIRST_S, _EVERY_S, _AFTERMATH_S, _DEADLINE_S = 30, 12, 8, 0.25

Row = dict[str, Any]


def write_part(path: Path, faults: list[Row], seed: int) -> None:
    lines = [f"seed = {seed}", f"duration_s = {_FIRST_S + _EVERY_S * (len(faults) - 1) + _AFTERMATH_S + 1}"]
    for turn, fault in enumerate(faults):
        timed = fault | {"at_s": _FIRST_S + _EVERY_S * turn}
        lines += ["[[fault]]", *(f"{key} = {json.dumps(value)}" for key, value in timed.items())]
    room = _SCENARIO.read_text().partition("[[room]]")
    path.write_text("\n".join([*lines, "".join(room[1:])]))


def rows_of(path: Path) -> list[Row]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def tolls(run: Path, faults: list[Row]) -> Iterator[str]:
    """Yields a line for each fault. That of the first late frame has when it was captured, published and received."""
    started_at, events = json.loads((run / "run.json").read_text())["started_at"], rows_of(run / "events.jsonl")
    frames = [event for event in events if event["type"] == "frame"]
    for turn, fault in enumerate(faults):
        struck_at = started_at + _FIRST_S + _EVERY_S * turn
        after = [frame for frame in frames if -_DEADLINE_S < frame["captured_at"] - struck_at < _AFTERMATH_S]
        late = [frame for frame in after if frame["received_at"] > frame["captured_at"] + _DEADLINE_S]
        degraded = sum(frame["degraded"] for frame in after)
        line = f"{fault['do']} {fault['target']}: {len(late)} late, {degraded} degraded of {len(after)}"
        if late:
            moments = (late[0][key] - struck_at for key in ("captured_at", "emitted_at", "received_at"))
            line += " (" + " ".join(f"{moment:.3f}" for moment in moments) + ")"
        yield line
    notes = rows_of(run / "notes.jsonl") if (run / "notes.jsonl").exists() else []
    takeovers = [f"{note['at'] - started_at:.3f} {note['cause']}" for note in notes if note["kind"] == "twin"]
    yield f"twins took over at {takeovers}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--speech", required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--old", action="store_true", help="leave out the faults that 0.4.1 does not know")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True)
    scenario, cores = tomllib.loads(_SCENARIO.read_text()), sorted(os.sched_getaffinity(0))
    parts = [scenario["fault"][part] for part in _PARTS]
    if arguments.old:
        parts = [
            [it for it in part if it["target"] not in ("standby", "proxy") and it["do"] != "restart"] for part in parts
        ]
    runs = []
    for index, faults in enumerate(parts):
        write_part(path := arguments.out / f"{index}.toml", faults, scenario["seed"])
        share = len(cores) // len(parts)
        pinned = "taskset", "-c", ",".join(map(str, cores[index * share : (index + 1) * share]))
        options = "--speech", arguments.speech, "--out", str(path.with_suffix("")), "--proxies-on", "0,0"
        with path.with_suffix(".log").open("w") as log:
            command = [*pinned, sys.executable, "-m", "micmesh", "run", str(path), *options]
            runs.append(subprocess.Popen(command, stdout=log, stderr=log))
    for index, (run, faults) in enumerate(zip(runs, parts, strict=True)):
        if run.wait():
            print((arguments.out / f"{index}.log").read_text()[-300:])
        else:
            print(*tolls(arguments.out / str(index), faults), sep="\n")


if __name__ == "__main__":
    main()
