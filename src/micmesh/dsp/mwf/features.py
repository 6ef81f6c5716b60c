"""What the network is told of a frame. Every feature is a ratio, so the room's loudness does not matter.

The frame has been divided by the room's amplitude in each bin.
Axes are (source, cell, feature) or (mic, group, feature).
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.covariances import DIFFUSE, SHORT, power_of
from micmesh.dsp.mwf.grid import BINS, CELL_OF_BIN, CELL_WIDTHS, CELLS, GROUP, HZ, JUDGED, smooth, to_cells
from micmesh.dsp.mwf.model import Fit, SpatialModel
from micmesh.dsp.primitives.units import Floats, Spectra

_FLOOR_RISE = 1.01  # a frame
_FLOOR_WINDOW = np.full(17, 1 / 17, np.float32)
_KHZ = to_cells(HZ / 1000)
_IN_GROUP = np.equal.outer(CELL_OF_BIN // GROUP, np.arange(CELLS // GROUP))
_TO_GROUPS = (_IN_GROUP / _IN_GROUP.sum(0)).astype(np.float32)  # (bin, group)


class Observation(NamedTuple):
    frame: Spectra  # (mic, bin), divided by `amplitude`; zero where a microphone is missing
    power: Floats  # (mic, bin), of `frame`
    present: NDArray[np.bool_]  # (mic,)
    level: Floats  # (bin,): the mean power of the microphones, before the division
    amplitude: Floats  # (bin,): the root of `level`
    floor: Floats  # (bin,): the least `level` of late
    rise: Floats  # (bin,): `level` over the last frame's

    @classmethod
    def of(cls, spectra: Spectra, present: NDArray[np.bool_], before: "Observation | None") -> "Observation":
        power = power_of(spectra)
        mean = power.sum(0) / np.float32(present.sum())
        wide = np.convolve(mean, _FLOOR_WINDOW, "same") + 1e-22
        floor = wide if before is None else np.minimum(_FLOOR_RISE * before.floor + 1e-3 * wide, wide)
        level = smooth(mean) + 0.1 * floor
        amplitude, rise = np.sqrt(level), level / (level if before is None else before.level)
        return cls(spectra * (1 / amplitude), power / level, present, level, amplitude, floor, rise)


class TalkerCues(NamedTuple):
    """What is known of each source before any solve. Arrays are (source, bin), or (source, 1)."""

    at_reference: Spectra
    before: Floats  # the power at the reference, a frame ago
    share: Floats  # the reference's loudness, against the other talkers' references
    usual: Floats  # the source's mean power of late
    match: Floats  # to its direct path
    clarity: Floats  # of that path
    path_age: Floats  # frames since the tracker last changed that path, which it does while it hears the talker
    is_present: NDArray[np.bool_]  # whether its reference arrived


def power_features(seen: Observation, cues: TalkerCues, model: SpatialModel, fit: Fit, base: Floats) -> Floats:
    """`base` is what a step of EM would make of the powers."""
    observed, expected = to_cells(fit.observed), to_cells(fit.expected)
    all_observed, all_expected = observed.sum((0, 1)), expected.sum((0, 1))
    heard, voiced, rest, error, before, prior, usual, share, innovation, spread, match = to_cells(
        np.stack(
            [
                power_of(cues.at_reference),
                power_of(fit.voices),
                power_of(cues.at_reference - fit.voices),
                fit.error,
                cues.before,
                fit.power.sum(0),
                cues.usual,
                cues.share,
                power_of(fit.whitened) / fit.precision,
                model.mean_levels(fit.sources),
                cues.match,
            ]
        )
    )
    above_floor, rise, mean = to_cells(np.stack([seen.level / seen.floor, seen.rise, seen.power.mean(0)]))
    ratios = [
        *to_cells(base),
        *(observed / expected),
        expected.sum(0),
        observed.sum(0) / all_observed,
        *(heard, voiced, rest, error, before, prior, usual, share + 1e-3, innovation, spread),
        *(above_floor, rise, mean, _KHZ, all_observed / all_expected, observed[DIFFUSE, -1] / all_observed),
        1 + np.minimum(model.learned_frames[fit.sources], 300)[:, None],
        cues.clarity + 0.1,
        np.minimum(cues.path_age, 100) / 8 + 0.5,
        seen.present.sum() / 24,
    ]
    is_noise = np.arange(len(fit.sources))[:, None] == len(fit.sources) - 1
    has_short = fit.power[SHORT, :, :1] > 0
    others = [_agreement(heard, voiced, rest), match.clip(-2, 12) / 4, is_noise, cues.is_present, has_short]
    return _stacked(ratios, others, heard.shape)


def mic_features(seen: Observation, model: SpatialModel, fit: Fit, usual: Floats) -> tuple[Floats, Floats]:
    """Also returns each microphone's innovation (mic, group): how far the others were from foretelling it."""
    innovation, variance = np.ones((2, len(seen.frame), BINS), np.float32)
    for band, solution in zip(model.bands, fit.bands, strict=True):
        innovation[band.mics, band.bins] = power_of(solution.whitened) / solution.precision
        variance[band.mics, band.bins] = 1 / solution.precision
    innovation, variance, power = np.stack([innovation, variance, seen.power]) @ _TO_GROUPS
    loudness = seen.power @ seen.level  # a block's coding noise is white, and rises with its loudness
    level, floor = np.stack([seen.level, seen.floor]) @ _TO_GROUPS
    ratios = [innovation, variance, power, usual, loudness[:, None] / (BINS * level), level / floor, _KHZ[::GROUP]]
    return _stacked([*ratios, loudness[:, None] / loudness.mean()], [], power.shape), innovation


