"""Records what `Talkers` is told in whole rooms, and replays that in a second a room.

    python -m benchmarks.identity record FOLDER SCENARIO.toml ... --speech DIR --noises DIR
    python -m benchmarks.identity replay FOLDER [--set change=-5 follow=0.7 ...] [--true-voices]
    python -m benchmarks.identity calibrate FOLDER

A filter goes with its track, whichever stream that feeds, so a replay needs no sound. But a track that the recorded run
did not filter has no segments. Confirm a change with `micmesh day`. Use readers that the speaker net never met.
"""

import argparse
import pickle
from pathlib import Path

import numpy as np

from benchmarks.identity.calibration import calibrate
from benchmarks.identity.recording import record
from benchmarks.identity.replay import Score, replay

cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
cli.add_argument("task", choices=["record", "replay", "calibrate"])
cli.add_argument("folder", type=Path)
cli.add_argument("scenarios", type=Path, nargs="*")
cli.add_argument("--speech", type=Path)
cli.add_argument("--noises", type=Path)
cli.add_argument("--set", nargs="*", default=[], help="fields of `Odds` and `Thresholds`")
cli.add_argument("--true-voices", action="store_true", help="with embeddings that never confuse two people")
arguments = cli.parse_args()

arguments.folder.mkdir(parents=True, exist_ok=True)
for file in arguments.scenarios:
    recording = record(file, arguments.speech, arguments.noises)
    (arguments.folder / f"{file.stem}.pickle").write_bytes(pickle.dumps(recording))
recordings = [pickle.loads(file.read_bytes()) for file in sorted(arguments.folder.glob("*.pickle"))]
if arguments.task == "replay":
    settings = {name: float(value) for name, value in (each.split("=") for each in arguments.set)}
    scores = [replay(recording, settings, arguments.true_voices) for recording in recordings]
    print(f"Means of {len(scores)} rooms:", Score(*np.mean(scores, axis=0).round(2).tolist()))
elif arguments.task == "calibrate":
    calibrate(recordings)
