"""Who is sounding in a frame, judged by a small net from the model's fit, the mics' levels and the direct paths.

The fit alone would do if every shape were right. But a young shape fits anyone, and one that has learned from the
wrong talker fits them better and better. Levels and paths are crude, but do not depend on what was learned.
"""

from collections.abc import Sequence

import numpy as np
from scipy.special import expit

from micmesh.dsp.mwf.band import Band
from micmesh.dsp.mwf.covariances import NOISE, UNKNOWN_SOURCE, Former, carry_over
from micmesh.dsp.mwf.observation import Observation
from micmesh.dsp.mwf.steering import MATCHED_BINS
from micmesh.dsp.primitives.mlp import Mlp
from micmesh.dsp.primitives.units import Floats

SOURCE_FEATURES = 69
LOGITS = 8  # a net's outputs: the log odds of `audible` and `activity`, then whatever helps it to refine powers
LOGIT_SCALE = 0.3

_TREBLE_EDGES = [200, 456]  # bins: above the band that is always filtered, only levels can show a hiss beginning
_MATCH_EDGES = [32, 200]
_FEATURE_EDGES = [1, 27, 37, 53]  # where each kind of cue begins
_MEMORIES = np.array([1, 0.15, 0.02], np.float32)  # how fast each running mean of activity follows it
_OLD_FRAMES = 500


class TalkerVad:
    def __init__(self) -> None:
        self.audible: Floats = np.zeros(0, np.float32)  # for each class, the chance that it can be heard at all
        self.activity: Floats = np.zeros(0, np.float32)  # its share of the spectrum
        self._mean_activity: Floats = np.zeros((0, len(_MEMORIES)), np.float32)
        self._age: Floats = np.zeros(0, np.float32)  # in frames
        self._usual_levels: Floats = np.zeros((0, 0), np.float32)  # (class, mic), in the bins that it has claimed
        self._usual_matches: Floats = np.zeros((0, 2), np.float32)  # of those bins: to its own path, and to another's
        self.quiet: Floats = np.zeros((0, 3), np.float32)  # (mic, range): each mic's own floor; 0 if not yet known

    def rearrange(self, classes: Former, mics: Former, references: Sequence[int]) -> None:
        self.audible, self.activity = carry_over(self.audible, classes), carry_over(self.activity, classes)
        self._mean_activity, self._age = carry_over(self._mean_activity, classes), carry_over(self._age, classes)
        self._usual_levels = carry_over(carry_over(self._usual_levels, classes).T, mics).T
        self.quiet, self._usual_matches = carry_over(self.quiet, mics), carry_over(self._usual_matches, classes)
        # A talker's own mic is its reference. A stranger shows by how little the references stand out.
        own = np.zeros((len(classes), len(mics)), bool)
        own[range(len(references)), references] = own[UNKNOWN_SOURCE, references] = True
        rivals = own[UNKNOWN_SOURCE] & ~own
        rivals[UNKNOWN_SOURCE] = ~own[UNKNOWN_SOURCE]
        self._own_mean = (own / np.maximum(own.sum(1, keepdims=True), 1)).astype(np.float32)
        self._barred = np.where([own, rivals, ~own], 0, -np.inf).astype(np.float32).transpose(2, 0, 1)[:, :, None]

    def judge(self, net: Mlp, hearing: Observation, band: Band) -> Floats:
        """(opinion, class). Every class must have taken part in the band's latest fit."""
        self._present = hearing.present.astype(np.float32)
        self._mean = self._present / self._present.sum()
        loud = np.log1p(hearing.typical[:MATCHED_BINS] / hearing.floor[:MATCHED_BINS])  # what each bin counts for
        share = band.fit.explained / band.fit.explained.sum(0)
        claims = share * share * loud[band.bins] + 1e-12  # the bins that each class would have for its own
        claims /= claims.sum(1, keepdims=True)
        claimed_levels = claims @ self._centred(np.log(hearing.power[:, band.bins]).T)
        claimed_matches = _own_and_best_other(
            claims @ hearing.matches.scores[:, band.bins].T * hearing.matches.per_clarity
        )

        cues = np.empty((SOURCE_FEATURES, len(share)), np.float32)
        cues[0] = 1
        _, levels, paths, fit, circumstances = np.split(cues, _FEATURE_EDGES)
        self._note_circumstances(circumstances, hearing, band)
        self._note_levels(levels, hearing, band, claimed_levels)
        _note_paths(paths[:-4], hearing, loud)
        paths[-4:-2], paths[-2:] = self._usual_matches.T, claimed_matches
        _note_fit(fit, hearing, band, share, claims, loud[band.bins])
        opinions = net(cues.clip(-6, 6))

        self.audible, self.activity = expit(opinions[:2])
        activity = self.activity[:, None]
        self._mean_activity += _MEMORIES * (activity - self._mean_activity)
        self._usual_levels += 0.06 * activity * self._present * (claimed_levels - self._usual_levels)
        self._usual_matches += 0.15 * activity * (claimed_matches.T - self._usual_matches)
        self._age += self._age < _OLD_FRAMES
        return LOGIT_SCALE * opinions

    def _note_levels(self, cues: Floats, hearing: Observation, band: Band, claimed: Floats) -> None:
        """Whether a class's own mic is the loudest. The mics' floors hint at their unknown gains."""
        energy = np.add.reduceat(hearing.power, [band.bins.start, *_TREBLE_EDGES], axis=1)
        quiet = np.where(self.quiet > 0, np.minimum(np.maximum(1.01 * self.quiet, 1e-6 * energy), energy), energy)
        self.quiet = np.where(hearing.present[:, None], quiet, self.quiet)
        gains = self._centred(np.log(quiet).sum(1) / 3)
        levels = np.empty((8, *claimed.shape), np.float32)
        levels[:3], levels[3], levels[4] = self._centred(np.log(energy).T)[:, None], gains, self._usual_levels
        levels[5:] = claimed, claimed - gains, claimed - self._usual_levels
        # At its own mic; then its lead over the other references; then over all other mics.
        margins = (levels[:7].transpose(2, 0, 1)[:, None] + self._barred).max(0, initial=-2)
        margins[1:] = margins[0] - margins[1:]
        cues[:21] = margins.reshape(21, -1)
        cues[21:23] = np.sqrt(np.square(levels[6:]) @ self._mean)
        cues[23:] = (self._own_mean @ np.log(energy / quiet)).T / 4

    def _note_circumstances(self, cues: Floats, hearing: Observation, band: Band) -> None:
        ages, learned = np.log1p(self._age) / 3 - 1, band.frames_adapted()
        cues[0], cues[1:4], cues[4], cues[5] = 2 * self.audible, 2 * self._mean_activity.T, ages, learned
        cues[6], cues[7:9] = self._own_mean @ (1 - self._present), 0
        cues[7, UNKNOWN_SOURCE] = cues[8, NOISE] = 1
        cues[9:] = [
            [2 * self._mean_activity[UNKNOWN_SOURCE, 1]],
            [ages[:UNKNOWN_SOURCE].min()],
            [learned[:UNKNOWN_SOURCE].sum() / len(ages)],
            [np.log(hearing.typical[band.bins].sum() / hearing.typical_before[band.bins].sum()) / 2],
            [np.log(len(ages) / 7)],
            [self._present.sum() / 12 - 1],
            [band.rested],
        ]

    def _centred(self, levels: Floats) -> Floats:
        """Less their mean over the mics, which are the last axis. Missing mics get 0."""
        return np.asarray((levels - (levels @ self._mean)[..., None]) * self._present)


