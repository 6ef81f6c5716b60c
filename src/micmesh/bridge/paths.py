"""How sound has lately differed between neighbours, so that a few milliseconds show whether a device is in step.

Each pair has a running whitened cross-spectrum, which holds the direct sound and early echoes of whoever spoke lately.
A device's newest sound is matched with all its neighbours' through those at once, as a matched filter.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from scipy import fft

from micmesh.dsp.primitives.units import Floats, Samples, Spectra
from micmesh.dsp.sync.pairs import Pair, phases

LESSON = 2048  # samples that it learns from at a time
GLIMPSE = 512  # that it judges by
LAGS = 768  # that it tries
_BINS = slice(12, 896)  # 100 Hz to 7 kHz
_HANN = np.hanning(LESSON).astype(np.float32) ** 0.5
_FADE = np.sin(np.linspace(0, np.pi / 2, 64, dtype=np.float32)) ** 2
# One memory is for the present talker's pose, and the other for whoever may speak next.
_KEPT_SHARES, _WEIGHTS = np.array([[0.85], [0.995]], np.float32), np.array([1, 0.1], np.complex64)


def _whitened(sounds: Sequence[Samples]) -> Spectra:
    padded = np.zeros((len(sounds), LESSON), np.float32)
    for row, sound in zip(padded, sounds, strict=True):
        row[: len(sound)] = sound
        row[: len(_FADE)] *= _FADE
        row[len(sound) - len(_FADE) : len(sound)] *= _FADE[::-1]
    padded[np.isnan(padded)] = 0
    return phases(fft.rfft(padded)[:, _BINS])


class Paths:
    def __init__(self) -> None:
        self._crosses: dict[Pair, Spectra] = {}  # (memory, bin)

    def neighbours(self, device: int) -> list[int]:
        return [a + b - device for a, b in self._crosses if device in (a, b)]

    def choose(self, pairs: Sequence[Pair]) -> None:
        """The pairs of other devices are kept for their return."""
        among = {it for pair in pairs for it in pair}
        self._crosses = {pair: it for pair, it in self._crosses.items() if pair in pairs or not {*pair} <= among}
        for pair in pairs:
            self._crosses.setdefault(pair, np.zeros((len(_WEIGHTS), _BINS.stop - _BINS.start), np.complex64))

    def forget(self, device: int) -> None:
        self._crosses = {pair: it for pair, it in self._crosses.items() if device not in pair}

    def learn(self, sounds: Mapping[int, Samples]) -> None:
        """From devices that are in step."""
        if sounds := {it: sound * _HANN for it, sound in sounds.items() if not np.isnan(sound).any()}:
            spectra = dict(zip(sounds, _whitened([*sounds.values()]), strict=True))
            for (a, b), cross in self._crosses.items():
                if a in spectra and b in spectra:
                    cross *= _KEPT_SHARES
                    cross += spectra[b] * spectra[a].conj()

    def match(self, device: int, glimpse: Samples, others: Mapping[int, Samples], was_away: bool) -> Floats:
        """For each of `LAGS`, in standard deviations of chance: that the glimpse lies so far into the others' sound."""
        own, *theirs = _whitened([glimpse, *others.values()])
        product = np.zeros(LESSON // 2 + 1, np.complex64)
        for other, spectrum in zip(others, theirs, strict=True):
            memories = self._crosses[min(device, other), max(device, other)]
            cross = memories[-1] if was_away else _WEIGHTS @ memories
            product[_BINS] += spectrum * (cross if other < device else cross.conj())
        product[_BINS] *= own.conj()
        curve = fft.irfft(product)[:LAGS]
        overlap = max(map(len, others.values())) - GLIMPSE // 2
        return np.asarray(curve / (1.25 * np.abs(curve[:overlap]).mean() + 1e-20))
