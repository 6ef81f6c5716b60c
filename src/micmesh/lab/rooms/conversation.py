"""Who talks when.

Each turn is due when the speech so far, shared among `at_once` voices, would have run out. So the mean number of
talkers is right over any minute, not only in the long run. The turn goes to someone who is behind on their share.
"""

from collections.abc import Iterator, Sequence
from itertools import cycle

import numpy as np
from numpy.random import Generator

from micmesh.common import RATE_HZ, Floats, InputError, Samples
from micmesh.lab.rooms.attendance import silences_s
from micmesh.lab.rooms.speech import TURN_S, Piece, Reader, pieces
from micmesh.lab.scenario import Room
from micmesh.lab.scene.truth import Turn

_MEAN_TURN = RATE_HZ * sum(TURN_S) / 2
_EARLY_OR_LATE_S = 1.0  # standard deviation of a turn's start from when it is due: pauses, and people cutting in
_OPENING_S = (0.2, 1.0)
_BREATH_S = 0.3  # between one talker's turns, unless `at_once` leaves no time for it
_BUSIEST = 0.9  # the share of the time that one talker can fill, given those breaths


class _Talker:
    """Hands out a reader's pieces, from the first again when they run out, and keeps those that it has used."""

    def __init__(self, reader: Reader, interjections: float, random: Generator) -> None:
        self.speech: list[Samples] = []
        self._unused: list[tuple[int, Piece]] = []
        self._pieces = cycle(self._keeping(reader, interjections, random))

    def next_piece(self) -> tuple[int, Piece]:
        """A piece, and where it starts in `speech` laid end to end."""
        return self._unused.pop() if self._unused else next(self._pieces)

    def put_back(self, speech_start: int, piece: Piece) -> None:
        self._unused.append((speech_start, piece))

    def _keeping(self, reader: Reader, interjections: float, random: Generator) -> Iterator[tuple[int, Piece]]:
        kept = 0
        for piece in pieces(reader.utterances(random), random, interjections):
            self.speech.append(piece.samples)
            yield kept, piece
            kept += len(piece.samples)
        if not kept:
            raise InputError(f"--speech: reader {reader.name} has no speech")


def plan_turns(
    room: Room, readers: Sequence[Reader], samples: int, random: Generator
) -> tuple[list[Turn], list[Samples]]:
    """The turns in order of start, and each talker's speech. The end of the run may cut a turn short."""
    if not readers:
        return [], []
    talkers = [
        _Talker(reader, room.interjections, own)
        for reader, own in zip(readers, random.spawn(len(readers)), strict=True)
    ]
    shares = talk_shares(room)
    breath = _BREATH_S * RATE_HZ if shares.max() <= _BUSIEST else 0
    free_at = RATE_HZ * random.uniform(*_OPENING_S, len(talkers))
    spoken = np.zeros(len(talkers))
    excused = np.zeros(len(talkers))  # samples for which each was away, and so does not have to make up
    silences = [RATE_HZ * np.array(silences_s(room, talker)).reshape(-1, 2) for talker in range(len(talkers))]
    head_start = _MEAN_TURN * max(0, 1 - 1 / room.at_once) / 2  # or the run would open with too few voices
    turns: list[Turn] = []
    while (due := spoken.sum() / room.at_once - head_start) < samples and free_at.min() < samples:
        behind = (spoken + _MEAN_TURN * random.uniform(0, 1.5, len(talkers))) / shares + excused
        talker = int(np.argmin(np.where(free_at < samples, behind + np.maximum(free_at - due, 0), np.inf)))
        start = int(max(due + RATE_HZ * random.normal(0, _EARLY_OR_LATE_S) * bool(turns), free_at[talker]))
        speech_start, piece = talkers[talker].next_piece()
        in_the_way = [
            until for since, until in silences[talker] if since < start + len(piece.samples) and start < until
        ]
        if in_the_way:
            free_at[talker] = min(in_the_way[0], samples) + 1
            excused[talker] = max(excused[talker], free_at[talker] - spoken[talker] / shares[talker] - _MEAN_TURN)
            talkers[talker].put_back(speech_start, piece)
            continue
        spoken[talker] += len(piece.samples)
        free_at[talker] = start + len(piece.samples) + breath
        if start < samples:
            stop = min(start + len(piece.samples), samples)
            text = " ".join(piece.words[: np.searchsorted(piece.word_samples, stop - start)])
            turns.append(Turn(talker, start, stop, text, speech_start))
    speech = [np.concatenate([*talker.speech, np.zeros(1, np.float32)]) for talker in talkers]
    return sorted(turns, key=lambda turn: turn.start), speech


def talk_shares(room: Room) -> Floats:
    """The share of the time that each talker is in a turn. What one talker has no time for goes to the others."""
    most = max(_BUSIEST, room.at_once / room.talkers)
    shares = np.arange(1.0, room.talkers + 1) ** -room.skew
    for talker in range(room.talkers):
        shares[talker:] *= (room.at_once - shares[:talker].sum()) / shares[talker:].sum()
        shares[talker] = min(shares[talker], most)
    return shares
