"""Stretches with too few microphones to tell talkers apart by place, as when one device was started long before."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from micmesh.dsp.identity.segments import Segment, Segmenter
from micmesh.dsp.primitives.units import BLOCK, Floats, Samples
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.offline.programme import Programme, Voice
from micmesh.offline.tape import Allocate

_CHUNK = 256 * BLOCK
_LEARNED_SEGMENTS = 60  # of half a second
_LOUD_SHARE = 0.1  # of a talker's mean power: a frame with less is a pause, or what is left of the others
_CHANGE = 2.0  # the log odds against a change of talker from one segment to the next
_LATE = 4 * BLOCK  # a segment's voiceprint is of its own sound and of as much before it
_DOUBT = 8 * BLOCK  # a change of talker is known only to a segment, so the one before keeps that much more
_FADE = np.linspace(0, 1, BLOCK // 4, dtype=np.float32)


def unseparated(programme: Programme, stretches: Sequence[range], allocate: Allocate) -> Voice:
    """A bare microphone in those stretches, and silence between them."""
    voice = Voice(allocate(len(programme.span)))
    for first, stop in (chunk for stretch in stretches for chunk in _chunks(stretch)):
        voice.samples[first:stop] = programme.raw(first, stop - first)
    return voice


def share_out_by_voice(programme: Programme, voices: Sequence[Voice]) -> None:
    """Gives what one microphone heard alone to whoever it sounds like. The stages give it all to one talker."""
    if not (stretches := programme.stretches(1)) or len(voices) < 2:
        return
    for first, stop in (chunk for stretch in stretches for chunk in _chunks(stretch)):
        for voice in voices:
            voice.samples[first:stop] = np.zeros(stop - first, np.float32)
    voiceprints = [_voiceprint(voice) for voice in voices]
    for stretch in stretches:
        sounds = (programme.raw(first, stop - first) for first, stop in _chunks(stretch))
        starts, scores = [], []
        for segment in _segments(sounds, 0):
            starts.append(stretch.start + max(segment.first_slot * BLOCK - _LATE, 0))
            scores.append([float(it.log_likelihood_ratio(segment.voiceprint)) for it in voiceprints])
        path = likeliest_path(np.array(scores), np.full(len(scores), _CHANGE))
        changes = np.flatnonzero(np.diff(path, prepend=-1)).tolist()
        edges = [*(starts[change] for change in changes), stretch.stop]
        for change, first, stop in zip(changes, edges, edges[1:], strict=False):
            _copy(programme, range(first, min(stop + _DOUBT, stretch.stop)), voices[path[change]])


def _chunks(stretch: range) -> Iterator[tuple[int, int]]:
    return ((first, min(first + _CHUNK, stretch.stop)) for first in stretch[::_CHUNK])


def _segments(chunks: Iterable[Samples], least_power: float) -> Iterator[Segment]:
    segmenter = Segmenter(trained_net())
    frames = (frame for chunk in chunks for frame in chunk[: len(chunk) // BLOCK * BLOCK].reshape(-1, BLOCK))
    for slot, frame in enumerate(frames):
        segmenter.push(slot, frame, float(frame @ frame > least_power * BLOCK))
        while segmenter.has_work:
            if segment := segmenter.take():
                yield segment


def _voiceprint(voice: Voice) -> Voiceprint:
    energy, count = np.sum([(chunk @ chunk, np.count_nonzero(chunk)) for chunk in voice.chunks()], axis=0)
    segments = _segments(voice.chunks(), _LOUD_SHARE * energy / max(count, 1))
    return sum((it.voiceprint for _, it in zip(range(_LEARNED_SEGMENTS), segments, strict=False)), Voiceprint())


def likeliest_path(scores: Floats, changes: Floats) -> list[int]:
    """By Viterbi's algorithm, from log-likelihoods, (segment, talker), and the log odds against a change after each."""
    totals = scores.copy()
    for row in range(1, len(totals)):
        totals[row] += np.maximum(totals[row - 1], totals[row - 1].max() - changes[row - 1])
    path: list[int] = []
    for row, change in zip(totals[::-1], changes[::-1], strict=True):
        path.append(path[-1] if path and row[path[-1]] >= row.max() - change else int(row.argmax()))
    return path[::-1]


def _copy(programme: Programme, turn: range, voice: Voice) -> None:
    for first, stop in _chunks(turn):
        inside = np.minimum(np.arange(first, stop) - turn.start, turn.stop - 1 - np.arange(first, stop))
        voice.samples[first:stop] = programme.raw(first, stop - first) * _FADE[np.minimum(inside, len(_FADE) - 1)]
