"""Records what `Talkers` is told in drawn rooms, in two minutes each, and replays that in two seconds each.

    python -m benchmarks.identity record FOLDER --seeds 6400 6600 --speech DIR --noises DIR
    python -m benchmarks.identity replay FOLDER [--set change=-5 follow=0.7 ...]
    python -m benchmarks.identity calibrate FOLDER

A filter goes with its track, whichever stream that feeds, so a replay needs no sound. But a track that the recorded run
did not filter has no segments, and there is no radio. Confirm a change with `micmesh day`. Use the readers that
`micmesh train speaker` holds out.
"""

import argparse
import pickle
from concurrent.futures import ProcessPoolExecutor
from itertools import chain
from pathlib import Path

import numpy as np

from benchmarks.identity.calibration import calibrate, cases_of
from benchmarks.identity.recording import record
from benchmarks.identity.replay import Score, replay

cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
cli.add_argument("task", choices=["record", "replay", "calibrate"])
cli.add_argument("folder", type=Path)
cli.add_argument("--seeds", type=int, nargs=2, metavar=("FIRST", "STOP"))
cli.add_argument("--speech", type=Path)
cli.add_argument("--noises", type=Path)
cli.add_argument("--set", nargs="*", default=[], help="fields of `Odds` and `Thresholds`")
cli.add_argument("--jobs", type=int, default=1)
arguments = cli.parse_args()


def save(seed: int) -> None:
    recording = record(seed, arguments.speech, arguments.noises)
    (arguments.folder / f"{seed}.pickle").write_bytes(pickle.dumps(recording))


def score(file: Path) -> tuple[bool, Score]:
    recording, settings = pickle.loads(file.read_bytes()), (each.split("=") for each in arguments.set)
    return recording.has_loudspeakers, replay(recording, {name: float(value) for name, value in settings})


arguments.folder.mkdir(parents=True, exist_ok=True)
files = sorted(arguments.folder.glob("*.pickle"))
with ProcessPoolExecutor(arguments.jobs) as pool:
    if arguments.task == "record":
        list(pool.map(save, range(*arguments.seeds)))
    elif arguments.task == "calibrate":
        calibrate([*chain(*pool.map(cases_of, (pickle.loads(file.read_bytes()) for file in files)))])
    else:
        results = [*pool.map(score, files)]
        for kind in sorted({kind for kind, _ in results}):
            scores = [its for each, its in results if each == kind]
            means = Score(*np.mean(scores, axis=0).round(2).tolist())
            print(f"Means of {len(scores)} rooms {'with' if kind else 'without'} loudspeakers:", means)
