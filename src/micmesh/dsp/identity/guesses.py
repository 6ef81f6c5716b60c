"""What the coordinator believes of each person and each track, as numbers for the guard. It decides nothing.

Every number is scaled to lie within about 4 of zero, and travels as one byte.
"""

import math
from collections.abc import Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple, Self

import numpy as np

from micmesh.dsp.identity.beliefs import Beliefs, Talker
from micmesh.dsp.identity.seats import Seat
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.dsp.tracking.places import TrackNews


class PairField(IntEnum):
    """Of one person and one track."""

    TURN_VOICE = 0  # how well their voice matches the present turn there
    LATEST_VOICE = 1  # or its last segment
    SEAT_VOICE = 2  # or all that has been heard there lately
    IS_THERE = 3  # the chance that they speak there or, between turns, sit there
    WAS_THERE = 4  # the chance that they spoke there, and another has since
    IS_SAME = 5  # the chance that they are the person whose stream it feeds
    KINSHIP = 6  # by the tracker, of that place and theirs
    WERE_AT_ONCE = 7  # the two places have sounded together


PERSON_FIELDS, TRACK_FIELDS, PAIR_FIELDS = 8, 7, len(PairField)
_STEPS_PER_UNIT = 30
_MOST_BYTES = 900  # of a table, so that it fits a datagram with its streams and tracks
_NO_KIN = -12.0  # log odds, where the tracker gives none
_LEAST_CHANCE = 1e-3


class Guesses(NamedTuple):
    """The functions below name the fields."""

    streams: tuple[int, ...] = ()
    tracks: tuple[int, ...] = ()
    table: bytes = b""  # the fields of each person, then of each track, then of each pair of the two

    @classmethod
    def of(cls, persons: Sequence[Talker], seats: Mapping[int, Seat], beliefs: Beliefs, news: TrackNews) -> Self:
        """Returns the guesses about those persons, and about as many of the first seats as there is room for."""
        room = (_MOST_BYTES - PERSON_FIELDS * len(persons)) // (TRACK_FIELDS + PAIR_FIELDS * len(persons))
        told = [*seats.values()][:room]
        if not (persons and told):
            return cls()
        parts = (
            [_of_person(person, beliefs, news) for person in persons],
            [_of_track(seat, beliefs, news) for seat in told],
            _of_pairs(persons, told, beliefs),
        )
        numbers = np.concatenate([np.ravel(part) for part in parts])
        table = np.round(numbers * _STEPS_PER_UNIT).clip(-127, 127).astype(np.int8).tobytes()
        return cls(tuple(person.last_stream for person in persons), tuple(seat.track for seat in told), table)

    @property
    def is_whole(self) -> bool:
        """Whether the table has the size that its streams and tracks call for."""
        persons, tracks = len(self.streams), len(self.tracks)
        return len(self.table) == persons * PERSON_FIELDS + tracks * (TRACK_FIELDS + persons * PAIR_FIELDS)

    def about(self, streams: Sequence[int], tracks: Sequence[int]) -> tuple[Floats, Floats, Floats]:
        """Returns the fields by stream, by track, and by both. They are zero for those that it does not know."""
        known_persons, known_tracks = len(self.streams), len(self.tracks)
        numbers = np.frombuffer(self.table, np.int8).astype(np.float32) / _STEPS_PER_UNIT
        parts = np.split(numbers, np.cumsum([known_persons * PERSON_FIELDS, known_tracks * TRACK_FIELDS]))
        of_persons = np.zeros((known_persons + 1, PERSON_FIELDS), np.float32)
        of_tracks = np.zeros((known_tracks + 1, TRACK_FIELDS), np.float32)
        of_pairs = np.zeros((known_persons + 1, known_tracks + 1, PAIR_FIELDS), np.float32)
        of_persons[:-1] = parts[0].reshape(known_persons, PERSON_FIELDS)
        of_tracks[:-1] = parts[1].reshape(known_tracks, TRACK_FIELDS)
        of_pairs[:-1, :-1] = parts[2].reshape(known_persons, known_tracks, PAIR_FIELDS)
        rows = [self.streams.index(stream) if stream in self.streams else -1 for stream in streams]
        columns = [self.tracks.index(track) if track in self.tracks else -1 for track in tracks]
        return of_persons[rows], of_tracks[columns], of_pairs[rows][:, columns]


