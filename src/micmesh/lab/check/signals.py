"""The checker's own signal processing: the band that is compared, and reading a signal between its samples."""

from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import pairwise
from typing import Any, TypeAlias

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray
from scipy import fft, signal

from micmesh.common import RATE_HZ, Floats, Samples

Indices: TypeAlias = NDArray[np.int64]
Mask: TypeAlias = NDArray[np.bool_]
Reader: TypeAlias = Callable[[int, int, int], Samples]  # (source, start, stop) -> that source's samples

BAND_HZ = (100, 7000)
SETTLE = 1024  # samples, within which the band filter's response falls by over 90 dB
_RUMBLE_HZ = (60, 80)  # gone, and kept
_FILTER_BLOCK = 12288  # many short transforms are faster than one long one
_MARGIN = 128  # samples on either side of a frame that reading between samples draws on
_FADE = (np.sin(np.pi / 2 * (np.arange(96) + 0.5) / 96) ** 2).astype(np.float32)
_BUTTERWORTH = signal.butter(4, BAND_HZ, "bandpass", fs=RATE_HZ, output="sos")


@lru_cache(maxsize=128)
def band_gain(size: int) -> Samples:
    """The response of the band filter, run forwards and backwards, at the bins of a real FFT."""
    _, response = signal.freqz_sos(_BUTTERWORTH, radians(size).astype(np.float64))
    return np.asarray(np.abs(response) ** 2, np.float32)


def radians(size: int) -> Samples:
    """The frequency of each bin of a real FFT, in radians a sample."""
    return (2 * np.pi * np.fft.rfftfreq(size)).astype(np.float32)


def in_band(samples: Samples) -> Samples:
    """100 Hz to 7 kHz of the last axis, with zero phase."""
    count, step = samples.shape[-1], _FILTER_BLOCK - 2 * SETTLE
    padded = np.zeros((*samples.shape[:-1], -(-count // step) * step + 2 * SETTLE), np.float32)
    padded[..., SETTLE : SETTLE + count] = samples
    spectra = fft.rfft(sliding_window_view(padded, _FILTER_BLOCK, axis=-1)[..., ::step, :])
    spectra *= band_gain(_FILTER_BLOCK)
    blocks = fft.irfft(spectra, _FILTER_BLOCK)[..., SETTLE:-SETTLE]
    return np.asarray(blocks.reshape(*samples.shape[:-1], -1)[..., :count], np.float32)


def less_rumble(samples: Samples) -> Samples:
    """Takes out only what `in_band` would. Do so before cutting a signal: cut rumble is a step, which is in band."""
    size = fft.next_fast_len(samples.shape[-1] + SETTLE, real=True)
    through = np.clip((fft.rfftfreq(size, 1 / RATE_HZ) - _RUMBLE_HZ[0]) / (_RUMBLE_HZ[1] - _RUMBLE_HZ[0]), 0, 1)
    return np.asarray(fft.irfft(fft.rfft(samples, size) * through, size)[..., : samples.shape[-1]], np.float32)


def in_band_alone(samples: Samples) -> Samples:
    """`in_band` of a piece that has no neighbours. It is continued by odd reflection, so its rumble makes no step."""
    continued = np.pad(samples, SETTLE, "reflect", reflect_type="odd")
    return in_band(less_rumble(continued))[SETTLE:-SETTLE]


def windows(read: Reader, sources: Indices, starts: Indices, width: int) -> Samples:
    """Row i is `width` samples of `sources[i]` from `starts[i]`. Each source is read once."""
    rows = np.empty((len(starts), width), np.float32)
    for source in np.unique(sources):
        mine = sources == source
        first = int(starts[mine].min())
        samples = read(int(source), first, int(starts[mine].max()) + width)
        rows[mine] = sliding_window_view(samples, width)[starts[mine] - first]
    return rows


def windows_between_samples(read: Reader, sources: Indices, starts: Floats, slopes: Floats, width: int) -> Samples:
    """Row i is `sources[i]` at `starts[i] + (1 + slopes[i]) * n` for n below `width`, true to -60 dB in band.

    The fraction at a row's middle is a phase shift. What the slope adds away from the middle is a Taylor series.
    """
    middle = (width - 1) / 2
    shifted = starts + slopes * middle
    whole = np.rint(shifted).astype(np.int64)
    size = fft.next_fast_len(width + 2 * _MARGIN, real=True)
    rows = windows(read, sources, whole - _MARGIN, size)
    rows[:, : len(_FADE)] *= _FADE
    rows[:, -len(_FADE) :] *= _FADE[::-1]
    angles = np.outer(shifted - whole, radians(size)).astype(np.float32)
    spectra = fft.rfft(rows) * (np.cos(angles) + 1j * np.sin(angles))
    slips = np.outer(slopes, np.arange(width) - middle).astype(np.float32)
    result = fft.irfft(spectra, size)[:, _MARGIN : _MARGIN + width]
    largest_phase = np.pi * float(np.abs(slips).max(initial=0))
    power, order, term = slips, 1, largest_phase
    while term > 1e-3:
        spectra *= 1j * radians(size) / order
        result += power * fft.irfft(spectra, size)[:, _MARGIN : _MARGIN + width]
        order += 1
        power, term = power * slips, term * largest_phase / order
    return np.asarray(result, np.float32)


def runs(values: NDArray[Any]) -> Iterator[slice]:
    """Each longest stretch of equal values."""
    cuts = [0, *(np.flatnonzero(values[1:] != values[:-1]) + 1).tolist(), len(values)]
    return (slice(start, stop) for start, stop in pairwise(cuts) if start < stop)


def chunks(edges: Indices, seconds: float) -> Iterator[slice]:
    """Cuts frames, given by their edges, into stretches of about that length."""
    return runs(edges[:-1] // round(seconds * RATE_HZ))


def decibels(numerator: Any, denominator: Any) -> Any:
    """A ratio of energies. Nothing over nothing is 0 dB."""
    tiny = 1e-20
    return 10 * np.log10((np.maximum(numerator, 0) + tiny) / (np.maximum(denominator, 0) + tiny))
