"""The chance that each known talker, or a stranger, is the one who is speaking at a place.

An explanation says that the place's last so many segments are somebody's, and those before them its holder's, as in
CUSUM (Page 1954). Its log odds are those of such a change at that moment, plus the log-likelihood ratios of the voices.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS

_OPEN_SEGMENTS = 16  # how far back a change of talker is looked for
_HEARINGS_KEPT = 32
_LEAST_ENROLLED_S = 0.3
_USUAL_OTHERS = 7  # the odds were chosen in rooms of up to eight people


class Odds(NamedTuple):
    """Prior log odds, and two weights. `benchmarks/identity` replays rooms with others."""

    change: float = -4.5  # that another person begins a turn in a seat
    mid_turn: float = -9.0  # or takes over within a turn
    after_jump: float = -2.0  # or that a track has jumped to another person
    unswapped: float = -1.5  # that whoever lost their seat has not taken the other's
    stranger: float = 0.0  # that such a person is new, against their being any of the known
    swap: float = -2.0  # that whoever lost their seat has taken the other's
    leak: float = -3.0  # that a seat's sound is only that of another, who is speaking at the time
    unplaced: float = -2.0  # that a new track is a certain talker's who has no place
    least_kin: float = -8.0  # the tracker's odds for any other talker count as no lower than this
    crowd: float = -6.0  # times the log of how crowded the room is: the more voices, the likelier that one is alike
    kin_weight: float = 1.4  # by which the tracker's log odds are multiplied
    return_trip: float = -3.0  # that a talker was here, and has been heard at their own place since
    at_once: float = -1.5  # for each hearing there while they were speaking here
    voice_weight: float = 1.5  # and the voices'


@dataclass(eq=False)
class Talker:
    """A person, or whoever is speaking at a new place."""

    born_slot: int
    voiceprint: Voiceprint = field(default_factory=Voiceprint)
    heard_slots: deque[int] = field(default_factory=lambda: deque(maxlen=_HEARINGS_KEPT))  # at their own place
    first_stream: int = 0  # 0 until they have had one
    last_stream: int = 0
    is_live: bool = False  # the last stream has not ended


class Belief(NamedTuple):
    chance: float
    segments: int | None  # how many of the last are most likely theirs; None if the holder never was anybody else


@dataclass(eq=False)
class Seat:
    """A track, and what has been heard there."""

    holder: Talker  # every segment goes into their voiceprint, until it proves to be another's
    heard_slot: int = 0
    turn_slot: int = 0  # when the last run of hearings began
    # The last segments of speech, newest first: their first and last slots, and the prior log odds of a change there.
    segments: Floats = field(default_factory=lambda: np.zeros((0, 3)))
    voices: Voiceprint = field(default_factory=lambda: Voiceprint.stack([]))  # of each of those
    next_change: float = -math.inf  # the log odds of another talker from the next segment on, if something says so
    reported_slot: int = -1  # the end of the last segment, of speech or not
    speech_log_odds: float = 0.0  # a fading sum
    kin: Mapping[Talker, float] = field(default_factory=dict)  # the tracker's log odds that the holder is each of them
    beliefs: Mapping[Talker | None, Belief] = field(default_factory=dict)  # of who spoke last; None is a stranger

    def chance_of(self, talker: Talker) -> float:
        return self.beliefs[talker].chance if talker in self.beliefs else float(talker is self.holder)

    def add(self, segment: Segment, usual_change: float) -> None:
        row = segment.first_slot, segment.last_slot, max(usual_change, self.next_change)
        self.segments, self.next_change = np.vstack([row, self.segments])[:_OPEN_SEGMENTS], -math.inf
        self.voices = Voiceprint(np.vstack([segment.voiceprint.sums, self.voices.sums])[:_OPEN_SEGMENTS])
        self.holder.voiceprint += segment.voiceprint

    def tail(self, segments: int | None) -> Voiceprint:
        return self.holder.voiceprint if segments is None else Voiceprint(self.voices.sums[:segments].sum(axis=0))

    def since(self, slots: Floats) -> Floats:
        """For each of those slots, the sums of the voiceprint of what has been heard here since."""
        return np.asarray((self.segments[:, 1] >= slots[:, None]) @ self.voices.sums)

    def hand_to(self, holder: Talker, next_change: float = -math.inf) -> None:
        self.holder, self.next_change, self.beliefs = holder, next_change, {}
        self.segments, self.voices = self.segments[:0], Voiceprint.stack([])


def weigh(seat: Seat, others: Mapping[Talker, Seat | None], odds: Odds) -> dict[Talker | None, Belief]:
    """`others` has each other talker's own seat."""
    voices = Voiceprint.stack([other.voiceprint for other in others])
    heard = np.full((len(others), _HEARINGS_KEPT), -np.inf)
    for row, other in zip(heard, others, strict=True):
        row[: len(other.heard_slots)] = np.array(other.heard_slots) - WINDOW_SLOTS / 2
    changes = _changes(seat, voices, heard, [*others.values()], odds)
    log_odds = np.vstack([[0, -np.inf, *_returns(seat, [*others], voices, heard, odds)], changes])
    weights = np.exp(log_odds - log_odds.max())
    chances, counts = weights.sum(axis=0) / weights.sum(), weights.argmax(axis=0)
    beliefs = map(Belief, chances.tolist(), [count or None for count in counts.tolist()])
    return dict(zip([seat.holder, None, *others], beliefs, strict=True))


