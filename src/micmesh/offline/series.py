"""Finds the short files that a device made one straight after another. Names suggest them, and the sound decides."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.offline.files import Form

# What may count the files of a series: the last number of a name, the one before, and so on; or all, as in a date.
COUNTERS = [*(re.compile(rf"(?<!\d)\d+(?=(\D+\d+){{{it}}}\D*$)") for it in range(3)), re.compile(r"\d+(?!.*/)")]
_SHORT = 15 * RATE_HZ  # a longer file has enough sound to be put in step by itself
_UNSURE = RATE_HZ // 8  # of a place on a timeline
_BESIDE = 2 * RATE_HZ  # of a seam, on either side, must match


@dataclass(frozen=True)
class Part:
    """A file with one stream, or several that have been joined."""

    name: str
    paths: tuple[Path, ...]
    form: Form
    length: int


class Place(NamedTuple):
    timeline: int
    begins: float
    ends: float


def suggested(parts: Sequence[Part], counter: re.Pattern[str], places: Mapping[str, Place]) -> list[list[Part]]:
    """`places` has the parts that share sound with another, by name."""

    def may_adjoin(one: Part, other: Part) -> bool:
        before, after = places.get(one.name), places.get(other.name)
        if before and after and before.timeline == after.timeline and abs(after.begins - before.ends) > _UNSURE:
            return False
        short = [it for it in (one, other) if it.length < _SHORT * len(it.paths)]
        return len(short) == 2 or any(it.name not in places for it in short)

    alike = defaultdict[tuple[str, Form], list[Part]](list)
    for part in parts:
        alike[counter.sub("", part.name.removesuffix(part.paths[0].suffix)), part.form].append(part)
    return [series for its in alike.values() for series in _chains(its, may_adjoin)]


def confirmed(series: Sequence[Part], unbroken: Sequence[range]) -> Iterator[list[Part]]:
    """`unbroken` are the stretches of the joined sound that match other recordings with no time missing."""
    seams = dict(zip(series, accumulate(it.length for it in series), strict=True))

    def adjoins(one: Part, other: Part) -> bool:
        first, last = seams[one] - min(one.length // 2, _BESIDE), seams[one] + min(other.length // 2, _BESIDE)
        return any(first in it and last in it for it in unbroken)

    return _chains(series, adjoins)


def _chains(parts: Sequence[Part], adjoins: Callable[[Part, Part], bool]) -> Iterator[list[Part]]:
    cuts = [index for index, pair in enumerate(pairwise(parts), 1) if not adjoins(*pair)]
    return ([*parts[first:stop]] for first, stop in pairwise([0, *cuts, len(parts)]) if stop - first > 1)
