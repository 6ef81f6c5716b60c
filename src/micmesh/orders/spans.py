"""Sets of time: unions of half-open spans on one clock."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import TypeAlias

Moment: TypeAlias = tuple[float, float]  # its start and its stop

ALWAYS: Moment = (-math.inf, math.inf)


class Moments:
    """Its spans are in order, and apart."""

    def __init__(self, moments: Iterable[Moment] = (), joined_within_s: float = 0) -> None:
        self.spans: list[Moment] = []
        for start, stop in sorted(it for it in moments if it[0] < it[1]):
            if self.spans and start <= self.spans[-1][1] + joined_within_s:
                self.spans[-1] = self.spans[-1][0], max(self.spans[-1][1], stop)
            else:
                self.spans.append((start, stop))

    def __iter__(self) -> Iterator[Moment]:
        return iter(self.spans)

    def __bool__(self) -> bool:
        return bool(self.spans)

    def __contains__(self, at: float) -> bool:
        index = self._first_to_end_after(at)
        return index < len(self.spans) and self.spans[index][0] <= at

    def __or__(self, others: Iterable[Moment]) -> "Moments":
        return Moments([*self.spans, *others])

    def __and__(self, others: Iterable[Moment]) -> "Moments":
        return Moments(part for start, stop in others for part in self._within(start, stop))

    def __sub__(self, others: Iterable[Moment]) -> "Moments":
        edges = [(-math.inf, -math.inf), *Moments(others), (math.inf, math.inf)]
        return self & ((one[1], other[0]) for one, other in pairwise(edges))

    def overlap(self, start: float, stop: float) -> bool:
        index = self._first_to_end_after(start)
        return index < len(self.spans) and self.spans[index][0] < stop

    def _within(self, start: float, stop: float) -> Iterator[Moment]:
        index = self._first_to_end_after(start)
        while index < len(self.spans) and (span := self.spans[index])[0] < stop:
            yield max(span[0], start), min(span[1], stop)
            index += 1

    def _first_to_end_after(self, at: float) -> int:
        return bisect_right(self.spans, at, key=lambda span: span[1])
