"""What the survey of sound cards makes of wide rooms, with prompt cards and with late ones. No mesh is run.

python -m benchmarks.card_survey --speech VOICES --noises DIR [--first-seed 8800] [--rooms 100]
"""

import argparse
import shutil
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats
from micmesh.dsp.tracking.sketch import sketch
from micmesh.lab.rooms import render
from micmesh.lab.scene import Scene
from micmesh.lab.training.rooms import draw_room
from micmesh.node.coordinator.card_survey import CardSurvey
from micmesh.protocol.messages import Sketches
from micmesh.protocol.send_schedule import BATCH_SLOTS

_DURATION_S = 8
_LATEST_MS = {"prompt": 0, "up to 12 ms late": 12, "up to 40 ms late": 40, "up to 80 ms late": 80}


def survey(scene: Scene, delays_ms: Floats) -> tuple[bool, float]:
    """Whether lateness was ever suspected, and the standard deviation of the delays that are left."""
    cards, suspected, count = CardSurvey(), False, BATCH_SLOTS * BLOCK
    for slot in range(0, scene.samples // BLOCK - BATCH_SLOTS, BATCH_SLOTS):
        for node, delay_ms in enumerate(delays_ms):
            start = slot * BLOCK - round(delay_ms * RATE_HZ / 1000)
            sketches = sketch(scene.mic(node, start, start + count).reshape(-1, BLOCK))
            cards.note(node, Sketches(slot, tuple(sketches), None, 0, 0))
        suspected |= cards.refresh(slot + BATCH_SLOTS)
        if news := cards.take_news():
            return suspected, float(np.std([delays_ms[node] - it for node, it in news.delays_ms.items()]))
    return suspected, float(delays_ms.std())


def try_room(given: argparse.Namespace, seed: int) -> list[tuple[bool, float]]:
    (folder,) = render(draw_room(seed, _DURATION_S, 0.1, None), given.speech, noises=given.noises).values()
    scene = Scene.load(folder)
    shares = np.random.default_rng(seed).random(scene.room.nodes)
    found = [survey(scene, latest_ms * shares) for latest_ms in _LATEST_MS.values()]
    shutil.rmtree(folder)
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path)
    parser.add_argument("--first-seed", type=int, default=8800)
    parser.add_argument("--rooms", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    seeds = np.arange(arguments.first_seed, arguments.first_seed + arguments.rooms)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        rooms = np.array(list(pool.map(partial(try_room, arguments), seeds.tolist())))
    for cards, (suspected, left_ms) in zip(_LATEST_MS, rooms.transpose(1, 2, 0), strict=True):
        median_ms, most_ms = np.quantile(left_ms, [0.5, 0.9])
        rarer = seeds[suspected == (suspected.mean() < 0.5)][:10]
        print(f"{cards}: suspected in {suspected.sum():.0f} of {len(seeds)} rooms (the rarer verdict in {rarer});")
        print(f"  delays that are left spread by {median_ms:.1f} ms in the median room, and {most_ms:.1f} at 90%")
