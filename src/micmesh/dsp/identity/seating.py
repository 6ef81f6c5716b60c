"""Whose stream each track feeds just now. It follows from the beliefs, so it changes back when they do."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from micmesh.dsp.identity.beliefs import Beliefs, Talker
from micmesh.dsp.identity.hypotheses import LEAST_MATCHED_S
from micmesh.dsp.identity.seats import Seat, Turn
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.speaker.scoring import Voiceprint

_UNREPORTED_HEARINGS = 8  # after which a candidate is believed, though no head has reported on it
_ONE_VOICE = -4.0  # log odds that another track has a talker's voice, before it is heard
_MOST_DOUBTS = 8  # so that a heartbeat fits its datagram


class Thresholds(NamedTuple):
    """The chances at which something is done."""

    doubt: float = 0.1  # a stream is opened while another place sounds
    follow: float = 0.5  # it goes to that place
    stay: float = 0.3  # and stays there
    revive: float = 0.95  # a talker whose stream has ended gets a linked one, at another place
    newcomer: float = 0.9  # a candidate gets a stream
    wait_s: float = 1.6  # from the start of its turn. Later, backfill would not reach its first words.
    late_newcomer: float = 0.5  # so from then on this is enough
    stranger: float = 0.7  # a stranger gets a stream at a talker's seat, and the talker's ends
    stranger_s: float = 0.3  # of their speech, at least
    real: float = 0.1  # a stream that is less likely to be anybody's ends
    unheard_s: float = 3.0  # so does one whose voice no head has reported, after this long a silence
    double: float = 0.7  # and so does one that is this likely to be the same person's as another
    link: float = 0.98  # and then the two are linked
    purity: float = 0.7  # the share of an ended stream that must be one person's, or nothing is linked to it
    link_s: float = 2.0  # if each has carried this much of that person


def seat_everyone(
    seats: Mapping[int, Seat], talkers: Sequence[Talker], beliefs: Beliefs, limits: Thresholds, slot: int
) -> dict[int, Talker]:
    """The first of `seats` and of `talkers` have the first choice. A newcomer is given as a `Talker` with no stream."""
    speakers: dict[int, Talker] = {}
    for track, seat in seats.items():
        if seat.turn and (
            talker := _speaker(seat.turn, [it for it in talkers if it not in speakers.values()], beliefs, limits)
        ):
            speakers[track] = talker
        elif seat.turn and _is_newcomer(seat.turn, talkers, beliefs, limits):
            speakers[track] = Talker(track)

    def offer(talker: Talker, track: int) -> None:
        is_seated = any(beliefs.is_same[talker].get(it, 0) > limits.double or it is talker for it in speakers.values())
        if track in seats and track not in speakers and not is_seated:
            speakers[track] = talker

    def may_rest(talker: Talker) -> bool:
        """With no voiceprint, nothing could ever show that it is a double, silent while its talker speaks elsewhere."""
        is_new = talker.track in seats and SLOT_S * (slot - seats[talker.track].heard_slot) < limits.unheard_s
        return beliefs.is_real[talker] > limits.real and (is_new or bool(beliefs.voiceprints[talker].seconds))

    silent = [talker for talker in talkers if talker.is_live and may_rest(talker)]
    homes = {it: track for track, chances in beliefs.sits_at.items() for it in silent if chances[it] > 0.5}
    for talker in sorted(homes, key=lambda it: it.track != homes[it]):
        offer(talker, homes[talker])
    for talker in silent:
        offer(talker, talker.track)
    for talker in silent:
        track = talker.track
        for _ in speakers:  # to the seat of whoever has taken theirs
            track = speakers[track].track if track in speakers else track
        offer(talker, track)
    return speakers


def doubts(
    seats: Mapping[int, Seat], speakers: Mapping[int, Talker], beliefs: Beliefs, least: float
) -> tuple[tuple[int, int], ...]:
    """Each is a stream, and another track where its talker may be speaking, or may speak next.

    Few hypotheses are kept, and all may have one person as two. So a voice that matches is enough, whatever they say.
    """
    found = []
    for (own, talker), by_voice in zip(speakers.items(), _chances_by_voice(seats, speakers, beliefs), strict=True):
        for (track, seat), sounds in zip(seats.items(), by_voice, strict=True):
            sits = beliefs.sits_at.get(track, {}).get(talker, 0)
            chance = max(beliefs.speaks_at.get(track, {}).get(talker, sits), sounds * (own not in seat.rivals))
            if track != own and chance > least:
                found.append((chance, talker.last_stream, track))
    return tuple(sorted(doubt[1:] for doubt in sorted(found)[-_MOST_DOUBTS:]))


def _chances_by_voice(seats: Mapping[int, Seat], speakers: Mapping[int, Talker], beliefs: Beliefs) -> list[list[float]]:
    """(speaker, seat): that the voice at the seat is theirs. It is its turn's or, until that is long, its talker's."""
    if not speakers:
        return []
    wholes = {track: beliefs.voiceprints.get(talker, Voiceprint()) for track, talker in speakers.items()}
    turns = {track: seat.turn.voiceprint if seat.turn else Voiceprint() for track, seat in seats.items()}
    voices = [it if it.seconds >= LEAST_MATCHED_S else wholes.get(track, it) for track, it in turns.items()]
    theirs = Voiceprint(np.array([[it.sums] for it in wholes.values()]))
    there = Voiceprint(np.array([it.sums for it in voices]))
    is_heard = np.minimum(theirs.seconds, there.seconds) >= LEAST_MATCHED_S
    chances: list[list[float]] = (is_heard * expit(_ONE_VOICE + theirs.log_likelihood_ratio(there))).tolist()
    return chances


def _speaker(turn: Turn, talkers: Sequence[Talker], beliefs: Beliefs, limits: Thresholds) -> Talker | None:
    def claim(talker: Talker) -> float:
        here, elsewhere = (limits.stay, limits.follow) if talker.is_live else (limits.follow, limits.revive)
        return beliefs.speaks_at[turn.track][talker] / (here if talker.track == turn.track else elsewhere)

    return max((talker for talker in talkers if claim(talker) > 1), key=claim, default=None)


def _is_newcomer(turn: Turn, talkers: Sequence[Talker], beliefs: Beliefs, limits: Thresholds) -> bool:
    chance, theirs = beliefs.is_unserved[turn.track], beliefs.speaks_at[turn.track]
    if any(talker.is_live and talker.track == turn.track for talker in talkers):
        is_heard = turn.hearings >= turn.segments and float(turn.voiceprint.seconds) > limits.stranger_s
        return is_heard and chance > limits.stranger
    if SLOT_S * (turn.last_slot - turn.first_slot) <= limits.wait_s:
        return turn.speech_log_odds > 0 and chance > limits.newcomer
    # Speech must not go unpublished for want of a name. If it proves to be a known talker's, it is linked later.
    chance += sum(theirs.values()) - max((theirs[talker] for talker in talkers if talker.is_live), default=0)
    is_speech = turn.speech_log_odds > 0 if turn.segments else turn.hearings >= _UNREPORTED_HEARINGS
    return is_speech and chance > limits.late_newcomer
