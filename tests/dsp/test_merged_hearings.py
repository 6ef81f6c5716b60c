"""The tracker may change a hearing as it makes a track of it, or joins that to another (SP7)."""

from itertools import count

from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from tests.gateway.test_blind_rooms import real_sketches


def test_a_hearing_is_told_though_its_track_has_taken_over_anothers_rank(monkeypatch) -> None:
    def update_and_join(hearings, *rest, **keys) -> None:
        update(hearings, *rest, **keys)
        for track in {id(it): it for it in (*hearings, *finder.tracker.tracks)}.values():
            track.rank = 99

    finder, told = PlaceFinder(count(1).__next__), []
    update = finder.tracker.update
    monkeypatch.setattr(finder.tracker, "update", update_and_join)
    for slot in range(60):
        for node, sketches in enumerate(real_sketches(False)):
            finder.add(node, slot, sketches[slot])
        if (slot + 1) % REFRESH_SLOTS == 0:
            finder.refresh(slot + 1)
            told += finder.news.speech
    assert any(it.chance > 0.5 and it.nodes[0] == 0 for it in told)
