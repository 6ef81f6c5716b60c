"""Who gets which stream, given the tracker's odds and the heads' embeddings. Here both come from a script."""

from collections.abc import Mapping
from itertools import count
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp.identity.beliefs import Beliefs, Talker
from micmesh.dsp.identity.evidence import Odds
from micmesh.dsp.identity.guesses import PairField, scaled_chance
from micmesh.dsp.identity.hypotheses import Hypotheses
from micmesh.dsp.identity.seating import Thresholds, seat_everyone
from micmesh.dsp.identity.seats import Seat
from micmesh.dsp.identity.segments import Segment, Segmenter
from micmesh.dsp.identity.snapshot import Snapshot
from micmesh.dsp.identity.talkers import MOST_FILTERED, Talkers
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.dsp.speaker.embedding import DIMENSIONS, trained_net
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.dsp.tracking.places import TrackNews

ANN, BOB, CAT, NOISE = 0, 1, 2, -1
FIRST, SECOND, THIRD = 1001, 1002, 1003  # streams
RULED_OUT = np.arcsinh(-3 / 2)  # a log-likelihood ratio of -3, as the guesses scale it


class Room:
    def __init__(self) -> None:
        self.talkers = Talkers(count(FIRST).__next__)
        self.kin: dict[tuple[int, int], float] = {}  # by the track that is heard, and another
        self.merged: dict[int, int] = {}
        self.are_nodes_together = False
        self.holders = frozenset[int]()
        self.untracked: set[int] = set()  # a filter finds speech there, and the tracker does not
        self.like_ann = 0.0  # how much of her voice every other has
        self.slot = 0
        self._random = np.random.default_rng(0)

    @property
    def streams(self) -> dict[int, int]:
        return {track: stream for track, stream in self.talkers.streams.items() if stream}

    def guess(self, stream: int, track: int, field: PairField) -> float:
        return float(self.talkers.guesses.about([stream], [track])[2][0, 0, field])

    @property
    def suspects(self) -> tuple[tuple[int, int], ...]:
        """Each stream, and each track that does not feed it, where the heads are told that its person may be."""
        streams, tracks, _ = self.talkers.guesses
        pairs = [(stream, track) for stream in streams for track in tracks if self.streams.get(track) != stream]
        fields = PairField.IS_THERE, PairField.IS_SAME
        return tuple(pair for pair in pairs if max(self.guess(*pair, field) for field in fields) > scaled_chance(0.1))

    def talk(self, voices: Mapping[int, int], seconds: float = 6, reported: bool = True, pauses: bool = True) -> None:
        """One turn of a voice at each track, after a pause or not."""
        self.slot += 24 * pauses
        for step in range(round(2 * seconds)):
            for _ in range(2):
                self.slot += 4
                tracks = frozenset({*self.talkers.seats, *voices} - self.merged.keys())
                heard = {track: {other: self.kin.get((track, other), -9) for other in tracks} for track in voices}
                heard = {track: kin for track, kin in heard.items() if track not in self.untracked}
                news = TrackNews(self.slot, tracks, heard, frozenset(), self.merged, self.are_nodes_together)
                self.talkers.follow(news._replace(holders=self.holders))
            for track, voice in voices.items() if reported else ():
                vector = np.eye(1, DIMENSIONS, voice)[0] + self._random.normal(0, 0.04, DIMENSIONS)
                vector[ANN] += self.like_ann * (voice != ANN)
                unit = (vector / np.linalg.norm(vector)).astype(np.float32)
                segment = Segment(self.slot - 7, self.slot, 8, pauses and step == 0, -6 if voice == NOISE else 6, unit)
                for _ in range(2):
                    self.talkers.hear(track, segment)


@pytest.fixture
def room() -> Room:
    room = Room()
    room.talk({1: ANN})
    room.talk({2: BOB})
    assert room.streams == {1: FIRST, 2: SECOND}
    return room


def test_a_noise_is_filtered_for_a_while_and_never_published(room: Room) -> None:
    room.talk({3: NOISE})
    assert room.talkers.streams[3] is None
    room.talk({1: ANN}, 8)
    assert room.talkers.streams == {1: FIRST, 2: SECOND}


def test_a_talker_on_whom_no_head_reports_is_published_on_the_trackers_word(room: Room) -> None:
    room.talk({3: CAT}, 3, reported=False)
    assert room.streams[3] == THIRD


