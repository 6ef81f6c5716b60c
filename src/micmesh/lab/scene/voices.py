"""Each talker's voice, dry or as any microphone hears it, worked out on demand.

Eight talkers at sixty microphones would take eight times the disk of the recording itself. So only the speech and the
responses are kept, and the recording is mixed by this same code, which makes an image exactly what went into it.
"""

from bisect import bisect_left, bisect_right
from functools import lru_cache
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from micmesh.common import Samples
from micmesh.lab.scene.propagation import CHUNK, Emission, Spectra, convolved, transform, voice_span
from micmesh.lab.scene.truth import Truth, Turn

EMISSIONS_KEPT = 96  # about 3 MB each: two minutes of one talker, so reading it at node after node repeats little
_RESPONSES_KEPT = 32


def speech_file(folder: Path, talker: int) -> Path:
    """(sample): all that a talker has to say, at its level 1 m away."""
    return folder / f"speech-{talker}.npy"


def reflections_file(folder: Path, talker: int, place: int) -> Path:
    """(node, microphone, direction, tap): the responses from one place on a talker's route, without the direct path."""
    return folder / f"reflections-{talker}-{place}.npy"


class Voices:
    """Spans are samples [start, stop) on the true clock. There is silence before and after the run."""

    def __init__(self, folder: Path, truth: Truth) -> None:
        self.folder = folder
        self.truth = truth
        talkers = range(truth.room.talkers)
        self._turns = [[turn for turn in truth.turns if turn.talker == talker] for talker in talkers]
        self._speech = [np.load(speech_file(folder, talker), mmap_mode="r") for talker in talkers]
        self._taps = np.load(reflections_file(folder, 0, 0), mmap_mode="r").shape[-1] if talkers else 0
        self._emission = lru_cache(EMISSIONS_KEPT)(self._emit)
        self._reflections = lru_cache(_RESPONSES_KEPT)(self._load_reflections)

    def in_turn(self, talker: int, start: int, stop: int) -> NDArray[np.bool_]:
        mask = np.zeros(stop - start, np.bool_)
        for turn in self._turns_within(talker, start, stop):
            mask[max(turn.start - start, 0) : turn.stop - start] = True
        return mask

    def dry(self, talker: int, start: int, stop: int) -> Samples:
        """The voice as it leaves the mouth, at the level that it has 1 m away."""
        samples = np.zeros(stop - start, np.float32)
        for turn in self._turns_within(talker, start, stop):
            first, last, shift = max(start, turn.start), min(stop, turn.stop), turn.speech_start - turn.start
            samples[first - start : last - start] = self._speech[talker][first + shift : last + shift]
        return samples

    def image(self, talker: int, node: int, start: int, stop: int, mic: int = 0) -> Samples:
        """The talker's part of a microphone's recording. What a clipping microphone cuts off counts as noise."""
        samples = np.zeros(stop - start, np.float32)
        first, last = max(start, 0), min(stop, self.truth.samples)
        while first < last:
            chunk, offset = divmod(first, CHUNK)
            count = min(CHUNK - offset, last - first)
            if self._turns_within(talker, *voice_span(chunk, self._taps)):
                samples[first - start :][:count] = self._heard(talker, node, mic, chunk)[offset : offset + count]
            first += count
        return samples

    def _heard(self, talker: int, node: int, mic: int, chunk: int) -> Samples:
        emission = self._emission(talker, chunk)
        heard = emission.direct(self.truth.layout.mics_m[node][mic])
        for place, signals in emission.towards_walls.items():
            heard += convolved(signals, self._reflections(talker, place, node, mic), self._taps)
        heard *= self.truth.gains[node][mic]
        return heard

    def _emit(self, talker: int, chunk: int) -> Emission:
        return Emission(self.dry(talker, *voice_span(chunk, self._taps)), self.truth.routes[talker], chunk, self._taps)

    def _load_reflections(self, talker: int, place: int, node: int, mic: int) -> Spectra:
        return transform(np.load(reflections_file(self.folder, talker, place), mmap_mode="r")[node, mic], self._taps)

    def _turns_within(self, talker: int, start: int, stop: int) -> list[Turn]:
        turns = self._turns[talker]
        first = bisect_right(turns, start, key=lambda turn: turn.stop)
        return turns[first : bisect_left(turns, stop, key=lambda turn: turn.start)]
