"""Finds files whose header names another sampling rate than they were recorded at, by matching their sound."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

import soxr

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.offline.recording import Recording
from micmesh.offline.takes import Piece, Take
from micmesh.offline.tape import Tape
from micmesh.offline.timeline import matches

# True rates, over the stated. Recorders for video have a setting that is 0.1% off.
_RATIOS = [it**sign for it in (48 / 44.1, 1.001, 2, 48 / 32, 3, 44.1 / 16) for sign in (1, -1)]
_COMMON_HZ = {8000, 11025, 12000, 16000, 22050, 24000, 32000, 44100, 48000, 88200, 96000, 176400, 192000}
_EXCERPT = 30 * RATE_HZ


def wrong_rates(found: Sequence[Sequence[Piece]], stated_hz: Mapping[Take, int]) -> dict[Take, float]:
    """The ratios at which timelines that share no sound with the largest do match it.

    Sound cannot tell which side has the right rate. If only one would then have a common rate, that one is changed.
    Otherwise the side with more microphones is believed, or else the quicker.
    """
    main, *others = sorted(found, key=lambda its: (-round(_microphones(its)), _length(its)))
    ratios = dict[Take, float]()
    for pieces in others:
        track = next(iter(max((it.take for it in pieces), key=len).tracks.values()))
        first = max(len(track) - _EXCERPT, 0) // 2
        excerpt = track.samples[first : first + _EXCERPT]
        for ratio in _RATIOS:
            if (tried := Recording.of("", soxr.resample(excerpt, ratio, 1))) and matches(Take.of({0: tried}), main):
                ratios |= dict.fromkeys((it.take for it in pieces), ratio)
                break

    def oddities(of_main: float) -> int:
        return sum(round(rate_hz * ratios.get(it, 1) * of_main) not in _COMMON_HZ for it, rate_hz in rates_hz.items())

    rates_hz = {take: stated_hz[take] for take in (*ratios, *(it.take for it in main))}
    of_main = min([1, *(1 / it for it in ratios.values())], key=oddities)
    return {take: ratio for take in rates_hz if not math.isclose(ratio := ratios.get(take, 1) * of_main, 1)}


def sped_up(recording: Recording, ratio: float, tape: Tape) -> Recording:
    resampler = soxr.ResampleStream(ratio, 1, 1)
    for first in range(0, len(recording), _EXCERPT):
        stop = first + _EXCERPT
        tape.append(resampler.resample_chunk(recording.samples[first:stop], stop >= len(recording)))
    spans = [range(round(it.start / ratio), min(round(it.stop / ratio), len(tape))) for it in recording.spans]
    return replace(recording, samples=tape, spans=spans)


def _length(pieces: Sequence[Piece]) -> float:
    return max(it.ends for it in pieces)


def _microphones(pieces: Sequence[Piece]) -> float:
    """On average."""
    return sum((it.stop - it.first) * len(it.take.tracks) for it in pieces) / _length(pieces)
