"""Whether two microphones heard the same sound: then the phase between them holds still, at each frequency.

Two vowels of one voice can match as well as one vowel at two microphones does, but only while they last. So frames
are compared with others that are at least a syllable away.
"""

import numpy as np

from micmesh.dsp.primitives.units import Samples
from micmesh.dsp.sync.pairs import phases
from micmesh.offline.recording import stft

_WINDOW = 2048
_BINS = np.arange(20, 384)  # 160 Hz to 3 kHz
_GAPS = np.arange(4, 14)  # in frames: 0.26 to 0.83 s
_DRIFTS = np.linspace(-400e-6, 400e-6, 17)
_TURNS = np.exp(1j * np.pi * np.multiply.outer(_DRIFTS, np.outer(_GAPS, _BINS).ravel())).astype(np.complex64)


def coherence_score(one: Samples, other: Samples) -> float:
    """In standard deviations of chance, at the drift that suits them best. They need a second of sound or more."""
    cross = phases(stft(one, _WINDOW)[:, _BINS]) * phases(stft(other, _WINDOW)[:, _BINS]).conj()
    products = np.concatenate([(cross[gap:] * cross[:-gap].conj()).sum(axis=0) for gap in _GAPS])
    return float((_TURNS @ products).real.max() / np.sqrt((len(cross) - _GAPS).sum() * len(_BINS) / 2))
