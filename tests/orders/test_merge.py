"""Facts merge by union: in any order, any number of times, and by way of anybody."""

from random import Random

import pytest

from micmesh.common import InputError
from micmesh.devices.ledger_file import LedgerFile
from micmesh.orders.facts import ROOM, TOKENS, Delete, Erase, Link, Listen, Note, Retention, Voice
from micmesh.orders.ledger import Document, Ledger
from micmesh.orders.spans import Moments
from micmesh.orders.talkers import talkers_of
from tests.orders.holders import World


def busy_room(seed):
    """Holders that give orders and record, and meet only now and then. Also returns the frames."""
    random, world = Random(seed), World()
    proxies = [world.holder(random.choice((0, -1e6, 1e6))) for _ in range(2)]
    gateways, frames = [world.gateway(term, random.choice((0, -500, 1e5))) for term in (11, 12)], []
    for _ in range(60):
        proxy, gateway, draw = random.choice(proxies), random.choice(gateways), random.random()
        world.now += random.expovariate(1)
        state = proxy.meeting.state if proxy.ledger.latest else "closed"
        if draw < 0.35:
            proxy.meet(gateway)
        elif draw < 0.55 and gateway.ledger.live:
            frames += gateway.record(0.5, random.randrange(4))
        elif state == "closed" and draw < 0.7 and proxy.ledger.latest:
            proxy.giver.delete(proxy.meeting)
        elif state == "closed":
            proxy.giver.open(100, 1000)
        elif draw < 0.62:
            proxy.giver.forget(proxy.meeting, [random.randrange(4)])
        elif draw < 0.7:
            proxy.ledger.add(Note(proxy.meeting.id, "title", random.randrange(3), random.randbytes(4)))
        elif draw < 0.9:
            proxy.giver.unmute(proxy.meeting) if state == "muted" else proxy.giver.stop(proxy.meeting, closes=False)
        else:
            proxy.giver.stop(proxy.meeting, closes=True)
    return world, [*proxies, *gateways], frames


def contents(ledger):
    return {id: frozenset(ledger.meeting(id).facts) for id in ledger.changed}


@pytest.mark.parametrize("seed", range(20))
def test_the_order_of_merges_and_repeats_make_no_difference(seed):
    world, holders, frames = busy_room(seed)
    documents = [it.ledger.export(id) for it in holders for id in it.ledger.changed]
    singles = [Document(it.meeting, (fact,), it.ages) for it in documents for fact in it.facts]
    whole, piecemeal = world.holder(), world.holder()
    for document in documents:
        whole.ledger.merge(document)
    for document in Random(seed).sample(singles * 2, 2 * len(singles)):
        piecemeal.ledger.merge(document)
        piecemeal.kinds(frames[:3])
    assert contents(whole.ledger) == contents(piecemeal.ledger)
    assert whole.ledger.live == piecemeal.ledger.live
    assert [whole.verdicts.of(*it) for it in frames] == [piecemeal.verdicts.of(*it) for it in frames]


@pytest.mark.parametrize("seed", range(20))
def test_holders_that_meet_come_to_agree(seed):
    _, (*proxies, one, other), _ = busy_room(seed)
    for _ in range(4):
        for proxy in proxies:
            proxy.meet(one)
            proxy.meet(other)
    assert contents(proxies[0].ledger) == contents(proxies[1].ledger) == contents(one.ledger) == contents(other.ledger)


@pytest.mark.parametrize("seed", range(20))
def test_sets_of_time_agree_with_sets_of_points(seed):
    random, points = Random(seed), [it + 0.5 for it in range(30)]
    one, other = (Moments((at := random.randrange(30), at + random.randrange(6)) for _ in range(5)) for _ in range(2))
    for at in points:
        assert (at in one | other, at in one & other, at in one - other) == (
            at in one or at in other,
            at in one and at in other,
            at in one and at not in other,
        )


def test_an_age_that_is_passed_back_and_forth_does_not_grow():
    world = World()
    one, other = world.holder(), world.holder()
    listen = one.giver.open(None, None)
    for _ in range(50):
        world.now += 1
        one.meet(other)
        other.meet(one)
    assert one.ledger.age_s(listen) == pytest.approx(50) == other.ledger.age_s(listen)


