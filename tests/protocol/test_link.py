"""What a link lets through, and what it refuses."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from micmesh.dsp.codec import MAX_BYTES
from micmesh.lab.emulation.keys import LabKeys
from micmesh.protocol._link import open_routine
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    Echo,
    FrameRecord,
    Frontier,
    Heartbeat,
    Message,
    Progress,
    ReplicaSet,
    Replicate,
    Signal,
    TimeRequest,
    Topic,
    inbox_topic,
    signal_topic,
)
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.security.anti_replay import ReplayFilter
from micmesh.protocol.security.authentication import SIGNED
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.station import MAX_DATAGRAM_BYTES, Arrival, Note, Send
from tests.protocol.bare_link import keys_of

TIME_BASE = 77
SIGNAL = Signal(5, b"the words of a talker")


def booted(me: int, room_s: float = 1000, life: int = 0, keys: Keyring | None = None) -> Link:
    link = Link(me, keys or keys_of(me), Random(f"{me} {life}"))
    link.keep_time(TIME_BASE, room_s)
    return link


def seal(link: Link, message: Message = SIGNAL) -> bytes:
    link.send(0, message)
    (send,) = link.flush()
    assert isinstance(send, Send)
    return send.datagram


def hears(link: Link, datagram: bytes) -> bool:
    return link.open(Arrival(datagram, 0)) is not None


def test_a_message_arrives_with_its_sender_and_cannot_be_read_on_the_way() -> None:
    datagram = seal(booted(1))
    heard = booted(2).open(Arrival(datagram, 0))
    assert heard is not None
    assert (heard.sender, heard.message) == (1, SIGNAL)
    assert b"talker" not in datagram
    assert not hears(booted(2, keys=LabKeys(b"another room", "aspen", 3).of(2)), datagram)


def test_any_flipped_bit_or_cut_is_refused_and_does_not_shut_out_the_real_datagram() -> None:
    datagram, receiver = seal(booted(1)), booted(2)
    for bit in range(8 * len(datagram)):
        assert not hears(receiver, (int.from_bytes(datagram) ^ 1 << bit).to_bytes(len(datagram)))
        assert not hears(receiver, datagram[: bit // 8])
    assert hears(receiver, datagram)


@pytest.mark.parametrize("message", [SIGNAL, TimeRequest(1)])
def test_each_datagram_is_heard_once_in_whatever_order(message: Message) -> None:
    senders, receiver = [booted(1), booted(1, life=1), booted(3)], booted(2)
    datagrams = [seal(sender, message) for sender in senders for _ in range(500)]
    twice = Random(0).sample(datagrams * 2, 2 * len(datagrams))
    assert sorted(datagram for datagram in twice if hears(receiver, datagram)) == sorted(datagrams)


def test_a_far_higher_count_neither_lets_a_replay_in_nor_shuts_the_sender_out() -> None:
    seen = ReplayFilter()
    assert [seen.admits(1, b"", count) for count in (1, 2049, 1, 2, 2**32 - 1, 2, 3)] == [1, 1, 0, 1, 1, 0, 1]


def test_a_station_refuses_its_own_datagrams() -> None:
    link = booted(1)
    assert not hears(link, seal(link))
    assert not hears(link, seal(link, TimeRequest(1)))


@pytest.mark.parametrize("later_s", [0.2, 3, 255 * 0.125, 86_400])
def test_a_wiped_receiver_refuses_what_was_sent_before_it_booted(later_s: float) -> None:
    assert not hears(booted(2, room_s=1000 + later_s), seal(booted(1)))


def test_a_datagram_that_was_held_back_for_seconds_is_refused() -> None:
    sender, receiver = booted(1), booted(2)
    first, second = seal(sender), seal(sender)
    receiver.keep_time(TIME_BASE, 1001.5)
    assert hears(receiver, first)
    receiver.keep_time(TIME_BASE, 1002.5)
    assert not hears(receiver, second)


def test_traffic_from_the_same_second_of_another_day_is_refused() -> None:
    receiver = booted(2)
    receiver.keep_time(TIME_BASE + 1, 1000)
    assert not hears(receiver, seal(booted(1)))


def test_recordings_of_old_boots_do_not_make_a_receiver_forget() -> None:
    datagram, receiver = seal(booted(1)), booted(2)
    assert hears(receiver, datagram)
    for life in range(1, 50):
        hears(receiver, seal(booted(1, life=life), TimeRequest(1)))
    assert not hears(receiver, datagram)


def test_no_nonce_comes_twice_over_wiped_boots_or_a_count_that_runs_over() -> None:
    links = [booted(1, life=life) for life in range(100)]
    nonces = [seal(link)[:14] for link in links for _ in range(10)]
    links[0]._sent = 2**32 - 5
    nonces += [seal(links[0])[:14] for _ in range(20)]
    assert len(set(nonces)) == len(nonces)


def test_a_message_that_does_not_fit_is_logged_and_not_sent() -> None:
    link = booted(1)
    room_left = MAX_DATAGRAM_BYTES - len(seal(link, Signal(5, bytes(1000)))) + 1000
    assert hears(booted(2), seal(link, Signal(5, bytes(room_left))))
    link.send(0, Signal(5, bytes(room_left + 1)))
    assert link.flush() == [Note("oversize", {"message": "Signal", "bytes": MAX_DATAGRAM_BYTES + 1})]


def test_a_long_announcement_is_heard_once_all_its_parts_have_come_and_only_from_a_gateway() -> None:
    frontiers = tuple(Frontier(f"{plan_id}-0123456789", 9, 9, 1e9, 1) for plan_id in range(100))
    announcement = ReplicaSet(1, 1, (), progress=Progress(frontiers=frontiers))

    def heard_from(sender: int, lost: int | None = None) -> list[Message]:
        link, listener = booted(sender), booted(2)
        link.send(Topic.NEWS, announcement)
        parts = [it.datagram for index, it in enumerate(link.flush()) if isinstance(it, Send) and index != lost]
        assert len(parts) > 1
        return [heard.message for part in reversed(parts) if (heard := listener.open(Arrival(part, 0)))]

    assert heard_from(GATEWAY_ID) == [announcement]
    assert not heard_from(GATEWAY_ID, lost=1) and not heard_from(1)


def test_a_stamped_message_can_be_sealed_again_as_it_leaves_under_a_new_nonce() -> None:
    link = booted(1)
    link.send_stamped(0, lambda at_s: Echo(at_s, unsure=False), now_s=5.0)
    (send,) = link.flush()
    assert isinstance(send, Send) and send.restamp
    datagram = send.restamp(5.25)
    assert booted(2).open(Arrival(datagram, 0)) == Heard(1, Echo(5.25, unsure=False), 0)
    assert datagram[:14] != send.datagram[:14]


@pytest.mark.parametrize("message", [Signal(-1, b""), Signal(2**40, b""), Echo(math.nan, False), Echo(1e300, False)])
def test_an_authentic_message_with_an_absurd_field_is_refused(message: Message) -> None:
    assert not hears(booted(2), seal(booted(1), message))


def test_the_largest_record_can_be_replicated_just_after_the_keepers_have_changed() -> None:
    gateway = booted(GATEWAY_ID)
    for keepers in ((1, 2, 3, 4), (5, 6, 7, 8)):
        seal(gateway, ReplicaSet(1, 1, keepers, (), (), 0.0))
    stream = f"{2**48}-hk2x0a1bc2-999"
    labels = stream, 10**5, 10**7, 2**51, 5, tuple(range(6)), tuple(range(40))
    record = FrameRecord(*labels, False, 2e9, 2e9, bytes(16), bytes(MAX_BYTES), stamp=bytes(4))
    first = replace(
        record, seq=0, nodes=(5,), borrowed=(), follows=(stream, 10**5)
    )  # a stream opens with one microphone
    for each in (record, first):
        gateway.send(Topic.REPLICATION, Replicate(2**51, 10**6, ((each, 0),)))
        (send,) = gateway.flush()
        assert isinstance(send, Send) and hears(booted(8), send.datagram) and not hears(booted(1), send.datagram)


@pytest.mark.parametrize("me", [2, 3, GATEWAY_ID])
def test_the_short_cut_changes_nothing_that_is_heard(me: int) -> None:
    """Node 2 is a head and a keeper. Node 1 has a twin, and node 4 also sends in the names of others."""
    random, plan = Random(me), Plan(1, 5, 5, (Group(7, 5, (1, 4), 2),))
    senders = [booted(1), booted(4), booted(5), booted(GATEWAY_ID)]
    rare = [booted(1, life=1), booted(5, keys=keys_of(4)), booted(GATEWAY_ID, keys=keys_of(4))]
    said = [(signal_topic(1), SIGNAL), (Topic.TIME, TimeRequest(1)), (Topic.REPLICATION, Replicate(1, 1, ()))]
    said += [(inbox_topic(it), message) for it in (me, 9) for message in (Echo(1, False), Replicate(1, 1, ()))]
    naming = [(senders[2], Heartbeat(plan, 3)), (senders[3], ReplicaSet(1, 1, (2,)))]
    quick, full, datagrams, taken = booted(me, life=1), booted(me, life=1), [], 0
    for turn in range(12_000):
        now_s = turn / 1000
        for link in (*senders, *rare, quick, full):
            link.keep_time(TIME_BASE, 1000 + now_s)
        for sender, message in naming if turn % 3000 == 500 else ():
            datagram = seal(sender, message)
            assert sum(hears(link, datagram) for link in (*senders, quick, full)) >= 5
        (sender := random.choice(senders + rare * (5 < now_s < 7))).send(*random.choice(said))
        datagrams.append(fresh := sender.flush()[0].datagram)
        flipped = (int.from_bytes(fresh) ^ 1 << random.randrange(8 * len(fresh))).to_bytes(len(fresh))
        for datagram in random.sample([fresh, flipped, fresh[: random.randrange(40)], random.choice(datagrams)], 3):
            arrival = Arrival(datagram, now_s)
            taken += bool(heard := open_routine(quick, arrival))
            assert (heard or quick.open_in_full(arrival)) == full.open_in_full(arrival)
    assert taken > 2000 and quick.twins.boots == full.twins.boots


def test_nor_does_it_with_heartbeats_that_repeat_or_are_forged_with_a_copied_signature() -> None:
    random, beats = Random(0), [Heartbeat(Plan(1, 5, 5, (Group(7, 5, (1, 4), 2),)), it) for it in (3, 4)]
    coordinator, forger, quick, full = booted(5), booted(5), booted(2), booted(2)
    datagrams, taken, stolen, forger._sent = [], 0, None, 1000
    for turn in range(600):
        for link in (coordinator, forger, quick, full)[: 2 if turn % 8 else 4]:
            link.keep_time(TIME_BASE, 1000 + turn / 8)
        datagrams.append(fresh := seal(coordinator, beats[turn // 50 % 2]))
        if turn % 5 == 0:
            stolen = coordinator._authenticator._signatures[5, Heartbeat][0]
        forger._authenticator.prove = lambda *_, signature=stolen: (SIGNED, signature)
        for datagram in random.sample([fresh, seal(forger, random.choice(beats)), random.choice(datagrams[-9:])], 3):
            arrival = Arrival(datagram, turn / 8)
            taken += bool(heard := open_routine(quick, arrival))
            assert (heard or quick.open_in_full(arrival)) == full.open_in_full(arrival)
    assert taken > 300 and quick.twins.boots == full.twins.boots
