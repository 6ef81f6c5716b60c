"""The post-filter mixes a talker's Wiener estimate with a few related spectra, by gains that the network sets."""

import numpy as np

from micmesh.dsp.mwf.grid import CELL_OF_BIN
from micmesh.dsp.mwf.network import Tensor
from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.units import Floats, Spectra


def mixture(xp: Tensor, gains: Tensor, voices: Tensor, at_reference: Tensor, first: Tensor, own: Tensor) -> Tensor:
    """`gains` is (gain, talker, bin). A gain that varies within the window mixes neighbouring bins."""
    below, above = xp.roll(voices, 1, -1), xp.roll(voices, -1, -1)
    terms = voices, at_reference - voices, first - voices, own, below + above, 1j * (below - above)
    return voices + sum(gain * term for gain, term in zip(gains, terms, strict=True))


@kernel("_features")
def post_filter(
    gains: Floats, voices: Spectra, at_reference: Spectra, first: Spectra, own: Spectra, amplitude: Floats
) -> Spectra:
    """With the network's gains (talker, cell, gain), and on the scale of the microphones.

    `first` is the first solve's estimate, and `own` what the other microphones could not foretell of the reference.
    """
    by_bin = np.moveaxis(gains, -1, 0)[..., CELL_OF_BIN]
    return np.asarray(mixture(np, by_bin, voices, at_reference, first, own) * amplitude)
