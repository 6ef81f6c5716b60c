"""Who speaks in each frame: agglomerative clustering, and then resegmentation by Viterbi's algorithm.

Frames in which one person speaks are first sorted into *seats*, by the loudest microphone and by the filter's strongest
voice. Either may confuse two people, but seldom both. Seats are then joined into talkers, by their voiceprints and by
their *signatures*: the level at each microphone, less the mean of those.
"""

from collections.abc import Callable, Sequence, Set
from functools import partial
from itertools import combinations, product
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.offline.programme import Programme, Voice
from micmesh.offline.shortages import likeliest_path
from micmesh.offline.small_rooms.measures import Indices, Mask, Measures, pooled
from micmesh.offline.small_rooms.voiceprints import voiceprint_of

NO_VOICE = -1
_LEAST_HELD = 0.1  # of the sound at its microphone: a voice with less does not lead a frame, nor rival the leader
_STRONG = 0.02  # of a microphone's peak: fainter frames are mostly echoes, whose levels are alike everywhere
_FAINT_WEIGHT = 0.25
_SHARED = 0.5  # of the distance of two signatures: by how much levels may be nearer to one, when both speak
_APART_DB = 6.0  # between two signatures, from which levels alone tell two people apart
_LEAST_SEAT_FRAMES = 10
_LEAST_GUEST_FRAMES = round(2 / SLOT_S)  # of a talker who has no microphone of their own
# Log odds that two seats are one person's, besides those of their voiceprints.
_ONE_SIGNATURE_ODDS, _ODDS_PER_DB, _OTHER_SIGNATURE_ODDS, _ONE_VOICE_ODDS = 5.0, 1.5, -8.0, 3.0
# Log odds that a frame is a seat's, and against a change of talker in a pause and in speech.
_FRAME_ODDS_PER_DB, _FRAME_VOICE_ODDS = 0.5, 1.0
_CHANGE_ODDS, _CUTTING_IN_ODDS = 3.0, 4.5


class Seat(NamedTuple):
    microphone: int
    voice: int
    frames: int
    signature_db: Floats
    voiceprint: Voiceprint


class Turns(NamedTuple):
    microphones: Sequence[int]  # by talker: the nearest
    owners: Indices  # by frame: the talker who is loudest, or in a pause the one before or after it
    leaders: Indices  # by frame: the strongest voice, or `NO_VOICE`
    seated: Set[int]  # the voices that are ever heard alone
    is_apart: Mask  # (talker, frame): whether levels alone tell them from the owner
    is_hinted: Mask  # (talker, frame): whether the levels lie between theirs and the owner's


def find_turns(programme: Programme, voices: Sequence[Voice], measures: Measures) -> Turns | None:
    """Returns None if nobody speaks alone."""
    leaders, is_alone = _leaders(programme, voices, measures)
    is_strong = measures.is_loud & (measures.powers > _STRONG * measures.peaks).any(axis=0)
    loudest = np.nan_to_num(measures.levels_db, nan=-np.inf).argmax(axis=0)
    speakers = [NO_VOICE, *(row for row, voice in enumerate(voices) if voice.is_speech)]
    seats = []
    for microphone, voice in product(range(len(programme.microphones)), speakers):
        frames = np.flatnonzero(is_strong & is_alone & (loudest == microphone) & (leaders == voice))
        if len(frames) < _LEAST_SEAT_FRAMES:
            continue
        voiceprint, speech_log_odds = voiceprint_of(partial(programme.bare, microphone), frames)
        if speech_log_odds > 0:
            seats.append(Seat(microphone, voice, len(frames), _signature_db(measures.levels_db[:, frames]), voiceprint))
    if not seats:
        return None
    talkers = _without_scraps(_joined(seats))
    odds = np.array([np.max([_frame_odds(seat, measures, leaders) for seat in own], axis=0) for own in talkers])
    odds *= np.where(is_strong, 1, _FAINT_WEIGHT * measures.is_loud)
    changes = np.where(measures.is_loud, _CUTTING_IN_ODDS, _CHANGE_ODDS)
    owners = np.array(likeliest_path(odds.T, changes))
    seated = {seat.voice for seat in seats}
    apart_db = np.array([[_mean_distance_db(some, others) for others in talkers] for some in talkers])[:, owners]
    distances_db = np.array([_least_distances_db(own, measures) for own in talkers])
    further_db = pooled(distances_db - np.take_along_axis(distances_db, owners[None], axis=0))
    is_apart = (apart_db > _APART_DB) & (np.arange(len(talkers))[:, None] != owners)
    return Turns([*map(_nearest, talkers)], owners, leaders, seated, is_apart, further_db < _SHARED * apart_db)


