"""After a restart, a proxy places its last stops on the new gateway's clock, so that earlier sound is served."""

import pytest

from micmesh.orders.confirmed_floors import inherited_floors
from micmesh.orders.facts import Clock, Extent
from micmesh.orders.takes import take_for
from tests.orders.holders import World


def verdict_after_a_restart(seconds_after_the_stop, date_error_s=0.0, is_rebooted=False):
    """Of a frame that a new gateway fetches, and dates by counting back on its own clock."""
    world = World()
    proxy, first = world.holder(), world.gateway(1)
    world.now += 30
    listen = proxy.giver.open(None, None)
    proxy.meet(first)
    first.record(20)
    proxy.giver.stop(proxy.meeting, closes=True)
    stopped_s = world.now
    proxy.meet(first)
    kept = [proxy.ledger.export(id) for id in proxy.ledger.changed]

    world.now += 12
    proxy, second = world.holder(), world.gateway(2, date_error_s)
    for document in kept:
        proxy.ledger.merge(document)
    proxy.giver.recall(lambda _: None if is_rebooted else world.now - stopped_s)
    proxy.meet(second)
    at, take = second.date() - (world.now - stopped_s) + seconds_after_the_stop, take_for(2, listen.label)
    second.recorder.note_frame(f"7-{take}", at)
    second.ledger.add(Extent(listen.meeting, take, at - 1, at + 1))
    proxy.meet(second)
    return second.kinds([(f"7-{take}", at)])


@pytest.mark.parametrize("date_error_s", [0, -10])
def test_sound_from_before_the_stop_is_served(date_error_s):
    assert verdict_after_a_restart(-1, date_error_s) == {"served"}


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("date_error_s", [0, -10, 10])
@pytest.mark.parametrize("seconds_after_the_stop", [0.1, 8])
def test_none_from_after_it_is_whatever_the_date_says(seconds_after_the_stop, date_error_s, is_rebooted):
    assert "served" not in verdict_after_a_restart(seconds_after_the_stop, date_error_s, is_rebooted)


@pytest.mark.parametrize("mishap", ["", "its gateway learnt of it late", "another meeting followed"])
def test_after_a_reboot_a_confirmed_stop_keeps_its_floor_unless(mishap):
    world = World()
    proxy, first = world.holder(), world.gateway(1)
    listen = proxy.giver.open(None, None)
    proxy.meet(first)
    first.record(20)
    proxy.giver.stop(proxy.meeting, closes=True)
    stopped_at, told = first.date(), proxy.ledger.export(listen.meeting)
    world.now += 5 * (mishap == "its gateway learnt of it late")
    first.ledger.merge(told)  # it was held up on its way, and has lost that much of its age
    first.react()
    if mishap == "another meeting followed":
        world.now += 2
        proxy.giver.open(None, None)
        proxy.meet(first)
    kept = [first.ledger.export(id) for id in first.ledger.changed]

    world.now += 60
    second = world.gateway(2)
    for document in kept:
        second.ledger.merge(document)
    second.react()
    take = take_for(2, listen.label)
    (clock,) = second.ledger.meeting(listen.meeting).where(Clock, "term", 2)
    second.ledger.add(*inherited_floors(second.ledger, listen, clock))
    for at in stopped_at - 1, stopped_at + 0.1:
        second.recorder.note_frame(f"7-{take}", at)
    second.react()
    assert second.kinds([(f"7-{take}", stopped_at - 1)]) == {"stopped" if mishap else "served"}
    assert second.kinds([(f"7-{take}", stopped_at + 0.1)]) == {"stopped"}
