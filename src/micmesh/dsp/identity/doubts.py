"""Where else each talker may be speaking. Their stream carries its microphone while that place sounds.

It takes a segment to know a voice, and a stream that waited for it would lose half a second of its talker's words.
"""

import math
from collections.abc import Iterator, Mapping

import numpy as np

from micmesh.dsp.identity.beliefs import Beliefs, Talker
from micmesh.dsp.identity.hypotheses import LEAST_COMPARED_S, LEAST_MATCHED_S
from micmesh.dsp.identity.seating import Thresholds
from micmesh.dsp.identity.seats import Seat
from micmesh.dsp.primitives.scipy_kernels import expit
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.dsp.tracking.places import TrackNews

NO_TRACK = 0  # in a doubt: a place that no filter knows yet, and so is taken to be sounding
_ONE_VOICE = -4.0  # log odds that another track has a talker's voice, before it is heard
_MOST_DOUBTS = 8  # so that a heartbeat fits its datagram

_Doubt = tuple[float, Talker, int]  # with its chance


def doubts(
    seats: Mapping[int, Seat], speakers: Mapping[int, Talker], beliefs: Beliefs, limits: Thresholds, news: TrackNews
) -> tuple[tuple[int, int], ...]:
    """Each is a stream, and a track that does not feed it, where its talker may be speaking or may speak next."""
    found = [
        *_believed(seats, speakers, beliefs, limits),
        *_at_shared_places(seats, speakers, beliefs, limits, news.slot),
        *_at_new_places(seats, speakers, beliefs, limits, news),
    ]
    likeliest = dict.fromkeys(
        (talker.last_stream, track)
        for _, talker, track in sorted(found, key=lambda it: -it[0])
        if talker.is_live and speakers.get(track) is not talker
    )
    return tuple(sorted([*likeliest][:_MOST_DOUBTS]))


def _believed(
    seats: Mapping[int, Seat], speakers: Mapping[int, Talker], beliefs: Beliefs, limits: Thresholds
) -> Iterator[_Doubt]:
    """Few hypotheses are kept, and all may have one person as two. So a voice that matches is enough for a doubt.

    A turn that is more like its seat's talker must match as that whole voice too: a few seconds can sound like anybody.
    """
    if not (seats and beliefs.voiceprints):
        return
    wholes = {track: beliefs.voiceprints.get(talker, Voiceprint()) for track, talker in speakers.items()}
    turns = {track: seat.turn.voiceprint if seat.turn else Voiceprint() for track, seat in seats.items()}
    voices = [it if it.seconds >= LEAST_MATCHED_S else wholes.get(track, it) for track, it in turns.items()]
    theirs = Voiceprint(np.array([[it.sums] for it in beliefs.voiceprints.values()]))
    there = Voiceprint(np.array([it.sums for it in voices]))
    holders = Voiceprint(np.array([wholes.get(track, Voiceprint()).sums for track in seats]))
    ratios = theirs.log_likelihood_ratio(there)
    is_the_holders = (holders.seconds > LEAST_COMPARED_S) & (holders.log_likelihood_ratio(there) > ratios)
    ratios = np.where(is_the_holders, np.minimum(ratios, theirs.log_likelihood_ratio(holders)), ratios)
    is_heard = np.minimum(theirs.seconds, there.seconds) >= LEAST_MATCHED_S
    by_voice = (is_heard * expit(_ONE_VOICE + ratios)).tolist()
    by_place = [beliefs.speaks_at.get(track) or beliefs.sits_at.get(track, {}) for track in seats]
    for talker, chances in zip(beliefs.voiceprints, by_voice, strict=True):
        for (track, seat), believed, sounds in zip(seats.items(), by_place, chances, strict=True):
            if (chance := max(believed.get(talker, 0), sounds * (talker.track not in seat.rivals))) > limits.doubt:
                yield chance, talker, track


def _at_shared_places(
    seats: Mapping[int, Seat], speakers: Mapping[int, Talker], beliefs: Beliefs, limits: Thresholds, slot: int
) -> Iterator[_Doubt]:
    """The tracker hears two who stand together as one place. Both may speak, so a segment must rule one out."""
    for track in (it for it in seats if it in beliefs.shares and it in speakers and seats[it].is_shared):
        seat = seats[track]
        is_fresh = SLOT_S * (slot - seat.reported_slot) < limits.vouched_s
        for talker, chance in beliefs.shares[track].items():
            if chance > limits.sharing and SLOT_S * (slot - beliefs.spoke_slots[talker]) < limits.sharing_s:
                ratio = float(seat.latest.log_likelihood_ratio(beliefs.voiceprints[talker]))
                if not (is_fresh and -ratio > limits.vouched):
                    yield chance, talker, track


def _at_new_places(
    seats: Mapping[int, Seat], speakers: Mapping[int, Talker], beliefs: Beliefs, limits: Thresholds, news: TrackNews
) -> Iterator[_Doubt]:
    """Until a head has reported on a new place, its voice may be that of anybody silent who could have walked there."""
    kins = {NO_TRACK: news.strays} | {
        track: seat.turn.kin
        for track, seat in seats.items()
        if seat.turn and track in beliefs.new_places and not seat.turn.segments
    }
    for track, kin in kins.items():
        anybody = np.logaddexp.reduce([0, *kin.values()])
        for talker in beliefs.voiceprints:
            is_silent = talker.is_waiting or talker.track not in news.heard
            if is_silent and (chance := math.exp(kin.get(talker.track, -math.inf) - anybody)) > limits.stray:
                yield chance, talker, track
