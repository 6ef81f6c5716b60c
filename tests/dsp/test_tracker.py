"""What the tracker decides, given the odds. Here they come from a table."""

from collections.abc import Sequence
from itertools import count

import numpy as np
import pytest

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import REFRESH_SLOTS, Track
from micmesh.dsp.tracking.tracker import MOST_TALKERS, Doubt, Tracker

NODES = 8


class TableTracker(Tracker):
    """Place n gives node m a delay of 20 n m. Sounds from one place are one talker's, and others are as in `odds`."""

    def __init__(self) -> None:
        super().__init__(count(1).__next__, {})
        self.odds: dict[tuple[int, int], float] = {}  # by (place heard, place known)

    def hear(self, *places: int, times: int = 1, evidence: float = 4) -> None:
        for _ in range(times):
            slot = self._slot + REFRESH_SLOTS
            self.update([detection(place, evidence, slot) for place in places], slot)

    @property
    def places(self) -> dict[int, int]:
        return {stream: place_of(track) for stream, track in self.talkers.items()}

    def _log_odds(self, heard: Sequence[Track], known: Sequence[Track]) -> Floats:
        pairs = [[(place_of(one), place_of(other)) for other in known] for one in heard]
        return np.log([[self.odds.get(pair, 1e4 if pair[0] == pair[1] else 1e-4) for pair in row] for row in pairs])


def detection(place: int, evidence: float, slot: int) -> Track:
    paths = TdoaVector(20.0 * place * np.arange(NODES), np.full(NODES, 0.5))
    return Track(paths, paths, 1, np.zeros(NODES), np.ones(NODES), np.zeros(NODES), np.ones(1), evidence, 1, slot, slot)


def place_of(track: Track) -> int:
    return round(float(track.paths.delays[1]) / 20)


def with_talkers(*places: int) -> TableTracker:
    tracker = TableTracker()
    tracker.hear(*places, times=8)
    tracker.hear(times=8)
    return tracker


def test_a_stream_takes_more_than_one_hearing_and_more_still_if_they_are_doubtful() -> None:
    tracker = TableTracker()
    tracker.hear(1)
    tracker.hear(2, times=5, evidence=1.5)
    assert not tracker.talkers
    tracker.hear(1)
    assert tracker.places == {1: 1}


def test_detections_are_assigned_jointly() -> None:
    tracker = with_talkers(1, 2)
    tracker.odds = {(3, 1): 3000, (3, 2): 2000, (4, 1): 2500}
    tracker.hear(3, 4)
    assert tracker.places == {1: 4, 2: 3}


def test_a_silent_walker_is_in_doubt_until_the_odds_are_good_and_then_keeps_the_stream() -> None:
    tracker = with_talkers(1, 2)
    tracker.odds = {(3, 1): 0.5}
    tracker.hear(3)
    assert (tracker.doubts, tracker.moved) == ([Doubt(1, None)], set())
    tracker.odds = {(3, 1): 100}
    tracker.hear(3)
    assert (tracker.places, tracker.doubts, tracker.moved) == ({1: 3, 2: 2}, [], {1})


def test_a_doubtful_voice_soon_gets_a_stream_and_the_doubt_lasts_until_the_other_talker_speaks() -> None:
    tracker = with_talkers(1)
    tracker.odds = {(3, 1): 0.5}
    tracker.hear(3, times=6)
    tracker.hear()
    assert (tracker.places, tracker.doubts) == ({1: 1, 2: 3}, [Doubt(1, 2)])
    tracker.hear(1)
    assert not tracker.doubts


def test_a_likely_voice_borrows_the_stream_at_once_and_keeps_it_if_nothing_says_otherwise() -> None:
    tracker = with_talkers(1)
    tracker.odds = {(3, 1): 3}
    tracker.hear(3)
    assert (tracker.places, tracker.moved, len(tracker.tracks)) == ({1: 3}, {1}, 2)
    tracker.hear(3, times=30)
    assert (tracker.places, len(tracker.tracks)) == ({1: 3}, 1)


@pytest.mark.parametrize(("places", "odds"), [((3,), 0.01), ((1, 3), 3)], ids=["another voice", "the owner speaks"])
def test_a_borrowed_stream_goes_back_untouched(places: tuple[int, ...], odds: float) -> None:
    tracker = with_talkers(1)
    owner = tracker.talkers[1]
    tracker.odds = {(3, 1): 3}
    tracker.hear(3, times=5)
    tracker.odds = {(3, 1): odds}
    tracker.hear(*places)
    assert (tracker.places, tracker.moved, tracker.talkers[1]) == ({1: 1, 2: 3}, {1}, owner)


def test_a_stream_that_is_relabelled_while_borrowed_goes_with_the_borrower() -> None:
    tracker = with_talkers(1, 2)
    tracker.odds = {(3, 1): 3}
    tracker.hear(3)
    tracker.relabel({1: 2, 2: 1})
    assert (tracker.places, len(tracker.tracks)) == ({1: 2, 2: 3}, 2)


def test_a_borrower_whose_voice_is_a_strangers_leaves_the_stream_to_its_owner() -> None:
    tracker = with_talkers(1)
    tracker.odds = {(3, 1): 3}
    tracker.hear(3)
    tracker.relabel({1: 9})
    tracker.hear(3, times=30)
    assert tracker.places == {1: 1, 9: 3}


def test_a_track_that_is_refused_its_stream_needs_seconds_of_speech_to_earn_another() -> None:
    tracker = with_talkers(1)
    tracker.relabel({1: None})
    tracker.hear(1, times=8)
    assert not tracker.talkers
    tracker.hear(1, times=8)
    assert tracker.places == {2: 1}


def test_the_stream_that_a_walker_left_behind_is_the_one_to_end() -> None:
    tracker = with_talkers(1)
    tracker.hear(3, times=6)
    tracker.odds = {(3, 1): 100}
    tracker.hear(3)
    assert (tracker.places, tracker.moved) == ({2: 3}, set())


def test_a_voice_that_could_be_either_of_two_talkers_takes_neither_stream() -> None:
    tracker = with_talkers(1, 2)
    tracker.odds = {(3, 1): 5, (3, 2): 5}
    tracker.hear(3, times=6)
    assert tracker.places == {1: 1, 2: 2, 3: 3}


def test_in_a_full_room_whoever_has_said_least_gives_way_and_not_the_longest_silent() -> None:
    tracker = TableTracker()
    tracker.hear(1, times=60)
    tracker.hear(2, times=2)
    tracker.hear(*range(3, MOST_TALKERS + 2), times=3)
    assert set(tracker.places.values()) == {1, *range(3, MOST_TALKERS + 2)}
