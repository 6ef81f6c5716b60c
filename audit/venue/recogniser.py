"""A recogniser whose lines can be traced: each gives its sound's length, and a word that no other sound gets."""

import hashlib

from numpy import float32
from numpy.typing import NDArray


class Tracer:
    def transcribe(self, samples: NDArray[float32]) -> str:
        return "la " * (len(samples) // 8000) + "w" + hashlib.sha256(samples.tobytes()).hexdigest()[:12]


def length_s(text: str) -> float:
    return text.split().count("la") / 2
