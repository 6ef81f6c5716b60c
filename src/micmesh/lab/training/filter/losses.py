"""What the filter's nets are trained toward, and the slopes of those losses at the nets' outputs."""

from typing import NamedTuple

import numpy as np

from micmesh.dsp.mwf import _spatial
from micmesh.dsp.mwf.band import POSTFILTER_SCALE, Band
from micmesh.dsp.mwf.covariances import NOISE, UNKNOWN_SOURCE, Fit
from micmesh.dsp.mwf.observation import Observation, power_of
from micmesh.dsp.primitives.units import Floats, Spectra

_AUDIBLE = 10**-2.7  # of a talker's mean energy in its turns
_STRANGER_SPREAD = 0.35  # a talker's power at the average mic, over that at its reference
_LIKELIHOOD_WEIGHT = 0.03  # in a last round, where the voices' error is what counts
_ONSET_WEIGHT = 5
_TRIM_DECAY = 1e-4


class Truth(NamedTuple):
    """Of the known talkers in the filter's order, then of those that it has not been told about."""

    voices: Spectra  # (talker, bin), at the references
    usual_power: Floats  # (talker, bin), the mean over that talker's turns
    energy_before: Floats  # (talker,), in the last frame


def presence_targets(truth: Truth, hearing: Observation, band: Band) -> tuple[Floats, Floats]:
    """(audible or activity, class), and how much each counts."""
    known, power = len(band.learned_frames) - 2, power_of(truth.voices)
    least = _AUDIBLE * truth.usual_power.sum(1)
    audible, floor = power.sum(1) > least, hearing.floor[band.bins]
    loud = np.log1p(hearing.typical[band.bins] / floor)
    activity = power[:, band.bins] / (power[:, band.bins].sum(0) + floor) @ loud / loud.sum()
    targets = [
        [*audible[:known], audible[known:].any(), 1],
        [*activity[:known], activity[known:].sum(), 1 - activity.sum()],
    ]
    weights = np.ones((2, known + 2), np.float32)
    weights[0, :known][(audible & (truth.energy_before < least))[:known]] = _ONSET_WEIGHT
    weights[1] = 3
    return np.array(targets, np.float32), weights


def refiner_slope(band: Band, fit: Fit, trim: Floats | None, truth: Truth, hearing: Observation) -> Floats:
    """The loss's slope at a refiner's outputs. Without a `trim` it is not a last round: only the powers count."""
    talkers = fit.classes[:UNKNOWN_SOURCE]
    voices, floor = truth.voices[:, band.bins], hearing.floor[band.bins]
    power = np.empty_like(fit.power)
    power[:UNKNOWN_SOURCE] = power_of(voices[talkers]) / fit.level[:UNKNOWN_SOURCE]
    power[UNKNOWN_SOURCE], power[NOISE] = _STRANGER_SPREAD * power_of(np.delete(voices, talkers, 0)).sum(0), 0.7 * floor
    power += 0.02 * floor + 1e-4 * hearing.typical[band.bins]
    slope = np.zeros((3, *power.shape), np.float32)
    slope[0] = np.maximum(1 - power / fit.power, -30) / len(floor)  # Itakura-Saito
    if trim is not None:
        slope *= _LIKELIHOOD_WEIGHT
        usual = truth.usual_power[talkers, band.bins].sum(1) + 0.1 * truth.usual_power[talkers].sum(1)
        slope += error_slope(band, fit, trim, voices[talkers], usual)
    return slope.reshape(3, -1)


def error_slope(band: Band, fit: Fit, trims: Floats, voices: Spectra, usual: Floats) -> Floats:
    """Each frame's error counts partly in dB, as the promise does, and partly as energy, as the gain does."""
    estimates, left_out, (more, restored) = (
        fit.voices[:UNKNOWN_SOURCE],
        band.left_out()[:UNKNOWN_SOURCE],
        trims[:, :UNKNOWN_SOURCE],
    )
    miss, trim = band.voices(trims)[:UNKNOWN_SOURCE] - voices, 1 + more - restored
    error = power_of(miss).sum(1)
    weight = 0.5 / (error + 0.001 * usual) + 0.5 / (0.03 * usual + 0.2 * error)
    weight[power_of(voices).sum(1) < 0.1 * _AUDIBLE * usual] *= 0.3
    miss *= 2 * weight[:, None]
    slope = np.zeros((3, *fit.power.shape), np.float32)
    slope[0, :UNKNOWN_SOURCE] = (miss.conj() * trim * estimates).real
    slope[1:] = _TRIM_DECAY * trims
    slope[1:, :UNKNOWN_SOURCE] += POSTFILTER_SCALE * (miss.conj() * [estimates, left_out]).real

    # Voice j is v_j r_j^H Q x, and raising any v_i takes Q R_i Q from Q.
    pull, whitened_pull = np.zeros((2, *fit.whitened.shape), np.complex64)
    for row, index in enumerate(fit.classes[:UNKNOWN_SOURCE]):
        at_reference = np.zeros_like(pull)
        at_reference[band.shapes.references[index]] = miss[row] * trim[row] * fit.power[row]
        pull += band.shapes.spread(index, at_reference)
    _spatial.spread(fit.precision, pull, whitened_pull)
    for row, index in enumerate(fit.classes):
        slope[0, row] -= (whitened_pull.conj() * band.image(index)).real.sum(0)
    return slope
