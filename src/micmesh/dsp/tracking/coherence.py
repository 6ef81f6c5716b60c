"""The long-term coherence of all pairs of nodes, and the map of the room that it implies. Only people look at it."""

import numpy as np

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.sketch import BINS, Sketched
from micmesh.dsp.tracking.tdoa import power

_BINS = np.arange(0, BINS, 6)  # a sixth of them is enough over a minute
_KEPT = np.float32(0.99)  # at each refresh


class CoherenceMatrix:
    def __init__(self) -> None:
        self._sums: Spectra = np.zeros((len(_BINS), 0, 0), np.complex64)
        self._counts: Floats = np.zeros((0, 0), np.float32)

    def widen(self, nodes: int) -> None:
        more = (0, nodes - len(self._counts))
        self._sums, self._counts = np.pad(self._sums, ((0, 0), more, more)), np.pad(self._counts, more)

    def hear(self, sketched: Sketched) -> None:
        phasors = np.ascontiguousarray(sketched.phasors_at(_BINS))
        present = (phasors[0] != 0).astype(np.float32)
        self._sums.view(np.float32)[:] *= _KEPT
        self._sums += phasors.transpose(0, 2, 1) @ phasors.conj()
        self._counts = _KEPT * self._counts + present.T @ present

    def coherence(self) -> Floats:
        """Magnitude-squared coherence (node, node), less what chance would give."""
        counts = np.maximum(self._counts, 1)
        coherence: Floats = np.maximum(power(self._sums).mean(axis=0) / counts**2 - 0.5 / counts, 0)
        np.fill_diagonal(coherence, 1)
        return coherence


def embed(coherence: Floats) -> Floats:
    """Places (node, 2) within -1 to 1, such that coherent nodes are near each other (Isomap)."""
    if len(coherence) < 3:
        return np.zeros((len(coherence), 2))
    paths = (np.maximum(coherence, coherence.T) + 1e-3) ** -2 * (1 - np.eye(len(coherence)))
    for via in range(len(paths)):  # the shortest, by Floyd and Warshall
        np.minimum(paths, paths[:, via, None] + paths[via], out=paths)
    squares = paths**2
    centred = squares - squares.mean(axis=0) - squares.mean(axis=1, keepdims=True) + squares.mean()
    values, vectors = np.linalg.eigh(-centred / 2)
    places = (vectors * np.sqrt(np.abs(values)))[:, :-3:-1]
    places *= np.where(np.linspace(-1, 1, len(places)) @ places < 0, -1, 1)  # so that the map does not flip about
    scaled: Floats = places / np.abs(places).max()
    return scaled
