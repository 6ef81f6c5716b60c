"""Sets of sequence numbers, held as runs: ranges that are in order and do not touch."""

from collections.abc import Iterable, Iterator
from itertools import groupby


def runs_of(seqs: Iterable[int]) -> Iterator[range]:
    for _, consecutive in groupby(enumerate(sorted(seqs)), lambda pair: pair[1] - pair[0]):
        pairs = list(consecutive)
        yield range(pairs[0][1], pairs[-1][1] + 1)


def joined(ranges: Iterable[range]) -> list[range]:
    runs: list[range] = []
    for it in sorted(ranges, key=lambda it: it.start):
        if runs and it.start <= runs[-1].stop:
            runs[-1] = range(runs[-1].start, max(runs[-1].stop, it.stop))
        else:
            runs.append(it)
    return runs


def with_run(runs: list[range], seqs: range) -> list[range]:
    """Nearly always, it only lengthens the last."""
    if runs and runs[-1].stop == seqs.start < seqs.stop:
        return [*runs[:-1], range(runs[-1].start, seqs.stop)]
    return joined([*runs, seqs])


def without(seqs: range, runs: Iterable[range]) -> list[range]:
    rest, start = [], seqs.start
    for run in runs:
        rest.append(range(start, min(run.start, seqs.stop)))
        start = max(start, run.stop)
    return [it for it in (*rest, range(start, seqs.stop)) if it]
