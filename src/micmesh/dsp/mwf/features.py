"""What the network is told of a frame. Every feature is a ratio, so the room's loudness does not matter.

Axes are (source, feature, cell) or (mic, feature, group).
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.frame import BEFORE, DIFFUSE, PARTS, SHORT, USUAL, Fit, History, Observation, power_of
from micmesh.dsp.mwf.grid import BINS, CELL_WIDTHS, GROUP, GROUP_OF_BIN, GROUPS, HZ, JUDGED, smooth, to_cells
from micmesh.dsp.mwf.powers import FIRST_SPLIT
from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats, Spectra

_KHZ = to_cells(HZ / 1000)


@kernel("_features")
def power_features(
    seen: Observation, past: History, fit: Fit, shares: Floats, match: Floats, clarity: Floats
) -> tuple[Floats, Floats]:
    """What a step of EM would make of the first fit's powers, and then the features.

    `match` (source, bin) and `clarity` are of every source's direct path.
    """
    base = fit.power * (smooth(fit.observed) / smooth(fit.expected)).clip(0.01, 100)
    base = np.minimum(base + FIRST_SPLIT * 0.03 * fit.power.sum(0) * (fit.power == 0), 30) + 1e-7
    sources, observed, expected = fit.sources, to_cells(fit.observed), to_cells(fit.expected)
    at_reference, all_observed = seen.frame[past.references[sources]], observed.sum((0, 1))
    heard, voiced, rest = to_cells(power_of(np.stack([at_reference, fit.voices, at_reference - fit.voices])))
    before, usual = (past.powers[sources, it] / seen.level for it in (BEFORE, USUAL))
    by_source = [fit.error, before, fit.power.sum(0), usual]
    by_source += [shares + 1e-3, power_of(fit.whitened) / fit.precision, fit.mean_levels]
    ratios = [
        *to_cells(base),
        *(observed / expected),
        *(expected.sum(0), observed.sum(0) / all_observed, heard, voiced, rest),
        *to_cells(np.stack(by_source)),
        *to_cells(np.stack([seen.level / seen.floor, seen.rise, seen.mean])),
        *(_KHZ, all_observed / expected.sum((0, 1)), observed[DIFFUSE, -1] / all_observed),
        1 + np.minimum(past.learned_frames[sources, None], 300),
        clarity[sources, None] + 0.1,
        np.minimum(past.path_age[sources, None], 100) / 8 + 0.5,
        seen.present.sum() / 24,
    ]
    is_noise, has_short = sources[:, None] == sources[-1], fit.power[SHORT, :, :1] > 0
    others = [_agreement(heard, voiced, rest), to_cells(match[sources]).clip(-2, 12) / 4]
    return base, _stacked(ratios, [*others, is_noise, seen.present[past.references[sources], None], has_short])


@kernel("_features")
def mic_features(seen: Observation, whitened: Spectra, precision: Floats, usual: Floats) -> Floats:
    """Also moves on each microphone's `usual` innovation (mic, group): how far the others are from foretelling it."""
    in_group = np.eye(GROUPS)[GROUP_OF_BIN]
    to_groups, power = in_group / in_group.sum(0), power_of(seen.frame)
    innovation, *others = np.stack([power_of(whitened) / precision, 1 / precision, power]) @ to_groups
    loudness = power @ seen.level[:, None]  # a block's coding noise is white, and rises with its loudness
    level, floor = np.stack([seen.level, seen.floor]) @ to_groups
    ratios = [innovation, *others, usual, loudness / (BINS * level), level / floor, _KHZ[::GROUP]]
    features = _stacked([*ratios, loudness / loudness.mean()], [])
    usual[seen.present] += 0.05 * (np.minimum(innovation, 30) - usual)[seen.present]
    return features


@kernel("_features")
def gain_features(
    seen: Observation, past: History, first_fit: Fit, earlier: Indices, fit: Fit, rows: Indices
) -> tuple[Floats, Floats, Spectra, Floats]:
    """For some `rows` of the last fit, which were the `earlier` rows of the first.

    Also returns poolings (talker, pooling, cell): where the voice is, the removed sound, and the expected error. Then
    come the four spectra that the post-filter mixes, and the energy by which the model expects each voice to be wrong.
    """
    first = first_fit.voices[earlier]
    voices, precision, sources = fit.voices[rows], fit.precision[rows], fit.sources[rows]
    at_reference, own = seen.frame[past.references[sources]], fit.whitened[rows] / precision
    powers = power_of(np.stack([at_reference, voices, at_reference - voices, own, voices - own, first, voices - first]))
    heard, voiced, rest, innovation, foretold, firsts, change = to_cells(powers)
    observed, expected = to_cells(fit.observed.sum(0)), to_cells(fit.expected.sum(0))
    echo = past.powers[sources, : len(PARTS)].sum(1) / seen.level
    ratios = [heard, voiced, rest, innovation, change]
    ratios += [*to_cells(np.stack([fit.error[rows], fit.power[:, rows].sum(0), 1 / precision, echo])), expected[rows]]
    ratios += [observed[rows] / expected[rows], observed[-1] / expected[-1], observed.sum(0) / expected.sum(0)]
    agreements = [(heard, voiced, rest), (voiced, innovation, foretold), (voiced, firsts, change)]
    weights = to_cells(np.stack([*powers[1:3], fit.error[rows]], 1) * (seen.level * JUDGED)) * CELL_WIDTHS + 1e-28
    features, sums = _stacked(ratios, [_agreement(*each) for each in agreements]), weights.sum(-1, keepdims=True)
    unforeseen = (first_fit.whitened / first_fit.precision)[earlier] * seen.present[past.references[sources], None]
    return features, weights / sums, np.stack([voices, at_reference, first, unforeseen]), sums[:, -1, 0]


def logs(ratios: Floats) -> Floats:
    return np.asarray(np.log(np.clip(ratios, 1e-7, 1e5)) * 0.25)


def _agreement(one: Floats, other: Floats, difference: Floats) -> Floats:
    """Of two spectra, from their powers and that of their difference: 1 if they are equal, and 0 if unrelated."""
    return np.asarray(1 - difference / (one + other + 1e-12))


def _stacked(ratios: Sequence[Floats], others: Sequence[NDArray[np.generic]]) -> Floats:
    return np.stack(np.broadcast_arrays(*map(logs, ratios), *others), 1)
