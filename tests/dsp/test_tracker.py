"""What the tracker decides, given the odds. Here they come from a table."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import count

import numpy as np
import pytest

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.nets import VOICE_SIZE
from micmesh.dsp.tracking.snapshot import Snapshot, encode
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import REFRESH_SLOTS, Track
from micmesh.dsp.tracking.tracker import MOST_TRACKS, Tracker

NODES = 8


class TableTracker(Tracker):
    """Place n gives node m a delay of 20 n m. Sounds from one place are one talker's, and others are as in `odds`."""

    def __init__(self) -> None:
        super().__init__(count(1).__next__, {})
        self.odds: dict[tuple[int, int], float] = {}  # by (place heard, place known)

    def hear(self, *places: int, times: int = 1, evidence: float = 8) -> None:
        for _ in range(times):
            slot = self._slot + REFRESH_SLOTS
            self.update([detection(place, evidence, slot) for place in places], slot)

    @property
    def places(self) -> dict[int, int]:
        return {stream: place_of(track) for stream, track in self.confirmed.items()}

    def _log_odds(self, heard: Sequence[Track], known: Sequence[Track]) -> Floats:
        pairs = [[(place_of(one), place_of(other)) for other in known] for one in heard]
        return np.log([[self.odds.get(pair, 1e4 if pair[0] == pair[1] else 1e-4) for pair in row] for row in pairs])


def detection(place: int, evidence: float, slot: int) -> Track:
    paths = TdoaVector(20.0 * place * np.arange(NODES), np.full(NODES, 0.5))
    scores_db = -3.0 * np.arange(NODES)
    return Track(paths, 1, scores_db, np.ones(NODES), np.zeros(NODES), np.ones(VOICE_SIZE), evidence, 1, slot, slot)


def place_of(track: Track) -> int:
    return round(float(track.paths.delays[1]) / 20)


def with_talkers(*places: int) -> TableTracker:
    tracker = TableTracker()
    tracker.hear(*places, times=8)
    tracker.hear(times=8)
    return tracker


def test_a_track_takes_more_than_one_hearing_and_more_still_if_they_are_doubtful() -> None:
    tracker = TableTracker()
    tracker.hear(1, evidence=4)
    tracker.hear(2, times=5, evidence=1.5)
    assert not tracker.confirmed
    tracker.hear(1, evidence=4)
    assert tracker.places == {1: 1}


def test_detections_are_assigned_jointly() -> None:
    tracker = with_talkers(1, 2)
    tracker.odds = {(3, 1): 3000, (3, 2): 2000, (4, 1): 2500}
    tracker.hear(3, 4)
    assert tracker.places == {1: 4, 2: 3}


def test_a_new_place_that_is_likely_a_silent_talkers_is_confirmed_and_the_odds_are_told() -> None:
    tracker = with_talkers(1, 2)
    tracker.odds = {(3, 1): 9}
    tracker.hear(3)
    assert tracker.places == {1: 1, 2: 2, 3: 3}
    assert tracker.kin[3][1] == pytest.approx(np.log(9))


@pytest.mark.parametrize(("times", "place"), [(1, 1), (2, 3)])
def test_a_track_leaps_to_another_place_only_once_that_has_been_heard_twice(times: int, place: int) -> None:
    tracker = TableTracker()
    tracker.hear(1, times=8)
    tracker.odds = {(3, 1): 20}
    tracker.hear(3, times=times, evidence=2)
    assert (tracker.places, bool(tracker.moved)) == ({1: place}, place != 1)


def test_two_tracks_that_sound_together_as_one_talker_are_joined_under_the_older_serial() -> None:
    tracker = with_talkers(1)
    tracker.hear(1, 3)
    tracker.odds = {(3, 1): 100}
    tracker.hear(1, 3)
    assert (list(tracker.places), tracker.merged) == ([1], {2: 1})


def test_two_tracks_whose_voices_differ_are_not_joined_though_they_sound_as_one_place() -> None:
    tracker = with_talkers(1, 3)
    tracker.odds, tracker.two_people = {(3, 1): 100}, {frozenset(tracker.places)}
    tracker.hear(3, times=4)
    assert sorted(tracker.places.values()) == [1, 3]


def test_in_a_full_room_whoever_has_said_least_gives_way_and_not_the_longest_silent() -> None:
    tracker = TableTracker()
    tracker.hear(1, times=60)
    tracker.hear(2, times=2)
    tracker.hear(*range(3, MOST_TRACKS + 2), times=3)
    assert set(tracker.places.values()) == {1, *range(3, MOST_TRACKS + 2)}


