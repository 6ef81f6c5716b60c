"""Says whether speech from a new place is a known talker who has moved.

The two mistakes are not equal. A talker taken for a newcomer goes on under another stream id. A newcomer taken for a
known talker puts two people in one stream. So a move is believed only if it is small, or if someone was heard
walking, or if newcomers have become unlikely. And whoever speaks from a talker's seat gets that talker's id back.
A walker who is taken for a newcomer leaves a mute stream behind, which is ended once the voice gives them away.
"""

import math
from collections.abc import Collection, Iterable

from micmesh.dsp.finding.place import SAME_M, Place
from micmesh.dsp.finding.source import RESET_CLOCKS_M, Source
from micmesh.dsp.units import SLOT_S

_NUDGE_M = 0.45  # no two mouths are closer
_STEP_M = 0.7  # between hearings, when just setting off
_STRIDE_M = 1.1  # between hearings, when under way
_MOMENT_S = 1.1
_FASTEST_M_PER_S = 2.0

# Doubt is in the units of `Voice.unlikeness`.
_DOUBT_PER_M = 0.2
_WALKING_CREDIT, _STIRRING_CREDIT = 2.0, 1.0
_CREDIT_LASTS_S = 60.0
_EARLY_NEWCOMER, _LATE_NEWCOMER, _WALKING_NEWCOMER = 0.8, 1.5, 3.0  # the doubt that it is nobody known
_MOST_UNLIKE = 1.8
_CLEAR_MARGIN = 0.6
_SUSPICIOUS = 1.6  # a known talker this likely is worth one more hearing, to see if the candidate moves

_FAMILIAR_HEARINGS = 25
_FAMILIAR_S = 90.0
_GONE_S = 100.0  # a stream silent this long may be one that its talker has left behind
_PATIENCE = 5  # hearings of a candidate, before a doubt must be settled

_WELL_KNOWN_HEARINGS, _SAMPLE_HEARINGS = 40, 4  # of an old voice and a new one, before they can be matched
_SAME_VOICE = 0.4


def stepper_to(place: Place, slot: int, sources: Iterable[Source]) -> Source | None:
    """The source that is no more than a step from a place. One that is already under way has the first claim."""
    claims = []
    for source in sources:
        walking = is_passing(source, slot)
        if walking or (source.trail.is_leaving and _silence_s(source, slot) < _MOMENT_S):
            reach_m = _STRIDE_M
        elif source.is_seated or _silence_s(source, slot) > _MOMENT_S:
            reach_m = SAME_M
        else:
            reach_m = _STEP_M
        if (distance_m := source.place.distance_m(place)) < reach_m and not _disowns(source, place):
            claims.append((not walking, distance_m, source))
    return min(claims, key=lambda claim: claim[:2])[-1] if claims else None


def is_passing(source: Source, slot: int) -> bool:
    return source.trail.is_walking and _silence_s(source, slot) < 2 * _MOMENT_S


def is_passed(source: Source, slot: int, sources: Iterable[Source]) -> bool:
    """Whether a walker is so near a silent talker's seat that speech from it is more likely the walker's."""
    return _silence_s(source, slot) > _MOMENT_S and any(
        each is not source and is_passing(each, slot) and each.place.distance_m(source.place) < _STEP_M
        for each in sources
    )


def identify(candidate: Source, talkers: Collection[Source]) -> Source | None:
    """The talker that a candidate is; the candidate itself, if it is a newcomer; None, if it is too soon to say."""
    slot, trail = candidate.last_heard_slot, candidate.trail
    silent = [each for each in talkers if _left_off_before(each, candidate) and not _disowns(each, candidate.place)]
    if trail.is_still and (owner := _seated(candidate, talkers, silent)):
        return owner
    doubts = {talker: doubt for talker in silent if (doubt := _doubt(talker, candidate)) < math.inf}
    familiar = _are_familiar(talkers, slot)
    odds = {
        talker: doubt
        for talker, doubt in doubts.items()
        if trail.is_walking or _credit(talker, slot) or (familiar and _silence_s(talker, slot) < _GONE_S)
    }
    odds[candidate] = _WALKING_NEWCOMER if trail.is_walking else _LATE_NEWCOMER if familiar else _EARLY_NEWCOMER
    likeliest, *others = sorted(odds, key=lambda source: odds[source])
    if likeliest is candidate and any(is_passing(talker, slot) for talker in talkers):
        return candidate if trail.has_settled and candidate.hearings > _PATIENCE else None  # or it is a walker's double
    if candidate.hearings > _PATIENCE:
        return likeliest
    if others and odds[others[0]] < odds[likeliest] + _CLEAR_MARGIN:
        return None
    if likeliest is not candidate:
        return likeliest
    may_be_setting_off = min(doubts.values(), default=math.inf) < _SUSPICIOUS
    return candidate if (trail.has_settled if may_be_setting_off else trail.is_still) else None


