"""What each part of the spatial model is worth, when the truth gives the talkers' powers.

    micmesh replay-filter FOLDER --oracle --record SCENARIO...
    python -m benchmarks.covariances FOLDER

Prints the gain over the reference from 100 Hz to 1.6 kHz. One step of EM shares a talker's power among its parts.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import zip_longest
from pathlib import Path

import numpy as np
from scipy.ndimage import uniform_filter1d

from micmesh.dsp import codec
from micmesh.dsp.mwf.covariances import power_of
from micmesh.dsp.mwf.grid import BINS, JUDGED, LOW, analyse, smooth
from micmesh.dsp.mwf.model import SpatialModel
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.filter.episode import WARM_UP_FRAMES
from micmesh.lab.training.filter.example import Example

DESIGNS = {  # microphones, and the first shares of the long, short and diffuse parts
    "long": (24, (1, 0, 0)),
    "long and diffuse": (24, (0.95, 0, 0.05)),
    "all three": (24, (0.58, 0.4, 0.02)),
    "short and diffuse": (24, (1e-4, 0.8, 0.2)),
    "all three, 16 microphones": (16, (0.58, 0.4, 0.02)),
    "all three, 32 microphones": (32, (0.58, 0.4, 0.02)),
}


def gain_db(mics: int, shares: tuple[float, float, float], folder: Path) -> float:
    example = Example(folder)
    tracks = [*{t.talker: t for t in example.tracks[max(example.tracks)] if t.talker is not None}.values()]
    nodes = [node for rank in zip_longest(*(t.nodes for t in tracks)) for node in rank if node is not None][:mics]
    talkers, sources, present = len(tracks), np.arange(len(tracks) + 1), np.ones(len(nodes), bool)
    in_turn = example.energies.in_turn[[track.talker for track in tracks]]
    scored = in_turn & (np.cumsum(in_turn, 1) > WARM_UP_FRAMES)
    model = SpatialModel(mics, talkers + 1)
    model.rearrange([None] * len(sources), [None] * len(nodes), range(talkers))
    errors, noise, before = np.zeros((2, talkers)), np.zeros(BINS), None
    mic_noise = np.full((1, BINS), 3e-3, np.float32)
    for slot in range(example.slots - 1):
        blocks = [example.block(node, 0, slot) for node in nodes]
        blocks[talkers:] = [codec.decode(codec.encode(block, 1e-5, 320)) for block in blocks[talkers:]]
        if before is not None:
            spectra = analyse(np.hstack([before, blocks]))
            images = analyse(np.array([example.image_window(t.talker, t.nodes[0], slot) for t in tracks]))
            level = smooth(power_of(spectra).mean(0)) + 1e-14
            noise = noise.clip(1e-5 * level, 3 * level)
            total = np.vstack([0.3 * power_of(images) + 0.7 * smooth(power_of(images)), noise]) / level + 1e-6
            split = np.reshape(shares, (3, 1, 1)) * np.ones_like(total)
            for last in (False, True):
                power = (total * split / split.sum(0)).astype(np.float32)
                fit = model.solve(spectra / level**0.5, present, sources, power, mic_noise, last)
                observed, expected = uniform_filter1d([fit.observed, fit.expected], 9).clip(1e-9)
                split *= observed / expected
            noise *= (observed[:, -1].sum(0) / expected[:, -1].sum(0)).clip(0.1, 10) ** 0.7
            estimates = np.stack([spectra[:talkers], fit.voices[:-1] * level**0.5])
            errors += scored[:, slot - 1] * (power_of(estimates - images) * JUDGED)[..., LOW].sum(-1)
            model.learn(fit, np.append(in_turn[:, slot - 1], True), level**0.5, present)
        before = blocks
    plain, filtered = errors[:, errors[0] > 0]
    return float(np.mean(10 * np.log10(plain / filtered)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    rooms = sorted(filter(Example.is_in, parser.parse_args().folder.iterdir()))
    with ProcessPoolExecutor(job_limit()) as pool:
        for name, design in DESIGNS.items():
            gains_db = list(pool.map(partial(gain_db, *design), rooms))
            print(f"{name:28} {np.mean(gains_db):5.2f}  ", *(f"{each:5.1f}" for each in gains_db), flush=True)
