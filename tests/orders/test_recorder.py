"""Where a leading gateway places each order, and what it erases by itself."""

import math

import pytest

from micmesh.orders.facts import Erase, Link, Placement, Voice, Withhold
from micmesh.orders.ledger import Document
from micmesh.orders.recorder import SHOWN_FOR_S, Recorder
from micmesh.orders.spans import Moments
from micmesh.orders.takes import UNORDERED, take_of
from tests.orders.holders import DATE, World


def listening(label=""):
    proxy, gateway = (world := World()).holder(), world.gateway(1)
    world.now += 1
    proxy.giver.open(None, None, label)
    proxy.meet(gateway)
    return world, proxy, gateway


def spans_of(gateway):
    gateway.recorder.hurry()
    gateway.react()
    return [pytest.approx((it.start - DATE, it.stop - DATE), abs=0.03) for it in gateway.recorder.spans]


def pause(world, proxy, after_s, for_s):
    world.now += after_s
    proxy.giver.stop(proxy.meeting, closes=False)
    world.now += for_s
    proxy.giver.unmute(proxy.meeting)


def successor(world, before, term, *, is_in_step, keeps_ages=True):
    gateway = world.gateway(term)
    gateway.recorder = Recorder(gateway.ledger, term, before.term * is_in_step, 2700.0)
    for document in map(before.ledger.export, before.ledger.changed):
        gateway.ledger.merge(document if keeps_ages else Document(document.meeting, document.facts))
    return gateway


def test_orders_that_come_late_are_placed_by_their_ages():
    world, proxy, gateway = listening()
    pause(world, proxy, 10, 5)
    pause(world, proxy, 10, 5)
    world.now += 20
    proxy.meet(gateway)
    assert spans_of(gateway) == [(1, 11), (16, 26), (31, math.inf)]


def test_a_take_that_ran_through_missed_mutes_loses_those_and_keeps_the_rest():
    _, proxy, gateway = listening()
    said = [gateway.record(4)]
    for _ in range(2):
        proxy.giver.stop(proxy.meeting, closes=False)
        said.append(gateway.record(4))
        proxy.giver.unmute(proxy.meeting)
        said.append(gateway.record(4))
    proxy.meet(gateway)
    assert [gateway.kinds(it[1:-1]) for it in said] == [{"served"}, {"gone"}] * 2 + [{"served"}]


def test_a_stop_that_it_obeys_at_once_erases_nothing():
    _, proxy, gateway = listening()
    frames = gateway.record(4)
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.meet(gateway)
    assert gateway.kinds(frames) == {"served"} and not gateway.meeting.all(Erase)


def test_a_stop_that_nobody_asked_for_erases_nothing():
    _, proxy, gateway = listening()
    proxy.giver.presume(proxy.meeting, closes=False)
    frames = gateway.record(4)
    proxy.meet(gateway)
    assert gateway.kinds(frames) == {"stopped"} and spans_of(gateway) == [(1, 4.97)], "nor do the nodes"


def test_the_sound_for_which_a_proxy_vouched_is_spared_for_as_long_as_its_page_showed_that():
    _, proxy, gateway = listening()
    proxy.giver.stop(proxy.meeting, closes=False)
    vouched = gateway.record(3)
    gateway.recorder.vouch(gateway.ledger.latest.label, gateway.date())
    shown, later = gateway.record(SHOWN_FOR_S), gateway.record(3)
    proxy.meet(gateway)
    assert gateway.kinds(vouched + shown[:-2]) == {"stopped"} and gateway.kinds(later[1:]) == {"gone"}


def test_a_stop_whose_age_is_not_known_erases_only_once_it_is():
    """Nodes hand facts on without their ages."""
    _, proxy, gateway = listening()
    before = gateway.record(4)
    stop = proxy.giver.stop(proxy.meeting, closes=False)
    after = gateway.record(4)
    gateway.ledger.add(stop)
    gateway.react()
    assert gateway.kinds(before + after) == {"stopped"}
    proxy.meet(gateway)
    assert spans_of(gateway) and (gateway.kinds(before[:-1]), gateway.kinds(after[1:])) == ({"served"}, {"gone"})