def _note_paths(cues: Floats, hearing: Observation, loud: Floats) -> None:
    """How much of the sound came by each class's direct path, in a low range and a high one."""
    scores, clarity = hearing.matches
    sums = np.add.reduceat(scores[:, :MATCHED_BINS] * loud, _MATCH_EDGES, 1) / np.add.reduceat(loud, _MATCH_EDGES)
    cues[:2], cues[2] = sums.T * hearing.matches.per_clarity, 0.5 * clarity
    cues[3:5], cues[5] = cues[:2].max(1, keepdims=True), np.maximum(cues[:2], 0).sum() / 2


def _note_fit(cues: Floats, hearing: Observation, band: Band, share: Floats, claims: Floats, loud: Floats) -> None:
    """How well each class explains the bins that it claims, how many they are, and who else claims them."""
    fit, typical = band.fit, hearing.typical[band.bins]
    own = np.array([fit.explained / fit.due, fit.power * fit.level / typical, fit.voiced / typical])
    common = np.array([fit.explained.sum(0) / np.float32(hearing.present.sum()), fit.power.sum(0) / typical])
    activity = share @ (loud / loud.sum())
    cues[:3] = np.vecdot(np.log(own + 1e-6), claims) * [[1], [0.3], [0.3]]
    cues[3:5], cues[5] = np.log(common + 1e-6) @ claims.T, claims @ loud / 4
    cues[6] = np.log(fit.explained.sum(1) / fit.due.sum(1))
    cues[7] = np.log(fit.voiced.sum(1) / typical.sum() + 1e-6) / 4
    cues[8], cues[9] = np.log(activity + 1e-5) / 3 + 1, 2 * activity
    cues[10:12] = 2 * _own_and_best_other(claims @ share.T)
    cues[12:] = [
        [2 * activity.max()],
        [2 * activity[UNKNOWN_SOURCE]],
        [2 * activity[NOISE]],
        [loud.sum() / len(loud) / 3],
    ]


def _own_and_best_other(pairs: Floats) -> Floats:
    """Of (class, class): the diagonal, and the most in each row besides."""
    own = pairs.diagonal().copy()
    np.fill_diagonal(pairs, 0)
    return np.array([own, pairs.max(1)])
