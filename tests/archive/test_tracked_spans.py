"""A summary says which spans of the room track are stored, so that a successor fetches only the rest."""

from micmesh.archive.summary import FRAME_S, Summary

NOW, DAY_S = 1e9, 86_400


def test_a_span_whose_date_was_ahead_does_not_push_out_the_present_and_old_ones_go() -> None:
    summary = Summary().with_track([NOW - DAY_S]).merged(Summary().with_track([NOW + DAY_S]))
    summary = summary.with_track([NOW, NOW + FRAME_S])
    assert [start for start, _ in summary.tracked] == [NOW, NOW + DAY_S]
