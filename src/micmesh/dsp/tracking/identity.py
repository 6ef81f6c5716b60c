"""Says whether speech from a new place is a known talker who has moved.

The mistakes are not equal. A talker taken for a newcomer goes on under another stream id. A newcomer taken for a known
talker puts two people in one stream. So a move is believed only if it is small or very likely, and a doubtful voice is
listened to for longer. Whoever speaks from a talker's seat gets that talker's id back.
"""

from collections.abc import Collection, Iterable, Mapping

from micmesh.dsp.tracking.association import MOMENT_S, could_be
from micmesh.dsp.tracking.source import RESET_CLOCKS_M, Source
from micmesh.dsp.tracking.tdoa import SAME_M, TdoaVector

_STEP_M = 0.7  # between hearings, when just setting off
_STRIDE_M = 1.1  # between hearings, when under way
_UNLIKE, _LIKE = -2.0, 0.5  # in the units of `Voice.likeness`

_SURELY_MOVED, _SURELY_NEW, _BEYOND_QUESTION = 0.8, 0.85, 0.98  # chances
_GATHERING_S = 2.0  # after a room's first words, nodes that nobody knows of may still be joining
_RESTLESS_HEARINGS = 5  # how long a newcomer is given to come to rest
_LEFT_BEHIND = 0.9  # the chance that a newcomer is a silent talker, at which that talker's stream is ended
_OVERDUE, _OVERDUE_HEARINGS = 0.4, 50  # and the chance that will do, after so many hearings of the newcomer
_PATIENCE = 8  # hearings of a candidate, before it gets a stream whoever it may be


def stepper_to(place: TdoaVector, slot: int, sources: Iterable[Source]) -> Source | None:
    """The source that is no more than a step from a place. One that is already under way has the first claim."""
    claims = []
    for source in sources:
        walking = _is_under_way(source, slot)
        if walking or (source.trail.is_leaving and source.silence_s(slot) < MOMENT_S):
            reach_m = _STRIDE_M
        elif source.is_seated or source.silence_s(slot) > MOMENT_S:
            reach_m = SAME_M
        else:
            reach_m = _STEP_M
        if (distance_m := source.place.distance_m(place)) < reach_m and not source.disowns(place):
            claims.append((not walking, distance_m, source))
    return min(claims, key=lambda claim: claim[:2])[-1] if claims else None


def _is_under_way(source: Source, slot: int) -> bool:
    return source.trail.is_walking and source.silence_s(slot) < 2 * MOMENT_S


def is_being_passed(source: Source, slot: int, sources: Iterable[Source]) -> bool:
    """Whether a walker is so near a silent talker's seat that speech from it is more likely the walker's."""
    return source.silence_s(slot) > MOMENT_S and any(
        each is not source and _is_under_way(each, slot) and each.place.distance_m(source.place) < _STEP_M
        for each in sources
    )


def is_shadow(candidate: Source, sources: Iterable[Source]) -> bool:
    """Whether a place may be a stronger one that is sounding too, seen askew or a pitch period out."""
    for source in sources:
        if source.last_heard_slot == candidate.last_heard_slot and source.voice.slots > candidate.voice.slots:
            is_blurred = source.trail.is_leaving or candidate.trail.is_leaving  # a walker is easily seen twice
            reach_m = _STRIDE_M if is_blurred else 0 if candidate.has_led else _STEP_M
            is_beside = source.place.distance_m(candidate.place) < reach_m
            if is_beside or (_share_nodes(source, candidate) and source.voice.likeness(candidate.voice) > _LIKE):
                return True
    return False


def _share_nodes(source: Source, other: Source) -> bool:
    return other.scores_db.argmax() in source.scores_db.argsort()[-2:]


def identify(candidate: Source, talkers: Collection[Source], chances: Mapping[Source, float]) -> Source | None:
    """The talker that a candidate is; the candidate itself, if it is a newcomer; None, if it is too soon to say."""
    if candidate.trail.is_still and (owner := _seated(candidate, talkers)):
        return owner
    likeliest = max(chances, key=lambda source: chances[source])
    is_restless, is_overdue = candidate.hearings > _RESTLESS_HEARINGS, candidate.hearings >= _PATIENCE
    walkers = [talker for talker in talkers if _is_under_way(talker, candidate.last_heard_slot)]
    if walkers and likeliest not in walkers and not (candidate.trail.has_settled and is_restless):
        return None  # it may be a walker's double
    if likeliest is not candidate and chances[likeliest] > _SURELY_MOVED:
        is_borne_out = likeliest.trail.is_stirring or likeliest.voice.likeness(candidate.voice) > _LIKE
        return likeliest if is_borne_out or is_overdue else None
    is_apart = candidate.trail.is_still or is_restless or _stands_alone(candidate, talkers, chances)
    return candidate if is_apart and (chances[candidate] > _SURELY_NEW or is_overdue) else None


def left_behind(newcomer: Source, chances: Mapping[Source, float]) -> Source | None:
    """The talker that a supposed newcomer has turned out to be. A stream in doubt leaks, so not for ever."""
    for talker, chance in chances.items():
        is_sure = chance > _LEFT_BEHIND and talker.voice.likeness(newcomer.voice) > _LIKE
        is_overdue = chance > _OVERDUE and newcomer.hearings > _OVERDUE_HEARINGS
        if (is_sure or is_overdue) and could_be(talker, newcomer):
            return talker
    return None


def _stands_alone(candidate: Source, talkers: Collection[Source], chances: Mapping[Source, float]) -> bool:
    """An obvious voice that can be nobody else's need not be heard twice."""
    if any(talker.clocks_changed for talker in talkers):  # their places are in doubt
        return False
    if not candidate.reached_all or not candidate.debut or candidate.debut.room_age_s < _GATHERING_S:
        return False  # a place measured without its nearest nodes is never recognised again
    places = [place for talker in talkers for place in (talker.place, talker.seat) if place]
    is_far = all(place.distance_m(candidate.place) > _STRIDE_M for place in places)
    is_strange = all(each.voice.likeness(candidate.voice) < _LIKE for each in chances if each is not candidate)
    return candidate.is_obvious and is_far and is_strange and chances[candidate] > _BEYOND_QUESTION


def _seated(candidate: Source, talkers: Collection[Source]) -> Source | None:
    """Whoever is back in their seat, or only seems to have left it."""
    owners = [talker for talker in talkers if talker.seat and talker.seat.distance_m(candidate.place) < SAME_M]
    owners += [talker for talker in talkers if _is_same_but_for_clocks(talker, candidate)]
    return owners[0] if owners else None


def _is_same_but_for_clocks(talker: Source, candidate: Source) -> bool:
    """Restarts move the delays, but not the levels or the voice."""
    return (
        talker.clocks_changed
        and could_be(talker, candidate)
        and talker.place.distance_m(candidate.place) < RESET_CLOCKS_M
        and talker.voice.likeness(candidate.voice) > _UNLIKE
        and candidate.scores_db.argmax() in talker.scores_db.argsort()[-4:]
    )
