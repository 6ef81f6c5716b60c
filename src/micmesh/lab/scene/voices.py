"""Each talker's voice, dry or as any microphone hears it, worked out on demand.

Eight talkers at sixty microphones would take eight times the disk of the recording itself. So only the speech and the
responses are kept, and the recording is mixed by this same code, which makes an image exactly what went into it.

An image is the direct sound, the reflections, and whatever comes by a fixed response: loudspeakers, or a measured room.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from micmesh.common import Samples
from micmesh.lab.scene.devices import DIFFUSE, load_devices, row_towards
from micmesh.lab.scene.propagation import (
    CHUNK,
    DEVICE_TAPS,
    Emission,
    Spectra,
    chunk_of,
    control_times_s,
    per_sample,
    summed,
    transform,
    voice_span,
)
from micmesh.lab.scene.truth import Truth, Turn

EMISSIONS_KEPT = 96  # about 3 MB each: two minutes of one talker, so reading it at node after node repeats little
_RESPONSES_KEPT = 32


def speech_file(folder: Path, talker: int) -> Path:
    """(sample): all that a talker has to say, at its level 1 m away."""
    return folder / f"speech-{talker}.npy"


def reflections_file(folder: Path, talker: int, place: int) -> Path:
    """(site, microphone, direction, tap): the responses from one place on a talker's route, without the direct path."""
    return folder / f"reflections-{talker}-{place}.npy"


def fixed_file(folder: Path, talker: int | None) -> Path:
    """(site, microphone, tap): a talker's measured responses, or with None those from the loudspeakers."""
    return folder / ("loudspeakers.npy" if talker is None else f"measured-{talker}.npy")


def across_sites(truth: Truth, node: int, chunk: int, heard_at: Callable[[int], Samples]) -> Samples:
    """A chunk of what a node hears, given what it would hear at each site. A move cross-fades two sites."""
    weights = truth.site_weights(node, control_times_s(chunk))
    if len(weights) == 1:
        return heard_at(*weights)
    return np.asarray(sum(per_sample(weight) * heard_at(site) for site, weight in weights.items()))


class Voices:
    """Spans are samples [start, stop) on the true clock. There is silence before and after the run."""

    def __init__(self, folder: Path, truth: Truth) -> None:
        self.folder = folder
        self.truth = truth
        talkers = range(truth.room.talkers)
        self._turns = [[turn for turn in truth.turns if turn.talker == talker] for talker in talkers]
        self._speech = [np.load(speech_file(folder, talker), mmap_mode="r") for talker in talkers]
        self._simulated = truth.room.responses is None
        first = reflections_file(folder, 0, 0) if self._simulated else fixed_file(folder, 0)
        self._taps = np.load(first, mmap_mode="r").shape[-1] if talkers else 0
        self._devices = load_devices(folder)
        self._emission = lru_cache(EMISSIONS_KEPT)(self._emit)
        self._fixed_input = lru_cache(EMISSIONS_KEPT)(self._transform_fixed_input)
        self._responses = lru_cache(_RESPONSES_KEPT)(self._load_responses)
        self._device = lru_cache(_RESPONSES_KEPT)(self._load_device)

    def in_turn(self, talker: int, start: int, stop: int) -> NDArray[np.bool_]:
        mask = np.zeros(stop - start, np.bool_)
        for turn in self._turns_within(talker, start, stop):
            mask[max(turn.start - start, 0) : turn.stop - start] = True
        return mask

    def dry(self, talker: int, start: int, stop: int) -> Samples:
        """The voice as it leaves the mouth, at the level that it has 1 m in front."""
        return self._spoken(self._turns_within(talker, start, stop), start, stop)

    def image(self, talker: int, node: int, start: int, stop: int, mic: int = 0) -> Samples:
        """The talker's part of a microphone's recording. What a clipping microphone cuts off counts as noise."""
        samples = np.zeros(stop - start, np.float32)
        first, last = max(start, 0), min(stop, self.truth.samples)
        while first < last:
            chunk, offset = divmod(first, CHUNK)
            count = min(CHUNK - offset, last - first)
            if self._turns_within(talker, *voice_span(chunk, self._taps)):
                heard = across_sites(self.truth, node, chunk, partial(self._heard, talker, mic, chunk))
                samples[first - start :][:count] = heard[offset : offset + count] * self.truth.gains[node][mic]
            first += count
        return samples

    def _heard(self, talker: int, mic: int, chunk: int, site: int) -> Samples:
        heard = self._through_room(talker, mic, chunk, site) if self._simulated else np.zeros(CHUNK, np.float32)
        if (voice := self._fixed_input(talker, chunk)) is not None:
            response = self._responses(fixed_file(self.folder, None if self._simulated else talker), site, mic)
            heard += chunk_of(voice * response, self._taps)
        return heard

    def _through_room(self, talker: int, mic: int, chunk: int, site: int) -> Samples:
        emission, node = self._emission(talker, chunk), self.truth.sites[site].node
        direct = emission.direct(self.truth.mic_m(node, control_times_s(chunk, DEVICE_TAPS), mic))
        heard = direct[DEVICE_TAPS:] if self._devices is None else np.zeros(CHUNK, np.float32)
        for place, signals in emission.towards_walls.items():
            spectrum = summed(signals, self._responses(reflections_file(self.folder, talker, place), site, mic))
            if self._devices is not None:
                row = row_towards(self.truth.routes[talker].places_m[place], self.truth.sites[site])
                aligned = np.zeros(self._taps + CHUNK, np.float32)
                np.multiply(direct, emission.shares[place], out=aligned[-len(direct) :])
                spectrum *= self._device(node, mic, DIFFUSE)
                spectrum += transform(aligned, self._taps) * self._device(node, mic, row)
            heard += chunk_of(spectrum, self._taps)
        return heard

    def _emit(self, talker: int, chunk: int) -> Emission:
        return Emission(self.dry(talker, *voice_span(chunk, self._taps)), self.truth.routes[talker], chunk, self._taps)

    def _transform_fixed_input(self, talker: int, chunk: int) -> Spectra | None:
        span = chunk * CHUNK - self._taps, (chunk + 1) * CHUNK
        turns = self._turns_within(talker, *span)
        if self._simulated:
            turns = [part for turn in turns if (part := turn.amplified_part) and part.start < span[1]]
        return transform(self._spoken(turns, *span), self._taps) if turns else None

    def _load_responses(self, file: Path, site: int, mic: int) -> Spectra:
        return transform(np.load(file, mmap_mode="r")[site, mic], self._taps)

    def _load_device(self, node: int, mic: int, row: int) -> Spectra:
        assert self._devices is not None
        return transform(self._devices[node, mic, row], self._taps)

    def _spoken(self, turns: Iterable[Turn], start: int, stop: int) -> Samples:
        samples = np.zeros(stop - start, np.float32)
        for turn in turns:
            first, last, shift = max(start, turn.start), min(stop, turn.stop), turn.speech_start - turn.start
            samples[first - start : last - start] = self._speech[turn.talker][first + shift : last + shift]
        return samples

    def _turns_within(self, talker: int, start: int, stop: int) -> list[Turn]:
        turns = self._turns[talker]
        first = bisect_right(turns, start, key=lambda turn: turn.stop)
        return turns[first : bisect_left(turns, stop, key=lambda turn: turn.start)]
