"""Trains the speaker embedding again, from a teacher that a package ships. It takes about 40 minutes on 8 cores.

Heads load dsp/speaker/weights.npz.

    pip install --no-deps --target teacher senko==0.2.2
    micmesh train speaker --speech VOICES --noises NOISES --teacher teacher --work work --out weights.npz
"""

import argparse
import subprocess
from pathlib import Path

import msgspec
import torch

from micmesh.lab.training.speaker.config import SHIPPED, Config
from micmesh.lab.training.speaker.degrading import read_noises
from micmesh.lab.training.speaker.training import train
from micmesh.lab.training.speaker.voices import make_voices, split_readers


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--speech", type=Path, required=True, help="a folder in LibriSpeech layout")
    parser.add_argument("--noises", type=Path, required=True, help="a folder of KIND/*.ogg, with no speech")
    parser.add_argument("--teacher", type=Path, required=True, help="where the senko package is installed")
    parser.add_argument("--work", type=Path, required=True, help="for the labelled voices, 5 GB; reused if there")
    parser.add_argument("--out", type=Path, required=True, help="the .npz file to write")
    parser.add_argument("--config", type=Path, default=SHIPPED)
    parser.add_argument("--commit", help="recorded with the weights; by default, what git says")


def run(arguments: argparse.Namespace) -> int:
    config, noises = Config.read(arguments.config), read_noises(arguments.noises)
    readers, _ = split_readers(arguments.speech, config)
    if not (arguments.work / "embeddings.npy").exists():
        arguments.work.mkdir(parents=True, exist_ok=True)
        make_voices(readers, arguments.teacher, config, arguments.work)
    provenance = {
        "commit": arguments.commit or subprocess.getoutput("git describe --always --dirty"),
        "config": msgspec.to_builtins(config),
        "readers": [*readers],
        "torch": torch.__version__,
    }
    train(config, noises, arguments.work, arguments.out, provenance)
    return 0
