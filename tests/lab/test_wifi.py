"""The access point's model: the same behind the relay as on virtual time, and changed by faults."""

import math
from functools import partial
from random import Random

import numpy as np
import pytest

from micmesh.common import InputError
from micmesh.lab.emulation.channel import Conditions, Partition
from micmesh.lab.emulation.slow_nodes import slow_nodes
from micmesh.lab.emulation.timeline import Timeline
from micmesh.lab.emulation.wifi import WifiChannel
from micmesh.lab.realtime.placement import LOOPBACK
from micmesh.lab.realtime.relay import relay_for
from micmesh.lab.realtime.wire import DOWNLINK, Imposed, Port, RelayContact, Resting, Sent
from micmesh.lab.scenario import Radio, Wifi, parse
from micmesh.protocol.station import Tune

CONTACT = RelayContact((LOOPBACK, 0), LOOPBACK, b"our run")
TOPICS = {0: {1, 2}, 3: {1}, 4: {1, 3}, 5: {1}, 1023: {1, 2}}
NETWORKS = {
    "plain": Wifi(),
    "a venue's": Wifi(unicast_up_to=1, driver_us=300, neighbour_mbps=12, wired_nodes=3),
    "slow and dozing": Wifi(multicast_mbps=6, dtim_ms=102.4),
}
TURNS = 1500


def sends_of(turn: int) -> list[Sent]:
    random = Random(turn)
    times_s = sorted((turn - random.random()) / 1000 for _ in range(random.randrange(2)))
    return [Sent(random.choice([*TOPICS]), at_s, random.randint(1, 3), random.randbytes(200)) for at_s in times_s]


def conditions_of(turn: int, radio: Radio) -> Conditions:
    is_struck = 500 <= turn < 1000
    return (
        Conditions(radio.changed({"neighbour_mbps": 20}), (Partition(frozenset({3})),))
        if is_struck
        else Conditions(radio)
    )


def on_virtual_time(radio: Radio) -> list[tuple[int, float, bytes]]:
    timeline, heard = Timeline(-math.inf), []
    channel = WifiChannel(radio, radio.wifi, Random(1), timeline.at)
    for station, topics in TOPICS.items():
        channel.tune(station, Tune(frozenset(), frozenset(topics)))
    for turn in range(TURNS):
        channel.impose(conditions_of(turn, radio))
        for it in sends_of(turn):
            hear = partial(lambda datagram, got: heard.append((*got[:2], datagram)), it.datagram)
            channel.send(it.station, it.topic, len(it.datagram), it.at_s, hear)
        timeline.run_until(turn / 1000)
    timeline.run_until(3)
    return sorted(heard)


@pytest.mark.parametrize("network", NETWORKS)
def test_the_relay_delivers_what_virtual_time_does(network: str) -> None:
    radio, heard = Radio(wifi=NETWORKS[network]), []
    relay, ports = relay_for(radio, Random(1), CONTACT), {it: Port(CONTACT, 10**6) for it in TOPICS}
    address = relay._port.socket.getsockname()
    for station, port in ports.items():
        port.send([Resting(station, 100, 1, frozenset(), frozenset(TOPICS[station]))], address)
    for turn in (*range(TURNS), 3000):
        if turn < TURNS:
            ports[0].send([Imposed(conditions_of(turn, radio)), *sends_of(turn)], address)
        relay.turn(turn / 1000)
        for station, port in ports.items():
            heard += [(station, it[0], it[3]) for deliveries, _ in port.drain(DOWNLINK) for it in deliveries]
    assert len(heard) > 1000 and sorted(heard) == on_virtual_time(radio)


def test_a_neighbour_comes_and_goes_with_its_fault() -> None:
    sent_at_s = {it.datagram: it.at_s for turn in range(TURNS) for it in sends_of(turn)}
    heard = on_virtual_time(Radio(loss=0, wifi=Wifi()))
    before, during, after = (
        np.mean([at_s - sent_at_s[it] for _, at_s, it in heard if from_s <= sent_at_s[it] < from_s + 0.4])
        for from_s in (0.1, 0.6, 1.1)
    )
    assert during > 3 * max(before, after)


def test_wired_nodes_are_never_slow() -> None:
    scenario = parse({"radio": {"wifi": {"wired_nodes": 3}}, "room": [{"nodes": 8, "slow_nodes": 1.0}]})
    assert slow_nodes(scenario, scenario.rooms[0]) == {3, 4, 5, 6, 7}


@pytest.mark.parametrize(
    ("document", "key"),
    [
        ({"radio": {"wifi": {"wired_nodes": 61}}}, "radio.wifi.wired_nodes"),
        ({"radio": {"wifi": {"neighbour_mbps": 1e6}}}, "neighbour_mbps"),
        ({"fault": [{"do": "radio", "neighbour_mbps": 12}]}, "neighbour_mbps: needs"),
    ],
)
def test_an_impossible_network_is_refused_by_its_key(document: dict, key: str) -> None:
    with pytest.raises(InputError, match=key):
        parse(document)
