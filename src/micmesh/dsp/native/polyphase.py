"""Changes the sample rate of sound that comes in blocks of any size, by a polyphase filter."""

import math

import numpy as np

from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.units import Samples

_KAISER_BETA = 7.5
_VECTOR = 16  # floats, at most
_PIECE = 2**16  # samples, which stay in the cache


@kernel("_polyphase")
def _filtered(phases: Samples, sound: Samples, down: int, first: int, count: int) -> Samples:
    """So many outputs from the first on. `phases` are (phase, tap), and the taps of output 0 start at sample 0."""
    starts, its_phases = np.divmod((first + np.arange(count)) * down, len(phases))
    return np.asarray(np.vecdot(sound[:, starts[:, None] + np.arange(phases.shape[1])], phases[its_phases]))


class Resampler:
    """Output sample i is at input time i * from_hz / to_hz, and is given as soon as all that it draws on has come."""

    def __init__(self, from_hz: int, to_hz: int, half_periods: int = 24, cutoff: float = 1.0) -> None:
        """The filter reaches `half_periods` of the lower rate to either side, and is 6 dB down at `cutoff` times that
        rate's Nyquist frequency."""
        self._up, self._down = to_hz // math.gcd(from_hz, to_hz), from_hz // math.gcd(from_hz, to_hz)
        slower = max(self._up, self._down)
        # A multiple of `down`, so that the filter's delay is a whole number of output samples.
        self._half = self._down * math.ceil(half_periods * slower / self._down) if slower > 1 else 0
        lags = np.arange(-self._half, self._half + 1)
        taps = np.sinc(cutoff / slower * lags) * np.kaiser(len(lags), _KAISER_BETA)
        padded = np.pad(self._up * np.asarray(taps / taps.sum(), np.float32), (0, -len(taps) % (_VECTOR * self._up)))
        self._phases = padded.reshape(-1, self._up)[::-1].T.copy()
        self._held = np.zeros((0, self._phases.shape[1] - 1), np.float32)  # with so many before `_held_from`
        self._held_from = 0  # a multiple of `down`
        self._given = 0
        self.delay_s = self._half / self._up / from_hz

    def push(self, block: Samples) -> Samples:
        """(row, sample) in and out. A later block may have more rows, which were silent until then."""
        earlier = self._held.shape[1]
        held = np.zeros((len(block), earlier + block.shape[1]), np.float32)
        held[: len(self._held), :earlier], held[:, earlier:] = self._held, block
        come = self._held_from + held.shape[1] + 1 - self._phases.shape[1]
        ready = max(math.ceil((come * self._up - self._half) / self._down), 0)
        out = np.zeros((len(held), ready - self._given), np.float32)
        if out.size:
            first = self._given + (self._half - self._held_from * self._up) // self._down
            out = _filtered(self._phases, held, self._down, first, out.shape[1])
        needed_from = come // self._down * self._down
        self._held, self._held_from, self._given = held[:, needed_from - self._held_from :], needed_from, ready
        return out


def resampled(sound: Samples, from_hz: int, to_hz: int) -> Samples:
    """All of (row, sample) at once."""
    if from_hz == to_hz:
        return sound
    resampler = Resampler(from_hz, to_hz)
    silence = np.zeros((len(sound), math.ceil(resampler.delay_s * from_hz) + 1), np.float32)
    pieces = *np.hsplit(sound, range(_PIECE, sound.shape[1], _PIECE)), silence
    return np.hstack([*map(resampler.push, pieces)])[:, : math.ceil(sound.shape[1] * to_hz / from_hz)]
