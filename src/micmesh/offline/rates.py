"""Finds files whose header names another sampling rate than they were recorded at, by matching their sound."""

from collections.abc import Sequence
from dataclasses import replace

import soxr

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.offline.recording import Recording
from micmesh.offline.takes import Piece, Take
from micmesh.offline.tape import Tape
from micmesh.offline.timeline import matches

_RATIOS = [it**sign for it in (48 / 44.1, 2, 48 / 32, 3, 44.1 / 16) for sign in (1, -1)]  # true rates, over the stated
_EXCERPT = 30 * RATE_HZ


def wrong_rates(found: Sequence[Sequence[Piece]]) -> dict[Take, float]:
    """The ratios at which timelines that share no sound with the largest do match it.

    Sound cannot tell which side has the right rate, so the one with more microphones is believed, or else the quicker.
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
    return ratios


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