def _of_person(person: Talker, beliefs: Beliefs, news: TrackNews) -> list[float]:
    return [
        1.0,  # that anything is known
        _duration(float(beliefs.voiceprints.get(person, Voiceprint()).seconds)),
        _duration(beliefs.carried_s.get(person, 0.0)),  # of this person in their streams
        _duration(beliefs.others_s.get(person, 0.0)),  # and of other people
        scaled_chance(1 - beliefs.is_real.get(person, 1.0)),
        person.is_drowned,
        bool(news.strays),  # the tracker hears speech at a place that has no track
        _kinship(news.strays.get(person.track, _NO_KIN)),  # and that it is this person's
    ]


def _of_track(seat: Seat, beliefs: Beliefs, news: TrackNews) -> list[float]:
    return [
        1.0,  # that anything is known
        _duration(float(seat.turn.voiceprint.seconds) if seat.turn else 0.0),
        _duration(SLOT_S * (news.slot - seat.heard_slot)),  # since the tracker heard it
        _duration(SLOT_S * (news.slot - seat.reported_slot)),  # and since its voice was reported
        seat.track in beliefs.new_places,
        seat.is_shared,
        scaled_chance(beliefs.is_unserved.get(seat.track, 0.0)),  # that its speaker has no stream
    ]


def _of_pairs(persons: Sequence[Talker], seats: Sequence[Seat], beliefs: Beliefs) -> Floats:
    """Returns (person, seat, `PairField`)."""
    table = np.zeros((len(persons), len(seats), PAIR_FIELDS))
    voices = Voiceprint(np.array([[beliefs.voiceprints.get(person, Voiceprint()).sums] for person in persons]))
    seated = {person.track: person for person in persons if not person.is_waiting}
    # A new coordinator has heard nothing at a seat, but has inherited the voice of whoever sits there.
    inherited = {track: beliefs.voiceprints.get(person, Voiceprint()) for track, person in seated.items()}
    lately = [seat.voiceprint if seat.voiceprint.seconds else inherited.get(seat.track, Voiceprint()) for seat in seats]
    turns = [seat.turn.voiceprint if seat.turn else Voiceprint() for seat in seats]
    for field, heard in enumerate((turns, [seat.latest for seat in seats], lately)):
        ratios = voices.log_likelihood_ratio(Voiceprint(np.array([voice.sums for voice in heard])))
        table[..., field] = np.arcsinh(ratios / 2)
    for row, person in zip(table, persons, strict=True):
        is_same = beliefs.is_same.get(person, {})
        for cell, seat in zip(row, seats, strict=True):
            is_there = beliefs.speaks_at.get(seat.track) or beliefs.sits_at.get(seat.track, {})
            cell[PairField.IS_THERE :] = (
                scaled_chance(is_there.get(person, 0.0)),
                scaled_chance(beliefs.shares.get(seat.track, {}).get(person, 0.0)),
                scaled_chance(is_same.get(seated[seat.track], 0.0) if seat.track in seated else 0.0),
                _kinship(seat.turn.kin.get(person.track, _NO_KIN) if seat.turn else _NO_KIN),
                person.track in seat.rivals,
            )
    return table


def _duration(seconds: float) -> float:
    return math.log1p(2 * max(seconds, 0.0)) / 1.5


def scaled_chance(chance: float) -> float:
    """Returns its log odds, moved and scaled so that no chance is 0 and certainty is about 3.5."""
    odds = (max(chance, 0.0) + _LEAST_CHANCE) / (max(1 - chance, 0.0) + _LEAST_CHANCE)
    return math.log(odds / _LEAST_CHANCE) / 4


def _kinship(log_odds: float) -> float:
    return max(log_odds - _NO_KIN, 0.0) / 6
