"""An order destroys only what its giver had seen, and withholds the rest."""

import pytest

from micmesh.orders import doubts, retention
from micmesh.orders.facts import ROOM, Retention
from tests.orders.holders import DATE, World
from tests.orders.test_merge import busy_room

YEAR_S = 365 * 86_400


def listening(gateway_error_s=0.0, retention_s=None, for_s=None):
    world = World()
    proxy, gateway = world.holder(), world.gateway(11, gateway_error_s)
    proxy.giver.open(retention_s, for_s)
    proxy.meet(gateway)
    return world, proxy, gateway


@pytest.mark.parametrize("error_s", [0, -YEAR_S, YEAR_S])
def test_a_missed_mute_is_withheld_at_once_and_destroyed_by_its_gateway(error_s):
    _, proxy, gateway = listening(error_s)
    before = gateway.record(3)
    proxy.giver.stop(proxy.meeting, closes=False)
    after = gateway.record(3)[1:]
    assert (proxy.kinds(before), proxy.kinds(after)) == ({"served"}, {"stopped"})
    proxy.meet(gateway)
    assert (proxy.kinds(before[:-1]), proxy.kinds(after)) == ({"served"}, {"gone"})
    assert not doubts.candidates(proxy.verdicts, proxy.meeting)


def test_what_another_proxy_showed_as_listening_is_only_withheld():
    _, proxy, gateway = listening()
    label = proxy.ledger.live.label
    proxy.giver.stop(proxy.meeting, closes=False)
    attended = gateway.record(3)[1:]
    gateway.recorder.vouch(label, gateway.date())
    proxy.meet(gateway)
    assert proxy.kinds(attended) == {"stopped"}
    (doubt,) = doubts.candidates(proxy.verdicts, proxy.meeting)
    proxy.ledger.add(*doubts.keeping(doubt))
    assert proxy.kinds(attended) == {"served"}


def test_a_gateway_that_missed_a_close_and_an_opening_gives_the_rest_to_the_new_meeting():
    _, proxy, gateway = listening()
    first, its = proxy.meeting.id, gateway.record(2)[:-1]
    proxy.giver.stop(proxy.meeting, closes=True)
    between = gateway.record(2)[1:-1]
    proxy.giver.open(None, None)
    later = gateway.record(2)[1:]
    proxy.giver.delete(proxy.ledger.meeting(first))
    assert (proxy.kinds(its), proxy.kinds(between + later)) == ({"gone"}, {"unseen"})
    proxy.meet(gateway)
    assert (proxy.kinds(between), proxy.kinds(later)) == ({"gone"}, {"served"})
    assert {proxy.verdicts.meeting_of(*it) for it in later} == {proxy.meeting.id}


def test_a_second_close_from_an_old_folder_takes_no_deletion_into_the_next_meeting():
    world, proxy, gateway = listening()
    (stale := world.holder()).meet(gateway)
    first = proxy.meeting.id
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.giver.open(None, None)
    later = gateway.record(2)[1:]
    stale.giver.stop(stale.meeting, closes=True)
    stale.meet(proxy)
    proxy.giver.delete(proxy.ledger.meeting(first))
    assert proxy.kinds(later) == {"unseen"}


def test_a_deletion_reaches_no_other_take_though_the_dates_are_the_same():
    world, proxy, gateway = listening()
    deleted = gateway.record(3)
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.meet(gateway)
    proxy.giver.delete(proxy.meeting)
    proxy.giver.open(None, None)
    proxy.meet(behind := world.gateway(12, -world.now))
    new = behind.record(3)
    proxy.meet(behind)
    assert new[0][1] == pytest.approx(deleted[0][1])
    assert (proxy.kinds(deleted), proxy.kinds(new)) == ({"gone"}, {"served"})


def test_a_deletion_only_withholds_an_unmute_that_it_had_not_seen():
    world, proxy, gateway = listening()
    proxy.giver.stop(proxy.meeting, closes=False)
    proxy.meet(gateway)
    (other := world.holder()).meet(gateway)
    other.giver.unmute(other.meeting)
    other.meet(gateway)
    unseen = gateway.record(2)
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.giver.delete(proxy.meeting)
    proxy.meet(gateway)
    assert proxy.kinds(unseen) == {"unseen"} and proxy.ledger.live is None


