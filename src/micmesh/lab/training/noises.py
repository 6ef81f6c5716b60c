"""Noises for training rooms: any recorded kind in any part, and invented sounds of no kind at all.

A net that has met only cups and coughs takes a ringtone for a person. So each room's cups, paper, doors and music are
played by sounds drawn afresh for it.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import soundfile
from numpy.random import Generator
from scipy import signal

from micmesh.common import RATE_HZ, Floats

UNSEEN_KINDS = ("alarm", "pouring", "footsteps")  # never trained on, so that ghosts can be counted fairly

_PARTS = ("knock", "cup", "typing", "paper", "cough", "door", "music")
_RECAST_SHARE = 0.6  # of a room's parts
_INVENTED_SHARE = 0.45  # of those
_SOUNDS_A_PART = 6


@contextmanager
def recast(files: Sequence[Path], random: Generator) -> Iterator[Path]:
    """A folder for `render`'s `noises`, from recordings that are each in a folder named for their kind."""
    files = [file for file in files if file.parent.name not in UNSEEN_KINDS]
    recast_parts = [part for part in _PARTS if random.random() < _RECAST_SHARE]
    with TemporaryDirectory() as name:
        for file in files:
            if file.parent.name not in recast_parts:
                _place(name, file.parent.name, file.name).symlink_to(file.resolve())
        for part in recast_parts:
            for number in range(_SOUNDS_A_PART):
                if random.random() < _INVENTED_SHARE:
                    soundfile.write(_place(name, part, f"{number}.wav"), invent(random), RATE_HZ, "FLOAT")
                else:
                    file = files[random.integers(len(files))]
                    _place(name, part, f"{number}{file.suffix}").symlink_to(file.resolve())
        yield Path(name)


def _place(folder: str, kind: str, name: str) -> Path:
    Path(folder, kind).mkdir(exist_ok=True)
    return Path(folder, kind, name)


def invent(random: Generator) -> Floats:
    """Some seconds of one or two sources, each through random resonances and under a random rhythm."""
    times_s = np.arange(round(random.uniform(2, 6) * RATE_HZ)) / RATE_HZ
    sound = np.zeros(len(times_s))
    for _ in range(random.integers(1, 3)):
        source = _SOURCES[random.integers(len(_SOURCES))](times_s, random)
        layer = _coloured(source, random) * _rhythm(times_s, random)
        sound += layer * (10 ** random.uniform(-0.7, 0) / (layer.std() + 1e-9))
    return np.asarray(sound / np.abs(sound).max())


def _tones(times_s: Floats, random: Generator) -> Floats:
    """Beeps, ringtones, sirens, squeaks and motors: partials whose pitch holds, steps, sweeps or wavers."""
    rate_hz, octaves = 2 ** random.uniform(-1, 4), random.uniform(0, 1) ** 2
    contours = (
        0 * times_s,
        np.round(12 * random.uniform(-1, 1, 128))[(times_s * rate_hz).astype(int)] / 12,
        signal.sawtooth(2 * np.pi * rate_hz * times_s / 2, random.random()),
        2 * _wander(times_s, rate_hz, random) - 1,
    )
    hertz = 2 ** (random.uniform(5.6, 11.3) + octaves * contours[random.integers(len(contours))])
    partials = np.arange(1, 2 + int(2 ** random.uniform(0, 5)))[:, None] ** random.choice([1, 1, 1.07, 1.4])
    sizes = random.uniform(0.1, 1, partials.shape) / partials ** random.uniform(0, 1.5)
    phases = 2 * np.pi * np.cumsum(hertz) / RATE_HZ
    return np.asarray((sizes * (partials * hertz < RATE_HZ / 2) * np.sin(partials * phases)).sum(axis=0))


def _hiss(times_s: Floats, random: Generator) -> Floats:
    return np.asarray(signal.lfilter([1], [1, -random.uniform(0, 0.98)], random.normal(size=len(times_s))))


def _rattle(times_s: Floats, random: Generator) -> Floats:
    """Drips, scrapes and ticks: impulses at some rate, from regular to ragged."""
    gaps = random.gamma(shape := 10 ** random.uniform(0, 3), 1 / shape, 4000) * RATE_HZ / 2 ** random.uniform(2, 8.5)
    at = np.cumsum(gaps - (np.arange(len(gaps)) == 0) * gaps).astype(int)
    at = at[at < len(times_s)]
    return np.bincount(at, random.uniform(0.3, 1, len(at)), len(times_s)).astype(float)


_SOURCES: tuple[Callable[[Floats, Generator], Floats], ...] = _tones, _tones, _hiss, _rattle


def _coloured(source: Floats, random: Generator) -> Floats:
    peaks = [(2 ** random.uniform(7, 12.6), 2 ** random.uniform(0.5, 6)) for _ in range(random.integers(0, 5))]
    rung = [signal.lfilter(*signal.iirpeak(hertz, max(q, hertz / 2000), RATE_HZ), source) for hertz, q in peaks]
    return np.asarray(sum(rung, source * 10 ** random.uniform(-2, 0)))


def _rhythm(times_s: Floats, random: Generator) -> Floats:
    """Steady, switched, struck, or rising and falling much as syllables do."""
    rate_hz = 2 ** random.uniform(-0.5, 3.5)
    beat = times_s * rate_hz % 1
    rhythms = (
        np.ones(len(times_s)),
        np.clip(40 * np.minimum(beat, random.uniform(0.2, 0.8) - beat), 0, 1),
        np.exp(-beat * random.uniform(1, 8)),
        _wander(times_s, 2 * rate_hz, random) ** random.uniform(1, 4),
    )
    return np.asarray(rhythms[random.integers(len(rhythms))] + 1e-3)


def _wander(times_s: Floats, rate_hz: float, random: Generator) -> Floats:
    return np.interp(times_s * rate_hz, np.arange(256), random.random(256))
