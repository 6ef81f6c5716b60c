"""All that is left of an erased stream may be the link by which a later gateway took it over."""

import math

import pytest

from micmesh.archive.collation import Collator
from micmesh.archive.segment import page_of
from micmesh.archive.summary import FRAME_S, Extent, Summary
from micmesh.events import Gap, SameTalker

BEGAN_AT, FRAMES = 1_800_000_000.0, 750


@pytest.mark.parametrize("outage_s", [0, 20])
def test_an_erased_stream_is_not_called_damaged_however_late_it_was_taken_over(outage_s):
    ended_at = BEGAN_AT + FRAMES * FRAME_S
    link = ended_at + outage_s, SameTalker("aspen", "7-b", "7-a", takeover=True, from_seq=FRAMES)
    records, _ = Collator("aspen", -math.inf).collate(
        [link], Summary(), page_of(link[0]), lambda _: [(BEGAN_AT, ended_at, "deleted")]
    )
    assert [it for _, it in records if isinstance(it, Gap) and it.why == "damaged"] == []


@pytest.mark.parametrize(("earlier_s", "why"), [(0, "deleted"), (100, "damaged")])
def test_its_successors_first_frame_shows_whether_the_erasure_took_it(earlier_s, why):
    ended_at = BEGAN_AT + FRAMES * FRAME_S
    link = ended_at + 20, SameTalker("aspen", "7-b", "7-a", takeover=True, from_seq=FRAMES)
    summary, erased = Summary({"7-b": Extent.up_to(0, ended_at)}), (BEGAN_AT - earlier_s, ended_at - earlier_s)
    records, _ = Collator("aspen", -math.inf).collate(
        [link], summary, page_of(link[0]), lambda _: [(*erased, "deleted")]
    )
    assert [it.why for _, it in records if isinstance(it, Gap) and it.stream == "7-a"] == [why]