def test_a_stream_follows_a_likely_talker_before_any_voice_is_heard_and_is_still_suspected_at_its_old_place(
    room: Room,
) -> None:
    room.kin = {(3, 1): 1.5}
    room.talk({3: ANN}, 0.5, reported=False)
    assert (room.streams, room.suspects) == ({3: FIRST, 2: SECOND}, ((FIRST, 1),))


def test_a_voice_finds_its_stream_against_the_trackers_odds_and_the_old_place_is_forgotten(room: Room) -> None:
    room.kin = {(3, 1): -3}
    room.talk({3: ANN})
    assert (room.talkers.streams, list(room.talkers.links)) == ({3: FIRST, 2: SECOND}, [])


def test_a_stream_goes_back_when_the_voice_is_another(room: Room) -> None:
    room.kin = {(3, 1): 1.5}
    room.talk({3: CAT}, 2)
    assert room.streams == {1: FIRST, 2: SECOND, 3: THIRD}


def test_a_stream_goes_back_when_its_talker_speaks_at_home(room: Room) -> None:
    room.kin = {(3, 1): 1.5}
    room.talk({3: CAT}, 0.5, reported=False)
    room.talk({1: ANN}, 0.5, reported=False)
    assert room.streams == {1: FIRST, 2: SECOND}


def test_two_who_swap_seats_keep_their_streams(room: Room) -> None:
    room.talk({2: ANN}, 1)
    assert room.streams == {2: FIRST, 1: SECOND}
    room.talk({1: BOB, 2: ANN})
    assert (room.streams, room.suspects, list(room.talkers.links)) == ({2: FIRST, 1: SECOND}, (), [])


def test_two_who_swap_seats_and_then_begin_together_keep_their_streams(room: Room) -> None:
    room.talk({1: BOB, 2: ANN}, 1)
    assert room.streams == {2: FIRST, 1: SECOND}


def test_a_stream_that_was_lent_for_a_whole_turn_goes_back_when_its_talker_speaks_at_home(room: Room) -> None:
    room.kin = {(3, 1): 3}
    room.talk({3: ANN}, 2)  # a stranger who sounds like her
    assert room.streams == {3: FIRST, 2: SECOND}
    room.talk({1: ANN, 3: CAT}, 3)
    assert (room.streams, list(room.talkers.links)) == ({1: FIRST, 2: SECOND, 3: THIRD}, [])


def walk_to_bobs_seat_and_back(*bobs_turns_s: float) -> Room:
    """Ann does. Meanwhile Bob's stream has her seat, so it has the start of both her turns."""
    room = Room()
    room.talk({1: ANN})
    for seconds in bobs_turns_s:
        room.talk({2: BOB}, seconds)
    room.talk({2: ANN})
    assert room.streams == {2: FIRST, 1: SECOND}
    room.talk({1: ANN})
    return room


