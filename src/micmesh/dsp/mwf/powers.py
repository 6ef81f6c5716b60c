"""Each source's powers from frame to frame: guessed, corrected by the network, and remembered."""

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.frame import BEFORE, PARTS, SHORT, USUAL, Fit, History, Observation, power_of
from micmesh.dsp.mwf.grid import CELL_OF_BIN, smooth
from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats, Spectra

POWER_RANGE = 1e-6, 300.0  # over the room's level
FIRST_SPLIT = np.array([0.6, 0.3, 0.1], np.float32)[:, None, None]  # of a source's power among its parts
_FLOOR_RISE = 1.01  # a frame
_FLOOR_WINDOW = np.full(17, 1 / 17, np.float32)


@kernel("_powers")
def observe(
    spectra: Spectra, present: NDArray[np.bool_], last_level: Floats, last_floor: Floats
) -> tuple[Spectra, Floats, Floats, Floats, Floats, Floats]:
    """An `Observation`, but for `present`. Before the first frame, the last level is zero."""
    spectra = np.where(present[:, None], spectra, 0)
    mean = power_of(spectra).sum(0) / np.float32(present.sum())
    wide = np.convolve(mean, _FLOOR_WINDOW, "same") + 1e-22
    floor = np.where(last_level > 0, np.minimum(_FLOOR_RISE * last_floor + 1e-3 * wide, wide), wide)
    level = smooth(mean) + 0.1 * floor
    frame, rise = spectra / np.sqrt(level), level / np.where(last_level > 0, last_level, level)
    return frame.astype(np.complex64), level, np.sqrt(level), floor, rise, power_of(frame).mean(0)


@kernel("_powers")
def guess(seen: Observation, past: History, awake: Indices, is_audible: NDArray[np.bool_]) -> tuple[Floats, Floats]:
    """(part, source, bin): mostly the last frame's powers, and a share of what each reference has now.

    Also returns that share (source, bin), which goes by the reference's loudness against the other talkers'.
    """
    heard = smooth(power_of(seen.frame[past.references]))
    loudness = np.square(heard + 1e-6)
    loudness[-1] = 0
    share = loudness / loudness.sum(0)
    fresh = 0.1 * (0.05 + past.chances[:, 1:]) * np.where(seen.present[past.references, None], heard * share, 0.3)
    fresh[-1] = 0.05 * seen.floor / seen.level + 0.02
    power = (0.9 * past.powers[:, : len(PARTS)].swapaxes(0, 1) / seen.level + FIRST_SPLIT * fresh).clip(*POWER_RANGE)
    power[SHORT, ~is_audible] = 0
    return power[:, awake], share[awake]


@kernel("_powers")
def correct(base: Floats, corrections: Floats, rows: Indices) -> Floats:
    """Some rows of the powers `base`, with the network's log corrections (source, cell, part)."""
    scales = np.exp(np.minimum(np.moveaxis(corrections[rows], -1, 0), 25))[..., CELL_OF_BIN]
    return np.asarray((base[:, rows] * scales).clip(*POWER_RANGE))


@kernel("_powers")
def remember(seen: Observation, past: History, fit: Fit) -> None:
    total = fit.power.sum(0)
    posterior = np.minimum(power_of(fit.voices) + fit.error, POWER_RANGE[1])
    posterior[-1] = total[-1]
    parts, usual = past.powers[:, : len(PARTS)], past.powers[:, USUAL]
    parts[:] = 0
    parts[fit.sources] = ((0.8 * fit.power / total + 0.2 * FIRST_SPLIT) * (posterior * seen.level)).swapaxes(0, 1)
    usual += 0.03 * (parts.sum(1) + 1e-6 * seen.floor - usual)
    past.powers[:, BEFORE] = power_of(seen.frame[past.references]) * seen.level
