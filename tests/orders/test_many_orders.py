"""The short cuts for a meeting of many orders give what the plain rules give."""

from cProfile import Profile
from random import Random
from unittest.mock import patch

import pytest

from micmesh.orders.facts import Erase, Placement, Stop
from tests.orders.holders import World


@pytest.mark.parametrize("seed", range(5))
def test_a_listens_enders_are_the_first_stops_that_it_has_not_seen(seed):
    random, world = Random(seed), World()
    first, *others = holders = [world.holder() for _ in range(3)]
    first.giver.open(None, None)
    for other in others:
        first.meet(other)
    for _ in range(80):
        one, other = random.sample(holders, 2)
        one.giver.unmute(one.meeting) if random.random() < 0.4 else one.giver.stop(one.meeting, closes=False)
        if random.random() < 0.4:
            one.meet(other)
    for listen in first.meeting.listens:
        unseen = [it for it in first.meeting.all(Stop) if not listen.has_seen(it)]
        assert {*first.meeting.enders(listen)} == {it for it in unseen if not any(map(it.has_seen, unseen))}


def placed_and_erased(seed):
    """The gateway misses a third of the orders, and records on."""
    random, world = Random(seed), World()
    proxy, gateway = world.holder(), world.gateway(1)
    proxy.giver.open(None, None)
    proxy.meet(gateway)
    for count in range(100):
        proxy.giver.unmute(proxy.meeting) if count % 2 else proxy.giver.stop(proxy.meeting, closes=False)
        if random.random() < 0.67:
            proxy.meet(gateway)
        if gateway.ledger.live:
            gateway.record(random.choice([0.2, 0.5, 2]))
        world.now += 0.1
    world.now += 20
    proxy.meet(gateway)
    meeting = gateway.meeting
    placed = sorted((it.start, it.stop, it.reach) for it in meeting.all(Placement))
    return placed, sorted(it.spans for it in meeting.all(Erase)), [it[1:] for it in gateway.recorder.spans]


@pytest.mark.parametrize("seed", range(3))
def test_a_gateway_that_leaves_old_spans_alone_places_and_erases_the_same(seed):
    with patch("micmesh.orders.recorder._REVISED_EVERY_S", 0):
        plain = placed_and_erased(seed)
    assert all(plain) and placed_and_erased(seed) == plain


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN46: each order rebuilds its meeting's history")
def test_a_mute_waits_for_no_work_that_grows_with_the_earlier_ones():
    world, calls = World(), []
    proxy, gateway = world.holder(), world.holder()
    proxy.giver.open(None, None)
    for _ in range(60):
        with Profile() as profile:
            stop = proxy.giver.stop(proxy.meeting, closes=False)
            gateway.ledger.merge(proxy.ledger.export(stop.meeting))
        calls.append(sum(it.callcount for it in profile.getstats()))
        proxy.giver.unmute(proxy.meeting)
    assert calls[-1] < 2 * calls[9]
