"""What the native module `_cues` computes, in plain numpy: its documentation, and what tests hold it against.

Results go into the last arguments. `cues.View` and `shapes.Fit` say what the others are.
"""

from typing import Any

import numpy as np
from scipy.ndimage import correlate1d

from micmesh.dsp.mwf.covariances import NOISE, UNKNOWN_SOURCE
from micmesh.dsp.mwf.features import BIN_FEATURES, FLOOR, LOG_KHZ, NOW, TYPICAL
from micmesh.dsp.primitives.units import Floats, Spectra

_MEMORY = 0.8  # how much of the first guess is the last frame's power
_NEAR_BINS, _FAR_BINS = 33, 129  # a few harmonics, and a formant or a hiss

# Each brings a logarithm to a spread of about 1.
_SCALES = np.array([0.2] * 12 + [0.5, 0.5, 1, 1, 1, 0.3, 1, 1, 0.3, 1, 1, 0.3, 1, 0.3, 1, 1, 0.5])[:, None, None]


def measure(spectra: Spectra, present: Floats, power: Floats, typical: Floats, smoothed: Floats) -> None:
    """Each mic's power, and their mean. None is ever zero, and a missing mic is given the mean."""
    power[:] = abs(spectra) ** 2
    typical[:] = power.sum(0) / present.sum()
    typical += 1e-7 * typical.mean() + 1e-18
    power += np.where(present, 1e-4, 1)[:, None] * typical
    smoothed[:] = _smooth(typical, 17)


def steer(spectra: Spectra, power: Floats, first_tile: Spectra, turns: Spectra, steered: Floats) -> None:
    """The power that the mics' phases sum to along each class's path, in as many bins as `steered` has.

    A path is given by its phasors in the first tile, (class, mic, lane), and their turn from one tile to the next.
    """
    bins = steered.shape[1]
    tile, lane = np.divmod(np.arange(bins), first_tile.shape[2])
    phasors, unit = first_tile[..., lane] * turns[..., None] ** tile, spectra / np.sqrt(power)
    steered[:] = abs((phasors * unit[:, :bins].conj()).sum(1)) ** 2


def guess(
    heard: Floats, now: Floats, floor: Floats, past: Floats, typical: Floats, share: Floats, power: Floats
) -> None:
    """Each class's power before any fit: partly the last frame's, and partly what its reference hears."""
    typical[:], loudness = _smooth(now, 3), _smooth(heard, 3)
    loudness[UNKNOWN_SOURCE:] = 0.3 * typical
    share[:] = np.square(loudness / typical)
    share /= share.sum(0)
    power[:] = (1 - _MEMORY) * loudness * share + _MEMORY * past[:, 0]
    power[NOISE] = 0.5 * floor


def refine(*arrays: Any) -> None:
    """`describe`, then a `Mlp` on each bin of each class.

    It takes the arguments of the one, the four layers of the other, and room for the net's outputs and the powers.
    """
    *described, first, second, third, direct, outputs, corrected = arrays
    cues, corrected[:] = describe(*described)
    early = np.maximum(np.tensordot(first, cues, 1), 0)
    early[0] = 1
    outputs[:] = np.tensordot(third, np.maximum(np.tensordot(second, early, 1), 0), 1) + np.tensordot(direct, cues, 1)


def describe(
    power: Floats,
    voices: Spectra,
    figures: Floats,
    at_reference: Spectra,
    heard: Floats,
    share: Floats,
    past: Floats,
    scores: Floats,
    room: Floats,
    scalars: Floats,
    opinions: Floats,
) -> tuple[Floats, Floats]:
    """A refining net's cues, (cue, class, bin), and the powers that a round of plain EM would give."""
    explained, due, voiced, error, level, posterior = figures
    (rested, mics, frames_adapted, clarity), typical = scalars[..., None], room[TYPICAL]
    correction = _smooth(explained, 3) / _smooth(due, 3)
    corrected = power * correction
    corrected[NOISE] = power[NOISE]

    # The class's power by every account: now, lately, and in the bins around; and the room's.
    padded = np.pad(posterior, ((0, 0), (1, 1)), "edge")
    powers = [power, voiced, error, heard, abs(at_reference - voices) ** 2, *past.swapaxes(0, 1)]
    powers += [padded[:, :-2], padded[:, 2:], _smooth(posterior, 9), *room[FLOOR : NOW + 1]]

    # How well that power fits, and how loud the class's reference is, in this bin and over wider stretches.
    pooled = np.array(np.broadcast_arrays(explained, heard, posterior, due, typical))
    near, far = _smooth(pooled, _NEAR_BINS), _smooth(pooled, _FAR_BINS)
    fits = [explained / due, correction, near[0] / near[3], due / mics, explained.sum(0) / mics, level, share]
    fits += [power.sum(0) / typical, *near[1:3] / near[4], *far[1:3] / far[4], far[0] / far[3]]
    fits += [far[1] / far[1].max(0), far[4] / typical]

    ratios = np.array(np.broadcast_arrays(*(each / typical for each in powers), *fits))
    cues = np.empty((BIN_FEATURES + len(opinions), *power.shape), np.float32)
    cues[0], cues[1:30] = 1, _SCALES * np.log(ratios + 1e-6)
    cues[30], cues[31], cues[32], cues[33] = room[LOG_KHZ], rested, mics / 12 - 1, frames_adapted
    cues[34], cues[35], cues[36], cues[37] = 0.3 * scores, 0.3 * _smooth(scores, 5), 0.3 * scores.max(0), 0.5 * clarity
    cues[BIN_FEATURES:] = opinions[..., None]
    return cues, corrected


def _smooth(values: Floats, bins: int) -> Floats:
    """The mean over an odd number of bins, the outer two counting half. The first and last go on for ever."""
    taps = np.array([0.5, *[1] * (bins - 2), 0.5]) / (bins - 1)
    return np.asarray(correlate1d(values, taps, mode="nearest"))
