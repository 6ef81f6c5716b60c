"""How long `micmesh.separate` and `micmesh separate` take, on recordings of any length.

    python benchmarks/separate_time.py [--speech DIR] [--minutes 1 60] [--microphones 8] [--apart] [--files]

A longer recording repeats a room of two minutes, with fresh noise. With --apart each microphone starts at its own time
and has its own clock. With --files the command is timed, on WAV files, from its start to its exit.
It uses only the public interfaces and the lab's renderer, so that it can time an older version too.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import soundfile
import soxr

import micmesh
from micmesh.common import RATE_HZ, Samples
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene

_ROOM_S = 120


def room(arguments: argparse.Namespace) -> list[Samples]:
    keys = {"nodes": arguments.microphones, "talkers": 3, "at_once": 1.3, "rt60_s": 0.45, "size_m": [9, 7, 3]}
    duration_s = min(_ROOM_S, 60 * max(arguments.minutes))
    folder = render(parse({"seed": arguments.seed, "duration_s": duration_s, "room": [keys]}), arguments.speech)[
        "aspen"
    ]
    scene = Scene.load(folder)
    sounds = [scene.mic(node, 0, scene.samples) for node in range(arguments.microphones)]
    shutil.rmtree(folder)
    return sounds


def recorded(sounds: list[Samples], minutes: float, arguments: argparse.Namespace) -> list[Samples]:
    random, recordings = np.random.default_rng(arguments.seed), []
    for sound in sounds:
        start_s, ppm = random.uniform((0, -100), (2, 100)) * (arguments.apart and bool(recordings))
        long = np.resize(sound, round(60 * minutes * RATE_HZ))[round(start_s * RATE_HZ) :]
        long += 0.01 * sound.std() * random.standard_normal(len(long), np.float32)
        recordings.append(soxr.resample(long, RATE_HZ, arguments.rate_hz * (1 + ppm / 1e6)))
    return recordings


def timed(recordings: list[Samples], arguments: argparse.Namespace, folder: Path) -> str:
    for number, sound in enumerate(recordings if arguments.files else ()):
        soundfile.write(folder / f"{number}.wav", 0.9 * sound / np.abs(sound).max(), arguments.rate_hz)
    began_s, began_cpu_s = time.perf_counter(), sum(os.times()[:4])
    if arguments.files:
        subprocess.run([Path(sys.executable).with_name("micmesh"), "separate", folder], check=True, capture_output=True)
        talkers = len([*folder.glob("talkers/talker-*.wav")])
    else:
        talkers = len(micmesh.separate(recordings, rate_hz=arguments.rate_hz))
    return f"{time.perf_counter() - began_s:.2f} s, {sum(os.times()[:4]) - began_cpu_s:.2f} of CPU; {talkers} talkers"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--seed", type=int, default=4400)
    parser.add_argument("--minutes", type=float, nargs="+", default=[1, 60])
    parser.add_argument("--microphones", type=int, default=8)
    parser.add_argument("--rate-hz", type=int, default=RATE_HZ)
    parser.add_argument("--apart", action="store_true")
    parser.add_argument("--files", action="store_true")
    arguments = parser.parse_args()
    sounds = room(arguments)
    for minutes in arguments.minutes:
        with tempfile.TemporaryDirectory() as folder:
            result = timed(recorded(sounds, minutes, arguments), arguments, Path(folder))
        print(f"{minutes:g} min of {arguments.microphones} microphones and 3 talkers: {result}", flush=True)


if __name__ == "__main__":
    main()
