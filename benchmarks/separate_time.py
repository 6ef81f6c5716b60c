"""How long `micmesh.separate` and `micmesh separate` take, on recordings of any length.

    python benchmarks/separate_time.py [--speech DIR] [--minutes 1 60] [--microphones 8] [--apart] [--files]

A longer recording repeats a room of two minutes, with fresh noise. With --apart each microphone starts at its own time
and has its own clock. With --files the command is timed, on WAV files, from its start to its exit.
It uses only the public interfaces and the lab's renderer, so that it can time an older version too.
"""

import argparse
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from multiprocessing import get_context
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


def record(sounds: list[Samples], minutes: float, arguments: argparse.Namespace, folder: Path) -> None:
    random = np.random.default_rng(arguments.seed)
    for number, sound in enumerate(sounds):
        start_s, ppm = random.uniform((0, -100), (2, 100)) * (arguments.apart and number > 0)
        long = np.resize(sound, round(60 * minutes * RATE_HZ))[round(start_s * RATE_HZ) :]
        long += 0.01 * sound.std() * random.standard_normal(len(long), np.float32)
        long = soxr.resample(long, RATE_HZ, arguments.rate_hz * (1 + ppm / 1e6))
        soundfile.write(folder / f"{number:03}.wav", 0.9 * long / np.abs(long).max(), arguments.rate_hz)


def timed(folder: Path, by_command: bool) -> str:
    """In a fresh process. The call's memory includes the recordings that it is given."""
    files = sorted(folder.glob("*.wav"))
    recordings = [] if by_command else [soundfile.read(it, dtype="float32")[0] for it in files]
    began_s, began_cpu_s = time.perf_counter(), sum(os.times()[:4])
    if by_command:
        subprocess.run([Path(sys.executable).with_name("micmesh"), "separate", folder], check=True, capture_output=True)
        talkers = len([*folder.glob("talkers/talker-*.wav")])
        peak_kib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss
    else:
        talkers = len(micmesh.separate(recordings, rate_hz=soundfile.info(files[0]).samplerate))
        peak_kib = int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])
    took_s, cpu_s = time.perf_counter() - began_s, sum(os.times()[:4]) - began_cpu_s
    return f"{took_s:.2f} s, {cpu_s:.2f} of CPU, {peak_kib * 1024e-6:.0f} MB at the peak; {talkers} talkers"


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
        with tempfile.TemporaryDirectory() as folder, get_context("spawn").Pool(1) as process:
            record(sounds, minutes, arguments, Path(folder))
            result = process.apply(timed, (Path(folder), arguments.files))
        print(f"{minutes:g} min of {arguments.microphones} microphones and 3 talkers: {result}", flush=True)


if __name__ == "__main__":
    main()
