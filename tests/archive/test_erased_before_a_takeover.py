"""All that is left of an erased stream may be the link by which a later gateway took it over."""

import math
from random import Random

import pytest

from micmesh.archive import scrub
from micmesh.archive.collation import Collator
from micmesh.archive.segment import cut, page_of
from micmesh.archive.summary import FRAME_S, Extent, Summary
from micmesh.events import Gap, SameTalker
from micmesh.lab.emulation.memory_archive import MemoryArchive, at_once
from micmesh.orders.facts import Erase, Floor, Voice
from micmesh.orders.giver import Giver

BEGAN_AT, FRAMES = 1_800_000_000.0, 750
STREAM, ENDED_AT = "7-1-la", BEGAN_AT + FRAMES * FRAME_S


def gaps_in_history(order, outage_s, is_listed=True):
    """The archive has the link, and nothing else of its stream. With no span as `order`, the meeting is deleted."""
    archive = MemoryArchive(Random(0), lambda: BEGAN_AT + 1000)
    ledger = (union := archive.open("aspen")).orders.ledger
    giver = Giver(ledger, "proxy", lambda: BEGAN_AT)
    id = giver.open(None, None, "la").meeting
    close = giver.stop(ledger.meeting(id), closes=True)
    ledger.add(Floor(id, close.id, 1, ENDED_AT), *[Voice(id, STREAM, BEGAN_AT, 1)] * is_listed)
    if order:
        ledger.add(Erase(id, "1-la", (order,)))
    else:
        giver.delete(ledger.meeting(id))
    link = ENDED_AT + outage_s, SameTalker("aspen", "7-2-la", STREAM, takeover=True, from_seq=FRAMES)
    at_once(scrub.publish(union))
    at_once(union.store(*cut([link], None, link[0])))
    events = (it for page in archive.history("aspen", waits=False) for it in page.events)
    return [it.why for it in events if isinstance(it, Gap) and it.stream == STREAM]


@pytest.mark.parametrize("outage_s", [0, 20])
@pytest.mark.parametrize("order", [(BEGAN_AT, ENDED_AT), None], ids=["an erasure", "a deletion"])
def test_an_erased_stream_is_not_called_damaged_however_late_it_was_taken_over(order, outage_s):
    assert gaps_in_history(order, outage_s) == ["deleted"]


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize("erased_s", [10, 100])
def test_a_stream_that_every_server_has_lost_does_not_pass_for_erased(erased_s, is_listed):
    assert gaps_in_history((BEGAN_AT - 200, BEGAN_AT - 200 + erased_s), 20, is_listed) == ["damaged"]


@pytest.mark.parametrize("erased_s", [10, 100])
def test_nor_does_it_when_nothing_dates_the_stream_and_it_would_fit_into_an_erasure(erased_s):
    link = BEGAN_AT + 300, SameTalker("aspen", "7-b", "7-a", takeover=True, from_seq=FRAMES)
    records, _ = Collator("aspen", -math.inf).collate(
        [link], Summary(), page_of(link[0]), lambda _: [(BEGAN_AT, BEGAN_AT + erased_s, "deleted")]
    )
    assert [event.why for _, event in records if isinstance(event, Gap)] == ["damaged"]


@pytest.mark.parametrize(("earlier_s", "why"), [(0, "deleted"), (100, "damaged")])
def test_its_successors_first_frame_shows_whether_the_erasure_took_it(earlier_s, why):
    ended_at = BEGAN_AT + FRAMES * FRAME_S
    link = ended_at + 20, SameTalker("aspen", "7-b", "7-a", takeover=True, from_seq=FRAMES)
    summary, erased = Summary({"7-b": Extent.up_to(0, ended_at)}), (BEGAN_AT - earlier_s, ended_at - earlier_s)
    records, _ = Collator("aspen", -math.inf).collate(
        [link], summary, page_of(link[0]), lambda _: [(*erased, "deleted")]
    )
    assert [it.why for _, it in records if isinstance(it, Gap) and it.stream == "7-a"] == [why]
