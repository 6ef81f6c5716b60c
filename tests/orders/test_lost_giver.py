"""A person closes a meeting in a split room, at a proxy that is lost before it hears of the next meeting."""

from tests.orders.holders import World


def _play(*, standby_has_the_opening):
    """Returns what the proxy that is left says of the standby's sound from before the close, and from after it."""
    world = World()
    standby, archive, lost, left = world.gateway(1), world.holder(), world.holder(), world.holder()
    lost.giver.open(None, None)
    for holder in (standby, left):
        lost.meet(holder)
    standby.record(2)
    left.giver.stop(left.meeting, closes=True)
    left.giver.open(None, None)
    if standby_has_the_opening:
        left.meet(standby)
    standby.record(2)
    before = standby.record(2)
    standby.record(2)
    lost.giver.stop(lost.meeting, closes=True)
    lost.meet(archive)
    after = standby.record(2)
    for _ in range(3):
        for holder in (archive, standby):
            left.meet(holder)
        left.giver.reconcile()
    return left.kinds(before), left.kinds(after)


def test_its_close_holds_for_sound_that_is_later_given_to_the_next_meeting():
    assert _play(standby_has_the_opening=False) == ({"served"}, {"stopped"})


def test_its_close_holds_for_the_next_meetings_own_take():
    assert _play(standby_has_the_opening=True) == ({"served"}, {"stopped"})
