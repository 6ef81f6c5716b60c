"""What a room and a stream do to a sound: echoes, a microphone's response, other talkers, noise, and a filter."""

from pathlib import Path

import numpy as np
import soundfile
import soxr
from numpy.random import Generator
from numpy.typing import NDArray
from scipy import fft

from micmesh.common import RATE_HZ, InputError, Samples

_ECHO_SAMPLES = RATE_HZ // 4
_MASK_SAMPLES = 1024
_MASK_WINDOW = np.sin(np.pi * (np.arange(_MASK_SAMPLES) + 0.5) / _MASK_SAMPLES).astype(np.float32)


def read_noises(folder: Path) -> list[list[Samples]]:
    """`folder` holds KIND/*.ogg. The result has a list for each kind."""
    kinds = [sorted(kind.glob("*.ogg")) for kind in sorted(folder.iterdir())]
    if not any(kinds):
        raise InputError(f"--noises: found no KIND/*.ogg in {folder}")
    return [[soundfile.read(file, dtype="float32")[0] for file in files] for files in kinds if files]


class Degrader:
    def __init__(self, talkers: NDArray[np.floating], noises: list[list[Samples]], random: Generator) -> None:
        """`talkers` is (voice, sample)."""
        self._talkers = talkers
        self._noises = noises
        self._random = random

    def speech(self, voice: NDArray[np.floating], samples: int) -> Samples:
        """A random excerpt of the voice, as a stream might carry it."""
        random, drawn = self._random, samples + _ECHO_SAMPLES
        target = self._in_room(self._excerpt(voice, drawn), random.uniform(-7, 15))
        rest = self._hiss(samples) * self._gain(-40, -14)
        for share in (0.65, 0.25):
            if random.random() < share:
                other = self._excerpt(self._talkers[random.integers(len(self._talkers))], drawn)
                rest += self._in_room(other, random.uniform(-15, 3)) * self._gain(-22, -3)
        if random.random() < 0.3:
            rest += self._in_room(self._noise(drawn), random.uniform(-10, 10)) * self._gain(-22, -2)
        return self._streamed(target, rest)

    def non_speech(self, samples: int) -> Samples:
        random, drawn = self._random, samples + _ECHO_SAMPLES
        target = self._in_room(self._noise(drawn), random.uniform(-10, 15))
        rest = self._hiss(samples) * self._gain(-40, -8)
        if random.random() < 0.5:
            other = self._excerpt(self._talkers[random.integers(len(self._talkers))], drawn)
            rest += self._in_room(other, random.uniform(-15, 0)) * self._gain(-30, -10)
        return self._streamed(target, rest)

    def _streamed(self, target: Samples, rest: Samples) -> Samples:
        random = self._random
        sound = _masked(target, rest, random) if random.random() < 0.5 else target + rest
        if random.random() < 0.2:
            sound[(start := random.integers(len(sound))) : start + 1024 * random.integers(1, 4)] = 0
        return sound

    def _gain(self, least_db: float, most_db: float) -> float:
        return float(10 ** (self._random.uniform(least_db, most_db) / 20))

    def _excerpt(self, sound: NDArray[np.floating], samples: int) -> Samples:
        start = self._random.integers(len(sound) - samples + 1)
        return np.asarray(sound[start : start + samples], np.float32)

    def _noise(self, samples: int) -> Samples:
        """A recording at another speed, or now and then bursts of filtered noise such as a simulator makes."""
        random = self._random
        if random.random() < 0.15:
            impulses = random.random(samples) < np.exp(random.uniform(0, 5)) / RATE_HZ
            impulses[random.integers(_ECHO_SAMPLES, samples)] = True
            burst = self._hiss(2048) * np.exp(-np.arange(2048) / random.uniform(20, 600))
            return np.asarray(fft.irfft(fft.rfft(impulses) * fft.rfft(burst, samples), samples), np.float32)
        kind = self._noises[random.integers(len(self._noises))]
        clip, speed = kind[random.integers(len(kind))], np.exp(random.uniform(-0.3, 0.3))
        excerpt = clip.take(random.integers(len(clip)) + np.arange(int(samples * speed) + 8), mode="wrap")
        return np.asarray(soxr.resample(excerpt, RATE_HZ * speed, RATE_HZ, "QQ")[:samples])

    def _hiss(self, samples: int) -> Samples:
        spectrum = fft.rfft(self._random.standard_normal(samples, np.float32))
        spectrum *= (1 + np.linspace(0, 60, len(spectrum), dtype=np.float32)) ** -self._random.uniform(0, 1)
        return _unit(fft.irfft(spectrum, samples))

    def _in_room(self, sound: Samples, direct_to_reverberant_db: float) -> Samples:
        """Polack's model of a room's response, with a table's reflection and a ripple. The result is shorter."""
        random, length = self._random, fft.next_fast_len(len(sound), real=True)
        decay = np.exp(np.arange(_ECHO_SAMPLES, dtype=np.float32) * (-6.9 / RATE_HZ / random.uniform(0.25, 1)))
        response = random.standard_normal(_ECHO_SAMPLES, np.float32) * decay
        response[: random.integers(40, 200)] = 0
        response *= 10 ** (-direct_to_reverberant_db / 20) / np.linalg.norm(response)
        response[0] = 1
        response[random.integers(2, 100)] += random.uniform(0, 0.6) * random.random()
        spectrum = fft.rfft(sound, length) * fft.rfft(response, length)
        ripple_db = random.normal(0, random.uniform(0, 3), 10) - random.uniform(0, 3) ** 2 * np.linspace(0, 1, 10) ** 2
        ripple_db[:2] -= random.exponential(4) * np.array([2, 0.5])
        gains = np.interp(np.linspace(0, 1, len(spectrum)), np.linspace(0, 1, 10) ** 2, 10 ** (ripple_db / 20))
        return _unit(fft.irfft(spectrum * gains.astype(np.float32), length)[_ECHO_SAMPLES : len(sound)])


def _masked(target: Samples, rest: Samples, random: Generator) -> Samples:
    """The sum of the two, through a Wiener gain whose estimates of their powers are wrong by a few decibels."""
    hop = _MASK_SAMPLES // 2
    halves = np.pad([target, rest], ((0, 0), (hop, hop + -len(target) % hop))).reshape(2, -1, hop)
    spectra = fft.rfft(np.concatenate([halves[:, :-1], halves[:, 1:]], axis=2) * _MASK_WINDOW)
    powers = abs(spectra) ** 2 * np.exp(random.uniform(0.5, 2) * random.standard_normal(spectra.shape, np.float32))
    gains = (powers[0] / (powers.sum(axis=0) + 1e-9)) ** random.uniform(0.3, 1)
    frames = fft.irfft(spectra.sum(axis=0) * gains) * _MASK_WINDOW
    return np.asarray((frames[:-1, hop:] + frames[1:, :hop]).ravel()[: len(target)], np.float32)


def _unit(sound: Samples) -> Samples:
    return np.asarray(sound / (sound.std() + 1e-6), np.float32)
