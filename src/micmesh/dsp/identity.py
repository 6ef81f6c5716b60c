"""Says whether speech from a new place is a known talker who has moved.

The two mistakes are not equal. A talker taken for a newcomer goes on under another stream id. A newcomer taken for a
known talker puts two people in one stream. So a move is believed only if it is small, or if someone was heard walking.
"""

from collections.abc import Collection, Iterable

from micmesh.dsp.fingerprint import Place
from micmesh.dsp.source import Source
from micmesh.dsp.units import SLOT_S

SAME_M = 0.25
NUDGE_M = 0.45
STEP_M = 0.7
STRIDE_M = 1.1
RECENT = 17
WALK_M_PER_S = 2.0
MARGIN = 0.7
PATIENCE = 5
MOST_DOUBT = 3.0
MOST_UNLIKE = 1.6
DECOY = 0.4
WALKB = 1.0
DISTW = 0.2


def stepper_to(place: Place, slot: int, sources: Iterable[Source]) -> Source | None:
    """The source that was speaking a moment ago, a step away. One already under way has the first claim."""
    near = []
    for source in sources:
        if slot - source.last_heard_slot < RECENT * (2 if source.is_walking else 1) and not _disowns(source, place):
            distance_m = source.place.distance_m(place)
            if distance_m < (
                STRIDE_M if source.is_walking else STEP_M if source.seat is None or source.strayed_m > 0.1 else NUDGE_M
            ):
                near.append((not source.is_walking, distance_m, source))
    return min(near, key=lambda claim: claim[:2])[-1] if near else None


def owner_of_seat(candidate: Source, talkers: Collection[Source]) -> Source | None:
    """The talker who is back in their seat, or who has only shifted in it."""
    if not candidate.is_still:
        return None
    for talker in talkers:
        if talker.seat and talker.seat.distance_m(candidate.place) < SAME_M:
            if not talker.is_walking and talker.place.distance_m(talker.seat) > SAME_M:
                talker.disowned = talker.place
            return talker
    silent = [talker for talker in _silent(candidate, talkers) if not _disowns(talker, candidate.place)]
    if any(talker.is_walking for talker in silent):
        return None
    return next((talker for talker in silent if talker.place.distance_m(candidate.place) < NUDGE_M), None)


def walkers_to(candidate: Source, talkers: Collection[Source]) -> list[Source]:
    """Those who may have walked here, likeliest first: just one if there is little doubt."""
    suspects = []
    silent = _silent(candidate, talkers)
    least = min((talker.voice.unlikeness(candidate.voice) for talker in silent), default=0)
    for talker in silent:
        if (talker.is_walking or candidate.is_walking) and not _disowns(talker, candidate.place):
            distance_m = talker.place.distance_m(candidate.trail[0])
            if distance_m < STRIDE_M + WALK_M_PER_S * SLOT_S * abs(candidate.born_slot - talker.last_heard_slot):
                unlikeness = talker.voice.unlikeness(candidate.voice)
                if not candidate.is_still or unlikeness < min(MOST_UNLIKE, least + DECOY):
                    suspects.append(
                        (
                            unlikeness
                            + DISTW * min(distance_m, 8)
                            - WALKB * (talker.is_walking or talker.strayed_m > 0.15),
                            talker,
                        )
                    )
    suspects.sort(key=lambda suspect: suspect[0])
    return [talker for doubt, talker in suspects if doubt < min(suspects[0][0] + MARGIN, MOST_DOUBT)]


def _silent(candidate: Source, talkers: Collection[Source]) -> list[Source]:
    return [
        talker for talker in talkers if talker.last_heard_slot <= candidate.born_slot + 8 * (talker.strayed_m > 0.1)
    ]


def _disowns(source: Source, place: Place) -> bool:
    return source.disowned is not None and source.disowned.distance_m(place) < SAME_M
