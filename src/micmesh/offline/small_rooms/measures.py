"""What the microphones and the filter's voices hold in each frame of a programme. A frame is one block of its span."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Self, TypeAlias

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import convolve1d

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples
from micmesh.offline.programme import Programme, Voice

Mask: TypeAlias = NDArray[np.bool_]
Indices: TypeAlias = NDArray[np.intp]

CHUNK_FRAMES = 256
_SPEECH_BINS = slice(200 * BLOCK // RATE_HZ, 4000 * BLOCK // RATE_HZ)
_WINDOW = np.sin(np.pi * (np.arange(BLOCK) + 0.5) / BLOCK)
_POOLED_FRAMES = 5
_FLOOR_SHARE, _PEAK_SHARE = 0.05, 0.97  # of a microphone's frames, which are quieter than its floor and its peak
_OVER_FLOOR = 10 ** (9 / 10)
_UNDER_PEAK = 10 ** (-28 / 10)  # a suppressor's floor is so low that any rustle stands over it
_LIKE_GAINS_DB = 3.0  # a peak that is this near the others' may differ by who sits where
_TINY = 1e-30


@dataclass(frozen=True)
class Measures:
    """Powers are in the band of speech, at the level that was recorded."""

    powers: Floats  # (microphone, frame); NaN where it is away
    floors: Floats  # (microphone, 1)
    peaks: Floats  # (microphone, 1)
    voice_powers: Floats  # (voice, frame), pooled, as are the next two
    shares: Floats  # (voice, frame): about 1 if it is whole; see `_shares`
    likenesses: Floats  # (voice, frame): near 1 if a stronger voice has the same sound; see `_likenesses`

    @classmethod
    def of(cls, programme: Programme, voices: Sequence[Voice], useless: Collection[int]) -> Self:
        """The `useless` microphones are taken to be away throughout."""
        frames = len(programme.span) // BLOCK
        powers = np.zeros((len(programme.microphones), frames))
        voice_powers, shares, likenesses = np.zeros((3, len(voices), frames))
        for first in range(0, frames, CHUNK_FRAMES):
            chunk = slice(first, min(first + CHUNK_FRAMES, frames))
            start, stop = chunk.start * BLOCK, chunk.stop * BLOCK
            heard = _spectra([programme.bare(microphone, start, stop - start) for microphone in range(len(powers))])
            powers[:, chunk] = np.vecdot(heard, heard).real
            if voices:
                spectra = _spectra([voice.samples[start:stop] for voice in voices])
                voice_powers[:, chunk] = pooled(np.vecdot(spectra, spectra).real)
                shares[:, chunk] = [_shares(own, heard) for own in spectra]
                likenesses[:, chunk] = _likenesses(np.abs(spectra))
        for frame in range(frames):
            powers[[*programme.away(programme.span.start + frame * BLOCK), *useless], frame] = np.nan
        floors, peaks = np.transpose([_floor_and_peak(row) for row in powers])[..., None]
        return cls(powers, floors, peaks, voice_powers, shares, likenesses)

    @cached_property
    def is_shared(self) -> Mask:
        """By frame: whether two microphones or more record."""
        return np.asarray(np.isfinite(self.powers).sum(axis=0) >= 2)

    @cached_property
    def is_loud(self) -> Mask:
        """By frame: whether anything sounds."""
        thresholds = np.maximum(self.floors * _OVER_FLOOR, self.peaks * _UNDER_PEAK)
        return np.asarray((self.powers > thresholds).any(axis=0) & self.is_shared)

    @cached_property
    def levels_db(self) -> Floats:
        """(microphone, frame): what stands over the floor, as if all had about one gain. NaN where it is away."""
        peaks_db = 10 * np.log10(self.peaks / np.nanmedian(self.peaks))
        gains_db = peaks_db - peaks_db.clip(-_LIKE_GAINS_DB, _LIKE_GAINS_DB)
        over_floor = np.maximum(pooled(np.nan_to_num(self.powers), 3) - self.floors, self.floors / 2)
        return np.where(np.isnan(self.powers), np.nan, 10 * np.log10(over_floor) - gains_db)

    def over_floor(self, microphone: int) -> Floats:
        """Returns that microphone's pooled power in each frame, less its floor."""
        return np.asarray(pooled(np.nan_to_num(self.powers[microphone])) - self.floors[microphone])


def pooled(values: Floats, frames: int = _POOLED_FRAMES) -> Floats:
    """Returns the mean over so many frames around each. It is exactly 0 where they all are."""
    return np.asarray(convolve1d(values, np.full(frames, 1 / frames), axis=-1))


def _floor_and_peak(powers: Floats) -> Floats:
    sounding = powers[powers > 0]
    return np.quantile(sounding, [_FLOOR_SHARE, _PEAK_SHARE]) if len(sounding) else np.full(2, np.nan)


def _spectra(sounds: Sequence[Samples]) -> NDArray[np.complex128]:
    """Returns (sound, frame, bin)."""
    return np.fft.rfft(np.reshape(sounds, (len(sounds), -1, BLOCK)) * _WINDOW)[..., _SPEECH_BINS]


def _shares(own: NDArray[np.complex128], heard: NDArray[np.complex128]) -> Floats:
    """Returns, by frame, how much a voice has of its sound at the microphone that it is most like.

    Other sound there is uncorrelated with the voice, so the result does not fall when the filter takes that out.
    """
    products = np.maximum(pooled(np.vecdot(own, heard).real), _TINY)
    likest = (products**2 / (pooled(np.vecdot(heard, heard).real) + _TINY)).argmax(axis=0)
    return np.asarray(pooled(np.vecdot(own, own).real) / np.choose(likest, products))


def _likenesses(magnitudes: Floats) -> Floats:
    """Returns (voice, frame): the highest cosine of its spectrogram with that of a stronger voice.

    Two people's harmonics differ. One person's are the same in two voices, even if these are of two microphones.
    """
    products = pooled(np.einsum("afk,bfk->abf", magnitudes, magnitudes))
    powers = np.einsum("aaf->af", products)
    cosines = products / np.sqrt(powers[:, None] * powers[None] + _TINY)
    return np.asarray((cosines * (powers[None] > powers[:, None])).max(axis=1))
