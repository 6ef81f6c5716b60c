"""Prints a run's delay, time to `saved`, saved share and takeovers, as its recorder saw them.

python -m benchmarks.saving_times RUN...
"""

import json
import sys
from pathlib import Path

import numpy as np

_BACKFILL_FRAMES = 64


def figures(run: Path) -> str:
    frames, saved_at = dict[str, tuple[int, float, float]](), dict[str, float]()
    with (run / "events.jsonl").open() as lines:
        for event in map(json.loads, lines):
            if event["type"] == "frame":
                frames[event["digest"]] = event["seq"], event["captured_at"], event["received_at"]
            elif event["type"] == "saved":
                saved_at.setdefault(event["digest"], event["received_at"])
    seq, captured_at, received_at = np.array([*frames.values()]).T
    delay_ms = 1000 * np.percentile((received_at - captured_at)[seq >= _BACKFILL_FRAMES], [50, 99])
    saved_ms = 1000 * np.percentile([at - frames[it][2] for it, at in saved_at.items() if it in frames], [50, 99])
    on_time_at = received_at[received_at - captured_at < 0.25]
    kills = [it["at"] for it in json.loads((run / "run.json").read_text())["faults"] if it["target"] == "gateway"]
    takeovers_s = [round(float(on_time_at[on_time_at > at + 0.25].min(initial=np.inf)) - at, 2) for at in kills]
    return (
        f"{run.name}: {len(frames)} frames, {len(frames.keys() & saved_at.keys()) / len(frames):.2%} saved; "
        f"at 50% and 99%, delay {delay_ms.round()} ms and saved {saved_ms.round()} ms later; "
        f"from a gateway's death to a frame on time {takeovers_s} s"
    )


if __name__ == "__main__":
    print(*map(figures, map(Path, sys.argv[1:])), sep="\n")
