"""Reads what the speaker net learns from: each reader's running speech, and noises."""

import re
from itertools import islice
from pathlib import Path

import numpy as np
import soundfile
from numpy.random import Generator
from scipy.ndimage import maximum_filter1d

from micmesh.common import InputError, Samples
from micmesh.lab.rooms.speech import Reader, librispeech_readers
from micmesh.lab.rooms.synthetic import SyntheticReader
from micmesh.lab.training.speaker.config import Config

_ESPEAK_VARIANTS = [*(f"m{n}" for n in range(1, 8)), *(f"f{n}" for n in range(1, 6)), "linda"]
_ESPEAK_PITCHES = 30, 60
_MOST_UTTERANCES = 12


def read_speech(folder: Path, config: Config) -> dict[str, Samples]:
    """By name: every reader who is not held out, and eSpeak's voices, which the demo uses."""
    readers: dict[str, Reader] = {
        it.name: it for it in librispeech_readers(folder) if not re.fullmatch(config.held_out_readers, it.name)
    }
    random = np.random.default_rng(config.seed)
    speech = {name: _running_speech(reader, random, _MOST_UTTERANCES) for name, reader in readers.items()}
    for variant in _ESPEAK_VARIANTS:
        for pitch in _ESPEAK_PITCHES:
            reader = SyntheticReader(f"en-us+{variant}", pitch, 158)
            speech[f"espeak-{variant}-{pitch}"] = _running_speech(reader, random, 1)
    return speech


def read_noises(folder: Path) -> list[Samples]:
    """`folder` holds KIND/*.ogg. The result has each kind's recordings end to end, all equally loud."""
    kinds = [sorted(kind.glob("*.ogg")) for kind in sorted(folder.iterdir())]
    if not any(kinds):
        raise InputError(f"--noises: found no KIND/*.ogg in {folder}")
    clips = [[soundfile.read(file, dtype="float32")[0] for file in files] for files in kinds if files]
    return [np.concatenate([clip / (clip.std() + 1e-9) for clip in kind]) for kind in clips]


def _running_speech(reader: Reader, random: Generator, utterances: int) -> Samples:
    """Some of a reader's utterances end to end, without their long pauses, at an rms of 1."""
    distinct = {len(each.samples): each.samples for each in islice(reader.utterances(random), utterances)}
    sound = np.concatenate([*distinct.values()])
    steps = sound[: len(sound) // 160 * 160].reshape(-1, 160)
    power = steps.var(axis=1)
    sound = steps[maximum_filter1d(power, 21) > 0.01 * np.percentile(power, 95)].ravel()
    return np.asarray(sound / sound.std())
