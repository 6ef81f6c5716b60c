"""Says whether speech from a new place is a known talker who has moved.

The two mistakes are not equal. A talker taken for a newcomer goes on under another stream id. A newcomer taken for a
known talker puts two people in one stream. So a move is believed only if it is small, or if someone was heard
walking, or if newcomers have become unlikely. And whoever speaks from a talker's seat gets that talker's id back.
"""

from collections.abc import Collection, Iterable

from micmesh.dsp.place import SAME_M, Place
from micmesh.dsp.source import Source
from micmesh.dsp.units import SLOT_S

_NUDGE_M = 0.45  # no two mouths are closer
_STEP_M = 0.7  # between hearings, when just setting off
_STRIDE_M = 1.1  # between hearings, when under way
_MOMENT_S = 1.1
_FASTEST_M_PER_S = 2.0

# Doubt is in the units of `Voice.unlikeness`.
_DOUBT_PER_M = 0.2
_WALKING_CREDIT = 1.0
_MOST_UNLIKE = 1.6
_MOST_DOUBT = 3.0
_RIVAL_VOICE = 0.4
_CLEAR_MARGIN = 0.7
_SILENT_MARGIN = 0.5

_FAMILIAR_HEARINGS = 25
_FAMILIAR_S = 90.0
_LONGEST_SILENT_WALK_M = 10.0


def stepper_to(place: Place, slot: int, sources: Iterable[Source]) -> Source | None:
    """The source that was speaking a moment ago, a step away. One that is already under way has the first claim."""
    claims = []
    for source in sources:
        walking, seated = source.trail.is_walking, source.seat is not None and not source.trail.is_stirring
        if SLOT_S * (slot - source.last_heard_slot) < _MOMENT_S * (1 + walking) and not _disowns(source, place):
            distance_m = source.place.distance_m(place)
            if distance_m < (_STRIDE_M if walking else _NUDGE_M if seated else _STEP_M):
                claims.append((not walking, distance_m, source))
    return min(claims, key=lambda claim: claim[:2])[-1] if claims else None


def suspects(candidate: Source, talkers: Collection[Source]) -> list[Source]:
    """The talkers that a candidate may be, likeliest first: only one if there is little doubt."""
    silent = [talker for talker in talkers if _left_off_before(talker, candidate)]
    free = [talker for talker in silent if not _disowns(talker, candidate.place)]
    return (
        _seated(candidate, talkers, free)
        or _heard_walking(candidate, free)
        or (_walked_in_silence(candidate, free) if _are_familiar(talkers, candidate.born_slot) else [])
    )


def _seated(candidate: Source, talkers: Collection[Source], silent: list[Source]) -> list[Source]:
    """Whoever is back in their seat, or has only shifted in it."""
    if not candidate.trail.is_still:
        return []
    owners = [talker for talker in talkers if talker.seat and talker.seat.distance_m(candidate.place) < SAME_M]
    if not any(talker.trail.is_walking for talker in silent):
        owners += [talker for talker in silent if talker.place.distance_m(candidate.place) < _NUDGE_M]
    return owners[:1]


def _heard_walking(candidate: Source, silent: list[Source]) -> list[Source]:
    """If the candidate is at rest, it could be anyone new, so the voice must fit about as well as any."""
    unlikeness = {talker: talker.voice.unlikeness(candidate.voice) for talker in silent}
    most_unlike = min(_MOST_UNLIKE, min(unlikeness.values(), default=0) + _RIVAL_VOICE)
    doubts = {
        talker: unlikeness[talker]
        + _DOUBT_PER_M * min(distance_m, 8)
        - _WALKING_CREDIT * (talker.trail.is_walking or talker.trail.is_stirring)
        for talker, distance_m in _within_reach(candidate, silent).items()
        if (talker.trail.is_walking or candidate.trail.is_walking)
        and (unlikeness[talker] < most_unlike or not candidate.trail.is_still)
    }
    return _likeliest(doubts, _CLEAR_MARGIN)


def _walked_in_silence(candidate: Source, silent: list[Source]) -> list[Source]:
    doubts = {
        talker: unlikeness + _DOUBT_PER_M * distance_m
        for talker, distance_m in _within_reach(candidate, silent).items()
        if (unlikeness := talker.voice.unlikeness(candidate.voice)) < _MOST_UNLIKE
        and distance_m < _LONGEST_SILENT_WALK_M
    }
    return _likeliest(doubts, _SILENT_MARGIN)


def _are_familiar(talkers: Collection[Source], slot: int) -> bool:
    """If even the rarest talker has been heard often, there is seldom a rarer one still to come (Good and Turing)."""
    return all(
        each.hearings >= _FAMILIAR_HEARINGS and SLOT_S * (slot - each.born_slot) > _FAMILIAR_S for each in talkers
    )


def _likeliest(doubts: dict[Source, float], margin: float) -> list[Source]:
    most = min(min(doubts.values(), default=0) + margin, _MOST_DOUBT)
    return sorted((talker for talker in doubts if doubts[talker] < most), key=lambda talker: doubts[talker])


def _within_reach(candidate: Source, talkers: list[Source]) -> dict[Source, float]:
    """Those who had time to get here, and how far they would have come."""
    return {
        talker: distance_m
        for talker in talkers
        if (distance_m := talker.place.distance_m(candidate.trail.places[0]))
        < _STRIDE_M + _FASTEST_M_PER_S * SLOT_S * abs(candidate.born_slot - talker.last_heard_slot)
    }


def _left_off_before(talker: Source, candidate: Source) -> bool:
    """Someone who is setting off still seems to be at the old place for a moment."""
    return SLOT_S * (talker.last_heard_slot - candidate.born_slot) <= _MOMENT_S / 2 * talker.trail.is_stirring


def _disowns(source: Source, place: Place) -> bool:
    return source.disowned is not None and source.disowned.distance_m(place) < SAME_M