def after_a_leap(hearings: int, delays: float, *, is_amplified: bool = False, is_far: bool = False) -> Tracker:
    """The table is sure that all is one talker. Then their paths change at once, by `delays` from node to node."""
    tracker = TableTracker()
    for refresh in range(hearings + 8):
        heard = detection(1, 8, slot := REFRESH_SLOTS * (refresh + 1))
        heard.paths.delays[2:] += delays * np.arange(2, NODES) * (refresh >= hearings)
        heard.scores_db *= not is_far
        heard.held_hearings, heard.held_slot = int(is_amplified), slot
        tracker.odds = {(1, 1): 100}
        tracker.update([heard], slot)
    return tracker


@pytest.mark.parametrize(("is_far", "tracks"), [(False, 1), (True, 2)])
def test_a_few_samples_are_a_lean_near_the_nodes_and_another_person_far_from_them(is_far: bool, tracks: int) -> None:
    assert len(after_a_leap(12, 3, is_far=is_far).confirmed) == tracks


@pytest.mark.parametrize(("hearings", "holder"), [(12, 2), (60, 1)], ids=["a holder", "a presenter"])
def test_only_a_presenters_track_leaps_to_another_mouth_behind_the_loudspeakers(hearings: int, holder: int) -> None:
    assert after_a_leap(hearings, 30, is_amplified=True).holder == holder


@pytest.mark.parametrize(("odds", "tracks"), [(2, 2), (1000, 1)], ids=["perhaps theirs", "surely theirs"])
def test_a_voice_that_the_loudspeakers_do_not_carry_takes_a_presenters_track_only_at_long_odds(odds, tracks) -> None:
    tracker = TableTracker()
    tracker._likeness = lambda *_: 0.0  # a mouth behind loudspeakers has too few paths to tell
    for refresh in [*range(60), *range(76, 84)]:
        heard = detection(1, 8, slot := REFRESH_SLOTS * (refresh + 1))
        heard.held_hearings, heard.held_slot = int(refresh < 60), slot * (refresh < 60)
        if refresh > 60:
            heard.paths.delays[1], tracker.odds = 31, {(2, 1): odds}
        tracker.update([heard], slot)
    assert len(tracker.confirmed) == tracks


_UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="X5: only sway that was measured is allowed for")


@pytest.mark.parametrize(
    ("swing", "tracks"),
    [(0, 2), (0.6, 1), pytest.param(0, 1, marks=_UNSEEN)],
    ids=["still", "swaying", "leaning only between turns"],
)
def test_a_far_talker_who_was_seen_to_sway_may_begin_again_a_few_samples_off(swing: float, tracks: int) -> None:
    tracker = TableTracker()
    for refresh, delays in [*enumerate(swing * np.sin(np.arange(24) / 4)), *((60 + it, 1.0) for it in range(8))]:
        heard = detection(1, 8, slot := REFRESH_SLOTS * (refresh + 1))
        heard.paths.delays[2:] += delays * np.arange(2, NODES)
        heard.scores_db *= 0
        tracker.odds = {(1, 1): 100}
        tracker.update([heard], slot)
    assert len(tracker.confirmed) == tracks


@pytest.mark.parametrize(("others_sway", "tracks"), [(0.0, 4), (3.0, 3)])
def test_a_far_talker_may_sway_as_far_as_the_rooms_other_talkers_do(others_sway: float, tracks: int) -> None:
    tracker = with_talkers(5, 6)
    for track in tracker.tracks:
        track.sway = others_sway
    for refresh, delays in [*((20 + it, 0.0) for it in range(8)), *((60 + it, 1.0) for it in range(8))]:
        heard = detection(1, 8, slot := REFRESH_SLOTS * (refresh + 1))
        heard.paths.delays[2:] += delays * np.arange(2, NODES)
        heard.scores_db *= 0
        tracker.odds = {(1, 1): 100}
        tracker.update([heard], slot)
    assert len(tracker.confirmed) == tracks


def test_a_far_talker_who_was_seen_to_sway_keeps_their_track_under_a_new_coordinator() -> None:
    def hear(tracker: TableTracker, refresh: int, delays: float) -> None:
        heard = detection(1, 8, slot := REFRESH_SLOTS * (refresh + 1))
        heard.paths.delays[2:] += delays * np.arange(2, NODES)
        heard.scores_db *= 0
        tracker.odds = {(1, 1): 100}
        tracker.update([heard], slot)

    former, successor = TableTracker(), TableTracker()
    for refresh in range(24):
        hear(former, refresh, 0.6 * np.sin(refresh / 4))
    snapshot = Snapshot.decode(encode(former.confirmed[1], range(NODES)))
    assert snapshot
    successor.tracks = [replace(snapshot.track(snapshot.nodes, NODES, 30 * REFRESH_SLOTS), serial=100)]
    for refresh in range(60, 68):
        hear(successor, refresh, 1.0)
    assert [*successor.confirmed] == [100]
