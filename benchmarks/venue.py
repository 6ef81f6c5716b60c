"""Plays a venue on this machine, checks it, and prints where its time went. The last line sums it up.

python -m benchmarks.venue scenarios/venue-1020-twins.toml --speech DIR [other options of `micmesh run`]
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.time_spent import frames, machines
from micmesh.lab.check.report import check_run

_OPENING_S = 10
_FIGURES = (
    "gain_db",
    "late_share",
    "degraded_share",
    "snr_violations",
    "ghost_streams",
    "delay_p50_ms",
    "delay_p99_ms",
    "first_word_s",
    "kbps_peak",
    "cores_per_room",
    "saved_share",
    "takeovers",
)


def _summary(run: Path) -> dict[str, object]:
    report = check_run(run, html=False, jobs=len(os.sched_getaffinity(0)))
    started_at = json.loads((run / "run.json").read_text())["started_at"]
    live = frames.live_frames(frames.read_events(run))
    opening = [frame for frame in live if frame.captured_at < started_at + _OPENING_S]
    totals = machines.totals_by_role([run])
    figures = {name: report[name] for name in _FIGURES} | {
        "late_share_of_all_frames": frames.late_share(live),
        "late_share_of_the_opening": frames.late_share(opening),
        "twin_to_leader": totals["twin"]["running_s"] / totals["leader"]["running_s"],
        "stolen_share": machines.shares_of_time(run)["Taken by the host"],
        "broken": report["broken"],
    }
    return {name: round(value, 4) if isinstance(value, float) else value for name, value in figures.items()}


def main(arguments: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        run = Path(folder) / "run"
        subprocess.run([sys.executable, "-m", "benchmarks.time_spent.meter", *arguments, "--out", run], check=True)
        frames.main(run)
        print()
        machines.main([run])
        print(json.dumps(_summary(run)))


if __name__ == "__main__":
    main(sys.argv[1:])
