"""The chance that speech from a new place is each known talker's, or a newcomer's, by Bayes' rule.

Each is a rate: how often would a voice like this begin at a place like this? For a talker, that takes a move while
they were silent, a turn to speak, and a like voice. Only those who have been silent ever since are in question.
"""

import math
from collections.abc import Collection

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.source import Debut, Source
from micmesh.dsp.tracking.tdoa import TdoaVector

MOMENT_S = 1.1  # two refreshes of the survey: no longer a silence than that is within a turn

_TURN_HEARINGS = 10  # in a usual turn
_RARE_HEARINGS = 7  # a talker heard much less often than this counts as heard only once
_UNSEEN_TALKERS = 0.12  # still expected when nobody is rare
_FEWEST_NEWCOMERS_PER_S = 0.003
_MOVES_PER_S = 1 / 450  # of someone at rest
_LONGEST_SILENCE_S = 60.0  # after which it is as likely that they have left
_SETTING_OFF = 0.3  # the chance that someone who had begun to stray has gone further
_ON_FOOT = 0.02  # the chance that a newcomer is first heard walking
_WALK_S = 8.0
_LINGER_S = 2 * MOMENT_S  # how long a walker's voice may go on fitting a place that they have left
_LEAST_REACH_M, _M_PER_S, _ROOM_M = 0.5, 0.7, 5.0  # how far someone can have got: at once, and at most
_MISMEASURED = 0.1  # a distance can be far out, when a mouth is right over one node
_NUDGE_M, _SHIFT_ODDS = 0.45, 20.0  # no two mouths are closer, but along a row of nodes they can seem so
_OPENING_S = 60.0  # people seldom get up as a meeting begins


def debut_at(place: TdoaVector, talkers: Collection[Source], slot: int) -> Debut:
    """The more talkers have been heard only once, the more are still to come (Good and Turing)."""
    rare = sum(math.exp(-talker.hearings / _RARE_HEARINGS) for talker in talkers)
    age_s = SLOT_S * max((slot - talker.born_slot for talker in talkers), default=0)
    return Debut(place, age_s, max((_UNSEEN_TALKERS + rare) / (age_s + 1), _FEWEST_NEWCOMERS_PER_S))


def chances(source: Source, talkers: Collection[Source]) -> dict[Source, float]:
    """Who a source is. It stands for itself, as a newcomer."""
    if source.debut is None:
        return {source: 1.0}
    rates = {talker: _rate_per_s(talker, source) for talker in talkers if could_be(talker, source)}
    rates[source] = source.debut.newcomers_per_s * (_ON_FOOT if source.came_walking else 1)
    total = sum(rates.values())
    return {each: rate / total for each, rate in rates.items()}


def could_be(talker: Source, source: Source) -> bool:
    """Someone on the move still seems to be at the old place for a moment."""
    overlap_s = -talker.silence_s(source.born_slot)
    left_off = overlap_s <= MOMENT_S / 2 * talker.trail.is_stirring or _has_walked_on(talker, source)
    return left_off and talker is not source and not talker.disowns(source.place)


def _has_walked_on(talker: Source, source: Source) -> bool:
    """Whether a talker was stirring as a like voice began to walk, and faded soon after: one person, heard twice."""
    was_stirring = SLOT_S * (source.born_slot - talker.trail.stirred_slot) < MOMENT_S
    has_faded = -talker.silence_s(source.born_slot) < _LINGER_S
    return source.came_walking and was_stirring and has_faded and talker.voice.likeness(source.voice) > 0


def _rate_per_s(talker: Source, source: Source) -> float:
    assert source.debut
    silence_s = max(talker.silence_s(source.born_slot), 0)
    reach_m = min(_LEAST_REACH_M + _M_PER_S * silence_s, _ROOM_M)
    distance_m = min(talker.place.distance_m(source.debut.place), 1.4 * _ROOM_M)
    nearness = 1.3 * (_ROOM_M / reach_m) ** 2 * math.exp(-((distance_m / reach_m) ** 2) / 2)  # 1 for anywhere
    nearness = max(nearness, _MISMEASURED)

    turns_per_s = talker.hearings / _TURN_HEARINGS / (SLOT_S * max(source.born_slot - talker.born_slot, 0) + 10)
    is_astir = talker.trail.is_stirring or _has_walked_on(talker, source)
    if silence_s < MOMENT_S and (is_astir or (source.came_walking and nearness > 1)):
        turns_per_s = 0.5  # it is the same turn
    turns_missed = turns_per_s * SLOT_S * (source.last_heard_slot - source.born_slot)
    absence = (1 + turns_missed / 2) ** 2  # the odds against so long a silence, from someone who is still there
    has_shifted = distance_m < _NUDGE_M and source.trail.is_still
    shifts_per_s = _SHIFT_ODDS * source.debut.newcomers_per_s * has_shifted
    walks_per_s = _chance_of_moving(talker, source, silence_s) * nearness * turns_per_s * absence
    return (walks_per_s + shifts_per_s) * math.exp(talker.voice.likeness(source.voice))


def _chance_of_moving(talker: Source, source: Source, silence_s: float) -> float:
    """The chance that a talker has moved unheard, or is on the move."""
    assert source.debut
    if talker.trail.is_walking:
        return 1.0
    has_just_left = talker.trail.is_stirring and source.came_walking and silence_s < MOMENT_S
    if talker.trail.is_leaving or has_just_left or _has_walked_on(talker, source):
        return _SETTING_OFF
    if source.came_walking:
        return _MOVES_PER_S * _WALK_S
    return _MOVES_PER_S * min(silence_s + 1, _LONGEST_SILENCE_S) * min(source.debut.room_age_s / _OPENING_S, 1) ** 3
