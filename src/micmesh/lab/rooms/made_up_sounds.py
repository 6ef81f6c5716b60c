"""Synthetic stand-ins for recorded noises, at any level. Each call makes a different one."""

from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from scipy import signal

from micmesh.common import RATE_HZ, Floats


def knock(random: Generator) -> Floats:
    """One to four raps on wood."""
    rap = _struck(random, (90, 1500), (0.008, 0.05))
    return _repeated(lambda: rap, np.arange(random.integers(1, 5), dtype=float) * random.uniform(0.12, 0.3), random)


def cup(random: Generator) -> Floats:
    """China or glass, put down or stirred."""
    clink = _struck(random, (1200, 7000), (0.02, 0.2))
    return _repeated(lambda: clink, np.cumsum(random.uniform(0.05, 0.35, random.integers(1, 6))), random)


def typing(random: Generator) -> Floats:
    times_s = np.cumsum(random.gamma(3, 0.05, 40))
    return _repeated(
        lambda: _struck(random, (400, 6000), (0.002, 0.012)), times_s[times_s < random.uniform(2, 5)], random
    )


def paper(random: Generator) -> Floats:
    length_s = random.uniform(0.8, 3)
    crackle = _envelope(length_s, 150, random) ** 3 * _envelope(length_s, 5, random)
    return _noise(length_s, (random.uniform(500, 2000), 7500), random) * crackle


def cough(random: Generator) -> Floats:
    """Bursts of breath, with some voice in them, through three formants."""

    def burst() -> Floats:
        times_s = _times_s(random.uniform(0.2, 0.4))
        pitch_hz = random.uniform(130, 320) * (1 - times_s)
        source = random.normal(size=len(times_s)) + random.uniform(0, 2) * signal.sawtooth(_phase(pitch_hz))
        formants_hz = random.uniform((350, 1100, 2200), (800, 1900, 3500))
        voiced = sum(signal.lfilter(*signal.iirpeak(hertz, 4, RATE_HZ), source) for hertz in formants_hz)
        return np.asarray(voiced * np.minimum(times_s / 0.01, 1) * np.exp(-4 * times_s / times_s[-1]))

    return _repeated(burst, np.arange(random.integers(1, 4), dtype=float) * random.uniform(0.3, 0.5), random)


def door(random: Generator) -> Floats:
    """A creak, then a thud and the latch."""
    length_s = random.uniform(0.3, 1.2)
    pitch_hz = random.uniform(200, 700) * (1 + 0.4 * _envelope(length_s, 4, random))
    creak = random.uniform(0, 0.15) * signal.sawtooth(_phase(pitch_hz)) * _envelope(length_s, 8, random)
    shut = iter([_struck(random, (50, 500), (0.03, 0.15)), 0.5 * _struck(random, (800, 5000), (0.003, 0.02))])
    return np.concatenate([creak, _repeated(lambda: next(shut), np.array([0, 0.04]), random)])


def applause(random: Generator) -> Floats:
    """Three people, for 5 s."""
    sound = np.zeros(6 * RATE_HZ)
    for _ in range(3):
        claps = np.zeros(len(sound))
        times_s = np.cumsum(random.normal(1, 0.08, 30)) / random.uniform(3, 5.5) - random.random() / 4
        times_s = times_s[(times_s > 0) & (times_s < 5)]
        claps[(times_s * RATE_HZ).astype(int)] = random.uniform(0.5, 1, len(times_s))
        centre_hz = random.uniform(700, 2500)
        clap = _noise(0.04, (centre_hz / 2, centre_hz * 2), random) * np.exp(-_times_s(0.04) / 0.005)
        sound += signal.oaconvolve(claps, clap)[: len(sound)]
    return sound[: 5 * RATE_HZ]


def music(random: Generator) -> Floats:
    """A bass, a middle and a top line on a pentatonic scale, over a beat."""
    beat_s, key_hz = random.uniform(0.35, 0.7), random.uniform(55, 100)

    def note(octave: int, length_s: float) -> Floats:
        times_s, harmonics = _times_s(length_s), np.arange(1, 7)[:, None]
        hertz = key_hz * 2 ** (octave + random.choice([0, 2, 4, 7, 9]) / 12)
        tone = (np.sin(2 * np.pi * hertz * harmonics * times_s) / harmonics**1.5).sum(axis=0)
        return np.asarray(tone * np.minimum(times_s / 0.01, 1) * np.exp(-4 * times_s / length_s))

    beats_s = np.arange(0, 20, beat_s)
    lines = [
        _repeated(lambda: note(0, 2 * beat_s), beats_s[::2], random),
        _repeated(lambda: note(2, 3 * beat_s), beats_s, random),
        _repeated(lambda: note(3, 2 * beat_s), beats_s + beat_s / 2, random),
        _repeated(lambda: _struck(random, (2000, 7000), (0.005, 0.03)), beats_s, random),
    ]
    return np.asarray(sum(line[: min(map(len, lines))] for line in lines))


def handling(length_s: float, random: Generator) -> Floats:
    """What a node's case carries to its microphones: rubbing, and a bump at each end."""
    rubbing = _noise(length_s, (40, random.uniform(400, 3000)), random) * _envelope(length_s, 12, random) ** 2
    bumps = _repeated(lambda: _struck(random, (60, 900), (0.005, 0.03)), np.array([0, length_s]), random)
    bumps *= random.uniform(3, 8) * rubbing.std()
    bumps[: len(rubbing)] += rubbing
    return bumps


def _struck(random: Generator, band_hz: tuple[float, float], decays_s: tuple[float, float]) -> Floats:
    """Modal synthesis: a click and six damped sinusoids, with a peak of 1."""
    times_s = _times_s(6 * decays_s[1])
    hertz, decay_s = band_hz[0] * (band_hz[1] / band_hz[0]) ** random.random((6, 1)), random.uniform(*decays_s, (6, 1))
    modes = random.uniform(0.2, 1, (6, 1)) * np.sin(2 * np.pi * hertz * times_s) * np.exp(-times_s / decay_s)
    sound = modes.sum(axis=0) + random.normal(size=len(times_s)) * np.exp(-times_s / 0.002)
    return np.asarray(sound / np.abs(sound).max())


def _repeated(make: Callable[[], Floats], times_s: Floats, random: Generator) -> Floats:
    parts = [(round(time_s * RATE_HZ), make() * random.uniform(0.4, 1)) for time_s in times_s]
    sound = np.zeros(max(start + len(part) for start, part in parts))
    for start, part in parts:
        sound[start : start + len(part)] += part
    return sound


def _noise(length_s: float, band_hz: tuple[float, float], random: Generator) -> Floats:
    band = signal.butter(2, band_hz, "bandpass", fs=RATE_HZ, output="sos")
    return np.asarray(signal.sosfilt(band, random.normal(size=round(length_s * RATE_HZ))))


def _envelope(length_s: float, rate_hz: float, random: Generator) -> Floats:
    """Wanders between 0 and 1, and is 0 at both ends."""
    knots = np.pad(random.random(1 + int(length_s * rate_hz)), 1)
    return np.interp(_times_s(length_s), np.linspace(0, length_s, len(knots)), knots)


def _times_s(length_s: float) -> Floats:
    return np.asarray(np.arange(round(length_s * RATE_HZ)) / RATE_HZ)


def _phase(hertz: Floats) -> Floats:
    return np.asarray(2 * np.pi * np.cumsum(hertz) / RATE_HZ)
