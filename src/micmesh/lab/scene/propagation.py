"""How a moving voice reaches a microphone.

When a mouth moves by d, a path that leaves it in direction u gets shorter by u . d. So the reflections from a place are
stored as twelve responses, sorted by the direction in which they leave the mouth, and each is fed the voice shifted by
its own u . d(t). Every echo then glides with the mouth, and no two responses of a seated talker are ever cross-faded.
The direct path is followed exactly. journal/moving-talkers.md compares this with the alternatives.
"""

from typing import TypeAlias

import numpy as np
import soxr
from numpy.typing import NDArray
from scipy import fft

from micmesh.common import RATE_HZ, SPEED_M_S, Floats, Point, Samples
from micmesh.lab.scene.truth import Route

Spectra: TypeAlias = NDArray[np.complex64]

CHUNK = 24_576  # samples worked out at a time
RESPONSE_SCALE = 1024  # stored responses are half floats, and this keeps their tails out of the subnormal range

_GOLDEN = (1 + 5**0.5) / 2
# The corners of an icosahedron.
DIRECTIONS: Floats = np.array(
    [np.roll([0, one, golden], turn) for one in (1, -1) for golden in (_GOLDEN, -_GOLDEN) for turn in range(3)]
) / np.hypot(1, _GOLDEN)

_STRIDE = 64  # samples between the moments at which the mouth is located
_OVERSAMPLING = 8
_MARGIN = 512  # samples beyond each end of a chunk, for the shifts and the oversampling filter
_HANDOVER = 0.4  # share of the way between two places of a walk over which their responses are cross-faded
_NEAREST_M = 0.1
_RAMP = np.arange(_STRIDE, dtype=np.float32) / _STRIDE


def transform_size(taps: int) -> int:
    return int(fft.next_fast_len(CHUNK + taps, real=True))


def transform(signals: NDArray[np.floating], taps: int) -> Spectra:
    """Spectra whose product is the convolution of one chunk, and the `taps` samples before it, with a response."""
    return np.asarray(fft.rfft(signals.astype(np.float32, copy=False), transform_size(taps)), np.complex64)


def convolved(signals: Spectra, responses: Spectra, taps: int) -> Samples:
    """One chunk of the sum of several signals, each through its own response."""
    whole = fft.irfft((signals * responses).sum(axis=0), transform_size(taps))
    return np.asarray(whole[taps : taps + CHUNK], np.float32)


def voice_span(chunk: int, taps: int) -> tuple[int, int]:
    """The samples of a dry voice that can be heard in a chunk."""
    return chunk * CHUNK - taps - _MARGIN, (chunk + 1) * CHUNK + _MARGIN


class Emission:
    """What leaves one mouth during one chunk: the part of the work that all microphones share."""

    def __init__(self, voice: Samples, route: Route, chunk: int, taps: int) -> None:
        """`voice` covers `voice_span`. `taps` is a multiple of 64, and longer than any direct path."""
        times_s = np.arange(chunk * CHUNK - taps, (chunk + 1) * CHUNK + 1, _STRIDE) / RATE_HZ
        mouth_m = route.mouth_m(times_s)
        self._mouth_m = mouth_m[taps // _STRIDE :]
        self._voice: Samples = soxr.resample(voice, 1, _OVERSAMPLING)
        self._unshifted = _OVERSAMPLING * np.arange(_MARGIN, len(voice) - _MARGIN)

        self.towards_walls: dict[int, Spectra] = {}  # by place: (direction, frequency)
        progress = route.progress(times_s)
        for place in range(int(progress[0]), int(np.ceil(progress[-1])) + 1):
            share = np.clip(0.5 + (0.5 - np.abs(progress - place)) / _HANDOVER, 0, 1)
            if share.any():
                shorter_m = DIRECTIONS @ (mouth_m - route.places_m[place]).T
                shifted = np.stack([self._earlier_by(metres) for metres in shorter_m])
                self.towards_walls[place] = transform(shifted * _between(share / RESPONSE_SCALE), taps)

    def direct(self, mic_m: Point) -> Samples:
        distance_m = np.linalg.norm(self._mouth_m - mic_m, axis=1).clip(_NEAREST_M)
        return self._earlier_by(-distance_m) * _between(1 / distance_m)

    def _earlier_by(self, metres: Floats) -> Samples:
        """The voice up to the end of the chunk, sooner by the time that sound takes to go these distances."""
        shift = _between(metres * (_OVERSAMPLING * RATE_HZ / SPEED_M_S))
        whole = np.floor(shift)
        index = self._unshifted[-len(shift) :] + whole.astype(np.intp)
        before, after = self._voice.take(index, mode="clip"), self._voice[1:].take(index, mode="clip")
        return before + (shift - whole) * (after - before)


def _between(values: Floats) -> Samples:
    """A value for every sample, from one for every `_STRIDE`."""
    points = values.astype(np.float32)[:, None]
    return (points[:-1] + (points[1:] - points[:-1]) * _RAMP).ravel()
