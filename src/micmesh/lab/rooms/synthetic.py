"""Voices that need no download: eSpeak NG reading `sentences.txt`. They are buzzier and steadier than people are."""

import hashlib
import re
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from importlib import metadata
from pathlib import Path

import numpy as np
import soxr
from numpy.random import Generator

from micmesh.common import RATE_HZ
from micmesh.lab.rooms import espeak
from micmesh.lab.rooms.speech import Reader, Utterance

_SENTENCES = Path(__file__).with_name("sentences.txt")
_SENTENCES_PER_UTTERANCE = 4


@dataclass(frozen=True)
class SyntheticReader:
    voice: str
    pitch: int  # 0 to 100
    words_per_minute: int

    @property
    def name(self) -> str:
        return self.voice

    def fingerprint(self) -> str:
        return f"{self} {metadata.version('espeakng-loader')} {hashlib.sha256(_SENTENCES.read_bytes()).hexdigest()}"

    def utterances(self, random: Generator) -> Iterator[Utterance]:
        sentences = random.permutation(_SENTENCES.read_text(encoding="utf-8").splitlines()).tolist()
        for first in range(0, len(sentences), _SENTENCES_PER_UTTERANCE):
            text = " ".join(sentences[first : first + _SENTENCES_PER_UTTERANCE])
            command = [
                sys.executable,
                "-P",
                espeak.__file__,
                self.voice,
                str(self.pitch),
                str(self.words_per_minute),
                text,
            ]
            pcm = np.frombuffer(subprocess.run(command, capture_output=True, check=True).stdout, np.int16)
            samples = soxr.resample(pcm / np.float32(32768), espeak.RATE_HZ, RATE_HZ)
            yield Utterance(samples, re.sub(r"[^A-Z' ]", "", text.upper()))


def synthetic_readers() -> list[Reader]:
    return [
        SyntheticReader("en-us+m3", 40, 160),
        SyntheticReader("en-us+f2", 55, 155),
        SyntheticReader("en-us+m1", 30, 150),
        SyntheticReader("en-us+f4", 60, 165),
        SyntheticReader("en-us+m7", 55, 165),
        SyntheticReader("en-us+f5", 45, 150),
        SyntheticReader("en-us+m2", 45, 155),
        SyntheticReader("en-us+f3", 50, 160),
        SyntheticReader("en-us+m4", 35, 150),
        SyntheticReader("en-us+f1", 60, 155),
        SyntheticReader("en-us+m6", 62, 158),
        SyntheticReader("en-us+linda", 45, 152),
    ]
