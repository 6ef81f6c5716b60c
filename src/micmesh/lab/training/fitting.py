"""Fits the guard's policy to marked lessons, and works out what a policy would have scored on them."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from micmesh.dsp.guard.features import BANDS
from micmesh.dsp.guard.net import Layer, activations
from micmesh.dsp.guard.policy import DEPTHS, MARGINS_DB, OPTIONS, PLAIN, Opinion, Policy, choose, gains_from
from micmesh.dsp.units import Floats
from micmesh.lab.training.descent import Rows, fit
from micmesh.lab.training.marking import Lesson

_BLENDER_SIZES = (160, 96, BANDS)
_JUROR_SIZES = (160, 96, OPTIONS + PLAIN * len(MARGINS_DB))
_JURORS = 6
_EPOCHS = 10
_IDLE_SHARE = 0.25  # of dozing frames out of turn, which are many and alike
_NEGLIGIBLE = 0.004  # an error this far below the talker's mean power hardly moves the gain
_AUDIBLE = 0.01  # the promise covers frames no further than this below the talker's mean power
_CHUNK = 50_000


class Score(NamedTuple):
    caution: float
    gain_db: float
    leak_db: float
    plain_share: float
    violations: int
    checked: int


def train(lesson: Lesson) -> Policy:
    idle = ~lesson.joint & (lesson.in_turn == 0)
    rows = np.flatnonzero(~idle | (np.random.default_rng(0).random(len(idle)) < _IDLE_SHARE))
    blender = _train_blender(lesson, np.flatnonzero(lesson.joint))
    gains = np.concatenate([gains_from(activations(blender, chunk)[-1][0]) for chunk in _chunks(lesson)])
    errors = _errors(lesson, gains)
    # Frames just outside the promise are taught as if inside it: another checker may draw its edges differently.
    covered = (lesson.in_turn > 0) & (lesson.image > _AUDIBLE / 1.6)
    missed = (_margins_db(lesson, errors)[:, :, None] < MARGINS_DB) & covered[:, None, None]
    shares = np.clip(errors / (lesson.heard[:, None] + 1e-12), 1e-4, 10).astype(np.float32)

    def slope(outputs: Floats, batch: Rows) -> Floats:
        of_errors = np.maximum(1 - shares[batch] * np.exp(-outputs[:, :OPTIONS].clip(-12, 5)), -5)
        return np.hstack([0.05 * of_errors, expit(outputs[:, OPTIONS:]) - missed[batch].reshape(len(batch), -1)])

    with ThreadPoolExecutor(_JURORS) as pool:
        jurors = list(pool.map(lambda n: fit(lesson.features, rows, _JUROR_SIZES, slope, _EPOCHS, n), range(_JURORS)))
    jury = [Layer(*map(np.concatenate, zip(*layers, strict=True))) for layers in zip(*jurors, strict=True)]
    return Policy(blender, jury)


def score(policy: Policy, lesson: Lesson, cautions: Sequence[float]) -> list[Score]:
    """Leaves out what the guard has no part in: coding, late frames, and the time before a talker is found."""
    opinion = Opinion(*map(np.concatenate, zip(*map(policy.consider, _chunks(lesson)), strict=True)))
    errors = _errors(lesson, opinion.gains)
    broken = np.pad(_margins_db(lesson, errors) < -1, ((0, 0), (0, 1)))
    checked = lesson.emitted & (lesson.in_turn > 0.5) & (lesson.image > _AUDIBLE)
    talkers = np.unique(lesson.talker, return_inverse=True)[1]
    scored, idle = lesson.emitted & lesson.scored, lesson.emitted & (lesson.in_turn == 0) & (lesson.image < 1e-4)
    frames = np.bincount(talkers, scored)
    some, every = frames > 50, np.arange(len(talkers))

    def mean(values: Floats, where: Floats | np.ndarray) -> Floats:
        return np.asarray(np.bincount(talkers, values * where) / (np.bincount(talkers, where) + 1e-9))[some]

    scores = []
    for caution in cautions:
        options = choose(opinion, lesson.heard / lesson.level, lesson.joint, caution)
        error = errors[every, options]
        gains_db = 10 * np.log10(mean(lesson.image, scored) / mean(error, scored)) - mean(
            lesson.room_best_snr_db, scored
        )
        leak_db = 10 * np.log10(mean(error, idle) + 1e-6).mean()
        violations = int(broken[every, options][checked].sum())
        plain_share = float((options[checked] == PLAIN).mean())
        scores.append(Score(caution, float(gains_db.mean()), float(leak_db), plain_share, violations, checked.sum()))
    return scores


def _train_blender(lesson: Lesson, rows: Rows) -> list[Layer]:
    """Minimises each frame's log error: the promise is about ratios, and a quiet frame counts as much as a loud one."""

    def slope(outputs: Floats, batch: Rows) -> Floats:
        gains, nr, rr = gains_from(outputs), lesson.nr[batch], lesson.rr[batch]
        error = (lesson.nn[batch] - 2 * gains * nr + gains**2 * rr).sum(1, keepdims=True)
        weight = 1 / (abs(error) + _NEGLIGIBLE) + 0.3 / (abs(error) / 30 + 10 * _NEGLIGIBLE)
        return np.asarray(np.clip(2 * (gains * rr - nr) * weight * gains * (1 - gains / 1.5), -10, 10))

    return fit(lesson.features, rows, _BLENDER_SIZES, slope, _EPOCHS, seed=0)


def _chunks(lesson: Lesson) -> Iterator[Floats]:
    return (lesson.features[first : first + _CHUNK].astype(np.float32) for first in range(0, len(lesson.image), _CHUNK))


def _errors(lesson: Lesson, gains: Floats) -> Floats:
    """(frame, option)."""
    noise = lesson.nn.sum(1)
    along, square = (gains * lesson.nr).sum(1), (gains**2 * lesson.rr).sum(1)
    blends = [noise - 2 * depth * along + depth**2 * square for depth in DEPTHS]
    return np.maximum(np.stack([*blends, lesson.image, noise], axis=1), 1e-12)


def _margins_db(lesson: Lesson, errors: Floats) -> Floats:
    """Of each option with a risk. A blend is held against every node that was used, silence only against one."""
    bars = np.stack([*[lesson.best_snr] * len(DEPTHS), lesson.image / errors[:, PLAIN]], axis=1)
    return np.asarray(10 * np.log10((lesson.image[:, None] + 1e-12) / errors[:, :PLAIN] / (bars + 1e-12)))
