"""Changes the sample rate of sound that comes in blocks of any size, by a polyphase filter."""

import math

import numpy as np
from scipy import signal

from micmesh.dsp.primitives.units import Samples

_WINDOW = ("kaiser", 7.5)


class Resampler:
    """Output sample i is at input time i * from_hz / to_hz, and is given as soon as all that it draws on has come."""

    def __init__(self, from_hz: int, to_hz: int, half_periods: int = 24, cutoff: float = 1.0) -> None:
        """The filter reaches `half_periods` of the lower rate to either side, and is 6 dB down at `cutoff` times that
        rate's Nyquist frequency."""
        self._up, self._down = to_hz // math.gcd(from_hz, to_hz), from_hz // math.gcd(from_hz, to_hz)
        slower = max(self._up, self._down)
        # A multiple of `down`, so that the filter's delay is a whole number of output samples.
        self._half = self._down * math.ceil(half_periods * slower / self._down) if slower > 1 else 0
        taps = signal.firwin(2 * self._half + 1, cutoff / slower, window=_WINDOW) if self._half else [1]
        self._taps = self._up * np.asarray(taps, np.float32)
        self._held = np.zeros((0, 0), np.float32)
        self._held_from = 0  # a multiple of `down`
        self._given = 0
        self.delay_s = self._half / self._up / from_hz

    def push(self, block: Samples) -> Samples:
        """(row, sample) in and out. A later block may have more rows, which were silent until then."""
        held = np.hstack([np.pad(self._held, ((0, len(block) - len(self._held)), (0, 0))), block])
        ready = max(math.ceil(((self._held_from + held.shape[1]) * self._up - self._half) / self._down), 0)
        out = np.zeros((len(held), ready - self._given), np.float32)
        if out.size:
            first = self._given + (self._half - self._held_from * self._up) // self._down
            out[:] = signal.upfirdn(self._taps, held, self._up, self._down)[:, first : first + out.shape[1]]
        needed_from = max((ready * self._down - self._half) // self._up, 0) // self._down * self._down
        self._held, self._held_from, self._given = held[:, needed_from - self._held_from :], needed_from, ready
        return out


def resampled(sound: Samples, from_hz: int, to_hz: int) -> Samples:
    """All of (row, sample) at once."""
    resampler = Resampler(from_hz, to_hz)
    padded = np.pad(sound, ((0, 0), (0, math.ceil(resampler.delay_s * from_hz) + 1)))
    return resampler.push(padded)[:, : math.ceil(sound.shape[1] * to_hz / from_hz)]
