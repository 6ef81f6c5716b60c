"""How a moving, directional voice leaves the mouth: time-varying delay lines, then overlap-save convolution.

When a mouth moves by d, a path that leaves it in direction u gets shorter by u . d. So the reflections from a place are
stored as twelve responses, sorted by the direction in which they leave the mouth, and each is fed the voice shifted by
its own u . d(t). Every echo then glides with the mouth, and no two responses of a seated talker are ever cross-faded.
The direct path is followed exactly. journal/moving-talkers.md compares this with the alternatives.

A directional voice is split into a low and a high band, and each path weights the bands by its angle from the face.
"""

from typing import TypeAlias

import numpy as np
import soxr
from numpy.typing import NDArray
from scipy import fft, signal

from micmesh.common import RATE_HZ, SPEED_M_S, Floats, Samples
from micmesh.lab.scene.truth import Route

Spectra: TypeAlias = NDArray[np.complex64]

CHUNK = 24_576  # samples worked out at a time
RESPONSE_SCALE = 1024  # stored responses are half floats, and this keeps their tails out of the subnormal range
DEVICE_TAPS = 512  # of a microphone's own response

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
_BEHIND_DB = (-2.0, -16.0)  # gains of the low and the high band, straight behind the head


def _low_band_filter() -> Samples:
    """The crossover that makes a voice 3 dB down behind at 250 Hz and 14 at 4 kHz, evenly in octaves."""
    hertz = np.linspace(0, RATE_HZ / 2, 257)
    behind = 10 ** (np.clip(-3 - 11 / 4 * np.log2(hertz.clip(1) / 250), *_BEHIND_DB[::-1]) / 20)
    low, high = 10 ** (np.array(_BEHIND_DB) / 20)
    return np.asarray(signal.firwin2(255, hertz, (behind - high) / (low - high), fs=RATE_HZ), np.float32)


_LOW_BAND = _low_band_filter()


def transform_size(taps: int) -> int:
    return int(fft.next_fast_len(CHUNK + taps, real=True))


def transform(signals: NDArray[np.floating], taps: int) -> Spectra:
    """Spectra whose product is the convolution of one chunk, and the `taps` samples before it, with a response."""
    return np.asarray(fft.rfft(signals.astype(np.float32, copy=False), transform_size(taps)), np.complex64)


def summed(signals: Spectra, responses: Spectra) -> Spectra:
    """The sum of several signals, each through its own response. Row by row, the work stays in the CPU's cache."""
    total: Spectra = signals[0] * responses[0]
    product = np.empty_like(total)
    for row in range(1, len(signals)):
        total += np.multiply(signals[row], responses[row], out=product)
    return total


def chunk_of(spectrum: Spectra, taps: int) -> Samples:
    return np.asarray(fft.irfft(spectrum, transform_size(taps))[taps : taps + CHUNK], np.float32)


def voice_span(chunk: int, taps: int) -> tuple[int, int]:
    """The samples of a dry voice that can be heard in a chunk."""
    return chunk * CHUNK - taps - _MARGIN, (chunk + 1) * CHUNK + _MARGIN


def control_times_s(chunk: int, before: int = 0) -> Floats:
    """The moments at which positions and gains are worked out, for a chunk and `before` samples ahead of it."""
    return np.asarray(np.arange(chunk * CHUNK - before, (chunk + 1) * CHUNK + 1, _STRIDE) / RATE_HZ)


def per_sample(values: Floats) -> Samples:
    """Linear interpolation of values at `control_times_s`."""
    points = values.astype(np.float32)[:, None]
    return (points[:-1] + (points[1:] - points[:-1]) * _RAMP).ravel()


class Emission:
    """What leaves one mouth during one chunk: the part of the work that all microphones share."""

    def __init__(self, voice: Samples, route: Route, chunk: int, taps: int) -> None:
        """`voice` covers `voice_span`. `taps` is a multiple of 64, and longer than any direct path."""
        times_s = control_times_s(chunk, taps)
        mouth_m = route.mouth_m(times_s)
        self._facing = route.facing(times_s)
        self._mouth_m = mouth_m
        self._voice = _oversampled(voice, directional=self._facing is not None)
        self._unshifted = _OVERSAMPLING * np.arange(_MARGIN, len(voice) - _MARGIN)

        self.towards_walls: dict[int, Spectra] = {}  # by place: (direction, frequency)
        self.shares: dict[int, Samples] = {}  # by place: its weight in each sample of `direct`
        progress = route.progress(times_s)
        for place in range(int(progress[0]), int(np.ceil(progress[-1])) + 1):
            share = np.clip(0.5 + (0.5 - np.abs(progress - place)) / _HANDOVER, 0, 1)
            if share.any():
                shorter_m = DIRECTIONS @ (mouth_m - route.places_m[place]).T
                paths = zip(DIRECTIONS, shorter_m, strict=True)
                shifted = np.stack(
                    [self._radiated(towards, metres, share / RESPONSE_SCALE) for towards, metres in paths]
                )
                self.towards_walls[place] = transform(shifted, taps)
                self.shares[place] = per_sample(share)[-CHUNK - DEVICE_TAPS :]

    def direct(self, mic_m: Floats) -> Samples:
        """The direct sound of the chunk and `DEVICE_TAPS` before it, at one point or at one for each control time."""
        path_m = mic_m - self._mouth_m[-(CHUNK + DEVICE_TAPS) // _STRIDE - 1 :]
        distance_m = np.linalg.norm(path_m, axis=1).clip(_NEAREST_M)
        return self._radiated(path_m / distance_m[:, None], -distance_m, 1 / distance_m)

    def _radiated(self, towards: Floats, shorter_m: Floats, gain: Floats) -> Samples:
        """The voice up to the end of the chunk, as it leaves in a direction, on a path that is this much shorter."""
        shift = per_sample(shorter_m * (_OVERSAMPLING * RATE_HZ / SPEED_M_S))
        whole = np.floor(shift)
        index = self._unshifted[-len(shift) :] + whole.astype(np.intp)
        before, after = self._voice.take(index, mode="clip"), self._voice[1:].take(index, mode="clip")
        shifted = before + (shift - whole) * (after - before)
        if self._facing is None:
            return np.asarray(shifted * per_sample(gain))
        behind = (1 - (towards * self._facing[-len(gain) :]).sum(axis=1)) / 2
        low, high = (per_sample(gain * 10 ** (behind * (behind_db / 20))) for behind_db in _BEHIND_DB)
        return np.asarray(shifted.real * low + shifted.imag * high)


def _oversampled(voice: Samples, directional: bool) -> Samples | Spectra:
    """A directional voice is complex, to shift both bands at once: the low one is real and the high one imaginary."""
    if not directional:
        return np.asarray(soxr.resample(voice, 1, _OVERSAMPLING), np.float32)
    low = signal.oaconvolve(voice, _LOW_BAND, "same")
    bands = soxr.resample(np.column_stack([low, voice - low]), 1, _OVERSAMPLING)
    return np.ascontiguousarray(bands, np.float32).view(np.complex64)[:, 0]