def test_a_file_keeps_the_ages_but_counts_no_time_for_which_it_was_off(tmp_path):
    world = World()
    before = world.holder()
    file, listen = LedgerFile(tmp_path / "room.sqlite", before.ledger), before.giver.open(None, None)
    file.save_now()
    world.now += 100
    file.save_now()
    world.now += 1000
    LedgerFile(tmp_path / "room.sqlite", (after := world.holder()).ledger)
    assert after.ledger.live == listen and after.ledger.age_s(listen) == pytest.approx(100)
    before.meet(after)
    assert after.ledger.age_s(listen) == pytest.approx(1100)


def test_a_damaged_file_is_named(tmp_path):
    (tmp_path / "room.sqlite").write_bytes(b"rubbish" * 100)
    with pytest.raises(InputError, match=r"room\.sqlite"):
        LedgerFile(tmp_path / "room.sqlite", Ledger(lambda: 0.0))


def test_a_deleted_meetings_text_and_talkers_never_come_back():
    world = World()
    proxy, stale = world.holder(), world.holder()
    id = proxy.giver.open(None, None).meeting
    proxy.ledger.add(Note(id, "title", 1, b"x"), Voice(id, "7-a-lb", 0, 1), Link(id, 7, 8))
    proxy.meet(stale)
    proxy.giver.delete(proxy.meeting)
    stale.ledger.add(Note(id, "title", 9, b"y"))
    stale.meet(proxy)
    assert not any(isinstance(it, Note | Voice | Link) for holder in (proxy, stale) for it in holder.meeting.facts)


def test_an_erased_talkers_name_never_comes_back():
    world = World()
    proxy, stale = world.holder(), world.holder()
    id = proxy.giver.open(None, None).meeting
    proxy.meet(stale)
    proxy.giver.forget(proxy.meeting, [7])
    stale.ledger.add(Note(id, stale.meeting.name_key(7), 5, b"Ada"), Note(id, stale.meeting.name_key(8), 5, b"Bo"))
    stale.meet(proxy)
    assert [it.sealed for it in stale.meeting.all(Note)] == [b"Bo"]


@pytest.mark.parametrize("document", [ROOM, TOKENS + "a"])
def test_no_order_can_delete_the_tokens_or_the_rooms_own_facts(document):
    ledger, note = Ledger(lambda: 0.0), Note(document, "revoked/a", 0, b"x")
    ledger.add(note, Delete(document, "thief", 1, (), 0), Note(document, "revoked/a", 9, b"forged"))
    assert note in ledger.meeting(document).facts


def test_a_forged_rank_can_always_be_passed():
    proxy = World().holder()
    proxy.ledger.add(Listen("aa", "thief", 1, (), 0, "lforged", 2**61, None, None))
    proxy.ledger.add(Listen("bb", "thief", 2, (), 0, "lother", 2**20 + 4, None, None))
    assert proxy.giver.open(None, None) == proxy.ledger.live


def test_a_new_holder_gets_years_of_meetings_in_bounded_messages_and_a_mute_goes_first():
    world = World()
    proxy, empty = world.holder(), world.holder()
    for _ in range(600):
        id = proxy.giver.open(None, None).meeting
        proxy.ledger.add(Erase(id, "a-lb", tuple((it, it + 0.5) for it in range(30))))
        proxy.giver.stop(proxy.meeting, closes=True)
    proxy.ledger.add(Retention(ROOM, 1, 5))
    assert 3 < proxy.meet(empty) < 20 and contents(empty.ledger) == contents(proxy.ledger)
    proxy.giver.open(None, None)
    assert proxy.meet(empty) == 1


def test_one_number_that_a_split_gave_twice_names_neither_talker():
    ledger = Ledger(lambda: 0.0)
    ledger.add(Voice("m", "5-a-lb", 0, 1), Voice("m", "7-a-lb", 1, 2), Voice("m", "8-c-lb", 1, 2))
    talkers = talkers_of(ledger.meeting("m"), {})
    assert {number: it.plans for number, it in talkers.items()} == {1: [5], 3: [7], 4: [8]}


def test_the_voice_joins_no_two_whom_staff_have_named_apart():
    ledger = Ledger(lambda: 0.0)
    ledger.add(*(Voice("m", f"{it}-a-lb", it, it) for it in (1, 2, 3)), Link("m", 2, 1), Link("m", 3, 1))
    talkers = talkers_of(ledger.meeting("m"), {1: "Ada", 2: "Bo"})
    assert [(it.plans, it.name, it.is_guessed) for it in talkers.values()] == [
        ([1, 3], "Ada", True),
        ([2], "Bo", False),
    ]
