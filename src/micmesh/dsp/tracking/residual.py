"""What is left of a window's phases as sources are taken out of them: the detector's arithmetic, by native loops.

A cell is one slot of one of `CELLS` runs of bins. residual_reference.py has the equations.
"""

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, Floats, Spectra
from micmesh.dsp.tracking import _residual
from micmesh.dsp.tracking.levels import Window
from micmesh.dsp.tracking.precursor import Leads, overlaps
from micmesh.dsp.tracking.sketch import BAND_OF_BIN, BINS
from micmesh.dsp.tracking.tdoa import TdoaVector, packed

CELLS = 8
CHANCE_PATH = 3.8  # standard deviations, which a node's best lag seldom reaches by chance


class Residual:
    def __init__(self, window: Window, without: int | None = None) -> None:
        """`without` is a node whose phases are left out."""
        slots, self._nodes = window.sketched.peaks_db.shape
        self._present = packed(np.isfinite(window.sketched.peaks_db).T)
        if without is not None:
            self._present[without] = 0
        self._phasors = np.empty((BINS // CELLS, self._nodes, slots, 2, CELLS), np.float32)
        self._bin_weights = np.empty((BINS // CELLS, self._nodes, slots, CELLS), np.float32)
        self._weights = np.empty((self._nodes, slots, CELLS), np.float32)
        self._audible = np.empty((slots, CELLS), np.float32)
        given = window.sketched.phases, window.weights(), BAND_OF_BIN
        _residual.load(self._phasors, self._present, *given, self._bin_weights, self._weights, self._audible)

    def beam_levels(self, hints: Floats) -> Floats:
        """How far above chance the beam of each of some packed paths is, in standard deviations."""
        levels = np.empty(len(hints), np.float32)
        _residual.beam_levels(self._phasors, self._present, self._audible, hints, levels)
        return levels

    def refine(self, guess: TdoaVector, rounds: int) -> tuple[TdoaVector, Floats] | None:
        """The paths that a guess leads to and their heights, unless under two are left."""
        paths, heights = packed(guess), np.empty(self._nodes, np.float32)
        is_found = _residual.refine(self._phasors, self._present, self._weights, paths, heights, rounds)
        return (TdoaVector(paths[0], paths[1]), heights) if is_found else None

    def take_out(self, paths: TdoaVector) -> tuple[Floats, Spectra]:
        """Whitens a source out of the nodes that hear it. Returns its shares and its beam, as in a `Detection`."""
        slots = len(self._audible)
        shares, beam = np.empty((CELLS, slots), np.float32), np.empty((BINS, slots), np.complex64)
        _residual.take_out(self._phasors, self._present, self._audible, packed(paths), shares, beam)
        return shares, beam

    def leads(self, beam: Spectra, source: TdoaVector, is_weighted: bool) -> Leads:
        """Of a source that has been taken out, and whose signal is `beam`."""
        leads = Leads(np.empty((self._nodes, BLOCK), np.float32), *np.empty((2, self._nodes), np.float32))
        _residual.leads(self._phasors, self._present, self._bin_weights, beam, overlaps(source), *leads, is_weighted)
        return leads

    def pair_peaks(self) -> tuple[Floats, Floats]:
        """For all pairs (node, node): the signed height of their best delay, in standard deviations, and that delay."""
        heights, lags = np.empty((2, self._nodes, self._nodes), np.float32)
        _residual.pair_peaks(self._phasors, self._bin_weights, heights, lags)
        return heights, lags