def test_an_age_that_contradicts_the_floor_only_withholds():
    _, proxy, gateway = listening()
    frames = gateway.record(20)
    stop = proxy.giver.stop(proxy.meeting, closes=False)
    frames += gateway.record(2)
    gateway.ledger.merge(Document(stop.meeting, tuple(proxy.meeting.facts), {stop.id: 10.0}))
    gateway.recorder.brief(gateway.date())
    gateway.react()
    assert gateway.kinds(frames) == {"served", "held", "stopped"} and gateway.meeting.all(Withhold)
    assert spans_of(gateway) == [(1, 20.97)]


def test_a_successor_erases_nothing_of_its_predecessors_take():
    world, proxy, gateway = listening()
    proxy.giver.stop(proxy.meeting, closes=False)
    frames = gateway.record(4)
    proxy.meet(later := successor(world, gateway, 2, is_in_step=True))
    for frame in frames:
        later.recorder.note_frame(*frame)
    assert spans_of(later) and later.kinds(frames) == {"stopped"}


@pytest.mark.parametrize("is_in_step", [True, False])
def test_a_successor_that_has_no_ages_places_the_spans_as_its_predecessor_did(is_in_step):
    """Its clock is in step, or else the nodes have rebooted, and date their old sound by the last one."""
    world, proxy, gateway = listening()
    pause(world, proxy, 10, 5)
    proxy.meet(gateway)
    world.now += 100
    later = successor(world, gateway, 2, is_in_step=is_in_step, keeps_ages=False)
    assert spans_of(later) == [(1, 11), (16, math.inf)]


def test_an_order_that_a_stale_proxy_gave_later_under_a_lower_rank_moves_no_span():
    world, proxy, gateway = listening()
    pause(world, proxy, 10, 5)
    proxy.meet(gateway)
    world.now += 30
    (stale := world.holder()).giver.open(None, None)
    stale.meet(gateway)
    assert spans_of(gateway) == [(1, 11), (16, math.inf)]


def test_the_labs_order_covers_what_the_nodes_recorded_from_their_boot():
    assert spans_of(listening(UNORDERED)[2]) == [(-math.inf, math.inf)]


def test_spans_that_no_node_can_have_are_dropped_and_the_last_never():
    world, proxy, gateway = listening()
    pause(world, proxy, 10, 5)
    world.now += 10
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.meet(gateway)
    world.now += 86_400
    assert spans_of(gateway) == [(16, 26)]


def test_it_writes_nothing_new_while_nothing_happens():
    world, proxy, gateway = listening()
    for _ in range(3):
        gateway.record(1)
        pause(world, proxy, 0, 2)
        proxy.meet(gateway)
    proxy.giver.forget(proxy.meeting, [7])
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.meet(gateway)
    version = gateway.ledger.version
    for _ in range(100):
        world.now += 2
        gateway.react()
    assert gateway.ledger.version == version


def test_each_stream_is_listed_in_the_meetings_in_which_it_has_sound_and_no_link_crosses_them():
    _, proxy, gateway = listening()
    first, (one, _), (other, _) = proxy.meeting.id, gateway.record(2)[0], gateway.record(2, plan=8)[0]
    gateway.recorder.note_link(other, one)
    proxy.giver.stop(proxy.meeting, closes=True)
    proxy.giver.open(None, None)
    gateway.record(2, plan=8)
    proxy.meet(gateway)
    third, _ = gateway.record(2, plan=9)[0]
    gateway.recorder.note_link(third, one)
    gateway.react()
    earlier, later = gateway.ledger.meeting(first), gateway.meeting
    assert {it.stream: it.number for it in earlier.all(Voice)} == {one: 1, other: 2}
    assert {it.stream: it.number for it in later.all(Voice)} == {other: 1, third: 2}
    assert [(it.plan, it.into) for it in (*earlier.all(Link), *later.all(Link))] == [(8, 7)]
    assert {it.take for it in later.all(Placement)} == {take_of(other), take_of(third)}


