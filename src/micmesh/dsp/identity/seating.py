"""Whose stream each track feeds just now. It follows from the beliefs, so it changes back when they do."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from micmesh.dsp.identity.beliefs import Beliefs, Talker
from micmesh.dsp.identity.seats import Seat, Turn
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.dsp.tracking.places import TrackNews

_UNREPORTED_HEARINGS = 8  # after which a candidate is believed, though no head has reported on it
_STRAY_SLOTS = 8  # for which the tracker may put an amplified voice in the wrong place


class Thresholds(NamedTuple):
    """The chances at which something is done."""

    follow: float = 0.5  # a stream goes to another place, where its talker may be speaking
    moving_s: float = 0.5  # if it has carried this much of them. Or else it ends, and they get a new one.
    stay: float = 0.3  # and stays there
    revive: float = 0.95  # a talker whose stream has ended gets a linked one, at another place
    newcomer: float = 0.9  # a candidate gets a stream
    wait_s: float = 1.6  # from the start of its turn. Later, backfill would not reach its first words.
    late_newcomer: float = 0.5  # so from then on this is enough
    stranger: float = 0.7  # a stranger gets a stream at a talker's seat
    stranger_s: float = 0.3  # of their speech, at least
    other_voice: float = 3.0  # a segment begins a turn if it is another's by this log-likelihood ratio
    waiting_s: float = 300.0  # a talker who has no track keeps their stream for so long after their last words
    mixed: float = 0.25  # unless it has carried `link_s` of other people, and this much for each second of them
    unshared_mixed: float = 0.05  # or this much, where nobody has been heard to share the place
    changeover_s: float = 1.2  # and then this in all, which is more than any change of voice takes to be noticed
    real: float = 0.1  # a stream that is less likely to be anybody's ends
    unheard_s: float = 3.0  # so does one whose voice no head has reported, after this long a silence
    alike: float = 2.0  # and one that matches another voice on the loudspeakers by this log-likelihood ratio
    double: float = 0.7  # one that is this likely to be the same person's as another gets no track
    link: float = 0.98  # and then it ends, and the two are linked
    purity: float = 0.7  # the share of an ended stream that must be one person's, or nothing is linked to it
    link_s: float = 2.0  # if each has carried this much of that person


def seat_everyone(
    seats: Mapping[int, Seat], talkers: Sequence[Talker], beliefs: Beliefs, limits: Thresholds, news: TrackNews
) -> tuple[dict[int, Talker], list[Talker]]:
    """Who has each track, and who keeps a stream with none.

    The first of `seats` and of `talkers` have the first choice. A newcomer is given as a `Talker` with no stream.
    """
    speakers: dict[int, Talker] = {}
    holders = [it for it in talkers if it.is_live and it.track in news.holders and it.track in seats]
    taken = {it.track for it in talkers if it.is_live}
    for track, seat in seats.items():
        if track not in taken and any(_echoes(seat, seats[it.track], beliefs.voiceprints[it]) for it in holders):
            continue
        if seat.turn and (
            talker := _speaker(seat.turn, [it for it in talkers if it not in speakers.values()], beliefs, limits)
        ):
            speakers[track] = talker
        elif seat.turn and _is_newcomer(seat.turn, talkers, beliefs, limits):
            speakers[track] = Talker(track)

    def offer(talker: Talker, track: int) -> None:
        is_seated = _is_among(talker, speakers.values(), beliefs, limits.double)
        if track in seats and track not in speakers and not is_seated:
            speakers[track] = talker

    def may_rest(talker: Talker) -> bool:
        is_new = talker.track in seats and SLOT_S * (news.slot - seats[talker.track].heard_slot) < limits.unheard_s
        is_distinct = is_new or not _may_be_a_double(talker, seats.get(talker.track), holders, beliefs, limits)
        return beliefs.is_real[talker] > limits.real and is_distinct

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
    # A stream that waits has no filter, so nothing would keep the loudspeakers out of it.
    unmixed = [it for it in silent if not (news.holders or _is_mixed(it, seats.get(it.track), beliefs, limits))]
    return speakers, _waiting(unmixed, speakers.values(), beliefs, limits, news.slot)


def _echoes(seat: Seat, holders_seat: Seat, holders_voice: Voiceprint) -> bool:
    """Whether a filter has only picked up the loudspeakers at that seat, while the tracker hears their holder."""
    alone_slots = seat.heard_slot - holders_seat.heard_slot  # 0 if it has just heard two mouths
    if seat.turn is None or alone_slots == 0 or alone_slots > _STRAY_SLOTS:
        return False
    return bool(holders_voice.log_likelihood_ratio(seat.turn.voiceprint) > 0)


def _may_be_a_double(
    talker: Talker, seat: Seat | None, holders: Sequence[Talker], beliefs: Beliefs, limits: Thresholds
) -> bool:
    """Whether its stream could be silent for good while its talker speaks elsewhere, with nothing to show it.

    Loudspeakers disguise a voice, and a few frames of theirs outweigh all of a short remark.
    """
    voice, carried_s = beliefs.voiceprints[talker], beliefs.carried_s[talker]
    if not voice.seconds or (talker.is_drowned and carried_s < limits.link_s):
        return True
    return any(
        voice.log_likelihood_ratio(beliefs.voiceprints[it]) > limits.alike
        for it in holders
        if beliefs.carried_s[it] > carried_s and not (seat and it.track in seat.rivals)
    )


def _is_mixed(talker: Talker, seat: Seat | None, beliefs: Beliefs, limits: Thresholds) -> bool:
    """A stream with much of another voice may pass for that person's, and must not stay silent through their turns.

    That voice may be ten times as loud. Only at a shared place does waiting save any words, and so justify the risk.
    """
    own_s, others_s = float(beliefs.carried_s[talker]), float(beliefs.others_s[talker])
    if seat and seat.is_shared:
        return others_s >= max(limits.link_s, limits.mixed * own_s)
    return own_s < limits.link_s or others_s >= max(limits.changeover_s, limits.unshared_mixed * own_s)


def _waiting(
    silent: Sequence[Talker], seated: Collection[Talker], beliefs: Beliefs, limits: Thresholds, slot: int
) -> list[Talker]:
    """They may not have left: the tracker hears two who are close, or in line with most nodes, as one place."""
    waiting: list[Talker] = []
    for talker in silent:
        is_expected = SLOT_S * (slot - beliefs.spoke_slots[talker]) < limits.waiting_s
        may_be_linked = beliefs.carried_s[talker] >= limits.link_s  # or it would stay a likely double for good
        is_served = _is_among(talker, [*seated, *waiting], beliefs, limits.link if may_be_linked else limits.double)
        if is_expected and beliefs.voiceprints[talker].seconds and not is_served:
            waiting.append(talker)
    return waiting


def _is_among(talker: Talker, others: Collection[Talker], beliefs: Beliefs, chance: float) -> bool:
    return any(it is talker or beliefs.is_same[talker].get(it, 0) > chance for it in others)


def _speaker(turn: Turn, talkers: Sequence[Talker], beliefs: Beliefs, limits: Thresholds) -> Talker | None:
    def claim(talker: Talker) -> float:
        here, elsewhere = (limits.stay, limits.follow) if talker.is_live else (limits.follow, limits.revive)
        is_here = talker.track == turn.track and not talker.is_waiting
        return beliefs.speaks_at[turn.track][talker] / (here if is_here else elsewhere)

    claimants = [talker for talker in talkers if claim(talker) > 1]
    rightful = [talker for talker in claimants if not _has_changed_hands(talker, claimants, beliefs, limits)]
    return max(rightful, key=claim, default=None)


def _has_changed_hands(talker: Talker, rivals: Sequence[Talker], beliefs: Beliefs, limits: Thresholds) -> bool:
    """Returns whether a moment of a rival's voice has outweighed the little that its own person had said."""
    own_s, others_s = beliefs.carried_s[talker], beliefs.others_s[talker]
    is_short = own_s < limits.link_s
    is_impure = own_s < limits.purity * (own_s + others_s)
    proven = [rival for rival in rivals if beliefs.carried_s[rival] >= limits.link_s]
    return is_short and is_impure and _is_among(talker, proven, beliefs, limits.double)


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
