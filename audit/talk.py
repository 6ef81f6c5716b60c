"""A conversation made of recorded speech: who says what, when."""

from pathlib import Path

import numpy as np
import soundfile
from numpy.typing import NDArray

from audit.truth import RATE_HZ, Sound

_BLOCK = RATE_HZ // 50


def converse(
    speech: Path, talkers: int, samples: int, at_once: float, random: np.random.Generator
) -> tuple[Sound, NDArray[np.bool_]]:
    """Each talker's dry voice and turns. Talkers ignore each other, so any number of them may overlap."""
    readers = sorted(folder for folder in speech.iterdir() if folder.is_dir())
    dry = np.zeros((talkers, samples), np.float32)
    in_turn = np.zeros((talkers, samples), bool)
    mean_rest_s = 4.5 * (talkers / at_once - 1)
    for talker, reader in enumerate(random.choice(len(readers), talkers, replace=False)):
        voice = _voice(readers[reader], random)
        start, said = int(random.uniform(0.5, 10) * RATE_HZ), 0
        while (length := min(int(random.uniform(1.5, 7.5) * RATE_HZ), samples - start)) > RATE_HZ:
            words = voice.take(np.arange(said, said + length), mode="wrap")
            fade = np.minimum(1, np.minimum(np.arange(length), np.arange(length)[::-1]) / 160)
            dry[talker, start : start + length] = words * fade * 10 ** (random.uniform(-2, 2) / 20)
            in_turn[talker, start : start + length] = True
            said += length
            start += length + int(random.uniform(0.2, 1.8) * mean_rest_s * RATE_HZ)
    return dry, in_turn


def _voice(reader: Path, random: np.random.Generator) -> Sound:
    """One reader's utterances end to end, without the silence around each, at unit power."""
    files = sorted(reader.rglob("*.flac"))
    utterances = []
    for index in random.permutation(len(files))[:12]:
        sound = soundfile.read(files[index], dtype="float32")[0]
        power = np.mean(sound[: len(sound) // _BLOCK * _BLOCK].reshape(-1, _BLOCK) ** 2, axis=1)
        loud = np.flatnonzero(power > power.mean() / 100)
        utterances.append(sound[loud[0] * _BLOCK : (loud[-1] + 1) * _BLOCK])
    voice: Sound = np.concatenate(utterances)
    voice /= voice.std()
    return voice
