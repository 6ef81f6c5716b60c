"""Fits the guard's policy to marked lessons, and works out what a policy would have scored on them."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.signal import lfilter
from scipy.special import expit

from micmesh.dsp.guard.features import BANDS
from micmesh.dsp.guard.net import Layer, activations
from micmesh.dsp.guard.policy import (
    DEPTHS,
    MARGINS_DB,
    MEAN_COST_RATE,
    OPTIONS,
    PLAIN,
    Opinion,
    Policy,
    choose,
    error_costs,
    gains_from,
    trouble,
)
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.training.guard.descent import Rows, fit
from micmesh.lab.training.guard.marking import Lesson, Mask

_BLENDER_SIZES = (160, 96, BANDS)
_JUROR_SIZES = (160, 96, OPTIONS + PLAIN * len(MARGINS_DB))
_JURORS = 6
_EPOCHS = 8  # of a juror; the blender, whose every frame teaches it something, needs half
_IDLE_SHARE = 0.25  # of dozing frames out of turn, which are many and alike
_NEGLIGIBLE = 0.004  # an error this far below the talker's mean power hardly moves the gain
_AUDIBLE = 0.01  # the promise covers frames no further than this below the talker's mean power
_SPELL_CAUTION, _SPELL_MISSES = 0.1, 2
_CHUNK = 50_000


class Score(NamedTuple):
    caution: float
    gain_db: float
    leak_db: float
    plain_share: float
    violations: int
    checked: int
    talkers_wronged: int  # with any violation
    talkers: int


class _Outcome(NamedTuple):
    options: NDArray[np.intp]
    errors: Floats
    missed: Mask


def train(lesson: Lesson) -> Policy:
    """A talker who was mistaken for another breaks the promise a hundred times in a row, and no feature shows it.

    Counted in full, such spells would make every frame look risky. So a first jury finds them, and the final one
    counts each as a miss or two.
    """
    blender = _train_blender(lesson, np.flatnonzero(lesson.joint))
    errors = _errors(lesson, np.concatenate([gains_from(activations(blender, x)[-1][0]) for x in _chunks(lesson)]))
    first = Policy(blender, _train_jury(lesson, errors, np.ones(len(errors)), jurors=1, epochs=_EPOCHS // 4))
    talkers = np.unique(lesson.talker, return_inverse=True)[1]
    misses = np.bincount(talkers, _outcome(lesson, _opinion(first, lesson), _SPELL_CAUTION).missed)
    weights = (_SPELL_MISSES / np.maximum(misses, _SPELL_MISSES))[talkers]
    return Policy(blender, _train_jury(lesson, errors, weights, _JURORS, _EPOCHS))


def score(policy: Policy, lesson: Lesson, cautions: Sequence[float]) -> Iterator[Score]:
    """Leaves out what the guard has no part in: coding, late frames, and the time before a talker is found."""
    opinion, talkers = _opinion(policy, lesson), np.unique(lesson.talker, return_inverse=True)[1]
    scored, idle = lesson.emitted & lesson.scored, lesson.emitted & (lesson.in_turn == 0) & (lesson.image < 1e-4)
    heard_enough, checked = np.bincount(talkers, scored) > 50, _checked(lesson)

    def mean(values: Floats, where: Mask) -> Floats:
        return np.asarray(np.bincount(talkers, values * where) / (np.bincount(talkers, where) + 1e-9))[heard_enough]

    for caution in cautions:
        options, error, missed = _outcome(lesson, opinion, caution)
        snrs_db = 10 * np.log10(mean(lesson.image, scored) / mean(error, scored))
        yield Score(
            caution,
            gain_db=float((snrs_db - mean(lesson.room_best_snr_db, scored)).mean()),
            leak_db=float(10 * np.log10(mean(error, idle) + 1e-6).mean()),
            plain_share=float((options[checked] == PLAIN).mean()),
            violations=int(missed.sum()),
            checked=int(checked.sum()),
            talkers_wronged=len(set(talkers[missed])),
            talkers=int(talkers.max()) + 1,
        )


def _train_jury(lesson: Lesson, errors: Floats, weights: Floats, jurors: int, epochs: int) -> list[Layer]:
    idle = ~lesson.joint & (lesson.in_turn == 0)
    rows = np.flatnonzero(np.random.default_rng(0).random(len(idle)) < np.where(idle, _IDLE_SHARE, 1) * weights)
    # Frames just outside the promise are taught as if inside it: another checker may draw its edges differently.
    covered = (lesson.in_turn > 0) & (lesson.image > _AUDIBLE / 1.6)
    missed = (_margins_db(lesson, errors)[:, :, None] < MARGINS_DB) & covered[:, None, None]
    shares = np.clip(errors / (lesson.heard[:, None] + 1e-12), 1e-4, 10).astype(np.float32)

    def slope(outputs: Floats, batch: Rows) -> Floats:
        of_errors = np.maximum(1 - shares[batch] * np.exp(-outputs[:, :OPTIONS].clip(-12, 5)), -5)
        return np.hstack([0.05 * of_errors, expit(outputs[:, OPTIONS:]) - missed[batch].reshape(len(batch), -1)])

    with ThreadPoolExecutor(jurors) as pool:
        nets = list(pool.map(lambda seed: fit(lesson.features, rows, _JUROR_SIZES, slope, epochs, seed), range(jurors)))
    return [Layer(*map(np.concatenate, zip(*layers, strict=True))) for layers in zip(*nets, strict=True)]


def _opinion(policy: Policy, lesson: Lesson) -> Opinion:
    return Opinion(*map(np.concatenate, zip(*map(policy.consider, _chunks(lesson)), strict=True)))


def _checked(lesson: Lesson) -> Mask:
    return lesson.emitted & (lesson.in_turn > 0.5) & (lesson.image > _AUDIBLE)


def _outcome(lesson: Lesson, opinion: Opinion, caution: float) -> _Outcome:
    errors = _errors(lesson, opinion.gains)
    costs = error_costs(opinion, lesson.heard / lesson.level, lesson.joint)
    worry = np.asarray(lfilter([MEAN_COST_RATE], [1, MEAN_COST_RATE - 1], trouble(costs, opinion.risks)))
    options = choose(costs, opinion.risks, worry, lesson.resting, caution)
    chosen = np.arange(len(options)), options
    missed = np.pad(_margins_db(lesson, errors) < -1, ((0, 0), (0, 1)))[chosen]
    return _Outcome(options, errors[chosen], missed & _checked(lesson))


def _train_blender(lesson: Lesson, rows: Rows) -> list[Layer]:
    """Minimises each frame's log error: the promise is about ratios, and a quiet frame counts as much as a loud one."""

    def slope(outputs: Floats, batch: Rows) -> Floats:
        gains, nr, rr = gains_from(outputs), lesson.nr[batch], lesson.rr[batch]
        error = (lesson.nn[batch] - 2 * gains * nr + gains**2 * rr).sum(1, keepdims=True)
        weight = 1 / (abs(error) + _NEGLIGIBLE) + 0.3 / (abs(error) / 30 + 10 * _NEGLIGIBLE)
        return np.asarray(np.clip(2 * (gains * rr - nr) * weight * gains * (1 - gains / 1.5), -10, 10))

    return fit(lesson.features, rows, _BLENDER_SIZES, slope, _EPOCHS // 2, seed=0)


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
