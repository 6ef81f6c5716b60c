"""Many voices from few readers, each with the teacher's embedding of it.

A reader who is resampled, and whose spectral envelope is then warped, has another pitch and another vocal tract. The
teacher says who that sounds like, so the student meets far more of the space of voices than the readers cover.
"""

import re
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from itertools import islice
from pathlib import Path

import numpy as np
import soxr
import torch
from numpy.random import Generator
from numpy.typing import NDArray
from scipy import fft, signal
from scipy.ndimage import maximum_filter1d

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.rooms.speech import Reader, librispeech_readers
from micmesh.lab.rooms.synthetic import SyntheticReader
from micmesh.lab.training.speaker.config import Config
from micmesh.lab.training.speaker.teacher import Teacher

VOICE_SAMPLES = 9 * RATE_HZ
_ESPEAK_VARIANTS = [*(f"m{n}" for n in range(1, 8)), *(f"f{n}" for n in range(1, 6)), "linda"]
_ENVELOPE_QUEFRENCIES = 28  # under the period of a 500 Hz voice


@dataclass(frozen=True)
class Voices:
    sounds: NDArray[np.float16]  # (voice, sample), with an rms of 1
    embeddings: Samples  # (voice, dimension): unit vectors, centred on their mean
    readers: NDArray[np.int64]  # (voice,): which reader each was made from

    @staticmethod
    def load(folder: Path) -> "Voices":
        embeddings = np.load(folder / "embeddings.npy")
        embeddings -= embeddings.mean(axis=0)
        embeddings /= np.linalg.norm(embeddings, axis=1, keepdims=True)
        return Voices(np.load(folder / "sounds.npy", mmap_mode="r"), embeddings, np.load(folder / "readers.npy"))


def split_readers(speech: Path, config: Config) -> tuple[dict[str, Reader], dict[str, Reader]]:
    """Those to train on and those held out, by name."""
    named: dict[str, Reader] = {reader.folder.name: reader for reader in librispeech_readers(speech)}
    held_out = {name: reader for name, reader in named.items() if re.fullmatch(config.held_out_readers, name)}
    return {name: reader for name, reader in named.items() if name not in held_out}, held_out


def make_voices(readers: dict[str, Reader], teacher: Path, config: Config, folder: Path) -> None:
    random = np.random.default_rng(config.seed)
    weights = np.array([config.favoured_weight if re.fullmatch(config.favoured_readers, n) else 1 for n in readers])
    chosen = random.choice(len(readers), config.voices, p=weights / weights.sum())
    sources = [[*readers.values()][index] for index in chosen]
    for voice in np.flatnonzero(random.random(config.voices) < config.synthetic_share).tolist():
        variant = int(random.integers(len(_ESPEAK_VARIANTS)))
        sources[voice] = SyntheticReader(f"en-us+{_ESPEAK_VARIANTS[variant]}", int(random.integers(25, 70)), 158)
        chosen[voice] = len(readers) + variant

    sounds = np.lib.format.open_memmap(folder / "sounds.npy", "w+", np.float16, (config.voices, VOICE_SAMPLES))
    embeddings = []
    with ProcessPoolExecutor(config.processes) as pool:
        made = pool.map(partial(_make_voice, teacher), sources, random.spawn(config.voices), chunksize=8)
        for voice, (sound, embedding) in enumerate(made):
            sounds[voice] = sound
            embeddings.append(embedding)
    sounds.flush()
    np.save(folder / "readers.npy", chosen)
    np.save(folder / "embeddings.npy", embeddings)


def running_speech(reader: Reader, random: Generator, utterances: int) -> Samples:
    """Some of a reader's utterances end to end, without their long pauses, at an rms of 1."""
    distinct = {len(each.samples): each.samples for each in islice(reader.utterances(random), utterances)}
    sound = np.concatenate([*distinct.values()])
    steps = sound[: len(sound) // 160 * 160].reshape(-1, 160)
    power = steps.var(axis=1)
    sound = steps[maximum_filter1d(power, 21) > 0.01 * np.percentile(power, 95)].ravel()
    return np.asarray(sound / sound.std())


@cache
def _teacher(folder: Path) -> Teacher:
    torch.set_num_threads(1)
    return Teacher(folder)


def _make_voice(teacher: Path, reader: Reader, random: Generator) -> tuple[Samples, Samples]:
    is_synthetic = isinstance(reader, SyntheticReader)
    speech = running_speech(reader, random, 1 if is_synthetic else 6)
    speech = np.resize(np.roll(speech, random.integers(len(speech))), VOICE_SAMPLES * 3 // 2)
    spread = 0.3 if is_synthetic else 1
    pitch = np.exp(spread * random.uniform(-0.22, 0.22))
    formants = pitch**0.4 * np.exp(spread * random.normal(0, 0.06))
    speech = soxr.resample(speech, RATE_HZ * pitch, RATE_HZ)[:VOICE_SAMPLES]
    speech = _warp_envelope(speech, formants / pitch, random)
    speech /= speech.std()
    return speech, _teacher(teacher).embed(speech)


def _warp_envelope(speech: Samples, ratio: float, random: Generator) -> Samples:
    """Moves the formants by about `ratio`, each a little differently, and colours the whole. The pitch stays."""
    spectra = signal.stft(speech, nperseg=512, noverlap=384)[2]
    cepstra = fft.dct(np.log(abs(spectra) + 1e-5), norm="ortho", axis=0)
    envelope = fft.idct(cepstra[:_ENVELOPE_QUEFRENCIES], n=len(spectra), norm="ortho", axis=0)
    bins = np.arange(len(spectra))
    knots = [0, 16, 45, 80, 130, 256]
    sources = np.clip(bins / ratio * np.exp(np.interp(bins, knots, random.normal(0, 0.03, len(knots)))), 0, 255.99)
    below, fraction = sources.astype(int), sources[:, None] % 1
    warped = envelope[below] * (1 - fraction) + envelope[below + 1] * fraction
    colour = np.interp(bins, knots, random.normal(0, 0.35, len(knots)))[:, None]
    gains = np.exp(np.clip(warped - envelope, -2.5, 2.5) + colour)
    return np.asarray(signal.istft(spectra * gains, nperseg=512, noverlap=384)[1][: len(speech)], np.float32)
