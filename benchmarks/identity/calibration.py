"""Fits `Odds`, and then the weights of `dsp/speaker/scoring.py`, to say whose each turn is while it goes on.

Both are conditional logit models. The earlier turns are given to their true talkers.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import count
from typing import NamedTuple

import numpy as np
from scipy.optimize import minimize
from scipy.special import log_softmax

from benchmarks.identity.recording import Recording
from benchmarks.identity.replay import play
from micmesh.dsp.identity.evidence import Odds
from micmesh.dsp.identity.evidence_reference import prior_logits
from micmesh.dsp.identity.hypotheses import NOBODY, STRANGER
from micmesh.dsp.identity.seats import Turn
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.mwf.network import FILTERED
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.scoring import score_features

_FITTED = Odds._fields[: Odds._fields.index("at_once")]
_UNFITTED = Odds()._replace(**dict.fromkeys(_FITTED, 0.0))
_COLUMNS = 20
_LOUDSPEAKER_WEIGHT = 0.3  # a day has fewer halls than their mistakes would suggest


class _Case(NamedTuple):
    """Rows are the columns of a turn's odds, padded in the middle."""

    offsets: Floats
    terms: Floats
    voices: Floats
    answer: int = 0
    weight: float = 0.0


class _Taught(Talkers):
    def __init__(self, recording: Recording) -> None:
        super().__init__(count(1).__next__)
        self.cases: list[_Case] = []
        self._recording, self._persons = recording, list[int]()
        self._pending = defaultdict[Turn, dict[tuple[int, int], tuple[_Case, int]]](dict)

    def answer(self) -> None:
        for turn in (seat.turn for seat in self.seats.values() if seat.turn):
            if (stage := (turn.segments, 0 if turn.segments else turn.hearings)) not in self._pending[turn]:
                self._pending[turn][stage] = self._case(turn), len(self._persons)

    def finish(self, turn: Turn | None) -> None:
        if not turn:
            return
        talker, pending = _talker_in(self._recording, turn), self._pending.pop(turn, {}).values()
        column = NOBODY if talker is None else self._persons.index(talker) if talker in self._persons else STRANGER
        weight = (_LOUDSPEAKER_WEIGHT if self._recording.has_loudspeakers else 1) / max(len(pending), 1)
        self.cases += [
            it._replace(answer=column if column < known else STRANGER, weight=weight) for it, known in pending
        ]
        self._persons += [talker] if talker is not None and column == STRANGER else []
        log_odds = np.full((1, self.hypotheses.persons.shape[1] + 2), -np.inf)
        log_odds[0, column] = 0
        self.hypotheses.branch(turn, log_odds)

    def _case(self, turn: Turn) -> _Case:
        persons, case = (
            len(self._persons),
            _Case(np.full(_COLUMNS, -1e4), np.zeros((_COLUMNS, len(_FITTED))), np.zeros((_COLUMNS, 5))),
        )
        columns, every = [*range(persons), NOBODY, STRANGER], [_UNFITTED._replace(**{name: 1.0}) for name in _FITTED]
        offsets, *terms = (prior_logits(turn, self.hypotheses, odds)[0, columns] for odds in [_UNFITTED, *every])
        case.offsets[columns], case.terms[columns] = offsets, (np.array(terms) - offsets).T
        case.voices[:persons] = score_features(self.hypotheses.voiceprints, turn.voiceprint)[0, :persons]
        return case


def cases_of(recording: Recording) -> list[_Case]:
    play(recording, taught := _Taught(recording))
    return taught.cases


def calibrate(cases: Sequence[_Case]) -> None:
    offsets, terms, voices, answers, weights = (np.array(each) for each in zip(*cases, strict=True))
    odds = _fit(terms, offsets, answers, weights)
    print("odds:", dict(zip(_FITTED, odds.round(2).tolist(), strict=True)))
    print("weights:", _fit(voices, offsets + terms @ odds, answers, weights * (answers != NOBODY)).round(1).tolist())


def _fit(features: Floats, offsets: Floats, answers: np.ndarray, weights: Floats) -> Floats:
    is_answer = np.eye(_COLUMNS)[answers]

    def loss(slopes: Floats) -> tuple[float, Floats]:
        logs = log_softmax(offsets + features @ slopes, axis=1)
        gradient = np.tensordot((np.exp(logs) - is_answer) * weights[:, None], features, 2)
        return float(0.01 * slopes @ slopes - weights @ (logs * is_answer).sum(axis=1)), gradient + 0.02 * slopes

    return np.asarray(minimize(loss, np.zeros(features.shape[2]), jac=True, method="L-BFGS-B").x)


def _talker_in(recording: Recording, turn: Turn) -> int | None:
    """None for a noise, or for a leak of somebody whom another track carries far better."""
    row, span = recording.rows.get(turn.track), slice(max(turn.first_slot, 0), turn.last_slot + 1)
    is_active = recording.active[:, span] >= 0.6
    if row is None or is_active[row].sum() < 3:
        return None
    products = recording.products[FILTERED, ..., span].clip(min=0) * is_active[:, None]
    gains = products / (recording.images[..., span] + 1e-20)
    shares = (gains * products / (recording.energies[FILTERED, :, None, span] + 1e-20)).clip(max=1)
    talker, carried = int(shares[row].sum(axis=1).argmax()), (gains.clip(max=1) * shares).sum(axis=2)
    is_theirs = shares[row, talker].sum() > is_active[row].sum() / 4
    return talker if is_theirs and carried[row, talker] >= carried[:, talker].max() / 2 else None
