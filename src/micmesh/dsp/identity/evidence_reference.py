"""The native `evidence.weigh`, in numpy. Tests hold the one against the other, and the odds are fitted to this."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.identity.evidence import Odds, of_a_change, of_nobody
from micmesh.dsp.identity.hypotheses import NOBODY, STRANGER, VACANT, Hypotheses
from micmesh.dsp.identity.seats import Turn
from micmesh.dsp.primitives.units import SLOT_S, Floats

_USUAL_PERSONS = 8  # in a larger room, each is the less likely to be the one who has moved
_AT_ONCE_S = 1.0  # a walker's two tracks may overlap this long


Mask = NDArray[np.bool_]


class _Seating(NamedTuple):
    """How each person stands to a turn's place."""

    kin: Floats  # the tracker's log odds for their place, or NaN if they have none
    is_sitting: Mask
    is_taken: Mask  # (hypothesis, 1): somebody sits there
    is_left: Mask  # (hypothesis, 1): whoever spoke there last has since spoken elsewhere
    is_homeless: Mask
    is_swapping: Mask
    has_sat: Mask
    is_sharing: Mask
    silence_s: Floats  # before the turn began; below 0 if they were speaking then

    @classmethod
    def of(cls, turn: Turn, among: Hypotheses) -> "_Seating":
        places, homes, occupant = among.persons["home"], among.homes(), among.occupant(turn.track)[:, None]
        is_taken = np.any(homes == turn.track, axis=1, keepdims=True)
        is_left = (occupant != VACANT) & ~is_taken
        kin = np.full(places.shape, np.nan)
        for track, log_odds in turn.kin.items():
            kin[homes == track] = min(max(log_odds, -10), 6)
        return cls(
            kin,
            homes == turn.track,
            is_taken,
            is_left,
            homes == 0,
            is_left & (homes == 0) & (places == places[among.rows[:, None], occupant]),
            (np.arange(places.shape[1]) == occupant) | (places == turn.track),
            (places == turn.track) & (homes == 0),
            SLOT_S * (turn.first_slot - np.minimum(among.persons["spoke_slot"], turn.last_slot)),
        )


def weigh(turn: Turn, among: Hypotheses, odds: Odds) -> Floats:
    """The log of each column's prior chance, times the likelihood ratio of the voice against a stranger's."""
    seating = _Seating.of(turn, among)
    logits = _prior_logits(turn, among, seating, odds)
    logits[:, :NOBODY][among.persons["turns"] == 0] = -np.inf
    logits -= np.log(np.exp(logits).sum(axis=1, keepdims=True))
    if turn.voiceprint.seconds:
        ratios = among.voiceprints.log_likelihood_ratio(turn.voiceprint)
        leaks = np.where(seating.is_taken, odds.leak, odds.twin + odds.kin * np.fmin(seating.kin, 0))
        is_leaking = ~seating.is_sitting & (seating.silence_s < -_AT_ONCE_S / 2)
        leak = np.max(leaks + ratios, axis=1, where=is_leaking, initial=-np.inf)
        logits[:, :NOBODY] += np.logaddexp(ratios, odds.unlike)
        logits[:, NOBODY] = np.logaddexp(logits[:, NOBODY], leak)
        logits[:, STRANGER] += np.logaddexp(0, odds.alike + ratios.max(axis=1))
    logits += odds.deserted * seating.is_left
    logits[:, :NOBODY] -= odds.deserted * seating.is_swapping
    return logits


def prior_logits(turn: Turn, among: Hypotheses, odds: Odds) -> Floats:
    """They are linear in `odds`, which is how those are fitted."""
    return _prior_logits(turn, among, _Seating.of(turn, among), odds)


def _prior_logits(turn: Turn, among: Hypotheses, seating: _Seating, odds: Odds) -> Floats:
    kin, change = seating.kin, of_a_change(turn, odds)
    movers = change + odds.mover + odds.mover_kin * np.where(np.isnan(kin), 0, kin + 8)
    movers += odds.mover_silence * np.log(seating.silence_s.clip(0.5, 20) / 20)
    returners = odds.returner + np.where(np.isnan(kin), odds.unplaced, odds.kin * kin)
    known = np.where(seating.is_taken, movers, returners)
    known += odds.homeless * seating.is_homeless + odds.swap * seating.is_swapping + odds.back * seating.has_sat
    known += odds.at_once * (-seating.silence_s - _AT_ONCE_S).clip(0, 2) + odds.sharer * seating.is_sharing
    known -= np.log(np.maximum(np.count_nonzero(among.persons["turns"], axis=1, keepdims=True) / _USUAL_PERSONS, 1))
    nobody = of_nobody(turn, odds) + odds.nobody_taken * seating.is_taken
    return np.hstack([known * ~seating.is_sitting, nobody, change * seating.is_taken + odds.left * seating.is_left])
