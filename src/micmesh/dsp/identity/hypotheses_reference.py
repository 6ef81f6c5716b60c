"""The native methods of `Hypotheses`, in numpy. Tests hold the one against the other."""

import numpy as np

from micmesh.dsp.identity.hypotheses import (
    ANOTHER_PLACE,
    LEAST_COMPARED_S,
    LEAST_MATCHED_S,
    VACANT,
    Hypotheses,
    Numbers,
)
from micmesh.dsp.identity.seats import Turn
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.scoring import Voiceprint

_HANDOVER_SLOTS = 32  # for which two tracks of one walker may both be heard
_LESS_SURE = -3.0  # some voices are alike: for up to two of little speech, a kept seat, and its being far off


def homes(among: Hypotheses) -> Numbers:
    homes, is_kept = among.persons["home"], np.zeros(among.persons.shape, bool)
    if among.occupants:
        tracks, occupants = np.array([*among.occupants]), np.column_stack([*among.occupants.values()])
        rows, columns = np.nonzero((np.take_along_axis(homes, occupants, 1) == tracks) & (occupants != VACANT))
        is_kept[rows, occupants[rows, columns]] = True
    return np.asarray(homes * is_kept)


def reunions(among: Hypotheses, turn: Turn) -> Floats:
    persons, speakers = among.persons, among.occupant(turn.track)
    theirs = persons[among.rows, speakers, None]
    ratios = among.voiceprints.log_likelihood_ratio(Voiceprint(theirs["voice"]))
    seconds = np.minimum(among.voiceprints.seconds, theirs["voice"][..., -1])
    has_spoken_since = persons["spoke_slot"] > theirs["first_slot"] + _HANDOVER_SLOTS
    ratios[(seconds <= LEAST_MATCHED_S) | (has_spoken_since & np.isin(persons["home"], [*turn.rivals]))] = -np.inf
    ratios[among.rows, speakers] = ratios[speakers == VACANT] = -np.inf
    homes, far_seats = among.homes(), [track for track, it in turn.kin.items() if it < ANOTHER_PLACE]
    reasons = np.sum([seconds <= LEAST_COMPARED_S, homes != 0, np.isin(homes, far_seats)], axis=0)
    ratios += _LESS_SURE * np.minimum(reasons, 2)
    return ratios


def first_alike(among: Hypotheses) -> Numbers:
    owners = np.column_stack([*among.occupants.values(), *among.speakers.values(), *among.owners([*among.carried_s])])
    homes = np.take_along_axis(among.persons["home"], owners, 1) * (owners != VACANT)
    states = np.hstack([homes, (owners[:, :, None] == owners[:, None]).argmax(axis=2)])
    firsts: dict[bytes, int] = {}
    return np.array([firsts.setdefault(state.tobytes(), row) for row, state in enumerate(states)])
