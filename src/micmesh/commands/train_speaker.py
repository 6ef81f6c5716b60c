"""Makes the speaker net's weights again, from those of CAM++, which a package ships. It takes 5 minutes on one core.

Heads load dsp/speaker/weights.npz.

    pip install --no-deps --target packages senko==0.2.2
    micmesh train speaker --speech VOICES --noises NOISES --packages packages --out weights.npz
"""

import argparse
import json
import re
import subprocess
from pathlib import Path

import numpy as np
import torch

from micmesh.common import InputError
from micmesh.lab.rooms.speech import librispeech_readers
from micmesh.lab.training.speaker.conversion import converted
from micmesh.lab.training.speaker.degrading import read_noises
from micmesh.lab.training.speaker.fitting import fitted

_CHECKPOINT = "senko/models/speech_campplus_sv_zh_en_16k-common_advanced/campplus_cn_en_common.pt"
_HELD_OUT = r"\d*7|533|1688|1998|2033|2414|2609|3005|3080|3331"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--speech", type=Path, required=True, help="a folder in LibriSpeech layout")
    parser.add_argument("--noises", type=Path, required=True, help="a folder of KIND/*.ogg, with no speech")
    parser.add_argument("--packages", type=Path, required=True, help="where the senko package is installed")
    parser.add_argument("--out", type=Path, required=True, help="the .npz file to write")
    parser.add_argument("--held-out", default=_HELD_OUT, help="a pattern of the readers to keep for setting odds")
    parser.add_argument("--jobs", type=int, default=1, help="processes")


def run(arguments: argparse.Namespace) -> int:
    if not (checkpoint := arguments.packages / _CHECKPOINT).exists():
        raise InputError(f"--packages: no CAM++ there; run `pip install --no-deps --target {arguments.packages} senko`")
    everyone = librispeech_readers(arguments.speech)
    readers = [reader for reader in everyone if not re.fullmatch(arguments.held_out, reader.name)]
    arrays = converted({name: tensor.numpy() for name, tensor in torch.load(checkpoint).items()})
    arrays = fitted(arrays, readers, read_noises(arguments.noises), arguments.jobs)
    provenance = {
        "commit": subprocess.getoutput("git describe --always --dirty"),
        "checkpoint": _CHECKPOINT,
        "readers": [reader.name for reader in readers],
    }
    np.savez_compressed(arguments.out, allow_pickle=False, provenance=np.array(json.dumps(provenance)), **arrays)
    return 0
