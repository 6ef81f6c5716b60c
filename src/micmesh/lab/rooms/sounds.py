"""The sounds of a room that are not speech: recorded ones from `--noises`, and made-up ones for any kind it lacks."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import numpy as np
import soundfile
import soxr
from numpy.random import Generator

from micmesh.common import RATE_HZ, Floats, InputError
from micmesh.lab.rooms import made_up_sounds as made_up

_SUFFIXES = (".ogg", ".flac", ".wav")
_FADE = RATE_HZ // 200
# For each kind: how to make one up, and the subfolders of `--noises` that hold it.
_KINDS: dict[str, tuple[Callable[[Generator], Floats], tuple[str, ...]]] = {
    "knock": (made_up.knock, ("knock",)),
    "cup": (made_up.cup, ("cup", "glass", "can")),
    "typing": (made_up.typing, ("typing", "mouse")),
    "paper": (made_up.paper, ("paper",)),
    "cough": (made_up.cough, ("cough", "sneeze")),
    "door": (made_up.door, ("door",)),
    "applause": (made_up.applause, ("applause",)),
    "music": (made_up.music, ("music",)),
}


@dataclass(frozen=True)
class Sounds:
    files: dict[str, list[Path]] = field(default_factory=dict)  # by kind

    @classmethod
    def from_folder(cls, folder: Path) -> Self:
        files = {
            kind: sorted(file for name in names for file in folder.glob(f"{name}/*") if file.suffix in _SUFFIXES)
            for kind, (_, names) in _KINDS.items()
        }
        if not any(files.values()):
            names = ", ".join(name for _, names in _KINDS.values() for name in names)
            raise InputError(f"--noises: found no KIND/*.ogg, .flac or .wav in {folder}, where KIND is one of {names}")
        return cls(files)

    def fingerprint(self) -> str:
        """Changes whenever the recordings do."""
        digest = hashlib.sha256()
        for kind, files in self.files.items():
            for file in files:
                digest.update(kind.encode() + file.read_bytes())
        return digest.hexdigest()

    def draw(self, kind: str, longest_s: float, random: Generator) -> Floats:
        """A sound at any level but silence. Of a longer one, it is a stretch that holds the loudest moment."""
        files = self.files.get(kind)
        sound = _read(files[random.integers(len(files))], random) if files else _KINDS[kind][0](random)
        length = min(round(longest_s * RATE_HZ), len(sound))
        start = int(np.clip(np.abs(sound).argmax() - random.uniform(0.1, 0.9) * length, 0, len(sound) - length))
        edges = np.minimum(np.arange(1, length + 1), np.arange(length, 0, -1))
        return np.asarray(sound[start : start + length] * np.minimum(edges / _FADE, 1))


def _read(file: Path, random: Generator) -> Floats:
    """Played up to a tenth faster or slower, so that a few files make many sounds."""
    try:
        samples, rate_hz = soundfile.read(file, dtype="float32", always_2d=True)
    except soundfile.LibsndfileError as error:
        raise InputError(f"--noises: cannot read {file}: {error.error_string}") from error
    sound = np.asarray(soxr.resample(samples.mean(axis=1), rate_hz * random.uniform(0.9, 1.1), RATE_HZ), np.float64)
    if not sound.any() or not np.isfinite(sound).all():
        raise InputError(f"--noises: {file} is silent or corrupt")
    return sound