def test_a_mute_about_an_old_meeting_still_stops_the_room():
    world, stale, gateway = listening()
    (proxy := world.holder()).meet(gateway)
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.giver.open(None, None)
    proxy.meet(gateway)
    before = gateway.record(2)[:-1]
    stale.giver.stop(stale.meeting, closes=False)
    after = gateway.record(2)[1:]
    stale.meet(gateway)
    stale.giver.reconcile()
    stale.meet(gateway)
    assert gateway.ledger.live is None and (gateway.kinds(before), gateway.kinds(after)) == ({"served"}, {"stopped"})


def test_an_opening_from_an_empty_folder_is_given_again_above_what_it_missed():
    world, proxy, gateway = listening()
    for _ in range(3):
        proxy.giver.stop(proxy.meeting, closes=False)
        proxy.giver.unmute(proxy.meeting)
    proxy.meet(gateway)
    world.now += 5
    id = (empty := world.holder()).giver.open(None, None).meeting
    empty.meet(gateway)
    empty.giver.reconcile()
    assert empty.ledger.live.meeting == id


def test_an_opening_that_a_later_stop_has_overtaken_switches_nothing_on():
    world, proxy, gateway = listening()
    (cut_off := world.holder()).meet(gateway)
    cut_off.giver.stop(cut_off.meeting, closes=True)
    cut_off.giver.open(None, None)
    world.now += 5
    proxy.giver.stop(proxy.meeting, closes=True)
    cut_off.meet(proxy)
    cut_off.giver.reconcile()
    assert cut_off.ledger.live is None


def test_erasing_a_talker_withholds_the_past_and_not_what_is_said_next():
    _, proxy, gateway = listening()
    past = gateway.record(2)
    proxy.giver.forget(proxy.meeting, [7])
    proxy.meet(gateway)
    assert (gateway.kinds(past), gateway.kinds(gateway.record(2))) == ({"searched"}, {"served"})


def test_hours_and_retention_go_by_counted_time_and_dates_only_withhold():
    world, proxy, gateway = listening(retention_s=100, for_s=10)
    frames = gateway.record(9)
    assert proxy.giver.follow_the_ages() == ([], [])
    world.now += 2
    assert proxy.giver.follow_the_ages() == (proxy.meeting.closes, []) and proxy.meeting.state == "closed"
    proxy.date_error_s = YEAR_S
    world.now += 98
    assert proxy.giver.follow_the_ages() == ([], [])
    assert proxy.verdicts.of(*frames[0], proxy.date()).kind == "overdue"
    world.now += 2
    assert proxy.giver.follow_the_ages() == ([], [proxy.meeting.id])
    proxy.giver.delete(proxy.meeting, "expired")
    assert proxy.verdicts.of(*frames[0]) == ("gone", "expired")


def test_a_rooms_retention_takes_only_what_is_older_by_counted_time():
    world, _, gateway = listening(-YEAR_S)
    gateway.ledger.add(Retention(ROOM, 1, 100))
    frames = []
    while world.now < 200:
        frames += gateway.record(5)
        retention.expire(gateway.verdicts, 0.0)
    ages_s = {it: gateway.date() - it[1] for it in frames}
    assert gateway.kinds(it for it in frames if ages_s[it] < 100) == {"served"}
    assert gateway.kinds(it for it in frames if ages_s[it] > 140) == {"gone"}
    assert gateway.verdicts.of(*frames[-1], DATE + world.now).kind == "outdated"


def test_sound_whose_order_is_unknown_is_withheld_until_a_person_keeps_it():
    world, _, gateway = listening()
    frames, holder = gateway.record(1), world.holder()
    assert holder.kinds(frames) == {"orphaned"}
    holder.giver.adopt(gateway.ledger.live.label)
    assert holder.kinds(frames) == {"stopped"} and holder.ledger.latest is None


@pytest.mark.parametrize("seed", range(20))
def test_no_holder_destroys_anything_of_a_room_in_which_nothing_was_stopped_or_deleted_since(seed):
    _, holders, _ = busy_room(seed)
    proxy, gateway = holders[0], holders[2]
    for other in holders[1:] * 2:
        proxy.meet(other)
    proxy.giver.open(None, None)
    proxy.meet(gateway)
    frames = gateway.record(1)
    for other in holders[1:] * 2:
        proxy.meet(other)
        assert other.kinds(frames) <= {"served"}


def test_a_deletion_only_withholds_the_moment_after_a_close_that_nobody_asked_for():
    _, proxy, gateway = listening()
    own = gateway.record(2)[:-1]
    proxy.giver.presume(proxy.meeting, closes=True)
    after = gateway.record(0.7)[1:]
    proxy.meet(gateway)
    proxy.giver.delete(proxy.meeting)
    assert (proxy.kinds(own), proxy.kinds(after)) == ({"gone"}, {"unseen"})