def test_a_talker_who_comes_back_does_not_take_over_the_stream_of_one_who_has_said_little() -> None:
    room = walk_to_bobs_seat_and_back(0.5, 0.5)
    assert (room.streams[1], list(room.talkers.links)) == (FIRST, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WB1: his one turn is taken for a noise")
def test_nor_that_of_one_who_has_spoken_only_once() -> None:
    room = walk_to_bobs_seat_and_back(1.5)
    assert (room.streams[1], list(room.talkers.links)) == (FIRST, [])


def test_a_leak_changes_nothing(room: Room) -> None:
    room.talk({1: ANN, 2: ANN}, 3)
    assert room.streams == {1: FIRST, 2: SECOND}


def test_a_newcomer_in_a_leavers_seat_gets_another_stream_and_the_leavers_waits_for_their_return(room: Room) -> None:
    room.slot += 300
    room.talk({1: CAT})
    room.talk({2: BOB})
    assert (room.streams, room.talkers.waiting, room.suspects) == ({1: THIRD, 2: SECOND}, {FIRST: 1}, ())
    room.talk({3: ANN})
    assert (room.streams, room.talkers.waiting) == ({1: THIRD, 2: SECOND, 3: FIRST}, {})
    assert not room.talkers.links


def test_a_stream_waits_for_five_minutes_and_its_talker_is_linked_if_they_return_later(room: Room) -> None:
    room.talk({1: CAT})
    room.slot += round(300 / SLOT_S)
    room.talk({2: BOB})
    assert (room.streams, room.talkers.waiting) == ({1: THIRD, 2: SECOND}, {})
    room.talk({3: ANN})
    assert list(room.talkers.links) == [(room.streams[3], FIRST)]


def test_a_double_is_ended_and_linked_once_its_voice_is_known(room: Room) -> None:
    room.kin = {(3, 1): -3}
    room.talk({3: ANN}, 3, reported=False)
    assert room.streams == {1: FIRST, 2: SECOND, 3: THIRD}
    room.talk({3: ANN})
    assert (room.streams, list(room.talkers.links)) == ({2: SECOND, 3: THIRD}, [(THIRD, FIRST)])


def test_when_the_tracker_joins_two_voices_one_stream_ends_and_they_are_not_linked(room: Room) -> None:
    room.merged = {2: 1}
    room.talk({1: ANN}, 0.5)
    assert (room.streams, list(room.talkers.links)) == ({1: FIRST}, [])


def test_whoever_is_speaking_as_two_tracks_are_joined_keeps_their_stream(room: Room) -> None:
    room.talkers.follow(TrackNews(room.slot + 4, frozenset({1}), {1: {}}, merged={2: 1}))
    room.talk({1: BOB}, 0.5)
    assert (room.streams, list(room.talkers.links)) == ({1: SECOND}, [])


def test_forty_are_known_but_only_so_many_are_filtered_and_the_longest_silent_comes_back_linked() -> None:
    room = Room()
    for person in range(40):
        room.talk({1 + person: person}, 1.5)
    assert (len(room.talkers.known), set(room.talkers.streams)) == (40, {*range(41 - MOST_FILTERED, 41)})
    room.talk({1: 0}, 0.5, reported=False)
    assert (len(room.talkers.streams), room.talkers.links[-1]) == (MOST_FILTERED, (room.streams[1], FIRST))


@pytest.mark.parametrize(("are_nodes_together", "are_mixed"), [(True, False), (False, True), (True, True)])
def test_a_room_has_one_stream_only_while_its_nodes_are_together_and_its_tracks_mix_voices(
    room: Room, are_nodes_together: bool, are_mixed: bool
) -> None:
    room.are_nodes_together = are_nodes_together
    for turn in range(20):
        room.talk({1: 3 + turn, 2: 33 + turn} if are_mixed else {1: ANN, 2: BOB}, 1)
    is_lost, before = are_nodes_together and are_mixed, {*room.streams.values()}
    assert (room.talkers.separability.is_lost, len(before)) == (is_lost, 1 if is_lost else 2)
    room.are_nodes_together = False
    room.talk({1: ANN, 2: BOB}, 8)
    assert len(room.streams) == 2 and not (is_lost and before & {*room.streams.values()})


def test_a_successor_knows_the_voices(room: Room) -> None:
    former, room.talkers = room.talkers, Talkers(count(THIRD).__next__)
    for track, stream in {1: FIRST, 2: SECOND}.items():
        room.talkers.adopt(track, stream, room.slot)
    for snapshot in map(former.snapshot, former.known):
        decoded = Snapshot.decode(snapshot.first_stream, snapshot.encode())
        assert decoded
        room.talkers.recall(decoded)
    room.talk({2: ANN}, 2)
    assert room.streams == {2: FIRST, 1: SECOND}


def test_a_talker_who_is_recalled_late_is_linked_as_the_earlier_whatever_their_serial(room: Room) -> None:
    ann = room.talkers.snapshot(room.talkers.known[0])
    room.talkers.recall(Snapshot(9000, 9001, 0, ann.voiceprint))
    room.talk({1: ANN})
    room.talk({2: BOB}, 1)
    assert (room.streams, list(room.talkers.links)) == ({1: FIRST, 2: SECOND}, [(FIRST, 9001)])


def test_a_turns_first_segment_is_short_and_survives_the_radio() -> None:
    segmenter, random, segments = Segmenter(trained_net()), np.random.default_rng(0), []
    for slot in range(60):
        segmenter.push(slot, random.standard_normal(BLOCK, np.float32), active=float(not 16 <= slot < 40))
        while segmenter.has_work:
            segments += [segment] if (segment := segmenter.take()) else []
    assert [segment[:4] for segment in segments] == [
        (0, 5, 6, True),
        (6, 13, 8, False),
        (40, 45, 6, True),
        (46, 53, 8, False),
    ]
    decoded = Segment.decode(segments[0].encode())
    assert decoded and decoded[:4] == segments[0][:4] and decoded.vector @ segments[0].vector > 0.999
    assert Segment.decode(bytes(len(segments[0].encode()))) is None


def test_a_room_that_cannot_be_separated_does_not_go_under_one_persons_name(room: Room) -> None:
    """A new coordinator takes over within a minute, while every node still has the old talkers' snapshots."""
    snapshots = [Snapshot.decode(it.first_stream, it.encode()) for it in map(room.talkers.snapshot, room.talkers.known)]
    room.talk({3: CAT}, 2)
    room.are_nodes_together = True
    for voice in range(3, 23):
        if not room.talkers.separability.is_lost:
            room.talk({3: voice}, 1)
    room.talk({3: 40}, 1)
    ((track, everybody),) = room.streams.items()
    room.talkers = Talkers(count(2000).__next__)
    room.talkers.separability.assume_lost()
    room.talkers.adopt(track, everybody, room.slot)
    for snapshot in filter(None, snapshots):
        room.talkers.recall(snapshot)
    room.talk({3: 41}, 2)
    assert (list(room.streams.values()), list(room.talkers.links)) == ([everybody], [])


def test_two_inherited_streams_are_not_linked_before_any_voice_is_known() -> None:
    """A successor has the tracks' snapshots but not the talkers'. The tracker then takes two neighbours for one."""
    room = Room()
    room.talkers.adopt(1, 901, 0)
    room.talkers.adopt(2, 902, 0)
    room.talk({}, 1)
    room.merged = {2: 1}
    room.talk({1: ANN}, 0.5, reported=False)
    assert not room.talkers.links


def muted_doubles(room: Room) -> list[int]:
    """Ann speaks at track 1. These are her other streams, whose heads are not told so."""
    others = [stream for track, stream in room.streams.items() if track not in (1, 2)]
    return [stream for stream in others if (stream, 1) not in room.suspects]


def test_a_double_that_no_head_reported_on_does_not_stay_for_ever(room: Room) -> None:
    room.kin = {(3, 1): -3, (1, 3): -3}
    room.talk({3: ANN}, 3, reported=False)  # as when its head is dead, or resting
    for _ in range(10):
        room.talk({1: ANN})
    assert muted_doubles(room) == []


def test_one_voice_that_goes_to_and_fro_is_not_split_into_two_people(room: Room) -> None:
    room.kin = {(3, 1): -3, (1, 3): -3}
    for track in [3, 1] * 6:
        room.talk({track: ANN})
    assert muted_doubles(room) == []
    assert len(room.streams) == 2


def test_one_voice_that_goes_to_and_fro_in_short_turns_keeps_one_stream(room: Room) -> None:
    for track in [3, 1] * 8:
        room.talk({track: ANN}, 2)
        assert {*room.streams.values()} == {FIRST, SECOND}


def take_turns(like_ann: float, kin: float) -> Room:
    room = Room()
    room.like_ann, room.kin = like_ann, {(1, 2): kin, (2, 1): kin}
    for _ in range(20):
        room.talk({1: ANN}, 3)
        room.talk({2: BOB}, 3)
    return room


@pytest.mark.parametrize(("like_ann", "kin"), [(2, -9), (1.5, -3)])
def test_two_alike_voices_that_take_turns_in_their_own_seats_keep_their_streams(like_ann: float, kin: float) -> None:
    """Far apart they match by e^5.5, and as neighbours by e^4."""
    room = take_turns(like_ann, kin)
    assert (room.streams, list(room.talkers.links)) == ({1: FIRST, 2: SECOND}, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W70: they are taken for one person who sways")
def test_two_neighbours_whose_voices_match_as_one_persons_may_keep_their_streams() -> None:
    assert take_turns(like_ann=2, kin=-3).streams == {1: FIRST, 2: SECOND}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F4: a far seat needs a match of e^8")
def test_one_voice_that_sounds_a_little_different_at_a_far_place_keeps_one_stream() -> None:
    """It matches itself by e^5.5, as the two people of an earlier test do each other."""
    assert len(take_turns(like_ann=2, kin=-9).streams) == 1


def test_two_alike_voices_that_have_spoken_at_once_keep_their_streams_and_are_not_suspected(room: Room) -> None:
    room.talk({1: ANN, 3: CAT}, 3)
    for track in [3, 1] * 6:
        room.talk({track: ANN})
    room.talk({1: ANN, 3: ANN})
    assert ({*room.streams}, room.suspects) == ({1, 2, 3}, ())


def test_the_heads_are_told_of_a_voice_that_matches_though_every_hypothesis_has_two_people() -> None:
    """As when two coordinators each gave her a stream."""
    room, ann = Room(), Voiceprint.of(np.eye(DIMENSIONS)[ANN], 2.5)
    for track, stream in {1: 901, 3: 903}.items():
        room.talkers.adopt(track, stream, 0)
        room.talkers.recall(Snapshot(stream, stream, track, ann))
    room.talk({}, 0.5)
    assert min(room.guess(901, 3, PairField.SEAT_VOICE), room.guess(903, 1, PairField.SEAT_VOICE)) > -RULED_OUT


def test_the_first_words_of_two_strangers_are_not_taken_for_one_voice() -> None:
    """Two people's embeddings of 0.4 s have a cosine of about 0.04."""
    one, other = np.eye(DIMENSIONS)[:2]
    assert Voiceprint.of(one, 0.375).log_likelihood_ratio(Voiceprint.of(other + 0.04 * one, 0.375)) < 0


def test_only_tracks_with_whole_voiceprints_that_differ_are_two_people(room: Room) -> None:
    room.talk({3: CAT}, 1.5)
    assert (len(room.streams), room.talkers.two_people()) == (3, {frozenset({1, 2})})


def test_two_neighbours_whom_the_tracker_hears_as_one_place_each_keep_their_stream() -> None:
    room, streams = Room(), set[int]()
    for voice in [ANN, BOB] * 3:
        room.slot += 300
        room.talk({1: voice}, 12)
        streams |= {*room.streams.values()}
    assert len(streams) == 2


@pytest.mark.parametrize(("carried_s", "waits"), [(1.0, False), (3.0, True)])
def test_a_likely_double_waits_only_if_it_has_said_enough_to_be_linked_some_day(carried_s: float, waits: bool) -> None:
    double, other = Talker(1, FIRST, FIRST, is_live=True), Talker(1, SECOND, SECOND, is_live=True)
    beliefs = Beliefs(Hypotheses(), [], [double, other], Odds())
    beliefs.is_real, beliefs.carried_s = dict.fromkeys([double, other], 1.0), {double: carried_s, other: 9.0}
    beliefs.voiceprints = dict.fromkeys([double, other], Voiceprint.of(np.eye(1, DIMENSIONS)[0], carried_s))
    beliefs.is_same = {double: {other: 0.9}, other: {double: 0.9}}
    seating = seat_everyone({1: Seat(1, 0)}, [other, double], beliefs, Thresholds(), TrackNews(0))
    assert seating == ({1: other}, [double] * waits)


def test_the_heads_are_told_who_shares_a_place_and_that_the_voice_there_is_anothers(room: Room) -> None:
    for voice in CAT, ANN, CAT:
        room.talk({1: voice})
    assert (room.talkers.waiting, room.suspects) == ({FIRST: 1}, ())
    assert room.guess(FIRST, 1, PairField.LATEST_VOICE) < RULED_OUT
    room.talk({2: BOB}, 2)
    assert room.guess(FIRST, 1, PairField.WAS_THERE) > scaled_chance(0.3)


def test_one_who_shares_a_place_is_not_ruled_out_while_both_speak(room: Room) -> None:
    for voice in CAT, ANN, CAT:
        room.talk({1: voice})
    room.like_ann = 0.4
    room.talk({1: CAT}, 3, pauses=False)
    assert room.guess(FIRST, 1, PairField.LATEST_VOICE) > RULED_OUT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L1: a much fainter voice hardly shows in a segment")
def test_nor_is_one_who_speaks_much_more_softly_than_the_other(room: Room) -> None:
    for voice in CAT, ANN, CAT:
        room.talk({1: voice})
    room.like_ann = 0.05
    room.talk({1: CAT}, 3, pauses=False)
    assert room.guess(FIRST, 1, PairField.LATEST_VOICE) > RULED_OUT


def test_a_turn_is_cut_where_another_voice_takes_over_without_a_pause(room: Room) -> None:
    room.talk({1: CAT})
    room.talk({1: ANN}, 3)
    room.talk({1: CAT}, 1, pauses=False)
    assert room.streams[1] == THIRD


def test_the_heads_are_told_who_may_have_walked_before_the_new_place_is_confirmed(room: Room) -> None:
    room.talkers.follow(TrackNews(room.slot + 40, frozenset({1, 2}), strays={1: -2, 2: -9}))
    (*_, has_strays, anns_kinship), (*_, bobs_kinship) = room.talkers.guesses.about([FIRST, SECOND], [])[0]
    assert has_strays and anns_kinship > bobs_kinship + 1


def test_a_successor_opens_no_stream_to_a_turn_that_is_a_little_like_its_talker_and_more_like_another() -> None:
    """It does not know who has spoken at once with whom, which settles this for the first coordinator."""
    room = Room()
    for track, stream, voice in (1, 11, ANN), (2, 12, BOB):
        room.talkers.adopt(track, stream, 0)
        room.talkers.recall(Snapshot(stream, stream, track, Voiceprint.of(np.eye(1, DIMENSIONS, voice)[0], 15)))
    room.like_ann = 0.85
    room.talk({2: BOB}, 3)
    assert (room.streams, room.suspects) == ({1: 11, 2: 12}, ())


def test_noise_that_is_taken_for_speech_in_a_long_silence_does_not_make_a_room_inseparable(room: Room) -> None:
    room.slot += 64
    for step in range(9, 400):
        room.slot += 8
        room.talkers.follow(TrackNews(room.slot, frozenset({1, 2}), {}, frozenset(), {}, True))
        hiss = np.eye(1, DIMENSIONS, 3 + step % 100, dtype=np.float32)[0]
        room.talkers.hear(1, Segment(room.slot - 7, room.slot, 8, False, 1, hiss))
    assert not room.talkers.separability.is_lost and room.streams == {1: FIRST, 2: SECOND}


@pytest.mark.parametrize(("voice", "answers"), [(ANN, 0), (BOB, 1)])
def test_only_a_segment_that_is_plainly_its_talkers_waits_for_the_next_refresh(
    room: Room, voice: int, answers: int
) -> None:
    room.talk({1: ANN})
    segment = Segment(room.slot + 1, room.slot + 8, 8, False, 6, np.eye(1, DIMENSIONS, voice, np.float32)[0])
    with patch.object(room.talkers, "answer") as answer:
        room.talkers.hear(1, segment)
    assert answer.call_count == answers


@pytest.mark.parametrize(("own_s", "others_s", "waits"), [(6, 6, False), (48, 6, False), (1, 1, True), (180, 6, True)])
def test_a_leavers_stream_ends_if_much_of_it_was_their_successors_voice(
    room: Room, own_s: float, others_s: float, waits: bool
) -> None:
    room.talk({1: ANN}, own_s)
    room.slot += 300
    with patch.object(room.talkers, "thresholds", Thresholds(stranger=2)):  # as when the voice may also be Bob's
        room.talk({1: CAT}, others_s)
    assert room.streams == {1: FIRST, 2: SECOND}
    room.talk({1: CAT}, pauses=False)
    assert (room.streams, room.talkers.waiting) == ({1: THIRD, 2: SECOND}, {FIRST: 1} if waits else {})
    assert not room.talkers.links


def test_recalling_a_talker_again_takes_no_seconds_from_their_voice():
    room = Room()
    voice = np.eye(DIMENSIONS)[ANN]
    snapshots = [Snapshot(it, it, 0, Voiceprint.of(voice, seconds)) for it, seconds in ((901, 2), (903, 5), (904, 2))]
    for snapshot in snapshots:
        room.talkers.recall(snapshot)
    room.talk({4: ANN}, 8)
    room.talk({1: BOB}, 2)
    room.talkers.recall(snapshots[0])
    room.talk({1: BOB}, 2)
    assert min(room.talkers.snapshot(it).voiceprint.seconds for it in room.talkers.known) >= 0


def test_a_moments_stranger_at_a_seat_leaves_no_stream_waiting_there(room: Room) -> None:
    room.talk({1: CAT}, 1.5)  # as Ann may sound while she walks
    assert room.streams[1] == THIRD
    room.talk({1: ANN})
    assert THIRD not in {*room.streams.values(), *room.talkers.waiting}


@pytest.mark.parametrize(
    ("holders", "at_once", "seconds", "rests"),
    [({1}, True, 1.5, False), ({1}, True, 4, True), ({1}, False, 1.5, True), ((), True, 1.5, True)],
    ids=["a remark over the loudspeakers", "a question over them", "a remark in their pause", "with none"],
)
def test_a_short_stream_that_began_under_the_loudspeakers_ends_and_nothing_is_linked_to_it(
    room: Room, holders: set[int], at_once: bool, seconds: float, rests: bool
) -> None:
    room.holders = frozenset(holders)
    room.talk({3: CAT, 1: ANN} if at_once else {3: CAT}, seconds)
    assert room.streams[3] == THIRD
    room.talk({1: ANN})
    assert (3 in room.streams) == rests
    room.talk({3: CAT})
    room.talk({1: ANN})
    assert (room.streams[3], list(room.talkers.links)) == (THIRD if rests else THIRD + 1, [])


@pytest.mark.parametrize(("holders", "waiting"), [({2}, {}), ((), {FIRST: 1})])
def test_under_loudspeakers_a_stream_that_has_lost_its_track_ends(room: Room, holders: set[int], waiting: dict) -> None:
    room.holders = frozenset(holders)
    room.slot += 300
    room.talk({1: CAT})
    assert room.talkers.waiting == waiting
    room.talk({3: ANN})
    assert list(room.talkers.links) == ([] if waiting else [(room.streams[3], FIRST)])


@pytest.mark.parametrize(("like_ann", "is_published"), [(0.9, False), (0, True)])
def test_a_filter_that_only_picks_up_the_presenter_makes_no_stream(room: Room, like_ann: float, is_published: bool):
    room.holders = frozenset({1})
    room.talk({3: CAT}, 0.5, reported=False)
    room.untracked, room.like_ann = {3}, like_ann
    room.talk({3: CAT, 1: ANN}, 3, pauses=False)
    assert (3 in room.streams) == is_published


@pytest.mark.parametrize(("holders", "streams"), [({1}, 1), ((), 2)])
def test_the_lesser_of_two_streams_with_a_presenters_voice_does_not_rest(holders: set[int], streams: int) -> None:
    room = Room()
    room.holders, room.like_ann = frozenset(holders), 0.78
    room.talk({1: ANN})
    room.talk({2: BOB}, 3)
    assert room.streams == {1: FIRST, 2: SECOND}
    room.talk({1: ANN})
    assert (room.streams[1], len(room.streams), room.talkers.waiting) == (FIRST, streams, {})


def test_the_tracker_is_told_of_a_place_that_was_left_and_not_of_a_candidates(room: Room) -> None:
    room.kin = {(3, 1): 1.5}
    room.talk({3: ANN, 4: CAT}, 0.5, reported=False)
    assert (room.talkers.streams, room.talkers.left()) == ({1: None, 2: SECOND, 3: FIRST, 4: None}, {1})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H107: loudspeakers disguise a voice")
def test_a_presenter_who_sounds_a_little_different_at_another_place_gets_no_second_stream() -> None:
    room = Room()
    room.holders, room.like_ann = frozenset({1, 2}), 0.78
    room.talk({1: ANN})
    room.talk({2: BOB}, 3)
    assert [*room.streams.values()] == [FIRST]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="P61: only a voice or the tracker names them there")
def test_a_talker_who_takes_the_microphone_at_a_new_place_is_suspected_there(room: Room) -> None:
    room.holders = frozenset({1, 3})
    room.talk({3: ANN}, 3, reported=False)
    assert room.streams[3] == FIRST or (FIRST, 3) in room.suspects


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H103: one segment does not prove a stranger")
def test_a_leavers_stream_gives_way_at_their_successors_first_segment(room: Room) -> None:
    room.talk({1: CAT}, 0.5)
    assert room.streams.get(1) != FIRST


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="VO1: the voice is taken for a leak of the other's")
def test_a_newcomer_who_sounds_like_somebody_who_is_speaking_far_away_gets_a_stream(room: Room) -> None:
    room.kin = {(3, 1): -13, (1, 3): -13}
    room.talk({1: ANN, 3: ANN}, 4)
    assert 3 in room.streams


@pytest.mark.parametrize(("is_known", "streams"), [(True, {FIRST}), (False, {SECOND})])
def test_a_stream_follows_its_talker_to_another_place_only_once_their_voice_has_been_heard_in_it(
    is_known: bool, streams: set[int]
) -> None:
    """Until then it has only a bare microphone, of whoever was loudest there."""
    room = Room()
    room.kin[2, 1] = 6
    room.talk({1: ANN}, 2.5, reported=is_known)
    assert room.streams == {1: FIRST}
    room.talk({2: ANN}, 2)
    assert {*room.streams.values()} == streams
