"""What a refining net is told about each class in each bin. Every cue is a ratio, so none depends on the level."""

from typing import NamedTuple

import numpy as np

from micmesh.dsp.units import Floats, Spectra
from micmesh.dsp.wiener.hearing import Hearing, power_of, smooth
from micmesh.dsp.wiener.shapes import Fit, Indices

BIN_CUES = 38  # the judge's opinions of the class as a whole follow them

# Each brings a logarithm to a spread of about 1.
_SCALES = np.array([0.2] * 12 + [0.5, 0.5, 1, 1, 1, 0.3, 1, 1, 0.3, 1, 1, 0.3, 1, 0.3, 1, 1, 0.5], "f4")[:, None, None]
_NEAR_BINS, _FAR_BINS = 33, 129  # a few harmonics, and a formant or a hiss


class View(NamedTuple):
    """What a band knows of a frame before any fit."""

    hearing: Hearing
    bins: slice
    typical: Floats  # (bin,), a little smoothed
    pitch: Floats  # (bin,), the logarithm of the frequency in kHz
    mics: int  # that are present
    rested: bool
    at_reference: Spectra  # (class, bin), as are the next two
    heard: Floats  # its power
    share: Floats  # of the references' power
    past: Floats  # (class, 3, bin): the last frame's power, its echo, and its long mean
    learned_frames: Floats  # (class,)

    def only(self, rows: Indices) -> "View":
        by_class = "at_reference", "heard", "share", "past", "learned_frames"
        return self._replace(**{name: getattr(self, name)[rows] for name in by_class})


def bin_cues(fit: Fit, view: View, correction: Floats, opinions: Floats) -> Floats:
    """(cue, class, bin). `correction` is the factor by which plain EM would change the powers."""
    cues = np.empty((BIN_CUES + len(opinions), *fit.power.shape), np.float32)
    posterior, logs = fit.posterior(), cues[1:30]
    _note_powers(cues[1:15], fit, view, posterior)
    _note_fit(cues[15:30], fit, view, posterior, correction)
    logs += 1e-6
    np.log(logs, out=logs)
    logs *= _SCALES

    cues[0], cues[30], cues[31], cues[32] = 1, view.pitch, view.rested, view.mics / 12 - 1
    cues[33] = np.log1p(np.minimum(view.learned_frames[:, None], 200)) / 2 - 1.5
    scores = 0.3 * view.hearing.matches.scores[fit.classes, view.bins]
    cues[34], cues[35], cues[36] = scores, smooth(scores, 5), scores.max(0)
    cues[37] = 0.5 * view.hearing.matches.clarity[fit.classes, None]
    cues[BIN_CUES:] = opinions[..., None]
    return cues


def _note_powers(cues: Floats, fit: Fit, view: View, posterior: Floats) -> None:
    """The class's power by every account: now, lately, and in the bins around; and the room's."""
    hearing, bins = view.hearing, view.bins
    cues[0], cues[1], cues[2] = fit.power, fit.voiced, fit.error
    cues[3], cues[4] = view.heard, power_of(view.at_reference - fit.voices)
    cues[5:8] = view.past.swapaxes(0, 1)
    cues[8, :, 1:], cues[8, :, 0] = posterior[:, :-1], posterior[:, 0]
    cues[9, :, :-1], cues[9, :, -1] = posterior[:, 1:], posterior[:, -1]
    cues[10] = smooth(posterior, 9)
    cues[11], cues[12], cues[13] = hearing.floor[bins], hearing.typical_before[bins], hearing.typical[bins]
    cues /= view.typical


def _note_fit(cues: Floats, fit: Fit, view: View, posterior: Floats, correction: Floats) -> None:
    """How well that power fits, and how loud the class's reference is, in this bin and over wider stretches."""
    pooled = np.empty((5, *posterior.shape), np.float32)
    pooled[0], pooled[1], pooled[2], pooled[3], pooled[4] = fit.explained, view.heard, posterior, fit.due, view.typical
    near, far = smooth(pooled, _NEAR_BINS), smooth(pooled, _FAR_BINS)
    cues[0], cues[1], cues[2] = fit.explained / fit.due, correction, near[0] / near[3]
    cues[3], cues[4] = fit.due / view.mics, fit.explained.sum(0) / view.mics
    cues[5], cues[6], cues[7] = fit.level, view.share, fit.power.sum(0) / view.typical
    cues[8:10], cues[10:12], cues[12] = near[1:3] / near[4], far[1:3] / far[4], far[0] / far[3]
    cues[13], cues[14] = far[1] / far[1].max(0), far[4] / view.typical