def _returns(seat: Seat, others: Sequence[Talker], voices: Voiceprint, heard: Floats, odds: Odds) -> Floats:
    """For each of the others: that the holder is no newcomer, but they."""
    holder = seat.holder
    kin = np.array([odds.kin_weight * seat.kin.get(it, odds.unplaced) for it in others]).clip(min=odds.least_kin)
    hearings_since = np.sum(heard > holder.born_slot + WINDOW_SLOTS, axis=1)
    kin += odds.crowd * math.log(max(len(others) / _USUAL_OTHERS, 1))
    log_odds = kin + odds.return_trip * np.minimum(hearings_since / 4, 4) + _ratio(voices, holder.voiceprint, odds)
    return np.where([it.born_slot < holder.born_slot for it in others], log_odds, -np.inf)


def _ratio(one: Voiceprint, other: Voiceprint, odds: Odds) -> Floats:
    return np.asarray(odds.voice_weight * one.log_likelihood_ratio(other))


def _changes(seat: Seat, voices: Voiceprint, heard: Floats, homes: Sequence[Seat | None], odds: Odds) -> Floats:
    """By how many of the last segments, from 1: that they are a leak, a stranger's, or each of the others'."""
    firsts, lasts, priors = seat.segments.T[..., None]
    tails = Voiceprint(seat.voices.sums.cumsum(axis=0)[:, None])
    befores = seat.holder.voiceprint - tails
    not_holder = np.where(befores.seconds > _LEAST_ENROLLED_S, -_ratio(befores, tails, odds), -np.inf)
    theirs = not_holder + _ratio(voices, tails, odds)

    at_once = np.sum((heard >= firsts[..., None]) & (heard <= lasts[..., None]), axis=2).cumsum(axis=0)
    is_back = np.any(heard > firsts[..., None] + REFRESH_SLOTS, axis=2)
    movers = theirs + odds.return_trip * is_back + odds.at_once * at_once
    for other in np.flatnonzero(is_back.any(axis=0)).tolist():  # but it may be this holder who was heard there
        if home := homes[other]:
            there = Voiceprint(home.since(firsts[:, 0])[:, None])
            its_before = home.holder.voiceprint - there
            swapped = _ratio(befores, there, odds) - _ratio(its_before, there, odds) + _ratio(its_before, tails, odds)
            movers[:, other] = np.logaddexp(movers[:, other], (odds.swap + not_holder + swapped)[:, 0])

    is_leaking = 2 * REFRESH_SLOTS * at_once >= (lasts - firsts + 1).cumsum(axis=0)
    leaks = np.max(theirs, axis=1, keepdims=True, where=is_leaking, initial=-np.inf) - tails.seconds
    anyone = -np.log(max(len(homes), 1)) / 2
    return np.hstack([odds.leak + leaks, priors + odds.stranger + not_holder, priors + anyone + movers])