def gain_features(at_reference: Spectra, first: Spectra, fit: Fit, rows: list[int], echo: Floats) -> Floats:
    """For some rows of the last fit. `first` is their estimate by the first fit, and `echo` the last frame's power."""
    voices, whitened, precision = fit.voices[rows], fit.whitened[rows], fit.precision[rows]
    own = whitened / precision
    spectra = np.stack([at_reference, voices, at_reference - voices, own, voices - own, first, voices - first])
    heard, voiced, rest, innovation, foretold, firsts, change = to_cells(power_of(spectra))
    observed, expected = to_cells(fit.observed.sum(0)), to_cells(fit.expected.sum(0))
    error, power, variance, echo = to_cells(np.stack([fit.error[rows], fit.power[:, rows].sum(0), 1 / precision, echo]))
    ratios = [heard, voiced, rest, innovation, change, error, power, variance, echo, expected[rows]]
    ratios += [observed[rows] / expected[rows], observed[-1] / expected[-1], observed.sum(0) / expected.sum(0)]
    agreements = [(heard, voiced, rest), (voiced, innovation, foretold), (voiced, firsts, change)]
    return _stacked(ratios, [_agreement(*each) for each in agreements], heard.shape)


def poolings(seen: Observation, at_reference: Spectra, voices: Spectra, error: Floats) -> Floats:
    """(talker, pooling, cell): where the voice is, where the removed sound is, and where the error is expected."""
    energies = np.stack([power_of(voices), power_of(at_reference - voices), error], 1) * (seen.level * JUDGED)
    weights = to_cells(energies) * CELL_WIDTHS + 1e-28
    return np.asarray(weights / weights.sum(-1, keepdims=True))


def logs(ratios: Floats) -> Floats:
    return np.asarray(np.log(np.minimum(np.maximum(ratios, 1e-7), 1e5)) * 0.25)


def _agreement(one: Floats, other: Floats, difference: Floats) -> Floats:
    """Of two spectra, from their powers and that of their difference: 1 if they are equal, and 0 if unrelated."""
    return np.asarray(1 - difference / (one + other + 1e-12))


def _stacked(ratios: Sequence[Floats | float], others: Sequence[NDArray[np.generic]], shape: tuple[int, ...]) -> Floats:
    planes = np.empty((len(ratios) + len(others), *shape), np.float32)
    for plane, values in zip(planes, [*ratios, *others], strict=True):
        plane[:] = values
    planes[: len(ratios)] = logs(planes[: len(ratios)])
    return np.moveaxis(planes, 0, -1)
