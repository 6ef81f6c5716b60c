"""What is left of a window's phases as sources are taken out of them: the detector's arithmetic, by native loops.

A cell is one slot of one of `CELLS` runs of bins. residual_reference.py has the equations.
"""

import numpy as np

from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.levels import Window
from micmesh.dsp.tracking.precursor import Leads
from micmesh.dsp.tracking.sketch import BAND_OF_BIN
from micmesh.dsp.tracking.tdoa import TdoaVector, packed

_residual = Kernels("tracking._residual")

CELLS = 8
CHANCE_PATH = 3.8  # standard deviations, which a node's best lag seldom reaches by chance


class Residual:
    def __init__(self, window: Window, without: int | None = None) -> None:
        """`without` is a node whose phases are left out."""
        self._present = packed(np.isfinite(window.sketched.peaks_db).T)[..., None].repeat(CELLS, axis=2)
        if without is not None:
            self._present[without] = 0
        given = window.sketched.phases.view(np.int8), self._present, window.weights(), BAND_OF_BIN
        self._phasors, self._bin_weights, self._weights, self._audible = _residual.unpack(*given)

    def beam_levels(self, hints: Floats) -> Floats:
        """How far above chance the beam of each of some packed paths is, in standard deviations."""
        return np.asarray(_residual.beam_levels(self._phasors, self._present, self._audible, hints))

    def refine(self, guess: TdoaVector, rounds: int) -> tuple[TdoaVector, Floats] | None:
        """The paths that a guess leads to and their heights, unless under two are left."""
        paths = packed(guess)
        heights, is_found = _residual.refine(self._phasors, self._present, self._weights, paths, rounds)
        return (TdoaVector(paths[0], paths[1]), heights) if is_found else None

    def take_out(self, paths: TdoaVector) -> tuple[Floats, Spectra]:
        """Whitens a source out of the nodes that hear it. Returns its shares and its beam, as in a `Detection`."""
        shares, beam = _residual.take_out(self._phasors, self._present, self._audible, packed(paths))
        return shares, beam

    def leads(self, beam: Spectra, source: TdoaVector, is_weighted: bool) -> Leads:
        """Of a source that has been taken out, and whose signal is `beam`."""
        window = self._phasors, self._present, self._bin_weights
        return Leads(*_residual.leads(*window, beam, packed(source), is_weighted))

    def pair_peaks(self) -> tuple[Floats, Floats]:
        """For all pairs (node, node): the signed height of their best delay, in standard deviations, and that delay."""
        heights, lags = _residual.pair_peaks(self._phasors, self._bin_weights)
        return heights, lags
