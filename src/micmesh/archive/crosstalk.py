"""Takes a talker whose own stream is known out of another microphone, by spectral subtraction (Boll 1979).

A second of sound cannot fit the room's echo, so only its power is modelled: the talker's own, with an exponential tail
(Lebart, Boucher and Denbigh 2001). Spectrograms are (bin, window).
"""

import numpy as np
from scipy.signal import istft, lfilter, stft

from micmesh.common import Floats

_WINDOW, _OVERLAP = 1024, 768
_TAIL_KEPT = 0.6  # of the power, each 16 ms: a reverberation time of 0.45 s
_LOUDEST_SHARE = 0.02  # of the talker's cells, in which the coupling is measured
_OVERSUBTRACTION = 6.0  # journal/speech-once.md has what others gave
_LEAST_KEPT = 0.15  # of the energy. With less, the talker's stream has this microphone's own voice


def without_crosstalk(sound: Floats, talker: Floats) -> Floats:
    """A cell loses at most `_OVERSUBTRACTION` times the power that the `talker` has in it."""
    if len(sound) < _WINDOW or not talker.any():
        return sound
    heard, theirs = stft(np.stack([sound, talker]), nperseg=_WINDOW, noverlap=_OVERLAP)[2]
    powers, echoes = abs(heard) ** 2 + 1e-12, lfilter([1 - _TAIL_KEPT], [1, -_TAIL_KEPT], abs(theirs) ** 2) + 1e-12
    loudest = echoes >= np.quantile(echoes, 1 - _LOUDEST_SHARE)
    coupling = min(float(np.median(powers[loudest] / echoes[loudest])), 1)
    gains = np.maximum(1 - _OVERSUBTRACTION * coupling * echoes / powers, 0)
    if (gains**2 * powers).sum() < _LEAST_KEPT * powers.sum():
        return sound
    return np.asarray(istft(gains * heard, nperseg=_WINDOW, noverlap=_OVERLAP)[1][: len(sound)])
