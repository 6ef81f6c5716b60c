"""How well `micmesh separate` finds dropped blocks: python -m benchmarks.slips SPEECH FIRST_SEED ROOMS

Each room has 2 to 12 devices that start up to a minute apart. It is aligned twice: whole, when every slip found is a
false one, and after a third of its devices have each dropped three blocks of 4 to 200 ms.
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np
import soxr

from micmesh.common import RATE_HZ
from micmesh.lab.offline.alignment import align
from micmesh.lab.offline.recordings import Recording, Slip
from micmesh.lab.offline.slips import find_slips
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene

_DURATION_S = 150


def measure(speech: Path, seed: int) -> Counter[str]:
    random = np.random.default_rng(seed)
    devices = (2, 3, 4, 6, 8, 12)[seed % 6]
    room = {
        "nodes": devices,
        "talkers": int(random.integers(2, 5)),
        "size_m": [8, 6, 3],
        "layout": ("rounds", "boardroom")[random.integers(2)],
        "rt60_s": float(random.uniform(0.3, 0.7)),
        "restless": float(random.choice([0, 1])),
        "mic_spread": 0.5,
    }
    scene = Scene.load(render(parse({"seed": seed, "duration_s": _DURATION_S, "room": [room]}), speech)["aspen"])
    starts = np.round(random.permutation([0, 60, *random.uniform(0, 60, devices - 2)]) * RATE_HZ).astype(int)
    rates_hz = RATE_HZ * (1 + random.uniform(-1e-4, 1e-4, devices))
    sounds = [soxr.resample(scene.mic(n, starts[n], scene.samples), RATE_HZ, rates_hz[n]) for n in range(devices)]
    counts = Counter[str]()
    for droppers in (0, max(1, devices // 3)):
        dropped: list[list[Slip]] = [[] for _ in sounds]
        recordings = []
        for device, sound in enumerate(sounds):
            for turn in range(3 * (device < droppers)):
                position = int((70 + 25 * turn + random.uniform(0, 15)) * RATE_HZ - starts[device])
                dropped[device].append(Slip(position, int(64 * 50 ** random.random())))
                sound = np.delete(sound, slice(position, position + dropped[device][-1].missing))
            recordings.append(Recording(str(device), sound[:, None], [0], 1))
        for true, found in zip(dropped, find_slips(recordings, align(recordings, lambda _: None)), strict=True):
            hits = sum(any(_is_like(one, other) for other in found) for one in true)
            counts.update({"dropped": len(true), "found": hits, "inexact" if true else "false": len(found) - hits})
            counts.update(devices=bool(true), back_in_step=bool(true) and abs(_total(true) - _total(found)) < 16)
    print(f"seed {seed}, {devices} devices, restless {room['restless']}: {dict(counts)}", flush=True)
    return counts


def _is_like(one: Slip, other: Slip) -> bool:
    return abs(one.position - other.position) < 5 * RATE_HZ and abs(one.missing - other.missing) < 8


def _total(slips: list[Slip]) -> int:
    return sum(slip.missing for slip in slips)


if __name__ == "__main__":
    first, rooms = map(int, sys.argv[2:])
    print(dict(sum((measure(Path(sys.argv[1]), seed) for seed in range(first, first + rooms)), Counter[str]())))
