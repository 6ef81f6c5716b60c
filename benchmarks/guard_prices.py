"""What the guard costs, and what each of its prices buys, on streams that the whole mesh recorded.

python -m benchmarks.guard_prices ROOMS --record 1000 1036 --speech VOICES --noises NOISES     (rooms of a real day)
python -m benchmarks.guard_prices ROOMS --weights other.npz --sweep open_rest_risk 0.002 0.01 0.1
"""

import argparse
import shutil
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from micmesh.dsp.guard.policy import Policy
from micmesh.dsp.mwf.network import WEIGHTS_FILE, load_weights
from micmesh.lab import scenario as scenarios
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.training.filter.recording import record_room
from micmesh.lab.training.filter.scoring import Recorded, Score, choices, load_room, outlooks, save_room, score
from micmesh.node.settings import NodeSettings


def record(folder: Path, speech: Path | None, noises: Path | None, seed: int) -> None:
    scenario = scenarios.parse(tomllib.loads(draw.scenario(draw.kind_of(seed), seed, True)))
    scenes = render(scenario, speech, noises=noises)
    with TemporaryDirectory() as run:
        save_room(folder / f"{seed}.pickle", record_room(Job(scenario, scenes, NodeSettings(), Path(run) / "run")))
    shutil.rmtree(*scenes.values())


def by_the_truth(stream: Recorded) -> np.ndarray:
    """The option with the least error among those that keep the promise."""
    return np.where((stream.margins_db > -1) | ~stream.is_checked[:, None], stream.errors, np.inf).argmin(1)


def show(name: str, figures: Score) -> None:
    print(f"{name:32}", *(f"{round(figure, 2):17g}" for figure in figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--record", type=int, nargs=2, default=[0, 0], metavar="SEED")
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path)
    parser.add_argument("--weights", type=Path, default=WEIGHTS_FILE, help="only their risk head may differ")
    parser.add_argument("--sweep", nargs="+", default=["even_risk"], metavar="PRICE_AND_VALUES")
    arguments = parser.parse_args()
    arguments.folder.mkdir(exist_ok=True)
    with ProcessPoolExecutor() as pool:
        list(pool.map(partial(record, arguments.folder, arguments.speech, arguments.noises), range(*arguments.record)))
    weights, (price, *values) = load_weights(arguments.weights), arguments.sweep
    rooms = [load_room(file) for file in sorted(arguments.folder.glob("*.pickle"))]
    judged = [[*zip(room, outlooks(room, weights), strict=True)] for room in rooms]

    def guarded(caution: float = 1, silent_rests: bool = False, **prices: float) -> Score:
        def policy() -> Policy:
            made = Policy(caution, silent_rests)
            made.prices = made.prices._replace(**prices)
            return made

        return score([[(stream, choices(stream, each, policy())) for stream, each in room] for room in judged])

    print(" " * 32, *(f"{name:>17}" for name in Score._fields))
    show("by the truth", score([[(stream, by_the_truth(stream)) for stream in room] for room in rooms]))
    for caution in 0, 0.1, 0.3, 1, 3:
        show(f"caution {caution}", guarded(caution))
    show("silent rests", guarded(silent_rests=True))
    for value in values:
        show(f"{price} {value}", guarded(**{price: float(value)}))


if __name__ == "__main__":
    main()
