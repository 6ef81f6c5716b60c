"""Whether channels share one clock. A file, or an array, is no proof of that: an input may be late, drift or slip."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import RATE_HZ, Floats
from micmesh.offline.alignment import align, leading_tracks
from micmesh.offline.following import unsteady
from micmesh.offline.recording import Recording
from micmesh.offline.slips import find_slips
from micmesh.offline.takes import Piece, Take
from micmesh.offline.tape import Allocate, in_memory
from micmesh.offline.threads import for_each
from micmesh.offline.timeline import timelines

# Recordings of one length whose clocks seem to differ by less than both of these came from one sound card.
_IN_STEP_START = 0.025 * RATE_HZ
_IN_STEP_DRIFT = 3.5  # samples in all
_IN_STEP_RATE = 1e-6  # or by this, in a long recording, where restless talkers can look like a drift
_HARMLESS_LAG = 0.005 * RATE_HZ  # any more is taken out, though the travel of sound can look like it


class Matched(NamedTuple):
    """Some recordings on the timeline that has the most of them."""

    pieces: list[Piece]  # in the recordings' order. A piece's device is its recording's index.
    recordings: int  # how many were given

    @classmethod
    def of(cls, recordings: Sequence[Recording], allocate: Allocate = in_memory) -> "Matched":
        takes = [*for_each(recordings, lambda recording: Take.of({0: recording}, allocate)).values()]
        pieces = max(timelines(takes), key=lambda found: len({piece.take for piece in found}))
        numbered = (replace(piece, device=takes.index(piece.take)) for piece in pieces)
        return cls(sorted(numbered, key=lambda piece: piece.device), len(takes))

    @property
    def strays(self) -> list[int]:
        """The recordings whose sound matches none of those."""
        return sorted({*range(self.recordings)} - {piece.device for piece in self.pieces})

    def lags_on_one_clock(self) -> Floats | None:
        """Returns the samples by which each is late, or None if they do not share a clock. A stray is not late."""
        lags, devices = np.zeros(self.recordings), [piece.device for piece in self.pieces]
        if len(devices) == 1:
            return lags  # the sound says nothing of their clocks
        if len(devices) > len({*devices}):  # one of them paused
            return None
        alignment = align(self.pieces, lambda _: None)
        starts, ends = alignment.positions[:, [0, -1]].T
        least_drift = np.clip(_IN_STEP_RATE * np.mean(ends - starts), _IN_STEP_DRIFT, _IN_STEP_START)
        if np.ptp(starts) >= _IN_STEP_START or np.ptp(ends - starts) >= least_drift:
            return None
        slips = find_slips(leading_tracks(self.pieces), alignment)
        most_slipped = max(sum(abs(slip.missing) for slip in own) for own in slips)
        if most_slipped >= _HARMLESS_LAG or unsteady(self.pieces, alignment.pairs):
            return None
        if np.ptp(starts) >= _HARMLESS_LAG:
            lags[devices] = np.round(starts - starts[0])
        return lags
