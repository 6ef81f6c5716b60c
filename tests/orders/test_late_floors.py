"""The archive counts no time, so a floor that is placed by its ages is too early."""

from tests.orders.holders import World


def test_a_stop_of_an_earlier_meeting_is_placed_again_when_the_clocks_true_age_comes():
    world = World()
    gateway, proxy = world.gateway(1), world.holder()
    id = proxy.giver.open(None, None).meeting
    gateway.ledger.merge(proxy.ledger.export(id))
    gateway.react()
    stored, said = gateway.ledger.export(id), gateway.record(5)
    world.now += 1
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.giver.open(None, None)
    proxy.ledger.merge(stored)
    proxy.react()
    assert proxy.kinds(said) == {"stopped"}
    proxy.ledger.merge(gateway.ledger.export(id, with_facts=False))
    proxy.react()
    assert proxy.kinds(said) == {"served"}


def test_a_stop_that_another_proxy_has_carried_over_follows_its_givers_later_floor():
    world = World()
    gateway, restored, other = world.gateway(1), world.holder(), world.holder()
    id = other.giver.open(None, None).meeting
    other.meet(gateway)
    backup = other.ledger.export(id)
    gateway.record(1)
    other.giver.stop(other.meeting, closes=True)
    other.giver.open(None, None)
    other.meet(gateway)
    gateway.record(2)
    restored.ledger.merge(backup)  # so it counts 3 s too few
    gateway.record(3)
    before = gateway.record(2)
    gateway.record(0.5)
    restored.giver.stop(restored.meeting, closes=False)
    after = gateway.record(2)
    other.ledger.merge(restored.ledger.export(id))
    other.giver.reconcile()
    assert other.kinds(before) == {"stopped"}
    for proxy in (restored, other):
        proxy.meet(gateway)
    assert (other.kinds(before), other.kinds(after)) == ({"served"}, {"stopped"})
