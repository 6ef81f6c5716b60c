"""After each declared cut of a machine's power: how soon frames were on time again, and how long `saved` took.

Run power_cuts.toml on four machines, with `--rooms-on 0 --gateways-on 1,2 --archive-on 1,2,3` and `--disks` on storage
that loses unsynced writes. Cut the power of machines 1 to 3 in turn, and let each rejoin
(docs/reference/lab-machines.md). Declare the cuts to `micmesh merge`. `micmesh check` then judges the promises,
and this gives the times:

    python benchmarks/power_cuts.py RUN
"""

import json
import sys
from itertools import pairwise
from pathlib import Path

_ON_TIME_S = 0.25
_WATCHED_S = 12.0  # after a cut


def main(run: Path) -> None:
    manifest = json.loads((run / "run.json").read_text())
    events = [json.loads(line) for line in (run / "events.jsonl").open()]
    frames = [event for event in events if event["type"] == "frame"]
    saved_at = {
        (it["room"], it["stream"], it["seq"]): it["received_at"] for it in reversed(events) if it["type"] == "saved"
    }
    print("machine\tat_s\troom\ttakeover\ton_time_again_s\tslowest_saved_s\tnever_saved")
    for at, machine in sorted({(fault["at"], fault["machine"]) for fault in manifest["faults"] if "machine" in fault}):
        for room in sorted({frame["room"] for frame in frames}):
            near = [it for it in frames if it["room"] == room and at - 2 < it["captured_at"] < at + _WATCHED_S]
            is_takeover = any(
                it.get("takeover") and it["room"] == room and 0 < it["received_at"] - at < _WATCHED_S for it in events
            )
            # A takeover is over with the first frame that is on time after the longest time without one.
            on_time = sorted(it["received_at"] for it in near if it["received_at"] - it["captured_at"] <= _ON_TIME_S)
            longest_s, again_at = max((later - earlier, later) for earlier, later in pairwise(on_time))
            waits = [
                saved_at[key] - it["received_at"] for it in near if (key := (room, it["stream"], it["seq"])) in saved_at
            ]
            again_s = again_at - at if longest_s > 2 * _ON_TIME_S else 0
            figures = f"{again_s:.2f}\t{max(waits):.2f}\t{len(near) - len(waits)}"
            print(f"{machine}\t{at - manifest['started_at']:.1f}\t{room}\t{is_takeover}\t{figures}")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
