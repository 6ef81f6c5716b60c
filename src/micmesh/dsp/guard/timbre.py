"""A voice's pitch and colour in one frame. They say little, but do so half a second before a voiceprint can."""

import numpy as np

from micmesh.dsp.primitives import fft
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples

PERIODICITY, PITCH, FIRST_COLOUR = range(3)
_COLOURS = 10
TIMBRE_FIELDS = FIRST_COLOUR + _COLOURS

_WINDOW = np.hanning(BLOCK).astype(np.float32)
_SHORTEST_PERIOD, _LONGEST_PERIOD = RATE_HZ // 400, RATE_HZ // 65  # in samples
_HERTZ = np.fft.rfftfreq(BLOCK, 1 / RATE_HZ)
_HARMONICS = ((_HERTZ > 60) & (_HERTZ < 1500)).astype(np.float32)
_BAND_EDGES_HZ = np.geomspace(700, 7600, 21) - 600  # about even in mels
_BANDS = ((_HERTZ[:, None] >= _BAND_EDGES_HZ[:-1]) & (_HERTZ[:, None] < _BAND_EDGES_HZ[1:])).astype(np.float32)
_TINY = 1e-20


def timbres(voices: Samples) -> Floats:
    """Returns (voice, field): the height of the autocorrelation's peak, its pitch in octaves, and a mel cepstrum."""
    powers = np.square(np.abs(fft.rfft(voices * _WINDOW)))
    flattened = np.sqrt(powers) * _HARMONICS  # so that no single harmonic decides the period
    correlations = fft.irfft(flattened.astype(np.complex64))
    periods = correlations[:, _SHORTEST_PERIOD:_LONGEST_PERIOD]
    fields = np.empty((len(voices), TIMBRE_FIELDS), np.float32)
    fields[:, PERIODICITY] = periods.max(axis=1) / (correlations[:, 0] + _TINY)
    fields[:, PITCH] = np.log2(RATE_HZ / 160 / (_SHORTEST_PERIOD + periods.argmax(axis=1)))
    fields[:, FIRST_COLOUR:] = fft.dct(np.log(powers @ _BANDS + _TINY))[:, 1 : 1 + _COLOURS]
    return fields
