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
