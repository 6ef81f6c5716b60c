"""Brings a mix to a loudness (ITU-R BS.1770-4) with one gain, and a limiter that looks ahead.

One pass measures each 10 ms. The gains are found on those figures alone, and a second pass applies them.
"""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray
from scipy.signal import sosfilt

from micmesh.archive.deliverable.bwf import BWF_RATE_HZ
from micmesh.common import Samples

_K_WEIGHTING = np.array(
    [
        [1.53512485958697, -2.69169618940638, 1.19839281085285, 1, -1.69065929318241, 0.73248077421585],
        [1, -2, 1, 1, -1.99004745483398, 0.99007225036621],
    ]
)
_OFFSET_DB, _ABSOLUTE_GATE_LUFS, _RELATIVE_GATE = -0.691, -70, 0.1
_HOP = BWF_RATE_HZ // 100
_BLOCK_HOPS, _STEP_HOPS = 40, 10
_CEILING = 10 ** (-2 / 20)  # sound of under 8 kHz peaks at most 1.25 dB higher between samples
_LIMITER_HOPS = 3  # in which its gain falls, and rises again
_MOST_GAIN, _ROUNDS = 1000.0, 8
_LEAST_SAMPLE = 2**-16
_NOT_SUBNORMAL = 1e-20  # a filter that decays into digital silence would slow to a crawl


class Levelling:
    def __init__(self, chunks: Iterable[Samples], wanted_lufs: float) -> None:
        """Every chunk but the last is a whole number of hops. `lufs` is what is reached; None for silence."""
        powers, peaks = _measure(chunks)
        self.lufs: float | None = None
        # The first guess is from the usual sound. From the loudest, one knock could gate all the speech out.
        usual = np.percentile(powers[peaks >= min(_LEAST_SAMPLE, peaks.max())], 75)
        gain = min(float(np.sqrt(10 ** (wanted_lufs / 10) / usual)), _MOST_GAIN)
        for _ in range(_ROUNDS):
            self._gains = _limited(gain, peaks)
            self.lufs = _loudness(powers * self._gains[1:] * self._gains[:-1])
            if self.lufs is None or abs(wanted_lufs - self.lufs) < 0.02:
                break
            gain = min(gain * 10 ** ((wanted_lufs - self.lufs) / 20), _MOST_GAIN)

    def applied(self, chunks: Iterable[Samples]) -> Iterator[Samples]:
        ramp, first = np.arange(_HOP, dtype=np.float32) / _HOP, 0
        for chunk in chunks:
            gains = self._gains[first : first + -(-len(chunk) // _HOP) + 1, None].astype(np.float32)
            yield np.asarray(chunk * (gains[:-1] + np.diff(gains, axis=0) * ramp).ravel()[: len(chunk)], np.float32)
            first += len(gains) - 1


def _measure(chunks: Iterable[Samples]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The weighted power and the peak of each hop."""
    state, powers, peaks = np.zeros((len(_K_WEIGHTING), 2)), [], []
    for chunk in chunks:
        whole = np.append(chunk, np.zeros(-len(chunk) % _HOP, np.float32))
        whole[::_HOP] += _NOT_SUBNORMAL
        weighted, state = sosfilt(_K_WEIGHTING, whole, zi=state)
        peaks.append(np.abs(whole).reshape(-1, _HOP).max(axis=1).astype(np.float64))
        # The filter rings after a knock, but will not once the limiter has taken the knock away.
        powers.append(np.minimum(np.vecdot(hops := weighted.reshape(-1, _HOP), hops) / _HOP, 3 * peaks[-1] ** 2))
    return np.concatenate(powers), np.concatenate(peaks)


def _limited(gain: float, peaks: NDArray[np.float64]) -> NDArray[np.float64]:
    """The gain at each edge of a hop: a mean of minima, so that it is smooth and never more than either hop allows."""
    allowed = np.pad(_CEILING / np.maximum(peaks, _CEILING / gain), _LIMITER_HOPS, "edge")
    least = sliding_window_view(allowed, _LIMITER_HOPS + 1).min(axis=1)
    return np.asarray(sliding_window_view(least, _LIMITER_HOPS).mean(axis=1))


def _loudness(powers: NDArray[np.float64]) -> float | None:
    blocks = sliding_window_view(powers, min(_BLOCK_HOPS, len(powers)))[::_STEP_HOPS].mean(axis=1)
    blocks = blocks[blocks > 10 ** ((_ABSOLUTE_GATE_LUFS - _OFFSET_DB) / 10)]
    if not len(blocks):
        return None
    return float(_OFFSET_DB + 10 * np.log10(blocks[blocks > _RELATIVE_GATE * blocks.mean()].mean()))
