"""A voice's pitch and colour in one frame. They say little, but do so half a second before a voiceprint can."""

import numpy as np

from micmesh.dsp.native import Indices, kernel, transforms
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples, Spectra

PERIODICITY, PITCH, FIRST_COLOUR = range(3)
_COLOURS = 10
TIMBRE_FIELDS = FIRST_COLOUR + _COLOURS

_WINDOW = np.hanning(BLOCK).astype(np.float32)
_SHORTEST_PERIOD, _LONGEST_PERIOD = RATE_HZ // 400, RATE_HZ // 65  # in samples
_HERTZ = np.fft.rfftfreq(BLOCK, 1 / RATE_HZ)[:-1]
_HARMONICS = _HERTZ.searchsorted([60, 1500])  # the first bin, and the one after the last
_BAND_EDGES = _HERTZ.searchsorted(np.geomspace(700, 7600, 21) - 600)  # about even in mels
_BANDS = len(_BAND_EDGES) - 1
_COSINES = np.cos(np.pi * np.outer(np.arange(1, 1 + _COLOURS), np.arange(_BANDS) + 0.5) / _BANDS)
_CEPSTRUM = (_COSINES * np.sqrt(2 / _BANDS)).astype(np.float32)  # rows of the orthonormal DCT-II
_TINY = 1e-20


def timbres(voices: Samples) -> Floats:
    """Returns (voice, field): the height of the autocorrelation's peak, its pitch in octaves, and a mel cepstrum."""
    spectra = transforms.analyse(np.asarray(voices, np.float32), _WINDOW, BLOCK, 0, len(_HERTZ))
    return _timbres(spectra[:, 0], _HARMONICS, _BAND_EDGES, _CEPSTRUM)


@kernel("_timbre")
def _timbres(spectra: Spectra, harmonics: Indices, band_edges: Indices, cepstrum: Floats) -> Floats:
    powers = np.square(np.abs(spectra))
    flattened = np.zeros_like(powers)  # so that no single harmonic decides the period
    flattened[:, slice(*harmonics)] = np.sqrt(powers[:, slice(*harmonics)])
    correlations = np.fft.irfft(flattened, BLOCK)
    periods = correlations[:, _SHORTEST_PERIOD:_LONGEST_PERIOD]
    fields = np.empty((len(spectra), TIMBRE_FIELDS), np.float32)
    fields[:, PERIODICITY] = periods.max(axis=1) / (correlations[:, 0] + _TINY)
    fields[:, PITCH] = np.log2(RATE_HZ / 160 / (_SHORTEST_PERIOD + periods.argmax(axis=1)))
    fields[:, FIRST_COLOUR:] = np.log(np.add.reduceat(powers, band_edges, axis=1)[:, :-1] + _TINY) @ cepstrum.T
    return fields
