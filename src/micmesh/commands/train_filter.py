"""Trains the network of the Wiener filter and the guard: builds the training rooms, learns in them, writes the weights.

    micmesh train filter --speech voices --noises noises --examples /big/disk --out src/micmesh/dsp/mwf/weights.npz
    micmesh train filter --speech voices --noises noises --examples /big/disk --out calibrated.npz --calibrate

The second runs the whole mesh with the weights in use, and fits only their risk head to what its heads saw. Do that
after any change to the filter or the tracker, with no recordings left from before.

On several machines, start the same command on each with its own --machine. Machine 0 writes the weights.
A step's batch grows with the number of workers, which the weights record. A room takes about 0.2 GB of disk.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch

from micmesh.common import log_as_json
from micmesh.dsp.mwf.network import DANSE_WEIGHTS_FILE, WEIGHTS_FILE, load_weights
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.scenario import random_for
from micmesh.lab.training.filter.calibration import calibrate, record_rooms
from micmesh.lab.training.filter.dataset import Dataset, Sounds
from micmesh.lab.training.filter.recipe import DEFAULT_RECIPE, load_recipe
from micmesh.lab.training.filter.trainable import first_weights
from micmesh.lab.training.filter.training import Machines, train


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--out", type=Path, required=True, help="the .npz file to write")
    add("--examples", type=Path, required=True, metavar="DIR", help="where the rooms are kept, and found again")
    add("--speech", type=Path, metavar="DIR", help="speech in LibriSpeech layout (default: synthetic voices)")
    add("--noises", type=Path, metavar="DIR", help="recorded noises (default: made-up ones)")
    # Measured responses colour microphones as real ones are; what training gains by that was not measured apart. It is
    # off since no such file is shipped. Give one for weights that are to be shipped. No journal entry covers it;
    # journal/real-rooms.md has what such microphones cost.
    add("--responses", type=Path, metavar="FILE.npy", help="measured responses, to cut microphones' filters from")
    add("--recipe", type=Path, default=DEFAULT_RECIPE, metavar="FILE.toml")
    add("--stage", type=int, metavar="N", help="only this stage, counted from 0, starting from the weights in --resume")
    add("--resume", type=Path, metavar="FILE.npz")
    # The mean of earlier and later weights gained about 0.6 dB at equal misses in replays, and 0.1 ± 0.4 on the mesh.
    # It is off since it needs earlier weights. Give them after training on from them. See
    # journal/filter-in-wide-rooms.md.
    add("--average-with", type=Path, metavar="FILE.npz", help="earlier weights, to average the result with")
    # Calibration took misses from 316 to 291 at equal gain. It is off since it is a run of its own, after the stages.
    # Turn it on for new weights. See journal/guard-on-the-mesh.md.
    add("--calibrate", action="store_true", help="follow the recipe's calibration, and not its stages")
    add("--commit", default="", help="of the code, to record in the weights")
    add("--jobs", type=int, default=job_limit(), metavar="N", help="workers on this machine")
    add("--machines", type=int, default=1, metavar="N")
    add("--machine", type=int, default=0, metavar="N", help="which of them this is, counted from 0")
    add("--first", default="127.0.0.1:8790", metavar="HOST:PORT", help="where machine 0 listens")


def run(arguments: argparse.Namespace) -> int:
    log_as_json()
    torch.set_num_threads(1)
    recipe = load_recipe(arguments.recipe)
    weights, history = first_weights(recipe.seed), []
    in_use = DANSE_WEIGHTS_FILE if recipe.calibration.danse else WEIGHTS_FILE
    if resumed := in_use if arguments.calibrate else arguments.resume:
        history = load_history(resumed)
        weights = {name: torch.tensor(array) for name, array in load_weights(resumed).items()}
    # Read now: the file may be missing, or be the one that `save` overwrites.
    earlier = arguments.average_with and (load_weights(arguments.average_with), load_history(arguments.average_with))
    machines = Machines(arguments.first, arguments.machines, arguments.machine, arguments.jobs)
    machines.join()
    sounds = Sounds(arguments.speech, arguments.noises, arguments.responses)

    def save() -> None:
        arrays = {name: tensor.detach().numpy().astype(np.float16) for name, tensor in weights.items()}
        np.savez_compressed(arguments.out, allow_pickle=False, provenance=json.dumps(history), **arrays)

    readers = sorted(path.name for path in sounds.speech.iterdir() if path.is_dir()) if sounds.speech else []
    if arguments.calibrate:
        if rooms := record_rooms(arguments.examples, sounds, recipe.calibration, machines):
            calibrate(weights, [each for room in rooms for each in room], recipe.calibration, random_for(recipe.seed))
            history.append({"commit": arguments.commit, "seed": recipe.seed} | msgspec.to_builtins(recipe.calibration))
            save()
        return 0
    for stage in recipe.stage if arguments.stage is None else [recipe.stage[arguments.stage]]:
        workers = {"machines": machines.total, "workers_each": machines.workers, "torch": str(torch.__version__)}
        history.append({"commit": arguments.commit, "seed": recipe.seed, "readers": readers, **workers})
        history[-1] |= msgspec.to_builtins(stage)
        train(weights, stage, Dataset(arguments.examples, sounds, stage), machines, recipe.seed, save)
    if earlier and machines.number == 0:
        weights |= {name: (weights[name] + torch.tensor(array)) / 2 for name, array in earlier[0].items()}
        history.append({"averaged_with_stages": len(earlier[1])})
        save()
    return 0


def load_history(file: Path) -> list[dict[str, Any]]:
    return list(json.loads(str(np.load(file)["provenance"])))
