"""Plays a scenario with 60 nodes and 8 talkers as real processes, and holds its figures to limits."""

import argparse
import json
import re
import sys
from collections.abc import Iterator
from pathlib import Path

from audit import system
from audit.record import Json

# The brief gives the channel's figure. The others are the audit's own, and bind only a room without faults.
_AT_MOST = {"kbps_mean": 4000.0, "kbps_peak": 4000.0}
_CALM_AT_MOST = {"late_share": 0.01, "clock_error_ppm": 10.0, "epochs_per_min": 20.0}
_CALM_AT_LEAST = {"worst_gain_db": 1.0}


def check_figures(report: Json, is_calm: bool) -> Iterator[str]:
    """A figure that is missing breaks its limit."""
    for figure, limit in (_AT_MOST | (_CALM_AT_MOST if is_calm else {})).items():
        if report[figure] is None or report[figure] > limit:
            yield f"{figure}: {report[figure]}, where at most {limit:g} is allowed"
    for figure, limit in _CALM_AT_LEAST.items() if is_calm else ():
        if report[figure] is None or report[figure] < limit:
            yield f"{figure}: {report[figure]}, where at least {limit:g} is needed"


def main() -> int:
    parser = argparse.ArgumentParser("python -m audit.full_room", description=__doc__)
    parser.add_argument("scenario", type=Path, help="of one room, whose size, nodes and talkers are left out")
    parser.add_argument("--speech", type=Path, required=True, help="speech in LibriSpeech layout")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--out", type=Path, required=True, help="a run found there is only judged again")
    options = parser.parse_args()
    if not (out := options.out).exists():
        text = re.sub(r"(?m)^(seed|size_m|nodes|talkers) = .*\n", "", options.scenario.read_text())
        out.parent.mkdir(parents=True, exist_ok=True)
        out.with_suffix(".toml").write_text(f"seed = {options.seed}\n{text}")
        system.run(out.with_suffix(".toml"), out, options.speech)
    status = system.check(out)
    is_calm, breaches = not json.loads((out / "run.json").read_text())["faults"], []
    for room, report in json.loads((out / "report.json").read_text())["rooms"].items():
        breaches += [*report["broken"], *check_figures(report, is_calm)]
        if status != bool(report["broken"]):
            breaches.append(f"exit_status: `micmesh check` exited with {status}")
        if not (export := out / "export" / room).exists():
            export.parent.mkdir(exist_ok=True)
            system.export_archive(out, room, export)
    print(*[f"BROKEN {it}" for it in breaches] or ["Every promise and limit held."], sep="\n")
    return int(bool(breaches))


if __name__ == "__main__":
    sys.exit(main())
