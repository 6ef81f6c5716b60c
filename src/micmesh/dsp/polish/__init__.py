"""Goes over a filtered frame again in short windows, where the filter's own are too long to follow a consonant.

In each bin of each short window, a small net trims what the filter kept, and puts back some of what it removed.
"""

from functools import cache
from pathlib import Path

import numpy as np

from micmesh.dsp.estimate import Draft
from micmesh.dsp.polish.cues import CUES, describe
from micmesh.dsp.polish.windows import MARGIN, analyse, synthesise
from micmesh.dsp.units import Floats, Samples, Spectra
from micmesh.dsp.wiener.perceptron import Perceptron

WEIGHTS = Path(__file__).with_name("weights.npz")
NET_SIZE = CUES, 32, 2
TRIM_SCALE = 0.3


@cache
def trained_polisher() -> Perceptron:
    with np.load(WEIGHTS) as stored:
        return Perceptron(stored["weights"], *NET_SIZE)


def polish(draft: Draft) -> Samples:
    parts = parts_of(draft)
    return trimmed(draft, parts, trained_polisher()(describe(parts, draft)))


def parts_of(draft: Draft) -> Spectra:
    """(kept or removed, window, bin)."""
    return analyse(np.array([draft.voice, draft.reference - draft.voice]))


def trimmed(draft: Draft, parts: Spectra, outputs: Floats) -> Samples:
    trims = (TRIM_SCALE * outputs).clip(-1, 1).reshape(parts.shape)
    return np.asarray(draft.voice[MARGIN:-MARGIN] + synthesise((trims * parts).sum(0)), np.float32)
