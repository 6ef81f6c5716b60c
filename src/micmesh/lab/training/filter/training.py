"""Trains the filter's nets while they run it, so that they learn from the states that their own mistakes lead to.

Workers share one array of weights without locks, and each takes its own Adam steps (Hogwild; Niu et al., 2011).
"""

import multiprocessing
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from numpy.random import Generator
from threadpoolctl import threadpool_limits

from micmesh.dsp.mwf.filter import NET_SIZES, nets_from
from micmesh.dsp.primitives.mlp import Mlp
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.training.filter.episodes import episode
from micmesh.lab.training.filter.material import Material, load_material
from micmesh.lab.training.filter.pupil import Pupil

_EPISODES_AT_ONCE = 4  # neighbouring frames are much alike, so each step mixes several rooms
_RATE = 1e-3
_WARMING_STEPS = 50
_DECAY = 0.003


def fresh_weights(random: Generator) -> Floats:
    """Nets that change nothing: the filter starts out as plain EM."""
    weights = np.zeros(sum(Mlp.size(*sizes) for sizes in NET_SIZES), np.float32)
    for net in nets_from(weights):
        for layer in net.first, net.second:
            layer[:] = random.normal(0, (1.5 / layer.shape[1]) ** 0.5, layer.shape)
    opinions = nets_from(weights).judge.third[2:]
    opinions[:] = random.normal(0, 0.1, opinions.shape)
    return weights


def train(weights: Floats, folders: Sequence[Path], frames: int, jobs: int) -> Floats:
    """The weights after that many more frames of the material in `folders`."""
    context = multiprocessing.get_context("fork")
    shared = np.ctypeslib.as_array(context.RawArray("f", len(weights)))
    shared[:] = weights
    steps = frames // (jobs * _EPISODES_AT_ONCE)
    workers = [
        context.Process(target=_work, args=(shared, folders, steps, [frames, job]), daemon=True) for job in range(jobs)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    if any(worker.exitcode for worker in workers):
        raise RuntimeError("a training process failed")
    return np.array(shared)


def _work(weights: Floats, folders: Sequence[Path], steps: int, seed: Sequence[int]) -> None:
    threadpool_limits(1)
    random, materials = np.random.default_rng(seed), [load_material(folder) for folder in folders]
    lives = [_endless(materials, weights, random) for _ in range(_EPISODES_AT_ONCE)]
    mean, square = np.zeros((2, len(weights)), np.float32)
    usual_norms = np.full(len(NET_SIZES), 30.0)
    for step in range(1, steps + 1):
        by_net = [np.sum(parts, 0) for parts in zip(*(next(life).take_gradients() for life in lives), strict=True)]
        norms = np.array([np.linalg.norm(part) for part in by_net]) + 1e-9
        allowed = np.minimum(norms, 3 * usual_norms)  # one wild frame must not undo a hundred others
        usual_norms += 0.02 * (allowed - usual_norms) * (norms > 1e-8)
        gradient = np.concatenate([part * scale for part, scale in zip(by_net, allowed / norms, strict=True)])
        mean += 0.1 * (gradient - mean)
        square += 0.005 * (gradient**2 - square)
        rate = _RATE * min(step / _WARMING_STEPS, 1.02 - step / steps)
        weights -= rate * (mean / (np.sqrt(square / (1 - 0.995**step)) + 1e-9) + _DECAY * weights)


def _endless(materials: Sequence[Material], weights: Floats, random: Generator) -> Iterator[Pupil]:
    while True:
        yield from episode(materials[int(random.integers(len(materials)))], weights, random)
