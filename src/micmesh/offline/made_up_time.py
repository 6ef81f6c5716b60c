"""Takes out of a timeline the time that a recorder made up, by writing a buffer again or by writing silence.

Where one take has more time than another, either the other paused or the one made time up. It was a pause if that time
holds new sound. Silence proves less than a repeat does, so it is taken out only if most devices lack it.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy import signal

from micmesh.dsp.primitives.units import RATE_HZ, Floats
from micmesh.offline.takes import Piece, Take
from micmesh.offline.tape import padded

_LONGEST = 60 * RATE_HZ  # all lengths here are in samples
_UNSURE_LENGTH = RATE_HZ // 16  # to which a timeline knows a gap's length
_UNSURE_PLACE = 3 * RATE_HZ  # and its place
_SHORTEST_BUFFER = RATE_HZ // 50
_TRIED_BUFFERS = 3
_REPEAT_ERROR = 0.1  # the share of two stretches' energy that is in their difference
_GLANCE, _GLANCE_ERROR = RATE_HZ // 8, 0.3  # the same, in so short a stretch
_SILENCE = 0.01  # of the power of the recording's quieter moments


class _Gap(NamedTuple):
    """Time that lies between two pieces of a take."""

    begins: float
    ends: float

    @property
    def length(self) -> int:
        return round(self.ends - self.begins)

    @property
    def reach(self) -> tuple[float, float]:
        """The time in which made-up sound, and what it repeats, may lie."""
        return self.begins - self.length - _UNSURE_PLACE, self.ends + self.length + _UNSURE_PLACE

    def is_like(self, other: "_Gap") -> bool:
        return abs(other.length - self.length) < _UNSURE_LENGTH and self.reach[0] < other.begins < self.reach[1]


def without_made_up_time(pieces: list[Piece]) -> list[Piece]:
    """Returns the pieces of one timeline, less all made-up time."""
    for before, after in _pauses(pieces):
        gap = _Gap(before.ends, after.begins)
        if made_up := _made_up_in(gap, pieces):
            return without_made_up_time(_closed(gap, made_up, pieces))
    return pieces


def _pauses(pieces: Sequence[Piece]) -> Iterator[tuple[Piece, Piece]]:
    """Yields the pieces on either side of each time that a take lacks."""
    for take in dict.fromkeys(piece.take for piece in pieces):
        own = sorted((piece for piece in pieces if piece.take is take), key=lambda piece: piece.first)
        for before, after in pairwise(own):
            missing = (after.begins - before.ends) - (after.first - before.stop)
            if _UNSURE_LENGTH < missing < _LONGEST:
                yield before, replace(after, first=before.stop)


def _made_up_in(gap: _Gap, pieces: Sequence[Piece]) -> dict[Piece, range]:
    """Returns what each piece that has the gap's time made up, or nothing if any of them has new sound there."""
    lacking: set[Take] = {one.take for one, other in _pauses(pieces) if gap.is_like(_Gap(one.ends, other.begins))}
    having = [
        piece for piece in pieces if piece.take not in lacking and piece.begins < gap.begins < gap.ends < piece.ends
    ]
    made_up = {}
    for piece in having:
        first, stop = (round(piece.position(time)) for time in gap.reach)
        first, stop = max(first, piece.first), min(stop, piece.stop)
        steps = np.diff(padded(piece.take.typical_track.samples, first, stop).astype(float))
        found = _repeat_in(steps, gap.length)
        if not found and len(lacking) > len(having):
            found = _silence_in(steps, gap.length)
        if not found:
            return {}
        made_up[piece] = range(first + found.start, first + found.stop)
    return made_up


def _repeat_in(steps: Floats, length: int) -> range | None:
    """Returns a stretch of about that length that only repeats the buffer before it, once or several times."""
    signs = np.sign(steps)  # so that a soft stretch counts as much as a loud one
    likeness = signal.correlate(signs, signs)[len(signs) - 1 :][: length + _UNSURE_LENGTH]
    likeness[:_SHORTEST_BUFFER] = 0
    for buffer in np.argsort(likeness)[::-1][:_TRIED_BUFFERS].tolist():
        whole = max(round(length / max(buffer, 1)), 1) * buffer
        if abs(whole - length) > _UNSURE_LENGTH or not 0 < whole <= len(steps) - buffer:
            continue
        earlier, later = steps[:-buffer], steps[buffer:]
        energies = _sums(earlier**2 + later**2, whole)
        errors = _sums((later - earlier) ** 2, whole) / (energies + 1e-30)
        errors[energies <= 1e-9 * energies.max()] = 1  # silence repeats nothing
        if errors.min() < _REPEAT_ERROR:
            first = buffer + int(errors.argmin())
            is_the_rooms_own = _repeated_length(earlier, later) > whole + 2 * _GLANCE
            return None if is_the_rooms_own else range(first, first + whole)
    return None


def _repeated_length(earlier: Floats, later: Floats) -> int:
    """Returns how much of the later sound is like the earlier. Looped music or a buzz repeats for longer than a gap."""
    energies = _sums(earlier**2 + later**2, _GLANCE)
    is_alike = _sums((later - earlier) ** 2, _GLANCE) < _GLANCE_ERROR * energies
    return int(np.count_nonzero(is_alike & (energies > 1e-9 * energies.max())))


def _silence_in(steps: Floats, length: int) -> range | None:
    """Returns a stretch of that length that is far below the recording's own noise."""
    sure = max(length - _UNSURE_LENGTH, _SHORTEST_BUFFER)
    powers = _sums(steps**2, sure) / sure
    first = int(powers.argmin())
    rest = np.delete(steps, slice(max(first - _UNSURE_LENGTH, 0), first + length + _UNSURE_LENGTH))
    if len(rest) < RATE_HZ:
        return None
    noise = np.quantile(_sums(rest**2, _SHORTEST_BUFFER), 0.1) / _SHORTEST_BUFFER
    return range(first, first + length) if powers[first] < _SILENCE * noise else None


def _sums(values: Floats, count: int) -> Floats:
    """Returns the sum of each run of so many."""
    totals = np.append(0, np.cumsum(values))
    return np.asarray(totals[count:] - totals[:-count])


def _closed(gap: _Gap, made_up: dict[Piece, range], pieces: Sequence[Piece]) -> list[Piece]:
    """Returns the pieces without what was made up, and with all that follows moved up."""
    joined = {one: other for one, other in _pauses(pieces) if gap.is_like(_Gap(one.ends, other.begins))}
    closed: list[Piece] = []
    joined_tails = {(tail.take, tail.stop) for tail in joined.values()}
    for piece in pieces:
        if stretch := made_up.get(piece):
            closed += replace(piece, stop=stretch.start), replace(piece, first=stretch.stop).later(-gap.length)
        elif tail := joined.get(piece):
            marks = np.append(piece.marks, tail.marks)
            offsets = np.append(piece.offsets, tail.offsets - gap.length)
            closed.append(replace(piece, stop=tail.stop, marks=np.sort(marks), offsets=offsets[np.argsort(marks)]))
        elif (piece.take, piece.stop) not in joined_tails:
            closed.append(piece.later(-gap.length) if piece.begins > gap.begins else piece)
    return [piece for piece in closed if piece.first < piece.stop]
