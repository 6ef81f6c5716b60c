"""The pure function that says what the record lacks, and how its settled spans cross into another time base."""

import math
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.record.reckoning import HORIZON_SLOTS, Books, reckon
from micmesh.gateway.record.settled import slots_of
from micmesh.orders.facts import ROOM, Settled
from micmesh.orders.spans import Moments
from micmesh.protocol.messages.replication import MOST_KEPT_SPANS

NOW = 100_000
NONE = Moments()


def drawn_books(random: Random) -> Books:
    def spans(count: int) -> Moments:
        firsts = (random.randrange(NOW - 3000, NOW) for _ in range(count))
        return Moments((first, min(first + random.choice([1, 5, 40, 600]), NOW)) for first in firsts)

    told = spans(30)
    return Books(NOW, spans(25), spans(2), spans(8), told, told - spans(12), spans(4), spans(2), random.random() < 0.3)


@pytest.mark.parametrize("seed", range(5))
def test_every_slot_of_listening_is_settled_or_has_work_or_a_stream_to_wait_for(seed: int) -> None:
    random = Random(seed)
    for books in (drawn_books(random) for _ in range(40)):
        work = reckon(books)
        assert not books.listened - work.settled - work.unsettled and not work.settled & work.unsettled
        assert not books.settled - work.settled
        newly_settled = work.settled - books.settled - books.erased
        assert not newly_settled & (books.detected | books.fetching)
        assert not newly_settled - books.told
        assert all(stop - first < 3 for first, stop in newly_settled - books.seen)
        assert work.to_read or work.to_look_at or not work.unsettled - books.detected - books.fetching
        assert len(work.to_write.spans) <= MOST_KEPT_SPANS


@pytest.mark.parametrize("seed", range(5))
def test_a_successor_that_has_only_the_settled_spans_reads_all_the_rest_again(seed: int) -> None:
    random = Random(seed)
    for books in (drawn_books(random) for _ in range(40)):
        work = reckon(books)
        inherited = reckon(replace(books, settled=work.settled, told=NONE, seen=NONE, detected=NONE, fetching=NONE))
        assert inherited.unsettled.spans == work.unsettled.spans and not work.unsettled - inherited.to_read


def test_only_what_no_node_can_have_is_given_up() -> None:
    work = reckon(Books(NOW, Moments([(0, NOW)]), NONE, Moments([(0, 100)]), NONE, NONE, NONE, NONE))
    assert work.out_of_reach.spans == [(100, NOW - HORIZON_SLOTS)]
    assert work.unsettled.spans == [(NOW - HORIZON_SLOTS, NOW)]


def test_nothing_is_lost_when_the_opening_of_a_long_meeting_is_placed_a_little_earlier() -> None:
    work = reckon(Books(NOW, Moments([(0, NOW)]), NONE, Moments([(8, NOW)]), NONE, NONE, NONE, NONE))
    assert not work.out_of_reach and not work.unsettled


@pytest.mark.parametrize(("is_starved", "age_s", "is_written"), [(0, 4, 0), (0, 7, 1), (1, 50, 0), (1, 70, 1)])
def test_nodes_write_only_the_span_that_waits_and_a_starved_room_only_late(is_starved, age_s, is_written) -> None:
    first, all_of_it = NOW - round(age_s / SLOT_S), Moments([(0, NOW)])
    seen = all_of_it - [(first, first + 10)]
    work = reckon(Books(NOW, all_of_it, NONE, NONE, all_of_it, seen, NONE, NONE, bool(is_starved)))
    assert (first in work.to_write) == is_written and not work.to_write - [(first - 16, first + 26)]


def test_no_date_lets_an_earlier_time_base_settle_any_slot_of_this_one() -> None:
    time = SimpleNamespace(time_base=2, date_s=1000.0, first_slot=500.0)
    fact = Settled(ROOM, 1, 0, 1, 1000.0 - 100 * SLOT_S, ((200, 300), (550, 9000)))
    assert slots_of(fact, time, math.inf).spans == [(100, 200), (450, 500)]
