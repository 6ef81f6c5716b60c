"""Every holder was off, so no age has counted that time, and the stop's giver is gone."""

import pytest

from micmesh.orders.confirmed_floors import inherited_floors
from micmesh.orders.facts import Clock, Extent
from micmesh.orders.takes import take_for
from tests.orders.holders import World


def restarted(late_s, date_error_s=0.0, mutes=0):
    """The new gateway leads `late_s` after its nodes began their time base. Returns it, and the first one's spans."""
    proxy, first = (world := World()).holder(), world.gateway(1)
    world.time_base = 1
    world.now += 30
    proxy.giver.open(None, None)
    proxy.meet(first)
    for _ in range(mutes):
        first.record(1)
        proxy.giver.stop(proxy.meeting, closes=False)
        proxy.meet(first)
        world.now += 1
        proxy.giver.unmute(proxy.meeting, 0.0)
        proxy.meet(first)
    first.record(3)
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.meet(first)
    world.now += 2
    kept = [proxy.ledger.export(it) for it in proxy.ledger.changed]
    world.now += 10
    world.time_base = 2
    second = world.gateway(2, date_error_s)
    world.now += late_s
    for document in kept:
        second.ledger.merge(document)
    second.react()
    return second, first.recorder.spans


def fetched(gateway, span, *places):
    take = take_for(2, span.listen.label)
    for at in places:
        gateway.recorder.note_frame(f"7-{take}", at)
    gateway.ledger.add(Extent(span.listen.meeting, take, min(places) - 1, max(places) + 1))
    gateway.react()
    return gateway.kinds((f"7-{take}", at) for at in places)


@pytest.mark.parametrize("mutes", [0, 2])
@pytest.mark.parametrize("late_s", [0, 4, 8, 20, 70, 600])
def test_nodes_are_told_the_meetings_own_span_though_the_gateway_starts_after_them(late_s, mutes):
    second, spans = restarted(late_s, mutes=mutes)
    assert second.recorder.spans == spans


@pytest.mark.parametrize(("behind_s", "had_run_s"), [(20, 0), (3600, 0), (20, 100)])
def test_a_successor_in_the_same_time_base_does_not_cut_where_a_clock_that_was_behind_did(behind_s, had_run_s):
    """If the first gateway `had_run_s`, the nodes have restarted since it began."""
    world = World()
    proxy, first = world.holder(), world.gateway(1, -behind_s)
    world.time_base = 1
    first.react()
    world.now += had_run_s
    world.time_base += had_run_s > 0
    second = world.gateway(2)
    world.now += 5
    proxy.giver.open(None, None)
    proxy.meet(first)
    began_at = second.date()
    first.record(3)
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.meet(first)
    proxy.meet(second)
    assert second.recorder.spans[-1][1:] == pytest.approx((began_at, second.date()), rel=0, abs=0.1)


def confirmed(gateway):
    """Gives it the floors that a proxy writes for a stop which every node has confirmed."""
    (clock,) = gateway.meeting.where(Clock, "term", gateway.term)
    gateway.ledger.add(*inherited_floors(gateway.ledger, gateway.ledger.latest, clock))
    return gateway


@pytest.mark.parametrize("late_s", [0, 8, 70])
def test_sound_that_is_fetched_from_before_a_confirmed_close_is_served(late_s):
    second, (span,) = restarted(late_s)
    assert fetched(confirmed(second), span, span.start + 1, span.stop - 0.3) == {"served"}


def test_but_none_from_after_an_unconfirmed_one_if_the_date_has_stood_still_meanwhile():
    """Phones count back by their own clocks, so all of their sound is then dated 10 s too early."""
    second, (span,) = restarted(0, date_error_s=-10)
    assert "served" not in fetched(second, span, span.stop + 8 - 10)
