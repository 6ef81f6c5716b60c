"""The native relay against the Python relay and the channel of virtual time, which get the same seed."""

import math
from random import Random

import msgspec
import pytest

from micmesh.lab.emulation.channel import Channel, Conditions, Partition
from micmesh.lab.emulation.equipment import UnixClockModel
from micmesh.lab.emulation.inbox import Inbox
from micmesh.lab.realtime._inbox import SocketInbox
from micmesh.lab.realtime.placement import LOOPBACK
from micmesh.lab.realtime.relay import NativeRelay, Relay
from micmesh.lab.realtime.wire import DOWNLINK, Imposed, Port, RelayContact, Resting, Sent
from micmesh.lab.scenario import Radio
from micmesh.protocol.station import Arrival

CONTACT = RelayContact((LOOPBACK, 0), LOOPBACK, b"our run")
STATIONS, TOPICS = (3, 0, 200, 1023, 1024), (0, 4, 130, 1030, 3071)
FAULTS = {
    "none": Conditions(Radio()),
    "no loss": Conditions(Radio(loss=0, jitter_ms=0)),
    "all lost": Conditions(Radio(loss=1)),
    "single losses": Conditions(Radio(loss=0.3, burst_ms=0)),
    "bursts": Conditions(Radio(loss=0.3, burst_ms=60)),
    "jitter": Conditions(Radio(delay_ms=40, jitter_ms=30)),
    "shared loss": Conditions(Radio(shared_loss=0.3)),
    "toll": Conditions(Radio(toll_us=900)),
    "jam": Conditions(Radio(kbps=301)),
    "partition": Conditions(Radio(), (Partition(frozenset({0, 1023})),)),
    "one way": Conditions(Radio(), (Partition(frozenset({0, 3}), one_way=True), Partition(frozenset({1024})))),
}


def forwarded(relay, fault: Conditions) -> tuple[list, list[float]]:
    """Who got what at which turn, and all the times. The fault lasts for the middle half."""
    random, address = Random(1), relay._port.socket.getsockname()
    ports = {it: (Port(CONTACT, 10**6), Port(CONTACT, 10**6)) for it in STATIONS}
    got, times_s = [], []
    for turn in range(1200):
        now_s = turn * 0.00213 - 0.5
        if turn % 150 == 0:
            ports[0][0].send([Imposed(fault if 300 <= turn < 900 else FAULTS["none"])], address)
        for station, (bell, quiet) in ports.items():
            sizes = random.choices((0, 40, 255, 256, 1400, 1401), k=random.choice([0] * 12 + [1, 2]))
            items = [
                Sent(station, now_s - random.random() / 500, random.choice(TOPICS), random.randbytes(it))
                for it in sizes
            ]
            if random.random() < 0.03:
                topics = (frozenset(random.sample(TOPICS, random.randrange(most))) for most in (6, 2))
                items.append(Resting(station, now_s + random.random() / 4, quiet.socket.getsockname()[1], *topics))
            if items:
                bell.send(items, address)
        times_s.append(relay.turn(now_s))
        for station, both in ports.items():
            for is_quiet, port in enumerate(both):
                for arrives_s, stamp_s, *rest in (it for deliveries, _ in port.drain(DOWNLINK) for it in deliveries):
                    got.append((turn, station, is_quiet, *rest))
                    times_s += arrives_s, stamp_s
    return got, times_s


@pytest.mark.parametrize("fault", FAULTS)
def test_both_relays_forward_the_same_datagrams_at_the_same_turns(fault: str) -> None:
    channel, native = Channel(Radio(), Random(7)), NativeRelay(Radio(), Random(7).getrandbits(64), CONTACT)
    expected, expected_s = forwarded(Relay(channel, CONTACT), FAULTS[fault])
    got, times_s = forwarded(native, FAULTS[fault])
    assert len(expected) > 500 and got == expected
    assert times_s == pytest.approx(expected_s, abs=1e-9, rel=0)
    for before_s in (1.0, 1.0, math.inf):
        assert native.read_meter(before_s) == channel.read_meter(before_s)


def test_each_setting_of_the_plain_radio_is_among_those_faults() -> None:
    """So a setting that is added to the Python channel alone fails here."""
    radios = [msgspec.structs.asdict(it.radio) for it in FAULTS.values()]
    assert {key for key in radios[0] if len({it[key] for it in radios}) == 1} == {"wifi"}


@pytest.mark.parametrize("patience_s", [0.0, 0.05])
def test_the_native_inbox_gives_what_that_of_virtual_time_does(patience_s: float) -> None:
    random, ports, clock = Random(2), [Port(CONTACT, 10**6) for _ in range(2)], UnixClockModel(0)
    clock.local_s = lambda true_s: 500 + 1.0001 * true_s
    native, twin = SocketInbox(*(it.socket.fileno() for it in ports), CONTACT.mark, Arrival), Inbox(clock)
    twin.patience_s, count = patience_s, 0
    for now_s in (step / 100 for step in range(500)):
        times_s = [now_s + random.uniform(-0.05, 0.05) for _ in range(random.randrange(20))]
        sent = [(it, it + 1e-5, random.random() < 0.01, random.randbytes(random.randrange(400))) for it in times_s]
        address = ports[not any(it[2] for it in sent)].socket.getsockname()
        ports[0].socket.sendto(CONTACT.mark + msgspec.msgpack.encode(sent[:1])[:-1], address)  # it is cut short
        ports[0].send(sent, address)
        twin.deliveries += sent
        got, expected = native.take(now_s, clock.local_s(now_s), 1.0001, patience_s), twin.take(now_s)
        assert [it.datagram for it in got] == [it.datagram for it in expected]
        assert [it.at_s for it in got] == pytest.approx([it.at_s for it in expected], abs=1e-9, rel=0)
        assert native.rings_at_s() == twin.rings_at_s()
        count += len(got)
    assert count > 4000


def test_damaged_packets_leave_the_native_relay_working() -> None:
    relay, random = NativeRelay(Radio(loss=0, kbps=1e9), 1, CONTACT), Random(1)
    port, address = Port(CONTACT, 10**6), relay._port.socket.getsockname()
    own_port = port.socket.getsockname()[1]
    whole = msgspec.msgpack.encode(
        [Sent(1, 0.0, 4, bytes(300)), Resting(2, 0.1, own_port, frozenset(), frozenset({4}))]
    )
    for length in range(len(whole)):
        port.socket.sendto(CONTACT.mark + whole[:length], address)
        port.socket.sendto(CONTACT.mark + whole[:3] + random.randbytes(length), address)
        relay.turn(0.0)
    port.send([Sent(65535, 0.0, 4, b"no such station"), Sent(1, math.nan, 4, b"no time")], address)
    port.send([Resting(2, 0.1, own_port, frozenset(), frozenset({4})), Sent(1, 1e5, 4, b"whole")], address)
    relay.turn(2e5)
    assert [it[-1] for deliveries, _ in port.drain(DOWNLINK) for it in deliveries] == [b"whole"]
