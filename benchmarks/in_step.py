"""How far apart `alignment.align` puts channels that share a clock, and those that do not. It sets `_IN_STEP_*`.

    python -m benchmarks.in_step --speech VOICES [--first-seed 2100] [--rooms 24]

The rooms are those of `benchmarks.separate`. The others have clocks within 5 ppm or starts within 50 ms.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.separate import room
from micmesh.common import RATE_HZ
from micmesh.dsp.primitives.resample import read_at
from micmesh.offline.alignment import align
from micmesh.offline.recording import Recording
from micmesh.offline.takes import Take
from micmesh.offline.timeline import timelines

_CASES = {"in step": (0, 0), "clocks within 5 ppm": (0, 5e-6), "starts within 50 ms": (0.05, 0)}


def spreads(speech: Path | None, seed: int) -> list[tuple[float, float]]:
    """For each case: of the starts that were found, in ms, and of the drifts over the recording, in samples."""
    scene, random, found = room(seed, speech), np.random.default_rng(seed), []
    sounds = [scene.mic(node, 0, scene.samples) for node in range(scene.room.nodes)]
    for apart_s, drift in _CASES.values():
        clocks = [(random.uniform(0, apart_s) * RATE_HZ, 1 + random.uniform(-drift, drift)) for _ in sounds]
        tracks = np.array([read_at(it, *clock, len(it) - RATE_HZ) for it, clock in zip(sounds, clocks, strict=True)])
        takes = [Take.of({0: it}) for it in (Recording.of("track", track) for track in tracks) if it]
        pieces = [replace(piece, device=takes.index(piece.take)) for piece in timelines(takes)[0]]
        starts, ends = align(pieces, lambda _: None).positions[:, [0, -1]].T
        found.append((1000 * np.ptp(starts) / RATE_HZ, np.ptp(ends - starts)))
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--first-seed", type=int, default=2100)
    parser.add_argument("--rooms", type=int, default=24)
    parser.add_argument("--jobs", type=int, default=1)
    given = parser.parse_args()
    with ProcessPoolExecutor(given.jobs) as pool:
        rooms = list(pool.map(partial(spreads, given.speech), range(given.first_seed, given.first_seed + given.rooms)))
    for case, (starts_ms, drifts) in zip(_CASES, np.sort(np.transpose(rooms, (1, 2, 0))).round(1), strict=True):
        print(f"{case}\n  starts, ms: {starts_ms.tolist()}\n  drifts, samples: {drifts.tolist()}")
