"""How much `micmesh.separate` gains on small rooms, and what it costs.

    python -m benchmarks.separate --speech DIR [--first-seed 2000] [--rooms 8] [--apart] [--rate-hz 48000]

A room is 40 s of 8 to 16 microphones and 2 to 4 talkers, who are restless in every other room. With --apart, each
microphone starts at its own time and has its own clock. Gain is over the best microphone of each second of a talker's
turns, at the best delay and against the image at whichever microphone fits best. It is not the checker's figure.
"""

import argparse
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import soxr
from scipy import fft
from scipy.optimize import linear_sum_assignment, minimize_scalar

import micmesh
from micmesh.common import RATE_HZ, Samples
from micmesh.lab.check.signals import in_band
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene

_DURATION_S = 40
_REACH = 800  # samples of delay, either way
_FLOOR_DB = -10


class Score(NamedTuple):
    talkers: int
    found: int
    gain_db: float
    cpu_s: float


def room(seed: int, speech: Path | None, microphones: int | None = None) -> Scene:
    random = np.random.default_rng(seed)
    drawn, talkers = int(random.integers(8, 17)), int(random.integers(2, 5))
    keys = {"nodes": microphones or drawn, "talkers": talkers, "at_once": 1.5, "restless": 0.5 * (seed % 2)}
    keys |= {"rt60_s": random.uniform(0.3, 0.6)}
    return Scene.load(
        render(parse({"seed": seed, "duration_s": _DURATION_S, "room": [keys | {"size_m": [9, 7, 3]}]}), speech)[
            "aspen"
        ]
    )


def snr_db(heard: Samples, images: Samples) -> float:
    """Scale-invariant, against the best of (microphone, sample) at the best delay. They reach beyond `heard`.

    At 25 dB, a tenth of a sample or an edge that is cut in the wrong place already costs decibels.
    """
    size, count = fft.next_fast_len(images.shape[1], real=True), len(heard)
    spectra = fft.rfft(images, size)
    products = fft.irfft(spectra * fft.rfft(heard, size).conj(), size)[:, : 2 * _REACH]
    delays = products.argmax(axis=1)
    mic = (
        products.max(axis=1) / [np.linalg.norm(it[at:][:count]) + 1e-9 for it, at in zip(images, delays, strict=True)]
    ).argmax()

    def error_db(delay: float) -> float:
        image = fft.irfft(spectra[mic] * np.exp(2j * np.pi * fft.rfftfreq(size) * delay), size)[:count]
        likeness = (heard @ image) ** 2 / ((heard @ heard) * (image @ image) + 1e-30)
        return float(-10 * np.log10(1e-9 + likeness / (1 - likeness)))

    return max(
        -minimize_scalar(error_db, bounds=(delays[mic] - 1, delays[mic] + 1), options={"xatol": 0.005}).fun, _FLOOR_DB
    )


def gain_db(voices: Samples, scene: Scene) -> float:
    """The mean over talkers of their median gain in a second. A talker with no voice is scored on silence."""
    nodes, talkers = range(scene.room.nodes), scene.room.talkers
    voices = in_band(np.pad(voices[:, : scene.samples], ((0, max(talkers - len(voices), 0)), (0, RATE_HZ))))
    mics = in_band(np.array([scene.mic(node, 0, scene.samples) for node in nodes]))
    gains_db = np.zeros((talkers, len(voices)))
    for talker in range(talkers):
        images = in_band(np.array([scene.image(talker, node, -_REACH, scene.samples + _REACH) for node in nodes]))
        seconds = []
        for start in range(0, scene.samples - RATE_HZ, RATE_HZ):
            if scene.in_turn(talker, start, stop := start + RATE_HZ).all():
                wider = images[:, start : stop + 2 * _REACH]
                best_db = max(snr_db(mics[node, start:stop], wider[[node]]) for node in nodes)
                seconds.append([snr_db(voice[start:stop], wider) - best_db for voice in voices])
        gains_db[talker] = np.median(seconds, axis=0)
    return float(gains_db[linear_sum_assignment(gains_db, maximize=True)].mean())


def score(arguments: argparse.Namespace, separate: Callable[[Sequence[Samples], int], Samples], seed: int) -> Score:
    scene, random = room(seed, arguments.speech, arguments.microphones), np.random.default_rng(seed)
    microphones = []
    for node in range(scene.room.nodes):
        start_s, ppm = random.uniform((0, -100), (2, 100)) * (arguments.apart and node > 0)
        sound = scene.mic(node, round(start_s * RATE_HZ), scene.samples)
        microphones.append(soxr.resample(sound, RATE_HZ, arguments.rate_hz * (1 + ppm / 1e6)))
    began_s = time.process_time()
    voices = separate(microphones, arguments.rate_hz)
    cpu_s = time.process_time() - began_s
    voices = soxr.resample(voices.T, arguments.rate_hz, RATE_HZ).T if len(voices) else voices
    return Score(scene.room.talkers, len(voices), gain_db(voices, scene), cpu_s)


def _separate(microphones: Sequence[Samples], rate_hz: int) -> Samples:
    return micmesh.separate(microphones, rate_hz=rate_hz)


def main(separate: Callable[[Sequence[Samples], int], Samples] = _separate) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--first-seed", type=int, default=2000)
    parser.add_argument("--rooms", type=int, default=8)
    parser.add_argument("--microphones", type=int)
    parser.add_argument("--rate-hz", type=int, default=RATE_HZ)
    # It tests the alignment too: such rooms gained 10.57 dB, against 11.36. It is off so that the figure is the
    # filter's. Turn it on after a change to the alignment. See journal/library.md.
    parser.add_argument("--apart", action="store_true")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.rooms)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        scores = list(pool.map(partial(score, arguments, separate), seeds))
    print(*(f"{it.found}/{it.talkers}:{it.gain_db:.1f}" for it in scores), "(found/talkers:dB)")
    right = sum(it.found == it.talkers for it in scores)
    _, _, mean_db, cpu_s = np.mean(scores, axis=0)
    print(
        f"gain {mean_db:.2f} dB; the right count in {right} of {len(scores)}; {cpu_s:.1f} s of CPU for {_DURATION_S} s"
    )


if __name__ == "__main__":
    main()
