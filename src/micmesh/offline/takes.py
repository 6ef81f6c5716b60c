"""A take is the tracks that one clock recorded in one go. It is known by how its loudness changes."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Self

import numpy as np
from scipy.ndimage import uniform_filter1d

from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples
from micmesh.offline.recording import Recording, stft
from micmesh.offline.tape import Allocate, Sound, in_memory, padded

HOP = 128  # samples from one frame of loudness to the next
_EDGES = (2, 6, 10, 16, 26, 42, 66)  # of the bands, in bins of 62.5 Hz
BANDS = len(_EDGES) - 1
_TRANSFORMED_FRAMES = 256  # at a time, since each thread keeps the most memory that it has used
_CHUNK_FRAMES = 60 * RATE_HZ // HOP
_TREND_FRAMES = 40
_MOST_ONSET = 3.0  # in nepers of power, so that a click or an edit does not outweigh seconds of speech
_LEAST_PART = 2 * RATE_HZ
_GLANCE_FRAMES = 32
_STEADY_DB, _LEAST_GLANCES = 5, 4  # noise stays this near its floor, in all but so many glances


@dataclass(frozen=True, eq=False)
class Take:
    tracks: Mapping[int, Recording]  # by channel
    typicality: Mapping[int, float]  # by channel: how like the others it sounds
    _onsets: Sound

    @classmethod
    def of(cls, tracks: Mapping[int, Recording], allocate: Allocate = in_memory) -> Self:
        onsets, first = allocate(len(next(iter(tracks.values()))) // HOP * BANDS), 0
        typicality = np.zeros(len(tracks))
        for powers in zip(*map(_powers, tracks.values()), strict=True):
            each = np.array([_onsets(it).ravel() for it in powers])
            onsets[first : first + each.shape[1]] = mean = each.mean(axis=0)
            typicality += each @ mean / (np.linalg.norm(each, axis=1) + 1e-9)
            first += each.shape[1]
        return cls(tracks, dict(zip(tracks, typicality.tolist(), strict=True)), onsets)

    def __len__(self) -> int:
        return len(next(iter(self.tracks.values())))

    @property
    def typical_track(self) -> Recording:
        return self.tracks[max(self.typicality, key=self.typicality.__getitem__)]

    def onsets(self, first: int, stop: int) -> Floats:
        """(frame, band): the quick changes of loudness, and zeros beyond its ends."""
        return padded(self._onsets, first * BANDS, stop * BANDS).reshape(-1, BANDS)


@dataclass(frozen=True, eq=False)
class Piece:
    """A part of a take in which no time is missing, and where it lies on a timeline, to some 20 ms. All in samples."""

    take: Take
    first: int
    stop: int
    marks: Floats  # positions in the take
    offsets: Floats  # at each: the timeline's time, less that position
    device: int = 0  # pieces of one device never overlap, and have the same microphone on the same channel
    recorder: int | None = None  # devices of one recorder have the same too: its channels need not share a clock

    @classmethod
    def whole(cls, take: Take) -> Self:
        return cls(take, 0, len(take), np.zeros(1), np.zeros(1))

    @property
    def begins(self) -> float:
        return self.time(self.first)

    @property
    def ends(self) -> float:
        return self.time(self.stop)

    def time(self, position: float) -> float:
        return position + float(np.interp(position, self.marks, self.offsets))

    def position(self, time: float) -> float:
        return time - float(np.interp(time, self.marks + self.offsets, self.offsets))

    def positions(self, times: Floats) -> Floats:
        return times - np.interp(times, self.marks + self.offsets, self.offsets)

    def microphone(self, channel: int) -> tuple[int, int]:
        """Returns a key that is the same in all pieces that have that channel's microphone."""
        return self.device if self.recorder is None else self.recorder, channel

    def track(self, channel: int) -> Recording:
        return self.take.tracks[channel].within(self.first, self.stop)

    def cut_at(self, positions: Iterable[int]) -> list[Self]:
        """Returns its parts between those of the positions that lie well inside it."""
        inside = [position for position in positions if self.first + _LEAST_PART < position < self.stop - _LEAST_PART]
        return [replace(self, first=first, stop=stop) for first, stop in pairwise([self.first, *inside, self.stop])]

    def later(self, samples: float) -> Self:
        return replace(self, offsets=self.offsets + samples)

    def onsets(self, first: int, stop: int) -> Floats:
        """As the take's, by the timeline's frames."""
        frames = np.rint(self.positions(np.arange(first, stop, dtype=float) * HOP) / HOP).astype(int)
        is_inside = (frames >= self.first // HOP) & (frames < self.stop // HOP)
        onsets: Floats = self.take.onsets(frames.min(), frames.max() + 1)[frames - frames.min()]
        return onsets * is_inside[:, None]


def is_steady(recording: Recording) -> bool:
    """Whether it has only hiss, hum or time code, as an input has with no microphone."""
    stirs = 0
    for powers in _powers(recording):
        glances = powers[: len(powers) // _GLANCE_FRAMES * _GLANCE_FRAMES].reshape(-1, _GLANCE_FRAMES, BANDS)
        if len(levels := glances.mean(axis=1)):
            floors = np.quantile(levels, 0.1, axis=0) + 1e-4 * levels.mean()
            stirs += int((levels > floors * 10 ** (_STEADY_DB / 10)).any(axis=1).sum())
        if stirs > _LEAST_GLANCES:
            return False
    return True


def _powers(recording: Recording) -> Iterator[Floats]:
    """(frame, band), a minute at a time."""
    frames = len(recording) // HOP
    for first in range(0, frames, _CHUNK_FRAMES):
        sound = padded(recording.samples, first * HOP, (min(first + _CHUNK_FRAMES, frames) + 1) * HOP)
        mean, step = sound.mean(), _TRANSFORMED_FRAMES * HOP
        parts = (sound[start : start + step + HOP] - mean for start in range(0, len(sound) - HOP, step))
        yield np.concatenate([_band_powers(it * np.float32(recording.gain)) for it in parts])


def _band_powers(sound: Samples) -> Floats:
    spectra = stft(sound, 2 * HOP)
    return np.add.reduceat(np.abs(spectra[:, : _EDGES[-1]]).astype(float) ** 2, _EDGES[:-1], axis=1)


def _onsets(powers: Floats) -> Floats:
    levels = np.log(powers + 0.1 * np.median(powers, axis=0) + 1e-10)
    onsets: Floats = levels - uniform_filter1d(levels, _TREND_FRAMES, axis=0)
    return onsets.clip(-_MOST_ONSET, _MOST_ONSET).astype(np.float32)