def _least_distances_db(seats: Sequence[Seat], measures: Measures) -> Floats:
    return np.asarray(np.min([_distances_db(seat.signature_db, measures.levels_db) for seat in seats], axis=0))


def _leaders(programme: Programme, voices: Sequence[Voice], measures: Measures) -> tuple[Indices, Mask]:
    """Returns each frame's strongest voice, and whether that has no rival."""
    held = np.zeros((len(voices) + 1, len(measures.is_loud)))
    for row, voice in enumerate(voices):
        microphone = programme.microphone_of(voice.references.most_common(1)[0][0])
        heard = np.fmax(measures.over_floor(microphone), 0) + 2 * measures.floors[microphone]
        held[row] = np.nan_to_num(measures.voice_powers[row] / heard)
    sounding = (held > _LEAST_HELD).sum(axis=0)
    return np.where(sounding > 0, held.argmax(axis=0), NO_VOICE), sounding < 2


def _signature_db(levels_db: Floats) -> Floats:
    """From (microphone, frame). It is NaN for a microphone that was always away."""
    differences_db = levels_db - np.nanmean(levels_db, axis=0)
    return np.array([np.nanmedian(row) if np.isfinite(row).any() else np.nan for row in differences_db])


def _distances_db(signature_db: Floats, levels_db: Floats) -> Floats:
    """Returns, for each column of levels, the most by which the difference of two microphones is off."""
    misses_db = levels_db - signature_db[:, None]
    return np.asarray(np.nan_to_num(np.fmax.reduce(misses_db) - np.fmin.reduce(misses_db)))


def _frame_odds(seat: Seat, measures: Measures, leaders: Indices) -> Floats:
    is_its_voice = (leaders == seat.voice) & (leaders != NO_VOICE)
    distances_db = _distances_db(seat.signature_db, measures.levels_db)
    return np.asarray(_FRAME_VOICE_ODDS * is_its_voice - _FRAME_ODDS_PER_DB * distances_db)


def _joined(seats: Sequence[Seat]) -> list[list[Seat]]:
    """Returns the seats of each talker."""
    talkers = [[seat] for seat in seats]
    while len(talkers) > 1:
        pairs = combinations(range(len(talkers)), 2)
        odds, first, second = max((_one_person_odds(talkers[a], talkers[b]), a, b) for a, b in pairs)
        if odds < 0:
            break
        talkers[first] += talkers.pop(second)
    return talkers


def _one_person_odds(some: Sequence[Seat], others: Sequence[Seat]) -> float:
    """Returns log odds: those of the voiceprints, of the signatures, and of the filter's voices."""
    first, second = (sum((seat.voiceprint for seat in seats), Voiceprint()) for seats in (some, others))
    by_signature = max(_ONE_SIGNATURE_ODDS - _ODDS_PER_DB * _mean_distance_db(some, others), _OTHER_SIGNATURE_ODDS)
    one_voice_share = _mean_of_pairs(some, others, lambda one, other: one.voice == other.voice != NO_VOICE)
    return float(first.log_likelihood_ratio(second)) + by_signature + _ONE_VOICE_ODDS * one_voice_share


def _mean_distance_db(some: Sequence[Seat], others: Sequence[Seat]) -> float:
    def distance_db(one: Seat, other: Seat) -> float:
        return float(_distances_db(one.signature_db, other.signature_db[:, None])[0])

    return _mean_of_pairs(some, others, distance_db)


def _mean_of_pairs(some: Sequence[Seat], others: Sequence[Seat], measure: Callable[[Seat, Seat], float]) -> float:
    weights = [one.frames * other.frames for one, other in product(some, others)]
    return float(np.average([measure(one, other) for one, other in product(some, others)], weights=weights))


def _without_scraps(talkers: Sequence[Sequence[Seat]]) -> list[Sequence[Seat]]:
    """A second or so at another talker's microphone is more likely two people at once than a third."""
    kept: list[Sequence[Seat]] = []
    for seats in sorted(talkers, key=_frames, reverse=True):
        if _frames(seats) >= _LEAST_GUEST_FRAMES or _nearest(seats) not in map(_nearest, kept):
            kept.append(seats)
    return kept


def _frames(seats: Sequence[Seat]) -> int:
    return sum(seat.frames for seat in seats)


def _nearest(seats: Sequence[Seat]) -> int:
    return int(np.bincount([seat.microphone for seat in seats], [seat.frames for seat in seats]).argmax())
