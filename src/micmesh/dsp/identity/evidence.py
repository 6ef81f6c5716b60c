"""Whose a turn is, in each hypothesis: a prior from place and time, and a likelihood ratio from the voice.

The prior is a conditional logit model (McFadden 1974). Arrays are (hypothesis, person), and the results also have the
columns `NOBODY` and `STRANGER`. evidence_reference.py has the equations.
"""

import math
from typing import NamedTuple

import numpy as np

from micmesh.dsp.identity.hypotheses import Hypotheses, as_numbers
from micmesh.dsp.identity.seats import Turn
from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.speaker.scoring import SCORE_WEIGHTS

_hypotheses = Kernels("identity._hypotheses")


class Odds(NamedTuple):
    """Log odds, against whoever sits there or else against a stranger. `benchmarks/identity` fits the first lot."""

    change: float = -4.3  # that a seat has changed hands
    pause: float = 0.8  # times the log of how long it was silent
    jump: float = 1.8  # if its track has jumped
    mover: float = -0.9  # that a certain known person has taken it
    mover_kin: float = 0.16  # times the tracker's log odds for that person's place
    mover_silence: float = 0.6  # times the log of how long they were silent
    returner: float = 0.2  # that a certain known person is speaking at a place where nobody sits
    kin: float = 0.6  # times the tracker's log odds for that person's place
    unplaced: float = -0.7  # if they have no place
    homeless: float = 0.6  # if another has taken theirs
    swap: float = 5.7  # if that other has left this seat
    back: float = 1.7  # if they have left this seat themselves
    left: float = -1.5  # that a stranger is speaking at a seat that was left
    nobody: float = -0.9  # that the sound is a noise, or too little to tell
    nobody_taken: float = -1.5  # if somebody sits there
    unheard: float = 2.1  # times the share of it that the tracker missed
    speech: float = -0.8  # times the speaker net's log odds of speech
    voiceless: float = -1.1  # times the log of its hearings, while no head has reported on it
    length: float = -3.1  # times the log of its seconds of speech

    # These are too rare in the lab to be fitted.
    at_once: float = -3.0  # for each second in which one person would be speaking at two places
    sharer: float = 3.0  # that somebody who lost this very seat to another is still there
    deserted: float = -1.5  # that there is a turn at all at a seat that was left, but for a swap
    leak: float = -4.0  # that a seat's sound is that of another, who is speaking at the time
    twin: float = -1.0  # that a new place's is, if the tracker takes the two for one
    alike: float = -7.5  # that a stranger sounds just like a known person
    unlike: float = -7.0  # that a person sounds like a stranger for one turn


def weigh(turn: Turn, among: Hypotheses, odds: Odds) -> Floats:
    """The log of each column's prior chance, times the likelihood ratio of the voice against a stranger's."""
    seating = among.person_bytes, among.homes(), among.occupant(turn.track)
    heard = as_numbers(turn.kin), np.array([*turn.kin.values()], float), turn.voiceprint.sums
    numbers = turn.track, turn.first_slot, turn.last_slot, of_a_change(turn, odds), of_nobody(turn, odds)
    weights = np.array(odds, float), SCORE_WEIGHTS
    return np.asarray(_hypotheses.weigh(*seating, *heard, *weights, np.array(numbers, float)))


def of_a_change(turn: Turn, odds: Odds) -> float:
    pause = math.log(min(SLOT_S * turn.pause_slots + 0.5, 30) / 10)
    return odds.change + odds.pause * pause + odds.jump * turn.has_jumped


def of_nobody(turn: Turn, odds: Odds) -> float:
    return (
        odds.nobody
        + odds.unheard * max(1 - turn.hearings / (turn.segments + 0.5), 0)
        + odds.speech * min(max(turn.speech_log_odds / (turn.segments + 1), -4), 4)
        + odds.voiceless * (turn.segments == 0) * math.log1p(turn.hearings)
        + odds.length * math.log1p(float(turn.voiceprint.seconds))
    )
