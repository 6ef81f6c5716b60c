"""Makes a programme of the pieces on a timeline: puts them in step, mends their slips, and takes out what is twice."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from micmesh.dsp.primitives.units import RATE_HZ, Samples
from micmesh.offline.alignment import Advance, Alignment, align, leading_tracks
from micmesh.offline.following import course_of, unsteady
from micmesh.offline.programme import Programme
from micmesh.offline.recording import Recording
from micmesh.offline.redundancy import coded_copies, redundant
from micmesh.offline.slips import Slip, find_slips
from micmesh.offline.takes import HOP, Piece

_LEAST_JUDGED, _MOST_JUDGED = 5 * RATE_HZ, 30 * RATE_HZ  # of sound, for mixes and copies
_UNSURE = 5 * RATE_HZ  # on either side of a slip, where the timeline may be between its two offsets
_UNSEEN = RATE_HZ // 8  # a longer slip is a mistake, unless the timeline shows it too
_TRIED = 20  # parts of a long stretch, of which the liveliest is judged


@dataclass
class Clip:
    """One track of one piece."""

    piece: Piece
    channel: int
    recording: Recording  # with only the spans that are to be played
    is_redundant: bool = False  # in some of its length, or all
    original: "Clip | None" = None  # of which it is then a copy. Without one, it is a mix.


def in_step_and_mended(pieces: Sequence[Piece], advance: Advance) -> tuple[list[Piece], Alignment]:
    """A piece is cut where it seems to have slipped. If that was a mistake, its parts come to lie end to end again."""
    alignment = align(pieces, lambda share: advance(share / 2))
    if followed := unsteady(pieces, alignment.pairs):
        alignment = align(pieces, lambda _: None, followed)
    if any(slips := find_slips(leading_tracks(pieces), alignment)):
        parts = [(row, part) for row, piece in enumerate(pieces) for part in _cut(piece, slips[row])]
        pieces, followed = [part for _, part in parts], {new for new, (row, _) in enumerate(parts) if row in followed}
        alignment = align(pieces, lambda _: None, followed)
    for row in sorted(followed):
        steady = [it for it in range(len(pieces)) if it not in followed or it in alignment.courses]
        if course := course_of(row, pieces, alignment, steady):
            alignment = replace(alignment, courses={**alignment.courses, row: course})
    advance(1 / 2)
    return [*pieces], alignment


def _cut(piece: Piece, slips: Sequence[Slip]) -> Iterator[Piece]:
    """The timeline may have followed a short slip or not, so the rest takes its place from the part before."""
    for position, missing in slips:
        before, after = (piece.time(position + it) - it for it in (-_UNSURE, _UNSURE))
        if piece.first + RATE_HZ <= position <= piece.stop - RATE_HZ and abs(before + missing - after) < _UNSEEN:
            yield replace(piece, stop=position)
            offsets = np.interp(np.maximum(piece.marks, position + _UNSURE), piece.marks, piece.offsets)
            piece = replace(piece, first=position, offsets=offsets + before + missing - after)
    yield piece


def assemble(pieces: Sequence[Piece], advance: Advance) -> tuple[list[Clip], Alignment]:
    """The alignment has a row for each clip. Of two copies, the one that comes first among the pieces is kept."""
    pieces, alignment = in_step_and_mended(pieces, advance)
    rows = [row for row, piece in enumerate(pieces) for _ in piece.take.tracks]
    clips = [Clip(piece, channel, piece.track(channel)) for piece in pieces for channel in piece.take.tracks]
    courses = {new: alignment.courses[row] for new, row in enumerate(rows) if row in alignment.courses}
    alignment = Alignment(alignment.knots, alignment.positions[rows], courses=courses)
    for rows in _by_microphone(clips):
        for before, after in pairwise(rows):
            ends = alignment.position(after, alignment.common(before, clips[before].piece.stop))
            clips[after].recording = clips[after].recording.without(0, max(round(ends), 0))
    _take_out_the_redundant(clips, alignment)
    return clips, alignment


def programme_of(clips: Sequence[Clip], alignment: Alignment) -> Programme:
    """With a recording for each clip."""
    microphones = [[row for row in rows if clips[row].recording.spans] for rows in _by_microphone(clips)]
    recordings = [clip.recording for clip in clips]
    for rows in filter(None, microphones):  # a jump in its gain would change all that was learned of a microphone
        gain = max((recordings[row] for row in rows), key=len).gain
        for row in rows:
            recordings[row] = replace(recordings[row], gain=gain)
    return Programme(recordings, alignment, [*filter(None, microphones)])


def _by_microphone(clips: Sequence[Clip]) -> list[list[int]]:
    rows: dict[tuple[int, int], list[int]] = {}
    for row in sorted(range(len(clips)), key=lambda row: clips[row].piece.begins):
        rows.setdefault(clips[row].piece.microphone(clips[row].channel), []).append(row)
    return [rows[microphone] for microphone in sorted(rows)]


def _take_out_the_redundant(clips: Sequence[Clip], alignment: Alignment) -> None:
    """Each stretch with the same clips is judged by itself, since a copy or a mix may outlast what it was made of.

    One that is too short to judge goes with both its neighbours.
    """
    spans = [[alignment.common(row, at) for at in (it.piece.first, it.piece.stop)] for row, it in enumerate(clips)]
    edges = sorted({edge for span in spans for edge in span})
    stretches = [(first, stop) for first, stop in pairwise(edges) if stop - first >= _LEAST_JUDGED]
    recordings, margins = [clip.recording for clip in clips], [edges[0], *np.ravel(stretches), edges[-1]]

    def liveliest(rows: Sequence[int], first: float, stop: float) -> list[Samples]:
        count = int(min(stop - first, _MOST_JUDGED))
        starts = np.linspace(first, stop - count, min(int((stop - first) // count), _TRIED))
        frames = [int(alignment.position(rows[0], start)) // HOP for start in starts]
        start = starts[np.argmax([clips[rows[0]].piece.take.onsets(at, at + count // HOP).std() for at in frames])]
        return [alignment.read(recordings, row, start, count) for row in rows]

    for number, (first, stop) in enumerate(stretches):
        rows = [row for row, span in enumerate(spans) if span[0] <= first and stop <= span[1]]
        if len({clips[row].piece for row in rows}) < 2:
            continue
        found = redundant(sounds := liveliest(rows, first, stop))
        left = [index for index in range(len(rows)) if index not in found]
        for copy, original in coded_copies([sounds[it] for it in left]).items():
            pair = rows[left[original]], rows[left[copy]]
            # A few seconds of one talker in a dry room can make two microphones look alike.
            if coded_copies(liveliest(pair, max(spans[it][0] for it in pair), min(spans[it][1] for it in pair))):
                found[left[copy]] = left[original]
        for index, source in found.items():
            clip, ends = clips[rows[index]], (margins[2 * number], margins[2 * number + 3])
            clip.is_redundant, clip.original = True, None if source is None else clips[rows[source]]
            clip.recording = clip.recording.without(*(round(alignment.position(rows[index], it)) for it in ends))