def left_behind(newcomer: Source, talkers: Collection[Source]) -> list[Source]:
    """The talkers that a supposed newcomer probably was, before a walk. Probably is enough to end, but not to merge."""
    if newcomer.is_adopted or newcomer.hearings < _SAMPLE_HEARINGS or not newcomer.trail.has_settled:
        return []
    silent = [each for each in talkers if each is not newcomer and _left_off_before(each, newcomer)]
    origins = [
        each
        for each in silent
        if each.hearings >= _WELL_KNOWN_HEARINGS and each.voice.unlikeness(newcomer.voice) < _SAME_VOICE
    ]
    on_the_way = [each for each in silent if any(_left_off_before(origin, each) for origin in origins)]
    return origins + on_the_way


def _seated(candidate: Source, talkers: Collection[Source], silent: list[Source]) -> Source | None:
    """Whoever is back in their seat, or has only shifted in it."""
    owners = [talker for talker in talkers if talker.seat and talker.seat.distance_m(candidate.place) < SAME_M]
    if not any(is_passing(talker, candidate.born_slot) for talker in silent):
        owners += [talker for talker in silent if talker.place.distance_m(candidate.place) < _NUDGE_M]
    owners += [talker for talker in silent if _is_same_but_for_clocks(talker, candidate)]
    return owners[0] if owners else None


def _is_same_but_for_clocks(talker: Source, candidate: Source) -> bool:
    """Restarts move the delays, but not the levels or the voice."""
    return (
        talker.clocks_changed
        and talker.place.distance_m(candidate.place) < RESET_CLOCKS_M
        and talker.voice.unlikeness(candidate.voice) < _MOST_UNLIKE
        and candidate.scores_db.argmax() in talker.scores_db.argsort()[-4:]
    )


def _doubt(talker: Source, candidate: Source) -> float:
    distance_m = talker.place.distance_m(candidate.trail.places[0])
    if distance_m > _STRIDE_M + _FASTEST_M_PER_S * abs(_silence_s(talker, candidate.born_slot)):
        return math.inf
    return talker.voice.unlikeness(candidate.voice) + _DOUBT_PER_M * distance_m - _credit(talker, candidate.born_slot)


def _credit(talker: Source, slot: int) -> float:
    """What it counts for that a talker was on the move when last heard."""
    if talker.seat is None or talker.seat.distance_m(talker.place) < SAME_M:
        return 0
    credit = _WALKING_CREDIT if talker.trail.is_walking else _STIRRING_CREDIT if talker.trail.is_leaving else 0
    return credit * max(1 - (_silence_s(talker, slot) / _CREDIT_LASTS_S) ** 2, 0)


def _are_familiar(talkers: Collection[Source], slot: int) -> bool:
    """If even the rarest talker has been heard often, there is seldom a rarer one still to come (Good and Turing)."""
    return all(
        each.hearings >= _FAMILIAR_HEARINGS and SLOT_S * (slot - each.born_slot) > _FAMILIAR_S for each in talkers
    )


def _left_off_before(talker: Source, candidate: Source) -> bool:
    """Someone on the move still seems to be at the old place for a moment."""
    return -_silence_s(talker, candidate.born_slot) <= _MOMENT_S / 2 * talker.trail.is_stirring


def _silence_s(source: Source, slot: int) -> float:
    return SLOT_S * (slot - source.last_heard_slot)


def _disowns(source: Source, place: Place) -> bool:
    return source.disowned is not None and source.disowned.distance_m(place) < SAME_M