@pytest.mark.parametrize(
    ("lost_s", "knows_its_rank"), [(0, True), (9, True), (0, False)], ids=["both tell", "the rank tells", "ages tell"]
)
@pytest.mark.parametrize("is_unmuted", [True, False])
def test_a_missed_mute_is_no_pause_if_an_opening_of_a_lower_rank_may_lie_in_it(lost_s, knows_its_rank, is_unmuted):
    proxy, gateway, stale = (world := World()).holder(), world.gateway(1), world.holder()
    first = proxy.giver.open(None, None)
    proxy.giver.stop(proxy.meeting, closes=True)
    world.now += 1
    proxy.giver.open(None, None)
    world.now += 2
    proxy.giver.stop(proxy.meeting, closes=False)
    proxy.restart()
    world.now += 2
    blind = stale.giver.open(None, None)
    world.now += 20
    for id in [proxy.meeting.id, *[first.meeting] * knows_its_rank]:
        document = proxy.ledger.export(id)
        gateway.ledger.merge(Document(id, document.facts, {it: age - lost_s for it, age in document.ages.items()}))
    gateway.ledger.merge(stale.ledger.export(blind.meeting))
    stale.meet(gateway)
    if is_unmuted:
        stale.giver.unmute(stale.meeting)
        stale.meet(gateway)
    assert not Moments([(DATE + 5, DATE + 24.9)]) - [it[1:] for it in gateway.recorder.spans]


def test_the_first_span_does_not_begin_at_a_late_ceiling_on_a_clock_that_is_out_of_step():
    world, _, gateway = listening()
    later = world.gateway(2)  # the nodes have been on since now
    world.now += 100
    later.ledger.merge(Document(gateway.meeting.id, tuple(gateway.meeting.facts)))
    assert spans_of(later) == [(1, math.inf)]


def test_how_far_a_deletion_reaches_does_not_wait_for_the_orders_of_later_meetings():
    """A gateway tells the keepers what is gone only when the meeting's own document changes."""
    _, proxy, gateway = listening()
    proxy.giver.stop(proxy.meeting, closes=False)
    frames = gateway.record(4)
    proxy.giver.stop(proxy.meeting, closes=True)
    deleted = proxy.giver.delete(proxy.meeting).meeting
    for _ in range(3):
        proxy.giver.open(None, None)
        proxy.giver.stop(proxy.meeting, closes=True)
    for id in (deleted, proxy.ledger.ranked[1].meeting, proxy.meeting.id):  # the third has yet to come
        gateway.ledger.merge(proxy.ledger.export(id))
    assert gateway.kinds(frames) == proxy.kinds(frames) == {"gone"}


@pytest.mark.parametrize(("is_muted_first", "later_meetings"), [(True, 0), (False, 3)])
def test_a_blind_close_withholds_another_proxys_meeting_after_a_restart(is_muted_first, later_meetings):
    blind, other, gateway = (world := World()).holder(), world.holder(), world.gateway(1)
    blind.giver.open(None, None, "lz")
    blind.giver.stop(blind.meeting, closes=True)
    blind.giver.open(None, None)
    if is_muted_first:
        blind.giver.stop(blind.meeting, closes=False)
    world.now += 10
    other.giver.open(None, None, "la")
    other.meet(gateway)
    gateway.record(4)
    blind.giver.stop(blind.meeting, closes=True)
    after = gateway.record(4)
    for _ in range(later_meetings):
        blind.giver.open(None, None)
        blind.giver.stop(blind.meeting, closes=True)
    blind.restart()
    blind.giver.recall()
    blind.meet(gateway)
    blind.giver.reconcile()
    assert "served" not in blind.kinds(after)
