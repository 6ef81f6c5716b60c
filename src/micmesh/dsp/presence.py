"""Who is sounding in a frame, judged from how the model fits it and from which microphones hear it loudest.

The fit alone would do if every shape were right. But a young shape fits anyone, and one that has learned from the
wrong talker fits them better and better. Levels are crude, but do not depend on what was learned.
"""

from collections.abc import Sequence

import numpy as np
from scipy.special import expit

from micmesh.dsp.band import NOISE, STRANGER, Band
from micmesh.dsp.hearing import Hearing, power_of
from micmesh.dsp.perceptron import Perceptron
from micmesh.dsp.shapes import Former, carry_over
from micmesh.dsp.units import Floats

CLASS_CUES = 48
OPINIONS = 8  # a net's outputs: the log odds of `audible` and `activity`, then whatever helps it to refine powers

_TREBLE_EDGES = [200, 456]  # bins: above the band that is always filtered, only levels can show a hiss beginning


class Presence:
    def __init__(self) -> None:
        self.audible: Floats = np.zeros(0, np.float32)  # for each class, the chance that it can be heard at all
        self.activity: Floats = np.zeros(0, np.float32)  # the share of the spectrum in which it is the loudest
        self._history: Floats = np.zeros((0, 5), np.float32)  # last audible and activity; two slower means; age
        self._signatures: Floats = np.zeros((0, 0), np.float32)  # (class, mic): levels while the class was active
        self._quiet: Floats = np.zeros((0, 3), np.float32)  # (mic, range): each mic's own floor; 0 if not yet known

    def rearrange(self, classes: Former, mics: Former, references: Sequence[int]) -> None:
        self._history, self._quiet = carry_over(self._history, classes), carry_over(self._quiet, mics)
        self._history[[before is None or before == len(self.audible) + STRANGER for before in classes], 4] = 0
        self._signatures = carry_over(carry_over(self._signatures, classes).T, mics).T
        self.audible, self.activity = self._history[:, 0].copy(), self._history[:, 1].copy()
        self._own = np.zeros((len(classes), len(mics)), np.float32)
        self._own[range(len(references)), references] = 1
        self._own[STRANGER, references] = 1
        self._rivals = np.maximum(self._own[STRANGER] - self._own, 0)
        self._rivals[STRANGER] = 1 - self._own[STRANGER]

    def hear(self, hearing: Hearing, band: Band) -> None:
        """Starts on a frame, with the cues that need no fit."""
        self._hearing, self._present = hearing, hearing.present.astype(np.float32)
        energy = np.add.reduceat(hearing.power, [band.bins.start, *_TREBLE_EDGES], axis=1)
        fresh = np.where(self._quiet > 0, np.clip(1.01 * self._quiet, 1e-6 * energy, energy), energy)
        self._quiet = np.where(hearing.present[:, None], fresh, self._quiet)
        quiet = np.where(hearing.present[:, None], self._quiet, energy)
        self._gains = self._centred(np.log(quiet).mean(1))
        rise, treble = np.log(energy / quiet).T, self._centred(np.log(energy).T)[1:]
        self._levels = self._centred(np.log(hearing.power[:, band.bins]).T)
        self._plain = [*(self._own[:, :] @ rise.T / np.maximum(self._own.sum(1), 1)[:, None]).T / 4]
        self._plain += [self._margins(level, self._rivals) for level in treble]

    def judge(self, net: Perceptron, band: Band) -> Floats:
        """(opinion, class), from the band's latest fit, in which every class must have taken part."""
        fit, hearing, mics = band.fit, self._hearing, self._present.sum()
        typical, floor = hearing.typical[band.bins], hearing.floor[band.bins]
        total = fit.explained.sum(0)
        share = fit.explained / total
        loud = np.log1p(typical / floor)
        weights = np.square(share) * loud + 1e-12
        weights /= weights.sum(1, keepdims=True)
        self._heard_at = heard_at = weights @ self._levels
        activity = share @ loud / loud.sum()
        voiced = power_of(fit.voices)
        overlap = weights @ share.T
        alone = overlap.diagonal().copy()
        np.fill_diagonal(overlap, 0)
        ratios = np.log(np.array([fit.explained / fit.due, fit.power * fit.level / typical, voiced / typical]) + 1e-6)
        others = 1 - self._own
        cues = [
            1,
            *self._plain,
            *(self._margins(levels, self._rivals) for levels in (heard_at, heard_at - self._gains, self._signatures)),
            *(self._margins(levels, others) for levels in (heard_at, heard_at - self._gains, self._signatures)),
            *(self._margins(levels, None) for levels in (heard_at, self._gains, self._signatures)),
            np.sqrt(np.square(heard_at - self._signatures) @ self._present / mics),
            np.sqrt(np.square(heard_at - self._gains) @ self._present / mics),
            *((ratios * weights).sum(2) * np.array([[1], [0.3], [0.3]], np.float32)),
            *(weights @ np.array([np.log(total / mics), loud / 4, np.log(fit.power.sum(0) / typical)]).T).T,
            np.log(fit.explained.sum(1) / fit.due.sum(1)),
            np.log(voiced.sum(1) / typical.sum() + 1e-6) / 4,
            np.log(activity + 1e-5) / 3 + 1,
            *(2 * cue for cue in (activity, activity.max(), activity[STRANGER], activity[NOISE], alone)),
            2 * overlap.max(1),
            loud.mean() / 3,
            np.log(typical.sum() / hearing.typical_before[band.bins].sum()) / 2,
            *self._history[:, :4].T * 2,
            self._history[STRANGER, 2] * 2,
            np.log1p(self._history[:, 4]) / 3 - 1,
            np.log1p(self._history[:STRANGER, 4].min()) / 3 - 1,
            np.log1p(np.minimum(band.learned_frames, 200)) / 2 - 1.5,
            np.log1p(np.minimum(band.learned_frames[:STRANGER], 60)).mean() / 2 - 1,
            np.log(len(activity) / 7),
            mics / 12 - 1,
            np.minimum(self._own @ (1 - self._present), 1),
            *np.eye(len(activity))[STRANGER:],
        ]
        inputs = np.empty((CLASS_CUES, len(activity)), np.float32)
        for row, cue in zip(inputs, cues, strict=True):
            row[:] = cue
        opinions = net(np.clip(inputs, -6, 6))
        self.audible, self.activity = expit(opinions[:2])
        return 0.3 * opinions

    def finish(self) -> None:
        history = self._history
        history[:, 0], history[:, 1] = self.audible, self.activity
        history[:, 2] += 0.15 * (self.activity - history[:, 2])
        history[:, 3] += 0.02 * (self.activity - history[:, 3])
        history[:, 4] = np.minimum(history[:, 4] + 1, 500)
        self._signatures += 0.06 * self.activity[:, None] * self._present * (self._heard_at - self._signatures)

    def _centred(self, levels: Floats) -> Floats:
        """Less their mean over the mics, which are the last axis. Missing mics get 0."""
        return np.asarray((levels - (levels @ self._present / self._present.sum())[..., None]) * self._present)

    def _margins(self, levels: Floats, against: Floats | None) -> Floats:
        """For each class, how much higher `levels` is at its reference than at the best of `against`, or than 0."""
        own = np.where(self._own, levels, -2).max(1)
        return np.asarray(own if against is None else own - np.where(against, levels, -2).max(1))
