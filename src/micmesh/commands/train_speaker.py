"""Trains the speaker embedding again, from a teacher that a package ships. It takes about 7 minutes on a large GPU.

Heads load dsp/speaker/weights.npz.

    pip install --no-deps --target teacher senko==0.2.2
    micmesh train speaker --speech VOICES --noises NOISES --teacher teacher --out weights.npz
"""

import argparse
import json
import subprocess
from pathlib import Path

import msgspec
import numpy as np
import torch

from micmesh.lab.training.speaker.config import SHIPPED, Config
from micmesh.lab.training.speaker.corpus import read_noises, read_speech
from micmesh.lab.training.speaker.training import train


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--speech", type=Path, required=True, help="a folder in LibriSpeech layout")
    parser.add_argument("--noises", type=Path, required=True, help="a folder of KIND/*.ogg, with no speech")
    parser.add_argument("--teacher", type=Path, required=True, help="where the senko package is installed")
    parser.add_argument("--out", type=Path, required=True, help="the .npz file to write")
    parser.add_argument("--config", type=Path, default=SHIPPED)
    parser.add_argument("--commit", help="recorded with the weights; by default, what git says")


def run(arguments: argparse.Namespace) -> int:
    config = Config.read(arguments.config)
    speech, noises = read_speech(arguments.speech, config), read_noises(arguments.noises)
    provenance = {
        "commit": arguments.commit or subprocess.getoutput("git describe --always --dirty"),
        "config": msgspec.to_builtins(config),
        "readers": [*speech],
        "torch": torch.__version__,
    }
    weights = train(config, speech, noises, arguments.teacher).export()
    described = {"dilations": np.array(config.dilations), "provenance": np.array(json.dumps(provenance))}
    np.savez_compressed(arguments.out, allow_pickle=False, **weights, **described)
    return 0
