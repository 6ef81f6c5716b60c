"""Finds where each recording dropped samples, or made some up, from the sound alone."""

from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial
from itertools import chain
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import RATE_HZ, Spectra
from micmesh.dsp.sync.slips import SlipFinder, batches, whitened
from micmesh.offline.alignment import Alignment
from micmesh.offline.recording import Recording
from micmesh.offline.threads import pool


class Slip(NamedTuple):
    position: int  # in the recording, to within a second or so
    missing: int  # samples; negative if the device made some up


def find_slips(recordings: Sequence[Recording], alignment: Alignment) -> list[list[Slip]]:
    """For each recording, in order."""
    with pool() as threads:
        return _find(recordings, alignment, threads)


def _find(recordings: Sequence[Recording], alignment: Alignment, threads: Executor) -> list[list[Slip]]:
    finder = SlipFinder(threads.map)
    slips: list[list[Slip]] = [[] for _ in recordings]
    spans = {
        device: (alignment.common(device, it.spans[0].start), alignment.common(device, it.spans[-1].stop) - RATE_HZ)
        for device, it in enumerate(recordings)
        if it.spans and any(device in pair for pair in alignment.pairs)
    }
    edges = [round(edge) for span in spans.values() for edge in span]
    for start in range(min(edges, default=0), max(edges, default=0), RATE_HZ):
        present = [it for it, (first, last) in spans.items() if first <= start <= last]
        shifts = {device: sum(slip.missing for slip in slips[device]) for device in present}
        starts = batches([(device, start - shift) for device, shift in shifts.items()])
        spectra = dict(zip(present, chain(*threads.map(partial(_phases, recordings, alignment), starts)), strict=True))
        for device, lag in finder.push(spectra, alignment.pairs, start).items():
            _note(slips[device], Slip(round(alignment.position(device, lag.since - shifts[device])), -lag.late))
    return slips


def _note(slips: list[Slip], slip: Slip) -> None:
    """One that undoes the last shows that to have been a mistake."""
    if slips and abs(slips[-1].missing + slip.missing) < 32:
        slips.pop()
    else:
        slips.append(slip)


def _phases(recordings: Sequence[Recording], alignment: Alignment, starts: Sequence[tuple[int, int]]) -> Spectra:
    """Of a second of some devices, each from its own start."""
    return whitened(np.array([alignment.read(recordings, device, start, RATE_HZ) for device, start in starts]))
