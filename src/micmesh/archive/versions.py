"""Tells which of the copies that share a name may go.

Erasing keeps a segment's name, but a stolen gateway can store anything under any name. So neither a name nor a label
proves that one copy stands for another. A copy may go only if it is what erasing would make of one that stays.
"""

import hashlib
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from micmesh.archive.segment import Contents, Judge, Segment
from micmesh.events import Gap
from micmesh.orders.spans import ALWAYS
from micmesh.orders.verdict import Verdict

_NAME_BYTES = 12


def fullest(copies: Iterable[Segment]) -> Segment:
    """Returns the copy that keeps the name. Everybody who has the same copies picks the same."""
    return max(copies, key=lambda copy: (copy.label.frames, copy.body))


def includes(kept: Segment, other: Segment) -> bool:
    """Returns whether the other copy is the kept one, or that with some frames erased."""
    if kept.body == other.body and kept.label.unstamped == other.label.unstamped:
        return True
    if not (_has_a_true_label(kept) and _has_a_true_label(other)):
        return False
    census = _Census()
    other.erased(census)
    erased = kept.erased(_Keeping(census.frames))
    return erased.label.unstamped == other.label.unstamped and _comparable(erased) == _comparable(other)


def renamed(copy: Segment) -> Segment:
    """Returns a copy that differs from its namesakes as a segment of its own."""
    name = hashlib.blake2b(copy.label.name + copy.body, digest_size=_NAME_BYTES).digest()
    return _relabelled(copy, name).stored(copy.label.stored_at)


def distinct(copies: Iterable[Segment], erasures: Judge) -> dict[bytes, Segment]:
    """Returns one segment for each name. Together they have all that those copies have, but for what is gone."""
    found = dict[bytes, Segment]()
    unplaced = list(copies)
    while unplaced:
        copy = unplaced.pop()
        namesake = found.setdefault(copy.label.name, copy)
        if namesake.body != copy.body or namesake.label.unstamped != copy.label.unstamped:
            both = namesake.erased(erasures), copy.erased(erasures)
            kept = found[copy.label.name] = fullest(both)
            unplaced += (renamed(rival) for rival in both if not includes(kept, rival))
    return found


class _Census:
    """A judge that erases nothing, and notes each frame of which it is asked."""

    def __init__(self) -> None:
        self.frames: set[tuple[str, float]] = set()

    def of(self, stream: str, captured_at: float) -> Verdict | None:
        self.frames.add((stream, captured_at))
        return None

    def gone(self, stream: str, first: float, last: float) -> Sequence[object]:
        return [ALWAYS]


class _Keeping(_Census):
    """A judge that erases all but those frames."""

    def __init__(self, frames: set[tuple[str, float]]) -> None:
        self.frames = frames

    def of(self, stream: str, captured_at: float) -> Verdict | None:
        return None if (stream, captured_at) in self.frames else Verdict("gone")


def _relabelled(copy: Segment, name: bytes) -> Segment:
    return Segment.of(copy.without_sound(), (copy.label.earliest, copy.label.latest), name)


def _has_a_true_label(copy: Segment) -> bool:
    return _relabelled(copy, copy.label.name).label.unstamped == copy.label.unstamped


def _comparable(copy: Segment) -> Contents:
    """Returns its contents without the reasons for its gaps, on which two erasers may differ."""
    contents = copy.without_sound()
    records = [(at, replace(it, why="deleted") if isinstance(it, Gap) else it) for at, it in contents.records]
    return replace(contents, records=tuple(records))
